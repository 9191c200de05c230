# Two processes with one instance number replaced each other without end

- **Found by:** Independent testing of the guides.
- **Showed as:** A standby's machine was rebuilt from the primary's saved config. Neither served 21 to 43% of requests.
- **Cause:** A mirror has one connection for each number, so each pushed the other off, and found the journal vacant.
- **Fix:** Each run names itself to its mirrors. One that comes back after another has had its number is told so, and the later of the two exits with 6.
- **Failed attempt:** The process counted how often a mirror named the same predecessor. A mirror that is put back with its memory names a dead one twice, and stopped a sound standby.
- **Not chosen:** Exiting when fenced by the own number. A failed start of the same machine can leave such a claim at an absent mirror.
- **Test:** `operations/saved-config-fights-the-primary`, and `of_two_processes_with_one_instance_number_one_stops_and_the_journal_goes_on`.
- **Cost:** One more frame on each connection to a mirror. Mirrors of 7ee4699c ignore it.

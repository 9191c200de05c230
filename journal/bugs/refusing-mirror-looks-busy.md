# A mirror that refused every write was replaced late, or never

- **Found by:** `tests/bugs/journal/failing-mirror-never-replaced.py`, which failed on a loaded machine.
- **Showed as:** 22 refusals in 45 s, and no spare. Other runs took 7 to 13 refusals.
- **Cause:** A connection that is blocked by what is sent counted as progress. The backlog is sent again after each refusal, and grows, so it restarted the mirror's 5 s ever more often.
- **Fix:** After a refusal only what the mirror makes durable counts.
- **Test:** That script. Six runs each took 3 refusals. It is a race, and has no test that fails every time.
- **Cost:** None.

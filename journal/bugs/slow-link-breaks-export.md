# An export over a slow link stopped partway

- **Found by:** Independent testing of the clients.
- **Showed as:** At 8 Mbit/s, `export history` gave up after 40,000 of 60,000 rows with `busy`. The second release finished.
- **Cause:** Since [a turn lasts until its page is sent](unread-pages-fill-memory.md), a fifth request was refused whenever four pages took over 10 s.
- **Fix:** A request waits for as long as the pages before it are being read.
- **Rejected:** The first attempt counted the pieces of statements and pending payments only, and the script still failed. To ask for fewer pages at once: older commands and users' programs would still fail.
- **Test:** `business/slow-link-breaks-export`.
- **Cost:** Behind unread pages, the refusal can take up to 20 s, not 10.

# One customer made the node hold 690 MiB for each BTP connection

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** 2.1 GiB from four connections that did not read their 41 KB answers, of which 700 MiB stayed.
- **Cause:** Unwritten messages were limited by count and for each connection, and kept ones expired only at the next connection.
- **Fix:** An account has 32 MiB for unwritten messages and as much for kept ones. Beyond it, its packets get T05, packets for it T02, and answers lose their data. At twice that, the connection is closed. Kept answers expire by themselves.
- **Test:** The script in `tests/bugs`.
- **Cost:** A client that leaves 32 MiB unread gets Fulfills without their data.

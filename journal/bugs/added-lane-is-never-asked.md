# On a lane added to a live link, the next hop was taken for one that cannot be asked

- **Found by:** Independent testing of the latest fixes.
- **Showed as:** A neighbour with a bound of 20 cost a relay 20, with 10 more in its hold, [while the next hop could not commit](stalled-next-hop-clears-blame.md).
- **Cause:** The next hop opened the lane first, so its one `Capturing` came before the relay had the lane, and was dropped. Only a lane that had heard one was asked about.
- **Fix:** The link notes any `Capturing`, and then each lane that both ends agree on can be asked about.
- **Test:** The script.
- **Cost:** None.

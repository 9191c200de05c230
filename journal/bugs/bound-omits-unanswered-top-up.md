# A lane's bound left out a top-up whose answer was lost

- **Found by:** a review of what the journal admitted, shown by independent testing.
- **Showed as:** A bound of 200 where the peer could take 1,000.
- **Cause:** The view used the hub's last report.
- **Fix:** It uses what was ordered.
- **Test:** The script.
- **Cost:** None.

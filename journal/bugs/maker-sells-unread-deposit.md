# A maker sold a customer's deposit before it had read it

- **Found by:** a review of what the journal admitted, shown by independent testing.
- **Showed as:** Up to 19,751 KES unbacked, with a far hub.
- **Cause:** The hub's balance counted before the statement said whose it was.
- **Fix:** Own money counts the journalled sum of the lines that were read.
- **Test:** `funding/tests/own_money.rs`, and the script.
- **Cost:** A record for each statement line.

# Four payments to a full account shut everybody out of its node

- **Found by:** Independent testing of sending and prices.
- **Showed as:** Other customers got `busy` after their whole timeout.
- **Cause:** The receiver's T04 carried no total, so it counted as congestion. The four kept the window's four places while they backed off.
- **Fix:** The receiver seals the verdict `Full` into that T04, and the sender takes it as an answer and gives up its place. So does any payment whose pause reaches 300 ms, unless it met a busy hop, which covers older receivers and other lasting refusals.
- **Test:** `payments_to_a_full_account_keep_nobody_from_its_node`.
- **Cost:** A new verdict, which an older sender reads as a plain T04.

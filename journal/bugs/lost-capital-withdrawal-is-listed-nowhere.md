# A lost withdrawal of capital was listed nowhere

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A hub's restore loses a withdrawal of 500 of equity. If the equity has fallen by a cent since, or a peer with a hold is down, it is neither ordered again nor listed.
- **Cause:** A repeat of the operator's waited until the equity covered it, and had already left the listed loss.
- **Fix:** It waits for the equity only while the hub lacks money of the node's, which is listed. To drop the wait altogether would spend customers' money if the deposit behind it is lost too. A withdrawal whose money is out of reach shows in `to_make_good`, and `status` has a problem while anything is left to repeat.
- **Test:** `tests/bugs/hubs/lost-capital-withdrawal-is-listed-nowhere.py`.
- **Cost:** None.

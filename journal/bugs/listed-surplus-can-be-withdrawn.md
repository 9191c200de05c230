# What a node listed as more at the hub could be withdrawn as its own

- **Found by:** Independent testing of restores.
- **Showed as:** A hub lost a customer's withdrawal of 300. The node, which had no capital, listed the 300 and also let its operator withdraw it. Once the hub's operator had made the list good, 300 of customers' money was unbacked.
- **Cause:** `HubAccount::own_money` heeded a loss only while it was being counted.
- **Fix:** It counts a listed surplus as owed, for withdrawals and for a maker's sales. A listed lack needs nothing, since the balance already shows it.
- **Not changed:** The balance sheet shows the hub's balance as it is, so its `equity` includes the surplus until that is taken back.
- **Test:** `settlement/listed-surplus-can-be-withdrawn`. No test has a maker sell a surplus.
- **Cost:** The surplus cannot be used while it is listed.

# One customer's dust shut the others out of a receiver

- **Found by:** Independent testing under overload.
- **Showed as:** After 16,000 payments of 0.0001 USD, another account's payments of 10 waited their whole timeout.
- **Cause:** The sender took the receiver's T05 for congestion, and narrowed the corridor to four places. Its line charged by value, so 100,000 of those payments went before one of 10.
- **Fix:** The receiver seals its refusal of dust, so it narrows nothing and blames no route. That account's new payments of no more get `busy` for 3 s. Every line that rations places charges by places, which also serves with a receiver of the release before.
- **Test:** `load/one-accounts-dust-shuts-out-others`, and `a_sender_refuses_more_of_the_dust_that_was_refused_and_holds_up_nothing_larger`.
- **Cost:** A new verdict in the reply. A sender of the release before cannot read it, and goes by the T05 as it did.

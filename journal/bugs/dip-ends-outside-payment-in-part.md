# A moment's dip of the price ended a part-paid payment to an outside receiver

- **Found by:** Independent testing of clients' requests against the promises.
- **Showed as:** `partial` with F04 after 0.4 s of 60, when the price was 0.8% worse for 3 s. By its Tallow address the same account was paid in full.
- **Cause:** A packet that came short counted as a final Reject, and the fifth of those ends a payment. And a payment to an outside receiver never counted as part paid, so it also gave up at the first plan that was under its minimum.
- **Fix:** Once a part has arrived, neither ends it. It tries again, with growing pauses, until its timeout. Five final Rejects from hops still end it, and short packets count as at most two of them.
- **Test:** `connectors/dip-ends-outside-payment-in-part`.
- **Cost:** A part-paid payment whose rate never comes back now ends at its timeout, and keeps the rest reserved until then.

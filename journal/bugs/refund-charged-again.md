# A payer's node made a shop pay one refund at every request

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** Four requests cost 159.96 for a receipt of 40.
- **Cause:** A claim to have taken part of a whole payment was believed, which ended it as `partial`. The next request then sent the whole amount under a new key.
- **Fix:** A total that no bundle can have made is ignored, as a Reject with no total is. A refund's later try sends only what earlier ones left, as a return's did.
- **Test:** The script of the same name in `tests/bugs`.
- **Cost:** A payment to a receiver that keeps giving an impossible total stays pending, as one to a silent receiver does.

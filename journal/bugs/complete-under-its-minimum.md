# A payment was complete with a hundredth of its minimum delivered

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** `complete`, sent 500.00, delivered 5.00, with a minimum of 495.
- **Cause:** `delivered` was whatever the receiver said, and could fall.
- **Fix:** It never falls, and is at least the minimum's share of what was taken. An outside receiver that accepts a minimum and reports less still ends the payment as `partial`, with its figure in the message.
- **Test:** The script of the same name in `tests/bugs`, and `all_of_a_payment_is_never_counted_under_its_minimum`.
- **Cost:** An outside receiver that breaks STREAM by taking less than the minimum is counted at the minimum.
- **Tried first:** Letting that outside payment end as `complete`. The sender cannot tell which of the two statements is false, so it should not hide either.

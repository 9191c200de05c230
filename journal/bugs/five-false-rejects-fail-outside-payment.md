# A neighbour failed every payment to an outside receiver with five false Rejects

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** F02 within 0.2 s, 6 times of 6, while an honest relay with a fee of 2% was up and met the minimum.
- **Cause:** Such a payment gives up after five final Rejects. The search stays near the cheapest path for eight tries, so a neighbour with invented nodes behind it got all five.
- **Fix:** After its first final Reject, a payment keeps off the very lanes that it has tried, whatever that costs. Nodes can be invented, but lanes to honest nodes cannot.
  Nothing rests on the Reject's code or distance, and one from another network ends the payment after five tries, as before.
- **Test:** `tests/bugs/peers/five-false-rejects-fail-outside-payment.py`.
- **Cost:** A try after a final Reject may take a dearer route, within the minimum. Each payment still tries the liar first, and one that has five real lanes on the cheapest routes can still use up the tries.

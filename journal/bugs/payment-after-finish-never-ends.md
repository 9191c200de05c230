# Payment after finish never ends

- **Found by:** Independent testing of restored nodes.
- **Showed as:** A new payment in the day after `restore --finish`, to a node that no lanes lead to, was still pending two days later, though it was cancelled.
- **Cause:** It waited for its receiver's word for good.
- **Fix:** One that was asked for after the finish records when repeats end. From then on it fails, if it has made no attempt and no announced lanes lead to its receiver. A receiver that is merely down is still waited for, and so is that of a repeat made before the finish.
- **Test:** `tests/bugs/restores/payment-after-finish-never-ends.py`.
- **Cost:** None.

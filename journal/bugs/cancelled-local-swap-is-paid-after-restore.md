# A cancelled swap was paid by the guide's repeats

- **Found by:** Independent testing of the later fixes to restores.
- **Showed as:** A swap to the same node had been repeated and then cancelled. After a restore the repeat completed it.
- **Cause:** [An earlier fix](inherited-local-payment-fails-for-good.md) took any repeat to mean that the lost books had completed it.
- **Fix:** That fix is undone.
- **Test:** `restores/cancelled-local-swap-is-paid-after-restore`.
- **Cost:** Such a repeat waits for the operator.

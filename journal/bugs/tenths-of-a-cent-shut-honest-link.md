# Packets just over dust still shut a link at a relay's restart

- **Found by:** Independent testing of recent fixes.
- **Showed as:** 11,500 packets of 0.00101 shut it for 36 s.
- **Cause:** [The first fix](unforgotten-answers-shut-honest-link.md) left half of the room to answers of 256 bytes, which filled it.
- **Fix:** Beyond that half a Fulfill is kept without its data, so a lane's whole count fits. The first copy still carries it.
- **Test:** `peers/tenths-of-a-cent-shut-honest-link`.
- **Cost:** A repeat of such a bundle gets only the preimages.

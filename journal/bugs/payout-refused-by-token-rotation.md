# `tallow payout` said that no money moved, of a payout that was then paid

- **Found by:** independent testing of the operator's tools
- **Showed as:** The token was replaced while the command waited for the hub, and it exited with 3.
- **Cause:** It polls by repeating the request, and took any refusal for that of the payout.
- **Fix:** Once it has seen the payout pending, any error is an unknown outcome, with the key.
- **Test:** `tests/bugs/operations/payout-refused-by-token-rotation.py`
- **Cost:** None.

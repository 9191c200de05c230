# At a slippage other than 1%, the fee paid was not the fee shown

- **Found by:** independent testing of the console.
- **Showed as:** A quote with no fee was paid with one of 2.5%, and never expired.
- **Cause:** A payment could name a quote or a minimum, but not both, so the console left the quote out.
- **Fix:** A payment may give both. The quote then fixes the fee and the expiry.
- **Test:** `tests/browser/tabs.test.js`, "at any slippage…".
- **Cost:** None.

# Voiding a part-paid invoice began to succeed, with no upgrade step

- **Found by:** Independent testing of the API.
- **Showed as:** A shop that took 200 to mean that nothing was paid would cancel the order and keep 60.
- **Cause:** The fix of invoice-paid-by-url-is-stuck lets such an invoice be closed, and the changelog left that out.
- **Fix:** The changelog has the step. The behaviour stays: without it, nothing can stop a part-paid invoice from being paid.
- **Test:** None, as no code changed. `tests/bugs/business/invoice-paid-by-url-is-stuck.py` pins the behaviour.
- **Cost:** Such a program must read `state`.

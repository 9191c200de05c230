# The reference said that a payout which the hub refuses is held for review if its account is closed

- **Found by:** Independent testing, by reading.
- **Showed as:** A customer's payout of 10 waited for the hub, and her account was closed. The hub refused it. The 10 were in the closed account's balance, and there was no review.
- **Cause:** A sentence of 5a13f419 gave both kinds of `returned` the rule for a payout that its payee sends back. The second release also puts a refused payout back in the balance, and the pages on ceilings and screening say so.
- **Fix:** The reference tells the two apart. The code is unchanged.
- **Test:** None. The case was run on this release and on the second.
- **Cost:** None.

# A payment that had ended still said that its packet was in doubt

- **Found by:** Independent testing, as a lead.
- **Showed as:** After a connector's node had been down for a minute, a payment was `failed` or `partial` with nothing in doubt, and said that "the receiver has not said whether it arrived".
- **Cause:** The cause that is given for a doubt stayed when the doubt cleared. [Only a cancelled payment](cancelled-payment-ends-as-r00.md) with nothing sent lost it.
- **Fix:** A payment that ends `failed` or `partial` replaces any of the five causes of a doubt. It says that it stopped while a lost answer was in doubt, still with R00, or that it was cancelled.
- **Test:** `connectors/cleared-doubt-stays-the-cause`, in both its forms.
- **Cost:** None. While a payment is `abandoned`, it keeps the first cause that it gave.

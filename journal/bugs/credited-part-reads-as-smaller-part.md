# A credited part read as a smaller part

- **Found by:** Independent testing of restores, at 29c1ea05.
- **Showed as:** Of a payment of 100 in pieces, the payee's backup had 30 and the payer's 47. It ended at 80, and both nodes were lost. The payee credited 80. The repeat said that 47 had arrived, and advised paying the rest.
- **Cause, fix and cost:** Those of [the payment that was credited whole](credited-whole-reads-as-partial.md). It now waits for its payer's operator.
- **Test:** `restores/credited-part-reads-as-smaller-part`.

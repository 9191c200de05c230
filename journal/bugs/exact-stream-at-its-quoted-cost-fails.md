# An exact payment over STREAM failed at just its quoted cost

- **Found by:** Random payments against their quotes.
- **Showed as:** F04 with nothing sent, in 17 of 150 payments.
- **Cause:** The quote was for one bundle, which is rounded once. Over STREAM each packet is rounded down, which costs a few billionths more.
- **Fix:** A quote for an exact amount that may go in pieces allows for that, if it takes several packets.
- **Test:** `connectors/exact-stream-at-its-quoted-cost-fails`.
- **Cost:** Such a quote is up to a millionth over what a payment to a Tallow address then takes.

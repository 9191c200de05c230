# An exact payment over STREAM failed at its quoted cost, and did not say why

- **Found by:** Random payments against their quotes.
- **Showed as:** F04, "less than the minimum reached the receiver", with nothing sent.
- **Cause:** The quote is for one bundle. Over STREAM each packet is rounded down, which costs a few billionths more.
- **Fix:** The failure says so, and names the quote's `maximum`, which pays it.
- **Test:** `connectors/exact-at-its-quote-fails-unexplained`.

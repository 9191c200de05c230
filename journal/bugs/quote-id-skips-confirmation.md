# `pay --quote` went through on an unconfirmed price

- **Found by:** Using Tallow as a firm would.
- **Cause:** A quote's id carried a minimum, which counted as stated, though it rested on the price that the quote had called unconfirmed.
- **Fix:** Such an id now holds no minimum, under its seal. It pays only beside a stated minimum.
- **Test:** `makers/quote-id-skips-confirmation`.

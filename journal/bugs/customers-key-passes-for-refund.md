# A customer's own payment passes for the refund of a receipt

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A shop paid itself under the key `refund:ID:1`. The operator's refund of that receipt then exited with 0, and the payer got nothing.
- **Cause:** `next_try` takes any payment under such a key for a try, and no key was reserved.
- **Fix:** A new payment by an account's own token is refused if its key is `refund:`, an id and a number. [The operator's is passed over](operators-key-passes-for-refund.md). Other keys that begin so stay free, since programs may use them. Returns are made in the node's own account. The only other key that the node makes in a customer's name space is the credit `packet-ID`, and no customer can credit.
- **Test:** `requests/customers-key-passes-for-refund`, and `requests/only-keys-of-refunds-are-kept`.
- **Cost:** Those keys.
- **Limits:** A payment that an earlier release took under such a key still counts as a try. Only the memo could tell them apart, and that can be forged or erased, so skipping one might refund twice.

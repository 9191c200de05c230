# A customer's own payment passes for the refund of a receipt

**Open.**

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A customer's own payment under the key `refund:ID:1` passes for the refund of that receipt, so the payer gets nothing.
- **Cause:** `next_try` takes any payment under such a key for a try, and no key is reserved.
- **Test:** `requests/customers-key-passes-for-refund`, which is expected to fail.

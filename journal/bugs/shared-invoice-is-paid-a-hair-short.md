# An invoice that several nodes pay at once is `paid` a hair short

**Still open.**

- **Found by:** The checker's long runs, in two of four.
- **Shows as:** An invoice of 42.74 is `paid` with 42.739971409. Its payers were told of just that much.
- **Cause:** Not traced. The receiver forgives a rest under 0.001 and 0.001% that a sender leaves twice, and here that sender is a node, which could aim closer.
- **Tried:** Nothing yet.
- **Test:** The checker's `an_incoming_payment_is_not_underpaid`, which is marked open.

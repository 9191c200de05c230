# Paid bill's repeat was called refused

- **Found by:** Independent testing of clients.
- **Showed as:** The repeat of a paid bill with a higher limit exited with 3.
- **Cause:** The node stores what the bill lacked as the exact amount, and the command could not tell that from `--deliver`.
- **Tried first:** Every payment showed `for_due`, in 16912bb0. But events that 7ee4699c had stored then gained that field, and events must never change. The checker's upgrade found that, and it was undone.
- **Fix:** Only a lookup by key has `for_due`, and `check_same` then needs no amount from the repeat.
- **Test:** `clients/paid-bills-repeat-is-called-refused`, and `clients/part-of-a-bill-is-not-the-bill` for a repeat that must still be refused.
- **Cost:** A lookup of such a payment has one field more than its event. A node on 7ee4699c does not send it.

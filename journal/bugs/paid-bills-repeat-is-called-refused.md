# Paid bill's repeat is called refused

**Open.**

- **Found by:** Independent testing of clients.
- **Showed as:** The repeat of a paid bill with a higher limit exited with 3.
- **Cause:** The node stores what the bill lacked as the exact amount, and the command could not tell that from `--deliver`.
- **Tried:** A payment showed `for_due`, in 16912bb0, and the script held. But events that 7ee4699c had stored then gained that field, and events must never change. The checker's upgrade found that, and it was undone. A lookup could carry the field alone.
- **Test:** `clients/paid-bills-repeat-is-called-refused`, which is expected to fail.

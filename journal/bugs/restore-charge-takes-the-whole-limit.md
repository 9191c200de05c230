# Restore charge takes the whole limit

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `restore --charge` takes the whole limit of an exact outside payment, not what it cost.
- **Cause:** `doubt_if_undecided` puts the whole principal in doubt.
- **Fix:** A line may give `sent=` and `delivered=`. Without them, an exact payment in the receiver's own asset is charged what it was to deliver, with its fee, and is `complete`. One whose cost does not follow from its order is refused. `payment --abandon --charge` had the same fault for a payment that the backup had pending, and now shares `payments/lost_charges.rs`.
- **Test:** `tests/bugs/restores/restore-charge-takes-the-whole-limit.py`, and `charge-takes-the-operators-figures.py`.
- **Cost:** Without `sent=`, the operator bears the routes' fees on an exact payment.

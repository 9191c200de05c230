# One stranger could use up the allowance for incoming payments with long metadata

- **Found by:** the project's own journal.
- **Showed as:** Every other payer with long metadata was refused.
- **Cause:** All callers drew on one allowance.
- **Fix:** There are 100 places, each free again when its invoice gets money or after 100 minutes. An address takes no more than it leaves free.
- **Test:** `a_few_strangers_cannot_keep_others_from_storing_invoices`.
- **Cost:** One address gets 50 at once, not 100. A flood from many addresses can still take every place.

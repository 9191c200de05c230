# A folder store that hung could not be left

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `backup set NEW` and `backup off` never ended and changed nothing, so revocations stayed unconfirmed.
- **Cause:** They read the old store first. That gave up after 10 s, but dropping the runtime then waited for the thread that was still in the call.
- **Fix:** The commands that use a store, `verify` and `restore` too, leave such a thread behind.
- **Test:** `stores/hung-folder-store-cannot-be-left`.
- **Cost:** None. Leaving a store that hangs takes 10 s.

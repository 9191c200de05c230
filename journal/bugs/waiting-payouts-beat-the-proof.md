# Waiting payouts were paid on old data before the proof arrived

- **Found by:** independent testing of the fix to a hub's restore.
- **Showed as:** Nodes that dialled first were paid, and were shut out once the latest data was back.
- **Cause:** The hub moved money from its first moment.
- **Fix:** After a start that no mirror can vouch for, it answers orders with `Busy` until every node that it knows has shown its mark, or has had the time to.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** Such a start delays orders by 1.5 s, or by 5 s if a node stays away, and by up to 34 s if the data is an hour old too.

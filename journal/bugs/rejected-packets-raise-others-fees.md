# One account's rejected packets moved other customers onto a dearer relay

- **Found by:** Independent testing of the fix to `final-rejects-capture-client-packets`.
- **Showed as:** While one client sent to a receiver that answered F99, up to 18 of 20 other packets and payments paid 0.2% in place of 0.01%.
- **Cause:** After 32 final Rejects on a path, each was blamed on its relays in the routes that all accounts share.
- **Fix:** They are counted for each account and path, and steer only that account's packets. If every path is in doubt, they take turns. Any packet that the path delivers clears it.
- **Test:** `payments/rejected-packets-raise-others-fees`.
- **Cost:** Each account loses 32 packets to a lying relay before it goes round, and tries it again every 30 s. One whose receiver rejected 32 may use a dearer path for 30 s.

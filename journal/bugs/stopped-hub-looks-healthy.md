# A hub that had stopped looked healthy

- **Found by:** independent testing of the fix to a hub's restore.
- **Showed as:** Its status named no problem, `/ready` was 204, and its quiet nodes showed it as up.
- **Cause:** The stop showed only as a refusal of orders.
- **Fix:** The hub's status and `/ready` say what it waits for. It drops its nodes, and tells each when it dials again, so all give `hub_went_back`.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** One more round trip when a node connects.

# A top-up that the hub refused took the capital for good

- **Found by:** independent testing of others' suspicions.
- **Showed as:** After removing a peer with no hub account, no lane was funded again.
- **Cause:** `ordered` only rose.
- **Fix:** It falls to what is funded once the hub has answered every order on the present connection.
- **Test:** `funding/tests/endings.rs`, and the script.
- **Cost:** None.

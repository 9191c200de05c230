# A removal that said "ask again" could not be asked again

- **Found by:** Independent testing of the operator's tools, and of the record of requests.
- **Showed as:** With the store down, `peer remove`, `peer close` and `account remove` exited with 4, and each repeat with 3: "the node has no peer a".
- **Cause:** The command takes a name that the node lacks for a slip, and sent nothing.
- **Fix:** Every removal now looks for its own request among the node's actions, as `token revoke` did, and repeats it if it is there. The node searches the latest 50,000. A repeated `peer remove` waits for the holds of all removed peers, which have no names.
- **Test:** `tests/bugs/requests/repeated-removal-is-refused.py` and `repeated-removal-says-refused.py`.
- **Cost:** None.

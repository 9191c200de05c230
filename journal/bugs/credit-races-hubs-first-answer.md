# A credit right after a new node's start could get `busy`

- **Found by:** Review of the fix of [misspelt-home-at-unreached-hub](misspelt-home-at-unreached-hub.md), which caused it.
- **Showed as:** `tallow deposit` exited with 4 if the hub took a moment to answer.
- **Cause:** The node is ready before its hub has said which assets it keeps.
- **Fix:** The API holds a credit, an invoice or a fee for up to 5 s while only that answer is missing.
- **Test:** The script.
- **Cost:** While the hub stays away, `busy` takes 5 s to come.

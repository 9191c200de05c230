# A hub on old data ended the search

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A node was restored while its hub ran on a snapshot and still waited for proof. A repeat after the finish was paid again.
- **Cause:** The count of a hub that doubted its own data was taken as whole, and its later loss was ignored.
- **Fix:** There is no count if a hub first answers without proof of its data, or reports a loss before the node's finish.
- **Cost:** That also holds if the hub's data was whole, so the operator must then run `restore --all-repeated`.
- **Test:** `tests/bugs/restores/put-back-hub-ends-the-search.py`.

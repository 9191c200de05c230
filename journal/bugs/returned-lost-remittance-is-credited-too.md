# A lost remittance can be both returned and credited

**How it ended:** Open.

- **Found by:** Independent testing of recent fixes.
- **Shows as:** The review of a lost remittance is returned to its sender, and `deposit --lost` for its id is accepted too, in either order. Both ends have the money.
- **Cause:** The credit looks for a review only under the customer's account, and this one is `_node`'s. The return does not look for a credit.
- **Test:** `restores/returned-lost-remittance-is-credited-too`, which is expected to fail.

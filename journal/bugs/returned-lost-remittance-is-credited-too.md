# A lost remittance could be both returned and credited

- **Found by:** Independent testing of recent fixes.
- **Showed as:** The review of a lost remittance was returned to its sender, and `deposit --lost` for its id was accepted too, in either order. Both ends had the money.
- **Cause:** The credit looked for a review only under the customer's account, and this one is `_node`'s. The return did not look for a credit.
- **Fix:** The credit is refused once that review goes to its sender. The return to its sender is refused while the credit stands.
- **Test:** `restores/returned-lost-remittance-is-credited-too`, also with `--first`, and `restores/half-lost-remittance-ends-one-way`.
- **Cost:** If a restored payer repeats a credited payment, and only pieces arrive and become a review, the operator must name an address to return them.
- **Limits:** A return to an address that the operator names is not checked. Nor is a credit after a return that gave up and is a review again. Both are from the code, and were not run.

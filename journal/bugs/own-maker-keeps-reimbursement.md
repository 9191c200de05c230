# A connector was never paid when the payer's own node had converted

- **Found by:** independent testing of the connectors.
- **Showed as:** The node charged its customer and kept the money.
- **Cause:** A local carrier had a way of its own to be paid, which knew no conversion.
- **Fix:** Every reimbursement is a bundle, also within one node.
- **Test:** The script.
- **Cost:** None.

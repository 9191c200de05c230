# A hedge's opposite did not undo it

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A maker that had withdrawn its USD was long 799 USD after a mistaken hedge and its opposite.
- **Cause:** A side in the unit whose money has already moved counts only in part, but the opposite's was judged anew.
- **Tried first:**
  1. In 17f50d07 the same terms on the other side took back what an earlier hedge had counted. It guessed whether that had been delivered, so it [misread a real hedge](real-hedge-is-taken-for-an-undoing.md), and was undone.
  2. Netting any opposite amount against what was paid ahead was built too. It spoilt the undoing of a slip that followed a real purchase. In a model of random histories it mended only 15% of the pairs that went wrong.
  3. An undoing that names its hedge was not built: the reference promises that the opposite is enough.
- **Fix:** The desk records what each asset's last hedge counted, and drops that when any of the asset moves at a hub. Until then the exact opposite takes it back. It never counts less than closes what swaps have opened since, so a real deal on the same terms still flattens the position.
- **Test:** `makers/hedge-is-not-undone-by-its-opposite`. The tests in `prices/hedges.rs` undo a slip after every history of three steps.
- **Cost:** Four numbers for each hedged asset in the maker's record.
- **Left:** An opposite is a deal of its own if its amount or price differs, or if [some of the hedge must have been delivered](hedge-undone-after-a-delivery.md). [Other hedges may](hedge-corrected-before-its-undoing.md). If swaps turn the unit's position between a slip and its opposite, that ends at zero.

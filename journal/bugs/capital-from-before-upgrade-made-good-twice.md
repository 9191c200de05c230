# A lost deposit of capital from before the upgrade stayed listed after its repeat

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A node of the second release read a deposit of 500 for no customer, and was upgraded. The hub lost it, and it was repeated under its key. The node still listed 500, and the hub's operator paid that too.
- **Cause:** Since 7136cd99 only a known repeat or a marked movement lowered the sum. A line that an earlier release read has no trail, so its repeat was neither.
- **Fix:** While a loss takes such lines, an unmarked movement lowers the sum too.
- **Test:** `settlement/capital-from-before-upgrade-made-good-twice`.
- **Cost:** [New capital can hide such a loss](new-capital-hides-loss-from-before-upgrade.md).

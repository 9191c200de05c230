# A lost return was listed only after the finish

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** The guide has the operator end a lost return before the finish, if `tallow returns` lists it. It was listed only afterwards, and then stayed.
- **Cause:** The sender began to ask for lost statuses only at the finish.
- **Fix:** It asks from its first start, and again from the finish, when the repeats are in its history.
- **Test:** `restores/lost-return-is-listed-only-after-finish`.
- **Cost:** One more slow reading of the history at each start during a restore. With a long history, or a receiver that is down, a return can still be listed late.

# After a lost standby was replaced, a mirror's restart while another was down stopped all commits

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `init-standby` gave the new standby a new number, and the lost one stayed listed. Any time later one mirror was down and another restarted. Nothing was confirmed, though the primary, a standby and two mirrors ran.
- **Cause:** A restarted mirror is used on the word of *every* standby, and a lost mirror was [written off](lost-mirror-restart-and-cut-standby-stop-commits.md) only while *none* was there.
- **Fix:** It is written off while any is away. The guide says how to replace a standby under its own number.
- **Test:** `journal/replaced-standby-stops-commits`, and `so_they_do_while_one_standby_is_there_and_another_is_gone` in `crates/journal/tests/recovery/witnesses.rs`.
- **Cost:** While a standby is away, the others cannot take over on the word of a mirror that only the primary had lost. They need two others, all three, or the last primary.
- **Since then:** That fix and its tests in Rust went with [the data folder's vote](../voters.md). The script has a fourth mirror in the folder's place.

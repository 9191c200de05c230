# A remittance that had gone back was paid out after a restore

- **Found by:** Independent testing of remittances.
- **Showed as:** A cancelled remittance of 20 USD came back, and a clerk then took it at the restored receiver.
- **Cause:** Only its sender remembered the return, and the receiver took that one's word that there was none.
- **Fix:** A return's money waits for the backup. After a restore without one, whatever waited to be paid out needs the operator's `review release`.
- **Test:** `restores/hidden-cancellation-is-paid-out`. `crates/lab/tests/engine/restores.rs` has it too.
- **Cost:** That release, for each. A backup from before `backup off` still passes for one that has every return.

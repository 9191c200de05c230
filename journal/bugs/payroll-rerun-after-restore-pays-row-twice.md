# A payroll's row was paid again after a restore

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** 200 arrived for a row of 100 that its second try had paid.
- **Cause:** Restored books had neither try, so the row went under its first key, which the receiver had never seen.
- **Fix:** A try names its series and number. The receiver keeps the latest number that brought money, and closes earlier tries to a restored sender, whose repeat goes on to the one that arrived. See [Restores](../restores.md#tries).
- **Test:** `restores/payroll-rerun-after-restore-pays-row-twice`. `crates/lab/tests/engine/restores.rs` and the random world have it too.
- **Cost:** The receiver keeps a small row for each series that a later try pays. One on 7ee4699c keeps none, and is still paid twice.

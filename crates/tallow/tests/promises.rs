//! The short form of the outside checker in `tests/checker`. It needs Python 3.11.

use std::process::Command;

#[test]
fn every_promise_holds_from_outside_and_doctored_records_fail() {
    let status = Command::new("python3")
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/checker"))
        .args(["run", "--tallow", env!("CARGO_BIN_EXE_tallow"), "--doctor"])
        .args(["--seconds", "15", "--rate", "25", "--gap", "0.6"])
        .status()
        .expect("python3 runs");
    assert!(status.success(), "the checker's report is above");
}

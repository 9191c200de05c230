//! The short form of the outside checker in `tests/checker`. It needs Python 3.11.

use std::process::Command;

fn check(options: &[&str]) {
    let status = Command::new("python3")
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/checker"))
        .args(["run", "--tallow", env!("CARGO_BIN_EXE_tallow"), "--doctor"])
        .args(["--seconds", "15", "--rate", "25", "--gap", "0.6"])
        .args(options)
        .status()
        .expect("python3 runs");
    assert!(status.success(), "the checker's report is above");
}

/// One test, so that the two networks do not compete for a small machine.
#[test]
fn every_promise_holds_from_outside_and_doctored_records_fail() {
    check(&[]);
    check(&["--standbys", "--nodes", "6"]);
}

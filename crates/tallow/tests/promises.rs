//! The outside checker in `tests/checker`. It needs Python 3.11.

use std::process::Command;

fn check(options: &str) {
    let status = Command::new("python3")
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/checker"))
        .args(["run", "--tallow", env!("CARGO_BIN_EXE_tallow"), "--rate", "25"])
        .args(options.split(' '))
        .status()
        .expect("python3 runs");
    assert!(status.success(), "the checker's report is above");
}

/// One test, so that the two networks do not compete for a small machine.
#[test]
fn every_promise_holds_from_outside_and_doctored_records_fail() {
    check("--doctor --seconds 15 --gap 0.6");
    check("--doctor --seconds 15 --gap 0.6 --standbys --nodes 6");
}

#[test]
#[ignore = "it takes about ten minutes"]
fn every_promise_holds_through_quiet_spells_and_on_several_machines() {
    check("--quiet --seconds 70 --gap 1");
    check("--quiet --seconds 140 --gap 1 --standbys --nodes 6");
    check("--machines 3 --seconds 15 --gap 0.6");
    check("--machines 4 --seconds 30 --gap 0.8 --doomed --nodes 6");
}

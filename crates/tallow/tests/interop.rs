//! Runs `tests/interop`, in which unmodified Interledger packages from npm use a mesh of this binary.

use std::path::Path;
use std::process::Command;

fn npm(folder: &Path, command: &str) {
    let status = Command::new("npm")
        .arg(command)
        .current_dir(folder)
        .env("TALLOW", env!("CARGO_BIN_EXE_tallow"))
        .status();
    assert!(status.expect("this test needs Node.js 20 or later, with npm").success(), "npm {command} failed");
}

#[test]
fn unmodified_interledger_software_pays_into_out_of_and_through_a_mesh() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/interop");
    let changed = |file| folder.join(file).metadata().and_then(|file| file.modified()).ok();
    if changed("node_modules/.package-lock.json") < changed("package-lock.json") {
        npm(&folder, "ci");
    }
    npm(&folder, "test");
}

//! Runs a suite under `tests/` that is written for Node.js, against this binary.

use std::path::Path;
use std::process::Command;

pub fn test(suite: &str, variables: &[(&str, &Path)]) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests").join(suite);
    let npm = |command: &str| {
        let mut npm = Command::new("npm");
        npm.arg(command).current_dir(&folder).env("TALLOW", env!("CARGO_BIN_EXE_tallow"));
        let status = npm.envs(variables.iter().copied()).status();
        assert!(
            status.expect("this test needs Node.js 20 or later, with npm").success(),
            "npm {command} failed"
        );
    };
    let changed = |file| folder.join(file).metadata().and_then(|file| file.modified()).ok();
    if changed("node_modules/.package-lock.json") < changed("package-lock.json") {
        npm("ci");
    }
    npm("test");
}

//! Runs `tests/browser`, which uses the console, the map and the report in Chromium.

mod npm;

use std::env;
use std::io::{Write, stderr};
use std::path::PathBuf;

fn chromium() -> Option<PathBuf> {
    let names = ["chromium", "chromium-browser", "google-chrome"];
    let path = env::var_os("PATH").unwrap_or_default();
    let mut places = env::split_paths(&path).flat_map(|folder| names.map(|name| folder.join(name)));
    env::var_os("CHROMIUM").map(PathBuf::from).or_else(|| places.find(|place| place.is_file()))
}

#[test]
fn the_console_the_map_and_the_report_work_in_a_real_browser() {
    match chromium() {
        Some(chromium) => npm::test("browser", &[("CHROMIUM", &chromium)]),
        // Not `eprintln!`, which the test harness would hide.
        None => {
            writeln!(stderr(), "SKIPPED the browser tests: install Chromium, or name it in CHROMIUM").unwrap()
        }
    }
}

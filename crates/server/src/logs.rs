//! Structured logs on standard error.

use std::io::{IsTerminal, stderr};

use tracing::Level;

/// One line an event: `key=value` text, or a JSON object.
pub fn start_logs(level: Level, json: bool) {
    let logs = tracing_subscriber::fmt().with_max_level(level).with_target(false).with_writer(stderr);
    if json { logs.json().flatten_event(true).init() } else { logs.with_ansi(stderr().is_terminal()).init() }
}

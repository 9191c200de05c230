//! Brings a primary that was replaced back as a standby.
//!
//! The program starts afresh in the same process. So no connection, answer or state outlives the old epoch, and a
//! supervisor sees no exit.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Context;
use tallow_journal::{StandbySettings, is_fenced};

use crate::config::ProcessConfig;

/// Tells the new program why the last one ended.
const STEPPED_DOWN: &str = "TALLOW_STEPPED_DOWN";
const HANDED_OVER: &str = "handed over";

pub enum Ending {
    Stopped,
    HandedOver,
}

/// Runs a node or a hub. One that has standbys does not return when it is fenced or hands over.
pub fn run_instance(has_standbys: bool, run: impl FnOnce() -> anyhow::Result<Ending>) -> anyhow::Result<()> {
    // Read now: after an upgrade the system no longer gives the path.
    let program = env::current_exe();
    let why = match run() {
        Ok(Ending::HandedOver) => HANDED_OVER,
        Err(error) if has_standbys && is_fenced(&error.to_string()) => "replaced",
        ended => return ended.map(drop),
    };
    tracing::warn!("{why}: starting again as a standby");
    crate::end_logs("");
    super::defer_reloads()?;
    let error = program
        .map(|program| Command::new(program).args(env::args_os().skip(1)).env(STEPPED_DOWN, why).exec());
    Err(error.unwrap_or_else(|error| error)).context("cannot start again as a standby")
}

/// `accept_loss` is for the one start that its operator made.
pub fn accepts_loss(config: &ProcessConfig) -> bool {
    config.accept_loss && env::var_os(STEPPED_DOWN).is_none()
}

pub fn standby_settings(config: &ProcessConfig) -> Option<StandbySettings> {
    Some(StandbySettings {
        instance: config.instance?,
        addresses: config.public_address.clone()?,
        yields: env::var_os(STEPPED_DOWN).is_some_and(|why| why == HANDED_OVER),
    })
}

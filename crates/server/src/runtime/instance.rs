//! Brings a primary that was replaced back as a standby.
//!
//! The program starts afresh in the same process. So no connection, answer or state outlives the old epoch, and a
//! supervisor sees no exit.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, panic, thread};

use anyhow::Context;
use tallow_journal::{StandbySettings, is_fenced, is_outgrown};

use crate::config::ProcessConfig;

/// Tells the new program why the last one ended.
const STEPPED_DOWN: &str = "TALLOW_STEPPED_DOWN";
const HANDED_OVER: &str = "handed over";

pub enum Ending {
    Stopped,
    HandedOver,
}

/// Runs a node or a hub. One that has standbys does not return when it is fenced, hands over or is outgrown.
pub fn run_instance(has_standbys: bool, run: impl FnOnce() -> anyhow::Result<Ending>) -> anyhow::Result<()> {
    let why = match run() {
        Ok(Ending::HandedOver) => HANDED_OVER,
        Err(error) if has_standbys && is_fenced(&error.to_string()) => "replaced",
        // Its file may have been edited, or its program replaced. If not, it fails at its first check, and exits.
        Err(error) if is_outgrown(&error.to_string()) => "outgrown",
        ended => return ended.map(drop),
    };
    tracing::warn!("{why}: starting again as a standby");
    crate::end_logs("");
    super::defer_reloads()?;
    // No thread can start during `exec`, and tokio panics at that. Such a thread must not abort the process meanwhile.
    panic::set_hook(Box::new(|_| {
        loop {
            thread::park();
        }
    }));
    // The path that it was started by, so that a link which an upgrade has turned is followed anew.
    let program = OsStr::from_bytes(rustix::param::linux_execfn().to_bytes());
    let error =
        Command::new(Path::new(".").join(program)).args(env::args_os().skip(1)).env(STEPPED_DOWN, why).exec();
    Err(error).context("cannot start again as a standby")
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

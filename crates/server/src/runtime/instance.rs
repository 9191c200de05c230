//! Brings a primary that was replaced back as a standby, and any process back from damage to its index.
//!
//! The program starts afresh in the same process. So no connection, answer or state outlives the old epoch, and a
//! supervisor sees no exit.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, panic, thread};

use anyhow::Context;
use tallow_journal::{StandbySettings, is_fenced, is_outgrown};

use super::side::stop_or_exit_when_told;
use crate::config::ProcessConfig;
use crate::storage::is_index_damage;

/// Tells the new program why the last one ended.
const STEPPED_DOWN: &str = "TALLOW_STEPPED_DOWN";
/// And the number of the last epoch that the process had.
const LAST_EPOCH: &str = "TALLOW_LAST_EPOCH";
/// And the path that it was first started by.
const PROGRAM: &str = "TALLOW_STARTED_BY";
const HANDED_OVER: &str = "handed over";
const INDEX_DAMAGED: &str = "the index is damaged";
/// A disk that spoils each new index must not make the process spin.
const LEAST_RUN: Duration = Duration::from_secs(1);

pub enum Ending {
    Stopped,
    HandedOver,
}

/// How far a run had got when it ended.
#[derive(Default)]
pub struct Progress {
    pub epoch: Option<u64>,
    pub is_told_to_stop: bool,
}

/// Runs a node or a hub. It does not return at damage to the index, nor with standbys when it is fenced, hands over or is
/// outgrown.
pub fn run_instance(
    config: ProcessConfig,
    run: impl FnOnce(&mut Progress) -> anyhow::Result<Ending>,
) -> anyhow::Result<()> {
    let (began, has_standbys, mut progress) =
        (Instant::now(), config.instance.is_some(), Progress::default());
    let why = match run(&mut progress) {
        Ok(Ending::HandedOver) => HANDED_OVER,
        Err(error) if progress.is_told_to_stop => return Err(error),
        Err(error) if is_index_damage(&error.to_string()) => {
            thread::sleep(LEAST_RUN.saturating_sub(began.elapsed()));
            INDEX_DAMAGED
        }
        Err(error) if has_standbys && is_fenced(&error.to_string()) => "replaced",
        // Its file may have been edited, or its program replaced. If not, it fails at its first check, and exits.
        Err(error) if is_outgrown(&error.to_string()) => "outgrown",
        ended => return ended.map(drop),
    };
    // A signal that no round has read would not outlast `exec`.
    if stop_or_exit_when_told() {
        return Ok(());
    }
    tracing::warn!("{why}: starting again{}", if has_standbys { " as a standby" } else { "" });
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
    let program = env::var_os(PROGRAM).map_or_else(|| Path::new(".").join(program), PathBuf::from);
    let exec = |path: &Path| {
        let mut command = Command::new(path);
        command.env(STEPPED_DOWN, why).env(PROGRAM, &program);
        command.envs(progress.epoch.map(|number| (LAST_EPOCH, number.to_string())));
        command.args(env::args_os().skip(1)).exec()
    };
    let failure = exec(&program);
    // That file is gone or half copied, but the kernel still has the one that runs.
    Err(exec(Path::new("/proc/self/exe"))).context(failure).context("cannot start again")
}

pub fn last_epoch() -> Option<u64> {
    env::var(LAST_EPOCH).ok()?.parse().ok()
}

pub fn standby_settings(config: &ProcessConfig) -> Option<StandbySettings> {
    Some(StandbySettings {
        instance: config.instance?,
        addresses: config.public_address.clone()?,
        // Another instance need not build its index first.
        yields: env::var_os(STEPPED_DOWN).is_some_and(|why| why == HANDED_OVER || why == INDEX_DAMAGED),
    })
}

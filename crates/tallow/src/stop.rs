//! Stops the process that runs on a data folder.
//!
//! The id in `data/lock` is the process's own idea of it, and in a container that names another process of the host. So
//! this looks for whoever holds the lock.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tallow_server::config::read_text;
use tallow_server::storage::DataFolder;

use crate::exit::Exit;
use crate::output::remark;

const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(20);

/// All that is read of a config, so that an edit which is not finished stops nobody.
#[derive(Deserialize)]
#[serde(untagged)]
enum Placed {
    Mirror(Folder),
    NodeOrHub { process: Folder },
}

#[derive(Deserialize)]
struct Folder {
    data: PathBuf,
}

pub fn stop(config: &Path) -> anyhow::Result<()> {
    let cannot = || format!("cannot read {}", config.display());
    let placed = toml::from_str(&read_text(config).with_context(cannot)?).ok();
    let (Placed::Mirror(Folder { data }) | Placed::NodeOrHub { process: Folder { data } }) =
        placed.with_context(|| format!("{} is not TOML that names a `data` folder", config.display()))?;
    let data = config.parent().unwrap_or(Path::new("")).join(data);
    if !DataFolder::is_locked(&data) {
        remark(format!("No process runs on {}", data.display()));
        return Ok(());
    }
    let unseen = "a process that this user cannot see holds the data folder: run this as its user, in its container or on \
                  the host";
    let holder = holder_of(&data.join("lock")).ok_or_else(|| Exit::Refused.because(unseen))?;
    kill_process(holder, Signal::TERM).context("cannot tell the process to stop")?;
    let began = Instant::now();
    while DataFolder::is_locked(&data) && holder_of(&data.join("lock")) == Some(holder) {
        if began.elapsed() > PATIENCE {
            return Err(Exit::Unknown.because("it has been told to stop, and has not yet: see its log"));
        }
        sleep(POLL);
    }
    Ok(())
}

fn holder_of(lock: &Path) -> Option<Pid> {
    let identity = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let wanted = identity(lock)?;
    let holds = |process: &Path| {
        let mut files = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
        files.any(|file| {
            let details =
                || fs::read_to_string(process.join("fdinfo").join(file.file_name())).unwrap_or_default();
            fs::read_link(file.path()).is_ok_and(|target| target.ends_with("lock"))
                && identity(&file.path()) == Some(wanted)
                && details().lines().any(|line| line.starts_with("lock:") && line.contains("WRITE"))
        })
    };
    let processes = fs::read_dir("/proc").ok()?.flatten();
    processes
        .filter_map(|it| Some((Pid::from_raw(it.file_name().to_str()?.parse().ok()?)?, it.path())))
        .find_map(|(id, folder)| holds(&folder).then_some(id))
}

//! Takes each version of a node's config to its engine, with a stamp from the data folder.
//!
//! A node that has started gets it as a reload. Until then it only replaces the one that the start will use.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use tallow_engine::{Request, SettingsFile};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::NodeHandle;
use crate::Unavailable;
use crate::config::{Config, NodeConfig};
use crate::storage::StampFile;

const RETRY: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct Filing(Arc<Mutex<State>>);

struct State {
    path: PathBuf,
    stamps: StampFile,
    /// Of the config when it was last read.
    modified: Option<(i64, i64)>,
    has_started: bool,
    for_start: Option<SettingsFile>,
}

impl Filing {
    /// `config` has just been read from `path`.
    pub fn open(path: &Path, config: &NodeConfig) -> (Self, SettingsFile) {
        let (stamps, path) = (StampFile::read(&config.process.data), path.into());
        let mut state = State { path, stamps, modified: None, has_started: false, for_start: None };
        let file = state.stamp(config);
        (Self(Arc::new(state.into())), file)
    }

    /// The version to start with, if it is not the first. A takeover reads the config as any start does, or what
    /// was edited there long ago would count as an edit at the next reload, and undo the commands since.
    pub fn at_start(self) -> Option<SettingsFile> {
        let mut state = self.state();
        state.has_started = true;
        if state.modified == modified(&state.path) {
            return state.for_start.take();
        }
        // For the rest of the config, and to say what is wrong with it.
        kill_process(getpid(), Signal::HUP).ok();
        NodeConfig::read(&state.path).ok().map(|config| state.stamp(&config)).or(state.for_start.take())
    }

    /// A stamp takes a sync, and freeing a large version takes time, so neither is left to the logic.
    pub async fn run(
        self,
        mut configs: UnboundedReceiver<NodeConfig>,
        node: NodeHandle,
    ) -> anyhow::Result<()> {
        while let Some(config) = configs.recv().await {
            let filing = self.clone();
            let Some(file) = spawn_blocking(move || filing.take(config)).await? else {
                tracing::info!("the settings under [node] are kept for this instance's start");
                continue;
            };
            loop {
                match node.ask(Request::Reload(Box::new(file.clone()))).await {
                    Ok(Ok(_)) => tracing::info!("the edited settings under [node] are in force"),
                    Ok(Err(refusal)) => {
                        tracing::error!(%refusal, "the edited settings under [node] were refused")
                    }
                    Err(Unavailable::Stopping) => {}
                    Err(_) => {
                        sleep(RETRY).await;
                        continue;
                    }
                }
                break;
            }
            spawn_blocking(move || drop(file));
        }
        Ok(())
    }

    /// Gives the file if the node has started.
    fn take(&self, config: NodeConfig) -> Option<SettingsFile> {
        let mut state = self.state();
        let file = state.stamp(&config);
        if state.has_started {
            return Some(file);
        }
        state.for_start = Some(file);
        None
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl State {
    fn stamp(&mut self, config: &NodeConfig) -> SettingsFile {
        self.modified = modified(&self.path);
        self.stamps.stamp(config)
    }
}

/// Unlike the time of the contents, no copy sets this back.
fn modified(path: &Path) -> Option<(i64, i64)> {
    path.metadata().ok().map(|file| (file.ctime(), file.ctime_nsec()))
}

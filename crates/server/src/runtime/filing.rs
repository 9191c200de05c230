//! Takes each version of a node's config to its engine, with the edits that the data folder has seen.
//!
//! A node that has started gets it as a reload. Until then it only replaces the one that the start will use.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use tallow_engine::{Reply, Request, SettingsFile};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::NodeHandle;
use crate::config::{Config, NodeConfig};
use crate::storage::StampFile;

/// How often a standby looks at its config.
const WATCH: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Filing(Arc<Mutex<State>>);

struct State {
    path: PathBuf,
    stamps: StampFile,
    /// The config, and the files that it names and that a reload reads.
    files: Vec<PathBuf>,
    /// Of those when they were last put in force, and when they were last looked at.
    modified: Vec<Option<(i64, i64)>>,
    watched: Vec<Option<(i64, i64)>>,
    has_started: bool,
    for_start: Option<SettingsFile>,
}

impl Filing {
    /// `config` has just been read from `path`.
    pub fn open(path: &Path, config: &NodeConfig) -> (Self, SettingsFile) {
        let (stamps, path) = (StampFile::read(&config.process.data), path.into());
        let (files, modified, watched) = Default::default();
        let mut state = State { path, stamps, files, modified, watched, has_started: false, for_start: None };
        let file = state.stamp(config);
        (Self(Arc::new(state.into())), file)
    }

    /// The version to start with, if it is not the first. A takeover reads the config as any start does, or what
    /// was edited there long ago would count as an edit at the next reload, and undo the commands since.
    pub fn at_start(self) -> Option<SettingsFile> {
        let mut state = self.state();
        state.has_started = true;
        if state.modified == state.look() {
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
        while node.ready().is_err() {
            let filing = self.clone();
            match timeout(WATCH, configs.recv()).await {
                Ok(Some(config)) => self.reload(config, &node).await?,
                Ok(None) => return Ok(()),
                Err(_) => spawn_blocking(move || filing.watch()).await?,
            }
        }
        loop {
            if let Ok(Ok(Reply::Taken(Some(taken)))) = node.ask(Request::Taken).await {
                let filing = self.clone();
                spawn_blocking(move || filing.state().stamps.settle(taken)).await?;
            }
            let Some(config) = configs.recv().await else { return Ok(()) };
            self.reload(config, &node).await?;
        }
    }

    async fn reload(&self, config: NodeConfig, node: &NodeHandle) -> anyhow::Result<()> {
        let filing = self.clone();
        let Some(file) = spawn_blocking(move || filing.take(config)).await? else {
            tracing::info!("the settings under [node] are kept for this instance's start");
            return Ok(());
        };
        // A node that waits for a hub may need the edit to find it.
        match node.ask_even_if_starting(Request::Reload(Box::new(file.clone()))).await {
            Ok(Ok(_)) => tracing::info!("the edited settings under [node] are in force"),
            Ok(Err(refusal)) => tracing::error!(%refusal, "the edited settings under [node] were refused"),
            Err(_) => {}
        }
        spawn_blocking(move || drop(file));
        Ok(())
    }

    /// A standby notes each version of its config, reloaded or not. Otherwise a value that is changed in both configs
    /// and later changed back would look as if this one had never been edited.
    fn watch(&self) {
        let mut state = self.state();
        let modified = state.look();
        if state.has_started {
            return;
        }
        if std::mem::replace(&mut state.watched, modified.clone()) == modified {
            state.stamps.note_unchanged();
        } else if let Ok(config) = NodeConfig::read(&state.path) {
            state.stamps.look_at(&config);
        }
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
        let tls = config.api.tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]);
        self.files = tls.chain([&self.path]).cloned().collect();
        self.modified = self.look();
        self.watched.clone_from(&self.modified);
        self.stamps.stamp(config)
    }

    fn look(&self) -> Vec<Option<(i64, i64)>> {
        self.files.iter().map(|file| modified(file)).collect()
    }
}

/// Unlike the time of the contents, no copy sets this back.
pub(super) fn modified(path: &Path) -> Option<(i64, i64)> {
    path.metadata().ok().map(|file| (file.ctime(), file.ctime_nsec()))
}

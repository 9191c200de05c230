//! The files that say what no copy can show: that a start is the first, or that its operator accepts a loss.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tallow_journal::Service;

use crate::backup::Acceptance;
use crate::config::{ProcessConfig, write_private};
use crate::storage::sync_folder;

pub struct Permit {
    /// What `init` has left.
    first_start: Vec<PathBuf>,
    /// The data folder, if `restore` has left its word there.
    restored: Option<PathBuf>,
}

impl Permit {
    /// For a new config in this folder.
    pub fn grant(folder: &Path) -> anyhow::Result<()> {
        let text = "This lets one start begin empty books. Move it with the config, and do not back it up.\n";
        write_private(&folder.join(ProcessConfig::default_first_start_file()), text)
    }

    pub fn find(config: &ProcessConfig) -> Self {
        let files = [config.first_start_file.clone(), config.first_settings_file()];
        let restored = Some(config.data.clone()).filter(|data| Acceptance::file(data).exists());
        Self { first_start: files.into_iter().filter(|file| file.exists()).collect(), restored }
    }

    pub fn lets_begin(config: &ProcessConfig) -> bool {
        config.first_start_file.exists()
    }

    /// Once the process is ready, its journal exists. Its first commit records a loss that it has accepted.
    pub fn spend(&mut self, process: &impl Service) -> anyhow::Result<()> {
        for file in self.first_start.extract_if(.., |_| process.is_ready()) {
            if let Err(error) = fs::remove_file(&file) {
                tracing::error!(%error, "delete {}, or a start that finds no copy begins empty books", file.display());
            }
        }
        let Some(data) = self.restored.take_if(|_| process.has_committed()) else { return Ok(()) };
        let file = Acceptance::file(&data);
        let cannot = || format!("cannot delete {}, which would let every start drop records", file.display());
        fs::remove_file(&file).and_then(|()| sync_folder(&data)).with_context(cannot)
    }
}

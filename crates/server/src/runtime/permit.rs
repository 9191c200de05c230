//! The file that says what no copy can show: that a start is the first.

use std::fs;
use std::path::{Path, PathBuf};

use crate::config::{ProcessConfig, write_private};

/// The files that `init` leaves for the first start.
pub struct Permit(Vec<PathBuf>);

impl Permit {
    /// For a new config in this folder.
    pub fn grant(folder: &Path) -> anyhow::Result<()> {
        let text = "This lets one start begin empty books. Move it with the config, and do not back it up.\n";
        write_private(&folder.join(ProcessConfig::default_first_start_file()), text)
    }

    pub fn find(config: &ProcessConfig) -> Self {
        let files = [config.first_start_file.clone(), config.first_settings_file()];
        Self(files.into_iter().filter(|file| file.exists()).collect())
    }

    pub fn lets_begin(config: &ProcessConfig) -> bool {
        config.first_start_file.exists()
    }

    /// Once the process is ready, its journal exists.
    pub fn spend_if(&mut self, is_ready: bool) {
        for file in self.0.extract_if(.., |_| is_ready) {
            if let Err(error) = fs::remove_file(&file) {
                tracing::error!(%error, "delete {}, or a start that finds no copy begins empty books", file.display());
            }
        }
    }
}

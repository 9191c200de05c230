//! Tells a first start from one that has lost every copy that it knows of.

use std::fs;
use std::path::PathBuf;

use crate::config::ProcessConfig;

/// The file that `init` leaves for the first start.
pub struct Permit(Option<PathBuf>);

impl Permit {
    pub fn find(config: &ProcessConfig) -> Self {
        Self(config.first_start_file.clone().filter(|file| file.exists()))
    }

    /// A config that names no such file cannot tell.
    pub fn lets_begin(config: &ProcessConfig) -> bool {
        config.first_start_file.as_ref().is_none_or(|file| file.exists())
    }

    /// Once the process is ready, its journal exists.
    pub fn spend_if(&mut self, is_ready: bool) {
        if let Some(file) = self.0.take_if(|_| is_ready)
            && let Err(error) = fs::remove_file(&file)
        {
            tracing::error!(%error, "delete {}, or a start that finds no copy begins empty books", file.display());
        }
    }
}

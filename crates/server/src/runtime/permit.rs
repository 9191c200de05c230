//! Files that say, for one start, what no copy can show: that it is the first, or that no disk was put back.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::config::{ProcessConfig, write_private};

/// In a node's data folder.
pub const NOT_RESTORED: &str = "not-restored";

/// Whether that file was there. It is deleted first, so that no later start or snapshot has it.
pub fn take_not_restored(config: &ProcessConfig) -> anyhow::Result<bool> {
    let was_there = delete_not_restored(config)?;
    if was_there {
        tracing::warn!("{NOT_RESTORED} says that these are the latest books, so the node waits for no hub");
    }
    Ok(was_there)
}

/// The word is about the copies as they were, and another instance has gone on with them. `is_held` says that the
/// start took it.
pub fn void_not_restored(config: &ProcessConfig, is_held: bool) -> anyhow::Result<()> {
    if delete_not_restored(config)? || is_held {
        tracing::warn!("{NOT_RESTORED} counts for nothing here, since another instance has the journal");
    }
    Ok(())
}

fn delete_not_restored(config: &ProcessConfig) -> anyhow::Result<bool> {
    let file = config.data.join(NOT_RESTORED);
    if !file.exists() {
        return Ok(false);
    }
    let deleted = fs::remove_file(&file).and_then(|()| fs::File::open(&config.data)?.sync_all());
    deleted.with_context(|| format!("cannot delete {}", file.display()))?;
    Ok(true)
}

/// The file that `init` leaves for the first start.
pub struct Permit(Option<PathBuf>);

impl Permit {
    /// For a new config in this folder.
    pub fn grant(folder: &Path) -> anyhow::Result<()> {
        let text = "This lets one start begin empty books. Move it with the config, and do not back it up.\n";
        write_private(&folder.join(ProcessConfig::default_first_start_file()), text)
    }

    pub fn find(config: &ProcessConfig) -> Self {
        Self(Self::lets_begin(config).then(|| config.first_start_file.clone()))
    }

    pub fn lets_begin(config: &ProcessConfig) -> bool {
        config.first_start_file.exists()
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

//! A store that old history is read from can be left only for a sound copy of it.

use std::path::Path;
use std::sync::Arc;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tallow_journal::backup::{Extent, Reader, Retention};
use tallow_journal::{Machine, Process, Sizes};
use tallow_wire::SecretKey;

use super::Store;
use crate::storage::{DataFolder, HISTORY, SHELF, ThreadedDisk};

/// What a process needs of its store, by all who can say.
#[derive(Default, Serialize, Deserialize)]
pub struct Reliance {
    pub needs_store: bool,
    /// See [`Retention::imprint`].
    pub edition: Option<(u64, u64)>,
}

impl Reliance {
    pub fn of_process(process: &Process<impl Machine>) -> Self {
        Self { needs_store: process.needs_store(), edition: process.retention().imprint() }
    }

    /// Of a process that is stopped. A standby has no log, so its index is asked too.
    pub fn of_folder(data: &Path, key: &SecretKey) -> anyhow::Result<Self> {
        let mut reliance = Self { needs_store: data.join(HISTORY).join(SHELF).exists(), edition: None };
        if data.join(HISTORY).exists() {
            let folder = DataFolder::lock(data)?;
            let mut disk = ThreadedDisk::new(Arc::new(folder.files()), || ());
            reliance.add(Retention::on_disk(key, &mut disk, Sizes::REAL).unwrap_or_default());
        }
        Ok(reliance)
    }

    pub fn add(&mut self, retention: Retention) {
        self.needs_store |= retention.needs_store();
        if self.is_behind(retention) {
            self.edition = retention.imprint();
        }
    }

    fn is_behind(&self, retention: Retention) -> bool {
        self.edition.map(|(indexed, _)| indexed) < retention.shelved.map(|it| it.indexed)
    }

    /// Reads all of it.
    pub async fn check_copy(&self, mut copy: Reader<Store>) -> anyhow::Result<()> {
        let read = copy.read(&mut (), Extent::HistoryAndIndex).await;
        ensure!(copy.damage.is_empty(), "{}", Vec::from_iter(copy.damage).join("\nand "));
        let retention = read?.retention;
        let has_latest = match self.edition {
            Some((_, name)) if retention.imprint() != self.edition && !self.is_behind(retention) => {
                copy.has_edition(name).await?
            }
            _ => true,
        };
        ensure!(has_latest, "it was copied before the latest history moved to the store");
        Ok(())
    }
}

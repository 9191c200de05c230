//! A process's data folder: the files under its journal, and the index of its history.

mod baseline;
mod disk;
mod files;
mod history;

use std::fs::{File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};

pub use baseline::Baseline;
pub use disk::{Device, ThreadedDisk};
pub use files::Files;
pub use history::{HistoryIndex, HistoryReader, Page, PageCursor, Stretch};

/// No other process can use the folder while this lives.
#[derive(Debug)]
pub struct DataFolder {
    path: PathBuf,
    _lock: File,
}

impl DataFolder {
    /// Creates the folder if it is missing.
    pub fn lock(path: &Path) -> anyhow::Result<Self> {
        let cannot = || format!("cannot use the data folder {}", path.display());
        files::create_folder(path).with_context(cannot)?;
        let mut lock =
            File::options().create(true).append(true).open(path.join("lock")).with_context(cannot)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => bail!("another process is running on {}", path.display()),
            Err(TryLockError::Error(error)) => return Err(error).with_context(cannot),
        }
        // Only a hint for whoever looks for this process, so a full disk must not stop the start.
        lock.set_len(0).and_then(|()| write!(lock, "{}", std::process::id())).ok();
        files::sync_log(path).with_context(cannot)?;
        Ok(Self { path: path.into(), _lock: lock })
    }

    /// Where the webhooks note how far they have come.
    pub fn webhooks(&self) -> PathBuf {
        self.path.join("webhooks")
    }

    pub fn files(&self) -> Files {
        Files::new(self.path.clone())
    }

    pub fn history(&self) -> anyhow::Result<HistoryIndex> {
        let path = self.path.join("history");
        HistoryIndex::open(&path).with_context(|| format!("cannot open the history in {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_serves_one_process_at_a_time() {
        let folder = tempfile::tempdir().unwrap();
        let first = DataFolder::lock(folder.path()).unwrap();
        assert!(DataFolder::lock(folder.path()).unwrap_err().to_string().contains("another process"));
        drop(first);
        DataFolder::lock(folder.path()).unwrap();
    }
}

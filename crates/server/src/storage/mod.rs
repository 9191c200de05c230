//! A process's data folder: the files under its journal, and the index of its history.

mod disk;
mod files;
mod history;

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tallow_wire::SecretKey;

use crate::config::{read_key, write_key};

pub use disk::{Device, ThreadedDisk};
pub use files::Files;
pub(crate) use files::{create_folder, sync_folder};
pub use history::{HistoryIndex, HistoryReader, Page, PageCursor, Stretch, Surroundings, is_index_damage};
pub(crate) use history::{SHELF, lock};

/// Present while the process that has the folder drains, so that its successor waits for it.
const STOPPING: &str = "stopping";
/// How long a process that was told to stop may take to say so or to exit, and how long to drain.
const SIGNAL_DELAY: Duration = Duration::from_secs(2);
const LONGEST_STOP: Duration = Duration::from_secs(20);
const LOCK_POLL: Duration = Duration::from_millis(20);

pub(crate) const HISTORY: &str = "history";
const MIRROR_KEY: &str = "mirror-key";

/// The key of the mirror that last ran on this data folder.
pub fn mirror_key_in(data: &Path) -> Option<SecretKey> {
    read_key(&data.join(MIRROR_KEY)).ok()
}

/// No other process can use the folder while this lives.
#[derive(Debug)]
pub struct DataFolder {
    path: PathBuf,
    _lock: File,
}

impl DataFolder {
    /// Creates the folder if it is missing, and waits for a process that is stopping.
    pub fn lock(path: &Path) -> anyhow::Result<Self> {
        let cannot = || format!("cannot use the data folder {}", path.display());
        files::create_folder(path).with_context(cannot)?;
        let mut lock =
            File::options().create(true).append(true).open(path.join("lock")).with_context(cannot)?;
        let (began, stopping) = (Instant::now(), path.join(STOPPING));
        while let Err(error) = lock.try_lock() {
            if let TryLockError::Error(error) = error {
                return Err(error).with_context(cannot);
            }
            if began.elapsed() > if stopping.exists() { LONGEST_STOP } else { SIGNAL_DELAY } {
                bail!("another process is running on {}", path.display());
            }
            thread::sleep(LOCK_POLL);
        }
        fs::remove_file(stopping).ok();
        // Only a hint for whoever looks for this process, so a full disk must not stop the start.
        lock.set_len(0).and_then(|()| write!(lock, "{}", std::process::id())).ok();
        files::sync_log(path).with_context(cannot)?;
        Ok(Self { path: path.into(), _lock: lock })
    }

    pub fn is_locked(path: &Path) -> bool {
        File::open(path.join("lock"))
            .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// For `init`, should the mirror's config be lost with its client's. A full disk must not stop the start.
    pub fn keep_mirror_key(&self, key: &SecretKey) {
        let path = self.path.join(MIRROR_KEY);
        if write_key(&path, key).is_err() && fs::remove_file(&path).is_ok() {
            write_key(&path, key).ok();
        }
    }

    /// Where the webhooks note how far they have come.
    pub fn webhooks(&self) -> PathBuf {
        self.path.join("webhooks")
    }

    /// It is written on another thread, since the disk may hang.
    pub fn note_stopping(&self) {
        let path = self.path.join(STOPPING);
        thread::Builder::new().spawn(|| File::create(path)).ok();
    }

    /// Keeps the lock until the process ends, and with it the ports that its successor needs.
    pub fn hold_until_exit(self) {
        std::mem::forget(self);
    }

    pub fn files(&self) -> Files {
        Files::new(self.path.clone())
    }

    pub fn history(&self, surroundings: Surroundings) -> anyhow::Result<HistoryIndex> {
        let path = self.path.join(HISTORY);
        HistoryIndex::open_in(&path, surroundings)
            .with_context(|| format!("cannot open the history in {}", path.display()))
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

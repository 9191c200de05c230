//! Reads the store's volumes for the history's index, from any thread that may wait.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};

use tallow_journal::backup::{BLOCK_BYTES, BackupError, Ends, Volume, Volumes};
use tallow_wire::SecretKey;
use tokio::runtime::{Builder, Runtime};

use super::Store;
use crate::config::BackupConfig;
use crate::storage::lock;

/// After the store has failed, every read fails at once for this long, so that readers do not pile up behind it.
const REST: Duration = Duration::from_secs(1);
/// Neighbouring rows are read together, so the last few short reads are kept.
const KEPT_READS: usize = 64;
const LONGEST_KEPT: u64 = 8 * BLOCK_BYTES;

/// Its thread starts at the first read.
static RUNTIME: OnceLock<io::Result<Runtime>> = OnceLock::new();

#[derive(Default)]
pub struct Library(Mutex<State>);

#[derive(Default)]
struct State {
    volumes: Option<Arc<Volumes<Store>>>,
    failure: Option<(Instant, String)>,
    recent: VecDeque<(Volume, Range<u64>, Vec<u8>)>,
}

impl Library {
    /// A config that does not work is the keeper's to report.
    pub fn set(&self, key: &SecretKey, config: Option<&BackupConfig>) {
        let store = config.and_then(|config| Store::new(config, key.public(), Ends::Checked).ok());
        *lock(&self.0) = State { volumes: store.map(|it| Volumes::new(key, it).into()), ..State::default() };
    }

    /// A volume that has gone is [`io::ErrorKind::NotFound`].
    pub fn read(&self, volume: Volume, range: Range<u64>) -> io::Result<Vec<u8>> {
        if range.end - range.start > LONGEST_KEPT {
            return self.fetch(volume, range);
        }
        let cut = |held: &Range<u64>, bytes: &[u8]| {
            bytes[(range.start - held.start) as usize..(range.end - held.start) as usize].to_vec()
        };
        let covers = |held: &Range<u64>| held.start <= range.start && range.end <= held.end;
        if let Some((_, held, bytes)) = lock(&self.0).recent.iter().find(|it| it.0 == volume && covers(&it.1))
        {
            return Ok(cut(held, bytes));
        }
        let blocks = range.start - range.start % BLOCK_BYTES
            ..volume.bytes.min(range.end.next_multiple_of(BLOCK_BYTES));
        let bytes = self.fetch(volume, blocks.clone())?;
        let (wanted, recent) = (cut(&blocks, &bytes), &mut lock(&self.0).recent);
        recent.truncate(KEPT_READS - 1);
        recent.push_front((volume, blocks, bytes));
        Ok(wanted)
    }

    fn fetch(&self, volume: Volume, range: Range<u64>) -> io::Result<Vec<u8>> {
        let volumes = match &*lock(&self.0) {
            State { failure: Some((at, cause)), .. } if at.elapsed() < REST => Err(cause.clone()),
            state => state
                .volumes
                .clone()
                .ok_or("old history is in the backup's store, and the config names none".into()),
        };
        let volumes = volumes.map_err(io::Error::other)?;
        let start =
            || Builder::new_multi_thread().worker_threads(1).thread_name("library").enable_all().build();
        let (runtime, (sender, answer)) = (RUNTIME.get_or_init(start), mpsc::channel());
        let runtime = runtime.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
        runtime.spawn(async move { sender.send(volumes.read(volume, range).await).ok() });
        answer
            .recv()
            .map_err(io::Error::other)?
            .inspect_err(|cause| tracing::error!(%cause, "old history cannot be read"))
            .map_err(|error| match error {
                BackupError::Missing(_) => io::Error::new(io::ErrorKind::NotFound, error),
                BackupError::Store(_) | BackupError::Unreadable(..) => {
                    lock(&self.0).failure = Some((Instant::now(), error.to_string()));
                    io::Error::other(error)
                }
                _ => io::Error::other(error),
            })
    }
}

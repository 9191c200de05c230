//! A file of names in order, laid out so that one small read finds a name or shows that it is absent.
//!
//! Names are uniform, so each has a home bucket in proportion to its value. One that does not fit there moves on
//! to the next bucket with room.
//!
//! A name is a salted 128-bit hash of a key or an owner, and is stored with its row's offset. A bucket has
//! 512 bytes, and its checksum also covers the salt and the bucket's place.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tallow_journal::Whereabouts;
use tallow_journal::backup::{PART_BYTES, Volume};

use super::filter::Filter;
use super::reach::Reach;
use super::row::{Name, Salt, checksum, random};
use super::shelf::Shelf;
use crate::backup::Library;
use crate::storage::sync_folder;

const BUCKET_BYTES: usize = 512;
const SLOT_BYTES: usize = 24;
const SLOTS: usize = 21;
/// Nine buckets in ten then have room for all that call them home.
const MEAN_SLOTS: u64 = 16;
const COUNT_AT: usize = SLOTS * SLOT_BYTES;
const CHECKSUM_AT: usize = BUCKET_BYTES - 4;
const _: () = assert!(COUNT_AT < CHECKSUM_AT);
const BUCKETS_PER_READ: u64 = 128;
/// One sync at the end of a long merge would fill the disk's queue, which commits share.
const BUCKETS_PER_SYNC: u64 = 4096;
/// A smaller run's filter is quick to make again, so it has no file.
const LEAST_SAVED_NAMES: u64 = 1 << 18;
/// Freeing a large file's blocks at once would hold up every sync on its file system.
const BYTES_PER_CUT: u64 = 16 << 20;

/// A name, and the offset of its row.
pub type Slot = (Name, u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Shape {
    pub id: u64,
    pub names: u64,
    homes: u64,
    buckets: u64,
    /// The name of its volume. Two copies of an index give their next runs the same id, but not this.
    #[serde(skip)]
    pub token: u64,
}

impl Shape {
    pub fn file_name(&self) -> String {
        format!("run-{}", self.id)
    }

    fn empty_filter(&self) -> Option<Filter> {
        Filter::new(self.homes * MEAN_SLOTS)
    }

    fn home(&self, name: Name) -> u64 {
        (((name >> 64) * u128::from(self.homes)) >> 64) as u64
    }
}

pub struct Run {
    pub shape: Shape,
    salt: Salt,
    file: OnceLock<File>,
    /// Where it is read until its file has arrived.
    shelved: Option<(Arc<Library>, Volume)>,
    path: PathBuf,
    filter: OnceLock<Filter>,
}

impl Run {
    pub fn open(folder: &Path, salt: Salt, shape: Shape, shelf: Option<&Shelf>) -> io::Result<Self> {
        let path = folder.join(shape.file_name());
        let shelved = shelf.and_then(|shelf| Some((shelf.library.clone(), shelf.list().file(shape.token)?)));
        let run = Self { shape, salt, file: OnceLock::new(), shelved, path, filter: OnceLock::new() };
        if run.shelved.is_none() || run.path.exists() {
            run.open_file()?;
        }
        Ok(run)
    }

    fn open_file(&self) -> io::Result<()> {
        let file = File::options().read(true).write(true).open(&self.path)?;
        if file.metadata()?.len() != self.shape.buckets * BUCKET_BYTES as u64 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.file.get_or_init(|| file);
        // So that a file of another index is found at the start.
        self.read_buckets(self.shape.buckets - 1, &mut Vec::new())
    }

    pub fn is_here(&self) -> bool {
        self.file.get().is_some()
    }

    fn read(&self, bytes: &mut [u8], offset: u64, reach: Reach) -> io::Result<()> {
        match (self.file.get(), &self.shelved) {
            (Some(file), _) => reach.read(file, bytes, offset),
            (None, shelved) => {
                let (library, volume) = shelved.as_ref().expect("a run is somewhere");
                reach.allows(Whereabouts::InStore)?;
                library
                    .read(*volume, offset..offset + bytes.len() as u64)
                    .map(|read| bytes.copy_from_slice(&read))
            }
        }
    }

    /// Of its own volume, and of its filter's.
    pub fn names(&self) -> [u64; 2] {
        [self.shape.token, !self.shape.token]
    }

    /// Those names, each with its length. A filter that is quick to make again has none.
    pub fn volumes(&self) -> [(u64, u64); 2] {
        let ([own, of_filter], filter) =
            (self.names(), self.filter.get().filter(|_| self.shape.names >= LEAST_SAVED_NAMES));
        [
            (own, self.shape.buckets * BUCKET_BYTES as u64),
            (of_filter, filter.map_or(0, |it| it.bytes().len() as u64)),
        ]
    }

    /// None unless the volume is one of these. Only sound buckets are given.
    pub fn read_volume(&self, name: u64, range: Range<u64>) -> Option<io::Result<Vec<u8>>> {
        let [own, of_filter] = self.names();
        if name == of_filter {
            return Some(Ok(self.filter.get()?.bytes()[range.start as usize..range.end as usize].to_vec()));
        }
        (name == own).then(|| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            self.read(&mut bytes, range.start, Reach::ANYWHERE)?;
            for (index, bucket) in (range.start / BUCKET_BYTES as u64..).zip(bytes.as_chunks().0) {
                _ = decode(bucket, self.salt.seed(self.shape.id, index))?;
            }
            Ok(bytes)
        })
    }

    /// Fetches one of them.
    pub fn bring(&self, library: &Library, volume: Volume, is_stopping: &AtomicBool) -> io::Result<()> {
        let mut parts =
            (0..volume.bytes).step_by(PART_BYTES as usize).map(|start| match is_stopping.load(Relaxed) {
                true => Err(io::ErrorKind::Interrupted.into()),
                false => library.read(volume, start..volume.bytes.min(start + PART_BYTES)),
            });
        if volume.name != self.shape.token {
            let (None, Some(mut filter)) = (self.filter.get(), self.shape.empty_filter()) else {
                return Ok(());
            };
            let mut unfilled = filter.bytes_mut();
            parts.try_for_each(|part| unfilled.write_all(&part?))?;
            return self.keep_filter(filter);
        }
        let draft = self.path.with_extension("draft");
        let mut file = File::create(&draft)?;
        parts.try_for_each(|part| file.write_all(&part?).and_then(|()| file.sync_data()))?;
        fs::rename(draft, &self.path)?;
        self.path.parent().map_or(Ok(()), sync_folder)?;
        self.open_file().and_then(|()| self.load_filter(is_stopping))
    }

    /// Makes one run of the `newest` slots and of `older` runs, which come newest first.
    pub fn merge(
        folder: &Path,
        identity: (Salt, u64),
        newest: Vec<Slot>,
        older: &[Arc<Self>],
        is_stopping: &AtomicBool,
    ) -> io::Result<Self> {
        let most = newest.len() as u64 + older.iter().map(|run| run.shape.names).sum::<u64>();
        let mut slots: Box<dyn Iterator<Item = io::Result<Slot>>> = Box::new(newest.into_iter().map(Ok));
        for run in older {
            slots = Box::new(merge(slots, run.slots(is_stopping)));
        }
        Self::write(folder, identity, most, slots)
    }

    /// Writes and syncs at most `most` slots, which come in order.
    fn write(
        folder: &Path,
        (salt, id): (Salt, u64),
        most: u64,
        slots: impl Iterator<Item = io::Result<Slot>>,
    ) -> io::Result<Self> {
        let mut shape = Shape { id, names: 0, homes: most.div_ceil(MEAN_SLOTS), buckets: 0, token: random() };
        let mut file = BufWriter::with_capacity(1 << 16, File::create(folder.join(shape.file_name()))?);
        let (mut bucket, mut filter) = (Vec::with_capacity(SLOTS), shape.empty_filter());
        for slot in slots {
            let slot = slot?;
            while bucket.len() == SLOTS || shape.buckets < shape.home(slot.0) {
                file.write_all(&encode(bucket.drain(..), salt.seed(id, shape.buckets)))?;
                shape.buckets += 1;
                if shape.buckets.is_multiple_of(BUCKETS_PER_SYNC) {
                    file.get_ref().sync_data()?;
                }
            }
            bucket.push(slot);
            filter.iter_mut().for_each(|filter| filter.add(slot.0));
            shape.names += 1;
        }
        file.write_all(&encode(bucket.drain(..), salt.seed(id, shape.buckets)))?;
        shape.buckets += 1;
        file.into_inner()?.sync_data()?;
        let run = Self::open(folder, salt, shape, None)?;
        filter.map_or(Ok(()), |filter| run.keep_filter(filter)).map(|()| run)
    }

    /// From its file, or else from the run.
    pub fn load_filter(&self, is_stopping: &AtomicBool) -> io::Result<()> {
        let (None, Some(mut filter)) = (self.filter.get(), self.shape.empty_filter()) else { return Ok(()) };
        if filter.load(&self.filter_path(), self.filter_seed()) {
            self.filter.get_or_init(|| filter);
            return Ok(());
        }
        self.slots(is_stopping).try_for_each(|slot| slot.map(|(name, _)| filter.add(name)))?;
        self.keep_filter(filter)
    }

    fn keep_filter(&self, filter: Filter) -> io::Result<()> {
        let filter = self.filter.get_or_init(|| filter);
        if self.shape.names < LEAST_SAVED_NAMES {
            return Ok(());
        }
        filter.save(&self.filter_path(), self.filter_seed())
    }

    fn filter_path(&self) -> PathBuf {
        self.path.with_extension("filter")
    }

    /// As for a bucket that the run does not have, and that depends on its size.
    fn filter_seed(&self) -> u32 {
        self.salt.seed(self.shape.id, !self.shape.names)
    }

    pub fn remove(self: Arc<Self>) -> io::Result<()> {
        fs::remove_file(self.filter_path()).ok();
        fs::remove_file(&self.path)?;
        // A reader may still have it.
        let buckets = self.shape.buckets;
        let Some(file) = Arc::into_inner(self).and_then(|run| run.file.into_inner()) else { return Ok(()) };
        let cuts = 1..=buckets * BUCKET_BYTES as u64 / BYTES_PER_CUT;
        cuts.rev().try_for_each(|cut| file.set_len(cut * BYTES_PER_CUT).and(file.sync_data()))
    }

    pub fn prefetch(&self, name: Name) {
        self.filter.get().inspect(|filter| filter.prefetch(name));
    }

    /// It reads nothing.
    pub fn may_have(&self, name: Name) -> bool {
        !self.filter.get().is_some_and(|filter| filter.lacks(name))
    }

    pub fn locate(&self, name: Name, reach: Reach) -> io::Result<Option<u64>> {
        if !self.may_have(name) {
            return Ok(None);
        }
        for index in self.shape.home(name)..self.shape.buckets {
            let mut bucket = [0; BUCKET_BYTES];
            self.read(&mut bucket, index * BUCKET_BYTES as u64, reach)?;
            let mut slots = decode(&bucket, self.salt.seed(self.shape.id, index))?;
            if let Some((found, offset)) = slots.find(|(other, _)| *other >= name) {
                return Ok((found == name).then_some(offset));
            }
            if usize::from(bucket[COUNT_AT]) < SLOTS {
                break;
            }
        }
        Ok(None)
    }

    /// Every slot, in order.
    fn slots(&self, is_stopping: &AtomicBool) -> impl Iterator<Item = io::Result<Slot>> {
        (0..self.shape.buckets).step_by(BUCKETS_PER_READ as usize).flat_map(|first| {
            let mut slots = Vec::with_capacity(BUCKETS_PER_READ as usize * SLOTS);
            let stop = is_stopping.load(Relaxed).then(|| io::ErrorKind::Interrupted.into());
            let failure = stop.or_else(|| self.read_buckets(first, &mut slots).err());
            slots.into_iter().map(Ok).chain(failure.map(Err))
        })
    }

    fn read_buckets(&self, first: u64, slots: &mut Vec<Slot>) -> io::Result<()> {
        let mut bytes = vec![0; BUCKETS_PER_READ.min(self.shape.buckets - first) as usize * BUCKET_BYTES];
        self.read(&mut bytes, first * BUCKET_BYTES as u64, Reach::ANYWHERE)?;
        for (index, bucket) in (first..).zip(bytes.as_chunks().0) {
            slots.extend(decode(bucket, self.salt.seed(self.shape.id, index))?);
        }
        Ok(())
    }
}

fn encode(slots: impl ExactSizeIterator<Item = Slot>, seed: u32) -> [u8; BUCKET_BYTES] {
    let mut bucket = [0; BUCKET_BYTES];
    bucket[COUNT_AT] = slots.len() as u8;
    for (bytes, (name, offset)) in bucket.chunks_exact_mut(SLOT_BYTES).zip(slots) {
        bytes[..16].copy_from_slice(&name.to_le_bytes());
        bytes[16..].copy_from_slice(&offset.to_le_bytes());
    }
    let checksum = checksum(&bucket[..CHECKSUM_AT], seed);
    bucket[CHECKSUM_AT..].copy_from_slice(&checksum);
    bucket
}

fn decode(bucket: &[u8; BUCKET_BYTES], seed: u32) -> io::Result<impl Iterator<Item = Slot>> {
    if bucket[CHECKSUM_AT..] != checksum(&bucket[..CHECKSUM_AT], seed) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let slots = bucket.as_chunks::<SLOT_BYTES>().0.iter().take(bucket[COUNT_AT].into());
    Ok(slots.filter_map(|slot| {
        Some((Name::from_le_bytes(*slot.first_chunk()?), u64::from_le_bytes(*slot.last_chunk()?)))
    }))
}

/// Two ordered sequences as one. Where both have a name, `newer` wins.
fn merge(
    newer: impl Iterator<Item = io::Result<Slot>>,
    older: impl Iterator<Item = io::Result<Slot>>,
) -> impl Iterator<Item = io::Result<Slot>> {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    std::iter::from_fn(move || match (newer.peek(), older.peek()) {
        (Some(Ok((new, _))), Some(Ok((old, _)))) if new == old => older.next().and(newer.next()),
        (Some(Ok((new, _))), Some(Ok((old, _)))) if new > old => older.next(),
        (None, _) | (_, Some(Err(_))) => older.next(),
        _ => newer.next(),
    })
}

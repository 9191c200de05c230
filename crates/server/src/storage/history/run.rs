//! A file of names in order, laid out so that one small read finds a name or shows that it is absent.
//!
//! Names are uniform, so each has a home bucket in proportion to its value. One that does not fit there moves on
//! to the next bucket with room.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::filter::Filter;
use super::row::{Name, Salt, checksum};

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

/// A name, and the offset of its row.
pub type Slot = (Name, u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Shape {
    pub id: u64,
    pub names: u64,
    homes: u64,
    buckets: u64,
}

impl Shape {
    pub fn file_name(&self) -> String {
        format!("run-{}", self.id)
    }

    fn home(&self, name: Name) -> u64 {
        (((name >> 64) * u128::from(self.homes)) >> 64) as u64
    }
}

pub struct Run {
    pub shape: Shape,
    salt: Salt,
    file: File,
    /// Only a run that this process wrote has one, so that a start reads nothing.
    filter: Option<Filter>,
}

impl Run {
    pub fn open(folder: &Path, salt: Salt, shape: Shape) -> io::Result<Self> {
        let file = File::open(folder.join(shape.file_name()))?;
        if file.metadata()?.len() != shape.buckets * BUCKET_BYTES as u64 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let run = Self { shape, salt, file, filter: None };
        // So that a file of another index is found at the start.
        run.read_buckets(shape.buckets - 1, &mut Vec::new())?;
        Ok(run)
    }

    /// Writes and syncs at most `most` slots, which come in order.
    pub fn write(
        folder: &Path,
        (salt, id): (Salt, u64),
        most: u64,
        slots: impl Iterator<Item = io::Result<Slot>>,
    ) -> io::Result<Self> {
        let mut shape = Shape { id, names: 0, homes: most.div_ceil(MEAN_SLOTS), buckets: 0 };
        let mut file = BufWriter::with_capacity(1 << 16, File::create(folder.join(shape.file_name()))?);
        let (mut bucket, mut filter) = (Vec::with_capacity(SLOTS), Filter::new(most));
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
        Ok(Self { filter, ..Self::open(folder, salt, shape)? })
    }

    pub fn locate(&self, name: Name) -> io::Result<Option<u64>> {
        if self.filter.as_ref().is_some_and(|filter| filter.lacks(name)) {
            return Ok(None);
        }
        for index in self.shape.home(name)..self.shape.buckets {
            let mut bucket = [0; BUCKET_BYTES];
            self.file.read_exact_at(&mut bucket, index * BUCKET_BYTES as u64)?;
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
    pub fn slots(&self) -> impl Iterator<Item = io::Result<Slot>> {
        (0..self.shape.buckets).step_by(BUCKETS_PER_READ as usize).flat_map(|first| {
            let mut slots = Vec::new();
            let failure = self.read_buckets(first, &mut slots).err();
            slots.into_iter().map(Ok).chain(failure.map(Err))
        })
    }

    fn read_buckets(&self, first: u64, slots: &mut Vec<Slot>) -> io::Result<()> {
        let mut bytes = vec![0; BUCKETS_PER_READ.min(self.shape.buckets - first) as usize * BUCKET_BYTES];
        self.file.read_exact_at(&mut bytes, first * BUCKET_BYTES as u64)?;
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
pub fn merge(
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

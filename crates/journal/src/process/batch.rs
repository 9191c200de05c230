//! What is inside a batch or a checkpoint: its sealed records, then sealed groups of the archive.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tallow_wire::Malformed;

use super::archive::Archive;
use crate::Checkpoint;
use crate::failure::Failure;
use crate::log::Log;
use crate::seal::{Place, Sealer};

/// Records, each behind its length as a little-endian `u32`.
#[derive(Default)]
pub struct Records(Vec<u8>);

/// The first record of a checkpoint.
#[derive(Serialize, Deserialize)]
pub struct Head {
    /// Where in the archive the groups that follow belong.
    settled: u64,
}

impl Records {
    pub fn push(&mut self, record: &[u8]) {
        self.0.extend(u32::try_from(record.len()).expect("a record is under 4 GiB").to_le_bytes());
        self.0.extend_from_slice(record);
    }

    pub fn seal(&self, sealer: &mut Sealer, place: Place, groups: &[u8]) -> ByteBuf {
        let mut bytes = Vec::with_capacity(self.0.len() + groups.len() + 64);
        sealer.seal(place, &self.0, &mut bytes);
        bytes.extend_from_slice(groups);
        bytes.into()
    }
}

pub fn seal_checkpoint(
    sealer: &mut Sealer,
    base: u64,
    mirrored: bool,
    archive: &Archive,
    state: impl FnOnce(&mut Checkpoint<'_>),
) -> Log {
    let mut records = Records::default();
    records.push(&tallow_wire::encode(&Head { settled: archive.settled }));
    state(&mut |record| records.push(record));
    let checkpoint = records.seal(sealer, Place::Checkpoint { base }, &archive.tail);
    Log { epoch: sealer.epoch(), mirrored, base, checkpoint, batches: Vec::new() }
}

/// Hands each of the machine's records to `replay`, and returns the archive as the log leaves it.
pub fn open_log(
    sealer: &Sealer,
    log: &Log,
    mut replay: impl FnMut(&[u8]) -> Result<(), Malformed>,
) -> Result<Archive, Failure> {
    let checkpoint = (Place::Checkpoint { base: log.base }, &log.checkpoint);
    let numbers = (1..).map(|count| Place::Batch { number: log.base.saturating_add(count) });
    let mut archive = None;
    for (place, bytes) in [checkpoint].into_iter().chain(numbers.zip(&log.batches)) {
        let (plain, groups) = sealer.open(place, bytes).ok_or(Failure::WrongKey)?;
        let mut rest = &plain[..];
        while let Some(record) = split_record(&mut rest) {
            if archive.is_some() {
                replay(record).map_err(Failure::Replay)?;
            } else {
                let head: Head = tallow_wire::decode(record).map_err(Failure::Replay)?;
                archive = Some(Archive::settled_at(head.settled));
            }
        }
        archive.get_or_insert_default().tail.extend_from_slice(groups);
    }
    Ok(archive.unwrap_or_default())
}

fn split_record<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
    bytes.split_off(..length as usize)
}

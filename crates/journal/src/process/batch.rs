//! What is inside a batch: sealed records, then a sealed group of the archive if there are entries.
//!
//! A checkpoint can be large, and a commit must not wait behind it. So it enters the log a piece at a time, in the
//! last record of each batch, and the batches that it stands for are dropped once all of it is there.

use std::iter::Peekable;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallow_wire::{Malformed, decode, encode, take};

use super::archive::Archive;
use super::roster::Roster;
use crate::failure::Failure;
use crate::log::Log;
use crate::seal::{Place, Sealer};
use crate::{LaterRecords, Machine};

/// Records, each behind its length as a little-endian `u32`.
#[derive(Default)]
pub struct Records(Vec<u8>);

/// A batch's last record, which is the journal's own. The [`Roster`] may follow it in the same record.
#[derive(Serialize, Deserialize)]
pub struct Trailer<'a> {
    /// The last batch that every copy is known to have synced.
    everywhere: u64,
    #[serde(borrow)]
    rest: Rest<'a>,
}

/// The first two are how formats 1 and 2 wrote an optional piece.
#[derive(Serialize, Deserialize)]
enum Rest<'a> {
    Nothing,
    Piece(#[serde(borrow)] Piece<'a>),
    /// How many batches beyond `everywhere` are known to be committed.
    Committed(u64, #[serde(borrow)] Option<Piece<'a>>),
}

/// What a log says besides its machine's records.
pub struct Replayed {
    pub archive: Archive,
    pub checkpoint_bytes: usize,
    pub everywhere: u64,
    /// The last. An earlier release wrote none without standbys or spares.
    pub roster: Roster,
    base: u64,
    /// How many batches were read, and the last of them.
    batches: usize,
    last: Option<Bytes>,
}

/// Part of the checkpoint that stands for the batches up to number `base`.
#[derive(Serialize, Deserialize)]
pub struct Piece<'a> {
    base: u64,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

/// The first record of a checkpoint: the end of the archive, which is not yet safe in its files.
#[derive(Serialize, Deserialize)]
struct Head<'a> {
    settled: u64,
    #[serde(with = "serde_bytes")]
    tail: &'a [u8],
}

/// A checkpoint on its way into the log.
pub struct Draft {
    pub base: u64,
    /// What has been made of it. The next piece begins at `start`.
    records: Records,
    start: usize,
    later: Peekable<LaterRecords>,
    taken: usize,
}

impl<'a> Trailer<'a> {
    pub fn new(everywhere: u64, committed: u64, piece: Option<Piece<'a>>) -> Self {
        Self { everywhere, rest: Rest::Committed(committed.saturating_sub(everywhere), piece) }
    }

    fn committed(&self) -> u64 {
        match self.rest {
            Rest::Committed(more, _) => self.everywhere.saturating_add(more),
            Rest::Nothing | Rest::Piece(_) => self.everywhere,
        }
    }

    fn piece(self) -> Option<Piece<'a>> {
        match self.rest {
            Rest::Nothing => None,
            Rest::Piece(piece) => Some(piece),
            Rest::Committed(_, piece) => piece,
        }
    }
}

impl Records {
    /// Room for a little more than the last of their kind took, so that a steady load seldom has them moved.
    pub fn like(last_bytes: usize) -> Self {
        Self(Vec::with_capacity(last_bytes + last_bytes / 2))
    }

    pub fn push(&mut self, record: &[u8]) {
        self.0.extend(length_of(record));
        self.0.extend_from_slice(record);
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn seal(
        self,
        sealer: &mut Sealer,
        number: u64,
        (trailer, roster): (&Trailer<'_>, Option<&Roster>),
        group: &[u8],
    ) -> Bytes {
        let mut trailer = encode(trailer);
        roster.iter().for_each(|roster| roster.write(&mut trailer));
        let mut bytes = Vec::with_capacity(self.0.len() + trailer.len() + group.len() + 64);
        sealer.seal(Place::Batch { number }, &[&self.0, &length_of(&trailer), &trailer], &mut bytes);
        bytes.extend_from_slice(group);
        bytes.into()
    }
}

fn length_of(record: &[u8]) -> [u8; 4] {
    u32::try_from(record.len()).expect("a record is under 4 GiB").to_le_bytes()
}

impl Draft {
    pub fn new(base: u64, archive: &Archive, machine: &impl Machine) -> Self {
        let mut records = Records::default();
        records.push(&encode(&Head { settled: archive.settled, tail: &archive.tail }));
        let later = machine.begin_checkpoint(&mut |record| records.push(record)).peekable();
        Self { base, records, later, start: 0, taken: 0 }
    }

    /// Of the pieces so far.
    pub fn bytes(&self) -> usize {
        self.taken
    }

    pub fn take_piece(&mut self, max_bytes: usize) -> Piece<'_> {
        if self.records.bytes() - self.start < max_bytes {
            self.records.0.drain(..std::mem::take(&mut self.start));
            while self.records.bytes() < max_bytes
                && let Some(record) = self.later.next()
            {
                self.records.push(&record);
            }
        }
        let (start, end) = (self.start, self.records.bytes().min(self.start + max_bytes));
        (self.start, self.taken) = (end, self.taken + end - start);
        Piece { base: self.base, bytes: &self.records.0[start..end] }
    }

    pub fn is_all_taken(&mut self) -> bool {
        self.start == self.records.bytes() && self.later.peek().is_none()
    }
}

impl Replayed {
    /// Whether `log` begins with all that was read. No run seals two batches under one number, so the last vouches for
    /// those before it.
    pub fn leads_to(&self, log: &Log) -> bool {
        log.base == self.base
            && log.batches.get(..self.batches).is_some_and(|read| read.last() == self.last.as_ref())
    }
}

/// The last batch that this one knew to be committed.
pub fn committed_in(sealer: &Sealer, number: u64, batch: &Bytes) -> Option<u64> {
    let (plain, _) = sealer.open(Place::Batch { number }, batch)?;
    take::<Trailer<'_>>(&mut split_records(&plain).last()?).ok().map(|trailer| trailer.committed())
}

/// Gives `replay` the machine's records, or only those that follow `earlier`, which must lead to this log.
pub fn read_log(
    sealer: &Sealer,
    log: &Log,
    earlier: Option<Replayed>,
    replay: impl FnOnce(&[&[u8]], &Replayed) -> Result<(), Malformed>,
) -> Result<Replayed, Failure> {
    let numbers = (1..).map(|count| log.base.saturating_add(count));
    let unread = numbers.zip(log.batches.iter()).skip(earlier.as_ref().map_or(0, |earlier| earlier.batches));
    let opened = unread.map(|(number, batch)| sealer.open(Place::Batch { number }, batch));
    let batches: Vec<_> = opened.collect::<Option<_>>().ok_or(Failure::WrongKey)?;
    read_batches(log, &batches, earlier, replay).map_err(Failure::Replay)
}

fn read_batches(
    log: &Log,
    batches: &[(Vec<u8>, &[u8])],
    earlier: Option<Replayed>,
    replay: impl FnOnce(&[&[u8]], &Replayed) -> Result<(), Malformed>,
) -> Result<Replayed, Malformed> {
    let (base, mut checkpoint, mut later) = (log.base, Vec::new(), Vec::new());
    let mut read = earlier.unwrap_or(Replayed {
        archive: Archive::new(0, Vec::new()),
        checkpoint_bytes: 0,
        everywhere: 0,
        roster: Roster::default(),
        base,
        batches: 0,
        last: None,
    });
    for (plain, _) in batches {
        later.extend(split_records(plain));
        let mut last = later.pop().unwrap_or_default();
        let trailer: Trailer<'_> = take(&mut last)?;
        if !last.is_empty() {
            read.roster = Roster::read(last)?;
        }
        read.everywhere = trailer.everywhere;
        // A piece of any other checkpoint is of one that was never finished.
        checkpoint.extend_from_slice(
            trailer.piece().filter(|piece| piece.base == base).map_or(&[], |piece| piece.bytes),
        );
    }
    let mut records = split_records(&checkpoint);
    if base > 0 && read.batches == 0 {
        let head: Head<'_> = decode(records.next().unwrap_or_default())?;
        (read.archive, read.checkpoint_bytes) =
            (Archive::new(head.settled, head.tail.into()), checkpoint.len());
    }
    batches.iter().for_each(|(_, group)| read.archive.tail.extend_from_slice(group));
    (read.batches, read.last) = (log.batches.len(), log.batches.last().cloned());
    replay(&records.chain(later).collect::<Vec<_>>(), &read).map(|()| read)
}

fn split_records(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
        bytes.split_off(..length as usize)
    })
}

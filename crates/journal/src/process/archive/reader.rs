//! Reads the archive's files, and gives only groups that open. So nothing is indexed or copied unverified.
//!
//! What is damaged or missing in the own file is fetched from a mirror, verified too, and written in its place.

use std::collections::BTreeSet;
use std::ops::Range;

use tallow_wire::{Conn, PublicKey};

use crate::Disk;
use crate::failure::Failure;
use crate::process::connection::Connection;
use crate::process::copies::Copies;
use crate::protocol::{MAX_WINDOW_BYTES, PIECE_BYTES};
use crate::seal::{HEADER_BYTES, Place, Sealer, sealed_length};
use crate::store::read_archive;

/// A group is one round's entries. A length beyond this is damage, and is not worth reading to find out.
const MAX_GROUP_BYTES: u64 = 1 << 30;

pub struct Reader {
    /// Where the next group begins.
    pub offset: u64,
    fetch: Option<Fetch>,
}

pub enum Next {
    /// Whole groups, from where [`Reader::offset`] was.
    Groups(Vec<u8>),
    /// A mirror's answer, or its return, will cause a round.
    Pending,
    /// No copy is sound here.
    Lost,
}

struct Fetch {
    /// Where the own file ended when the fetch began.
    missing_from: u64,
    source: Option<Conn>,
    /// What the source has given, from the reader's offset on.
    bytes: Vec<u8>,
    /// The mirrors that are no better at this offset.
    unsound: BTreeSet<PublicKey>,
}

impl Reader {
    pub fn at(offset: u64) -> Self {
        Self { offset, fetch: None }
    }

    /// About a piece, or one group if that is more. `end` is where a group ends.
    pub fn next(
        &mut self,
        disk: &mut dyn Disk,
        copies: &mut Copies,
        sealer: &Sealer,
        end: u64,
    ) -> Result<Next, Failure> {
        let (offset, archived) = (self.offset, copies.own().archived);
        let mut fetch = match self.fetch.take() {
            Some(fetch) => fetch,
            None => match read_sound(disk, copies.key, sealer, offset..end.min(archived))? {
                Some(groups) => return Ok(self.advance(groups)),
                None => Fetch::new(offset, archived),
            },
        };
        match fetch.next(copies, sealer, offset..end) {
            Next::Groups(groups) => {
                copies.store.archive_writes.write(disk, copies.key, offset, groups.clone());
                // Just past its damage, the own file may be the only sound one.
                self.fetch = Some(fetch).filter(|fetch| offset + groups.len() as u64 >= fetch.missing_from);
                Ok(self.advance(groups))
            }
            Next::Pending => {
                self.fetch = Some(fetch);
                Ok(Next::Pending)
            }
            Next::Lost => Ok(Next::Lost),
        }
    }

    /// Moves on from a group that is lost, by about a piece at most. Returns whether a sound one begins there.
    pub fn seek(
        &mut self,
        disk: &mut dyn Disk,
        key: PublicKey,
        sealer: &Sealer,
        end: u64,
    ) -> Result<bool, Failure> {
        let (from, to) = (self.offset + 1, end.min(self.offset + PIECE_BYTES));
        let bytes = read_archive(disk, key, from..to + HEADER_BYTES as u64)?;
        for (offset, at) in (from..=to).zip(0..bytes.len()) {
            self.offset = offset;
            let fits = sealed_length(&bytes[at..]).is_some_and(|length| length <= end - offset);
            if fits && read_sound(disk, key, sealer, offset..end)?.is_some() {
                return Ok(true);
            }
        }
        self.offset = to;
        Ok(false)
    }

    fn advance(&mut self, groups: Vec<u8>) -> Next {
        self.offset += groups.len() as u64;
        Next::Groups(groups)
    }
}

impl Fetch {
    fn new(offset: u64, missing_from: u64) -> Self {
        if offset < missing_from {
            tracing::warn!(offset, "the archive is damaged: looking for a sound copy");
        }
        Self { missing_from, source: None, bytes: Vec::new(), unsound: BTreeSet::new() }
    }

    fn next(&mut self, copies: &mut Copies, sealer: &Sealer, range: Range<u64>) -> Next {
        loop {
            let sound = sound_length(sealer, range.start, &self.bytes);
            if sound > 0 {
                self.unsound.clear();
                let rest = self.bytes.split_off(sound);
                return Next::Groups(std::mem::replace(&mut self.bytes, rest));
            }
            let all_heard = copies.mirrors.voters().all(|link| link.readable().is_some());
            let Some(source) = self.choose_source(copies, range.start) else {
                return if all_heard { Next::Lost } else { Next::Pending };
            };
            let at = range.start + self.bytes.len() as u64;
            let is_cut_short = self.bytes.len() < HEADER_BYTES || needed(&self.bytes, &range).is_some();
            if is_cut_short && at < range.end {
                if range.start >= self.missing_from {
                    let ahead = (at..range.end.min(at + MAX_WINDOW_BYTES)).step_by(PIECE_BYTES as usize);
                    ahead.for_each(|offset| source.prefetch_archive(offset));
                }
                let Some(mut piece) = source.read_archive(at) else { return Next::Pending };
                piece.truncate((range.end - at) as usize);
                if !piece.is_empty() {
                    self.bytes.extend(piece);
                    continue;
                }
            }
            source.cancel_archive_reads();
            // One that only ends early is being refilled.
            if source.readable().is_some_and(|copy| copy.archived > at || !is_cut_short) {
                source.note_damage(range.start);
            }
            self.unsound.insert(source.mirror);
            self.bytes.clear();
        }
    }

    /// The same as before, or else the nearest. One that the latest run has not written to may be a fork, and comes last.
    fn choose_source<'a>(&mut self, copies: &'a mut Copies, offset: u64) -> Option<&'a mut Connection> {
        let holders = copies.mirrors.connections().filter(|to| {
            to.readable().is_some_and(|copy| copy.archived > offset) && !self.unsound.contains(&to.mirror)
        });
        let age = |to: &Connection| std::cmp::Reverse(to.readable().and_then(|copy| Some(copy.log?.epoch)));
        let source =
            holders.min_by_key(|to| (age(to), Some(to.conn()) != self.source, to.pace.distance()))?;
        if self.source.replace(source.conn()) != Some(source.conn()) {
            self.bytes.clear();
        }
        Some(source)
    }
}

/// The groups that open at the start of `range` in the own file, if any do.
pub fn read_sound(
    disk: &mut dyn Disk,
    key: PublicKey,
    sealer: &Sealer,
    range: Range<u64>,
) -> Result<Option<Vec<u8>>, Failure> {
    let start = range.start;
    sound_groups(|length| read_archive(disk, key, start..start + length), sealer, range, PIECE_BYTES)
}

/// The same for any file, which `read` reads from the start of `range`. They are within `max_bytes`, or else only one.
pub fn sound_groups<E>(
    mut read: impl FnMut(u64) -> Result<Vec<u8>, E>,
    sealer: &Sealer,
    range: Range<u64>,
    max_bytes: u64,
) -> Result<Option<Vec<u8>>, E> {
    let mut bytes = read(max_bytes.max(HEADER_BYTES as u64).min(range.end.saturating_sub(range.start)))?;
    if let Some(length) = needed(&bytes, &range) {
        bytes = read(length)?;
    }
    bytes.truncate(sound_length(sealer, range.start, &bytes));
    Ok(Some(bytes).filter(|bytes| !bytes.is_empty()))
}

/// The length of the first group, if `bytes` hold only part of it and `range` could hold it all.
fn needed(bytes: &[u8], range: &Range<u64>) -> Option<u64> {
    let longest = MAX_GROUP_BYTES.min(range.end.saturating_sub(range.start));
    sealed_length(bytes).filter(|length| (bytes.len() as u64 + 1..=longest).contains(length))
}

fn sound_length(sealer: &Sealer, offset: u64, bytes: &[u8]) -> usize {
    let mut sound = 0;
    while let Some((_, rest)) = sealer.open(Place::Archive { offset: offset + sound as u64 }, &bytes[sound..])
    {
        sound = bytes.len() - rest.len();
    }
    sound
}

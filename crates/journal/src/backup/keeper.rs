//! Stores a point: first the history that it needs, then its batches. So a point that can be seen is whole.
//!
//! A keeper has no files. It learns from listings what the store has, so any instance can go on after any crash.

use std::cell::RefCell;
use std::collections::BTreeSet;

use tallow_wire::{Now, SecretKey, encode};

use super::catalog::Catalog;
use super::editions::{Press, Retention, SEGMENTS_PER_EDITION};
use super::objects::{Anchor, Object, Point, Segment, Slice, digest};
use super::shelf::Shelf;
use super::tidying::Chores;
use super::{BackupError, Bucket, News, Shelved, Snapshot, Source, Stored, Volume};
use crate::Sizes;
use crate::batches::count_up_to;
use crate::epoch::Epoch;
use crate::log::Tail;
use crate::process::sound_groups;
use crate::protocol::COPIED_PIECE_BYTES;
use crate::seal::Sealer;

/// The log is stored whole again once a point needs this many slices, each of which costs a restore a request.
const LONGEST_CHAIN: usize = 256;
/// In units of [`Sizes::log_bytes`], so 8 MiB each. An object is held whole, so this bounds the memory.
const SLICE_LOGS: usize = 16;
const SEGMENT_LOGS: u64 = 16;

/// Its driver calls [`Keeper::store`] every [`PERIOD`](super::PERIOD), and [`Keeper::tidy`] and
/// [`Keeper::shelve`] as often. None waits for another.
pub struct Keeper<B, S> {
    pub(super) shelf: Shelf<B>,
    pub(super) source: S,
    /// It only opens groups.
    sealer: Sealer,
    slice_bytes: usize,
    /// A segment ends with the first group that reaches a multiple of this.
    pub(super) segment_bytes: u64,
    pub(super) known: RefCell<Known>,
    pub(super) chores: RefCell<Chores>,
    pub(super) press: RefCell<Press>,
}

#[derive(Default)]
pub(super) struct Known {
    /// As it was when the last point had been stored.
    pub catalog: Catalog,
    /// What that point needs.
    pub chain: Vec<Slice>,
    /// From the floor on. A keeper leaves the segments before that alone, since it could not store them again.
    pub history: Vec<Segment>,
    pub retention: Retention,
    /// The edition of the last point that was stored.
    pub named: Option<Shelved>,
    /// A slice of the chain is damaged.
    pub is_broken: bool,
    /// There may be too many to list in each round.
    pub segments: BTreeSet<Segment>,
    has_segments: bool,
}

impl Known {
    fn follow(&mut self, retention: Retention) {
        let floor = retention.floor().offset;
        if std::mem::replace(&mut self.retention, retention).floor().offset < floor {
            self.segments.retain(|it| it.start.offset >= floor);
            self.history.retain(|it| it.start.offset >= floor);
        }
    }
}

impl<B: Bucket, S: Source> Keeper<B, S> {
    pub fn new(key: &SecretKey, sizes: Sizes, bucket: B, source: S) -> Self {
        Self {
            shelf: Shelf::new(key, bucket),
            source,
            sealer: Sealer::new(key, Epoch::default()),
            slice_bytes: SLICE_LOGS * sizes.log_bytes,
            segment_bytes: SEGMENT_LOGS * sizes.log_bytes as u64,
            known: RefCell::default(),
            chores: RefCell::default(),
            press: RefCell::default(),
        }
    }

    /// Tells the process what the store has, and stores a point if the process serves.
    pub async fn store(&self) {
        self.source.report(News::Stored(self.store_point().await));
    }

    async fn store_point(&self) -> Result<Option<Now>, BackupError> {
        let mut catalog = Catalog(self.shelf.list().await?);
        let Some(mut snapshot) = self.source.snapshot(self.survey(&catalog)).await else { return Ok(None) };
        self.known.borrow_mut().follow(snapshot.retention);
        if !self.known.borrow().has_segments {
            self.list_segments().await?;
        }
        let history = self.store_history(snapshot.settled).await?;
        let end = history.last().map(|last| last.end).unwrap_or_default();
        let last = self.store_log(&snapshot, end, &mut catalog).await?;
        let mut known = self.known.borrow_mut();
        known.chain = catalog.chain(last).expect("it goes on from slices that were listed");
        (known.catalog, known.history, known.named) = (catalog, history, snapshot.retention.shelved);
        known.is_broken &= !snapshot.tail.is_whole();
        drop(known);
        if let Some(draft) = snapshot.draft.take() {
            self.begin_edition(draft, Volume { stored_in: snapshot.tail.epoch, ..Volume::default() });
        }
        Ok(Some(snapshot.at))
    }

    fn survey(&self, catalog: &Catalog) -> Stored {
        let (known, press) = (&mut *self.known.borrow_mut(), &mut *self.press.borrow_mut());
        if let Some(missing) = known.chain.iter().find(|slice| !catalog.0.contains(slice))
            && !std::mem::replace(&mut known.is_broken, true)
        {
            self.report_lost(missing);
            // The whole store may have been emptied.
            (known.has_segments, press.rounds_to_stock) = (false, 0);
        }
        let own = known.chain.last().filter(|_| !known.is_broken && known.chain.len() < LONGEST_CHAIN);
        Stored {
            latest: catalog.points().next().and_then(|(last, _)| last.reach()),
            own: own.and_then(Slice::reach).map(|reach| reach.mark),
            edition_bytes: SEGMENTS_PER_EDITION * self.segment_bytes,
            drafted_after: press.drafted_after,
            lacking: press.lacking,
        }
    }

    pub(super) fn report_lost(&self, object: &impl Object) {
        self.source.report(News::Lost(self.shelf.name(object)));
    }

    /// Returns the slice that has the point.
    async fn store_log(
        &self,
        Snapshot { tail, restored_in, at, .. }: &Snapshot,
        history: Anchor,
        catalog: &mut Catalog,
    ) -> Result<Slice, BackupError> {
        let point = Point { at: at.wall, base: tail.base, restored_in: *restored_in, history };
        let (mut after, mut rest) = (tail.after, &tail.batches[..]);
        loop {
            let batches;
            (batches, rest) = rest.split_at(count_up_to(rest, self.slice_bytes));
            let part = Tail { after, batches: batches.into(), ..*tail };
            let (bytes, tip, point) = (encode(&part), part.mark().tip, rest.is_empty().then_some(point));
            let slice = Slice { epoch: tail.epoch, tip, point, after, digest: digest(&bytes) };
            self.shelf.put(&slice, bytes).await?;
            catalog.0.insert(slice);
            if rest.is_empty() {
                return Ok(slice);
            }
            after = tip;
        }
    }

    pub(super) async fn list_segments(&self) -> Result<(), BackupError> {
        // Those that are stored meanwhile may not be in the listing.
        let before = self.known.borrow().segments.clone();
        let floor = self.known.borrow().retention.floor().offset;
        let mut listed: BTreeSet<Segment> = self.shelf.list_from(Segment::FOLDER, floor).await?;
        let known = &mut *self.known.borrow_mut();
        listed.retain(|it| it.start.offset >= known.retention.floor().offset);
        for missing in before.difference(&listed) {
            if known.segments.remove(missing) && known.history.binary_search(missing).is_ok() {
                self.report_lost(missing);
            }
        }
        known.segments.extend(listed.difference(&before));
        known.has_segments = true;
        Ok(())
    }

    /// Fills each gap up to `end`, and returns the segments that then lead there.
    async fn store_history(&self, end: u64) -> Result<Vec<Segment>, BackupError> {
        let (mut history, mut reached) = (Vec::new(), self.known.borrow().retention.floor());
        for next in self.own_segments(end)?.into_iter().map(Some).chain([None]) {
            let gap_end = next.map_or(end, |next| next.start.offset);
            while reached.offset < gap_end {
                let segment = self.store_segment(reached, gap_end).await?;
                history.push(segment);
                reached = segment.end;
            }
            history.extend(next);
            reached = next.map_or(reached, |next| next.end);
        }
        Ok(history)
    }

    /// The longest segments of this archive that lie before `end` without overlapping, in order.
    pub(super) fn own_segments(&self, end: u64) -> Result<Vec<Segment>, BackupError> {
        let all = Vec::from_iter(self.known.borrow().segments.iter().copied());
        let mut own: Vec<Segment> = Vec::new();
        for longest in all.chunk_by(|one, other| one.end == other.end).rev().map(|alike| alike[0]) {
            let start = own.last().map(|later| later.start);
            let is_before = longest.end.offset <= start.map_or(end, |start| start.offset);
            if Some(longest.end) == start || is_before && self.is_own(&longest)? {
                own.push(longest);
            }
        }
        own.reverse();
        Ok(own)
    }

    /// Otherwise it is of a history that a restore has abandoned.
    pub(super) fn is_own(&self, &Segment { end, .. }: &Segment) -> Result<bool, BackupError> {
        let tag = self.read_archive(end.offset - Anchor::TAG_BYTES as u64, Anchor::TAG_BYTES)?;
        Ok(Anchor::after(&tag, end.offset) == end)
    }

    /// Stores the groups from `start` to the end of a segment, or to `end` if that is sooner.
    pub(super) async fn store_segment(&self, start: Anchor, end: u64) -> Result<Segment, BackupError> {
        let full = end.min((start.offset + 1).next_multiple_of(self.segment_bytes));
        // With room for the group that reaches beyond.
        let mut bytes = Vec::with_capacity((end.min(full + COPIED_PIECE_BYTES) - start.offset) as usize);
        while let offset = start.offset + bytes.len() as u64
            && offset < full
        {
            let read = |length| self.read_archive(offset, length as usize);
            let groups =
                sound_groups(read, &self.sealer, offset..end, COPIED_PIECE_BYTES.min(full - offset))?;
            bytes.extend(groups.ok_or(BackupError::OwnArchive(offset))?);
        }
        let segment = Segment::new(start, &bytes);
        self.shelf.put(&segment, bytes).await?;
        self.known.borrow_mut().segments.insert(segment);
        Ok(segment)
    }

    fn read_archive(&self, offset: u64, length: usize) -> Result<Vec<u8>, BackupError> {
        match self.source.read_archive(offset, length) {
            Err(error) if crate::is_damage(&error) => Ok(Vec::new()),
            read => read.map_err(BackupError::Folder),
        }
    }
}

//! Stores a point: first the history that it needs, then its batches. So a point that can be seen is whole.
//!
//! A keeper has no files. It learns from listings what the store has, so any instance can go on after any crash.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;

use tallow_wire::{Now, SecretKey, encode};

use super::catalog::Catalog;
use super::editions::{Press, Retention, SEGMENTS_PER_EDITION};
use super::objects::{Anchor, Object, Point, Segment, Slice, digest};
use super::scrub::Scrubs;
use super::shelf::Shelf;
use super::{BackupError, Bucket, NEW_STORE, News, Shelved, Snapshot, Source, Stored, Volume};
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
    pub(super) scrubs: Scrubs,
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
    /// Damaged slices. They are deleted once a point does without them.
    pub spoilt: BTreeSet<Slice>,
    /// What earlier runs left in the store has been looked over.
    has_inherited: bool,
    /// [`NEW_STORE`] has been deleted.
    pub is_settled_in: bool,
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
            scrubs: Scrubs::default(),
            press: RefCell::default(),
        }
    }

    /// Tells the process what the store has, and stores a point if the process serves.
    pub async fn store(&self) {
        self.source.report(News::Stored(self.store_point().await));
    }

    async fn store_point(&self) -> Result<Option<Now>, BackupError> {
        let mut catalog = Catalog(self.shelf.list().await?);
        self.check_chain(&catalog).await?;
        catalog.0.retain(|slice| !self.known.borrow().spoilt.contains(slice));
        let Some(mut snapshot) = self.source.snapshot(self.survey(&catalog)).await else { return Ok(None) };
        self.known.borrow_mut().follow(snapshot.retention);
        if !self.known.borrow().has_segments {
            self.list_segments().await?;
        }
        if !self.known.borrow().has_inherited {
            self.inherit(&catalog, &snapshot).await?;
        }
        let history = self.store_history(snapshot.settled).await?;
        let end = history.last().map(|last| last.end).unwrap_or_default();
        let last = self.store_log(&snapshot, end, &mut catalog).await?;
        let mut known = self.known.borrow_mut();
        known.chain = catalog.chain(last).expect("it goes on from slices that were listed");
        (known.catalog, known.history, known.named) = (catalog, history, snapshot.retention.shelved);
        known.is_broken &= !snapshot.tail.is_whole();
        // A loss that was found meanwhile is mended by the next point.
        let is_whole = known.has_segments && !known.is_broken;
        drop(known);
        if let Some(draft) = snapshot.draft.take() {
            self.begin_edition(draft, Volume { stored_in: snapshot.tail.epoch, ..Volume::default() });
        }
        Ok(is_whole.then_some(snapshot.at))
    }

    /// No point counts while a listing hides the one before it, since a restore could not find it either.
    async fn check_chain(&self, catalog: &Catalog) -> Result<(), BackupError> {
        let unlisted = self.known.borrow().chain.iter().find(|slice| !catalog.0.contains(slice)).copied();
        let Some(slice) = unlisted else { return Ok(()) };
        match self.shelf.get(&slice).await {
            Ok(_) => Err(BackupError::Store(io::Error::other(
                "its listing of log/ leaves out an object that it has",
            ))),
            Err(error) if error.is_of_object() => {
                if !std::mem::replace(&mut self.known.borrow_mut().is_broken, true) {
                    self.note_loss(&slice);
                }
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    /// Reports what the store has lost while no keeper watched it.
    async fn inherit(&self, catalog: &Catalog, snapshot: &Snapshot) -> Result<(), BackupError> {
        let bucket = &self.shelf.bucket;
        let lost = match catalog.points().next() {
            Some((last, _)) if catalog.chain(last).is_none() => Some(Slice::FOLDER),
            Some((_, point)) => {
                self.lacks_history(point.history, snapshot.settled)?.then_some(Segment::FOLDER)
            }
            None if !snapshot.is_backed_up => None,
            None => bucket
                .get(NEW_STORE, None)
                .await
                .map_err(BackupError::Store)?
                .is_none()
                .then_some(Slice::FOLDER),
        };
        lost.inspect(|folder| self.source.report(News::Lost(format!("{folder}/"))));
        self.known.borrow_mut().has_inherited = true;
        Ok(())
    }

    /// Whether `end` lies in this archive, and the segments that lead to it have a gap.
    fn lacks_history(&self, end: Anchor, settled: u64) -> Result<bool, BackupError> {
        let floor = self.known.borrow().retention.floor().offset;
        if !(floor + 1..=settled).contains(&end.offset)
            || !self.is_own(&Segment { end, ..Segment::default() })?
        {
            return Ok(false);
        }
        let before_end = |it: &Segment| it.end.offset.min(end.offset).saturating_sub(it.start.offset);
        Ok(self.own_segments(settled)?.iter().map(before_end).sum::<u64>() < end.offset - floor)
    }

    fn survey(&self, catalog: &Catalog) -> Stored {
        let (known, press) = (&mut *self.known.borrow_mut(), self.press.borrow());
        known.is_broken |= known.chain.iter().any(|slice| !catalog.0.contains(slice));
        let own = known.chain.last().filter(|_| !known.is_broken && known.chain.len() < LONGEST_CHAIN);
        Stored {
            latest: catalog.points().next().and_then(|(last, _)| last.reach()),
            latest_at: catalog.points().next().map(|(_, point)| point.at),
            own: own.and_then(Slice::reach).map(|reach| reach.mark),
            edition_bytes: SEGMENTS_PER_EDITION * self.segment_bytes,
            drafted_after: press.drafted_after,
            lacking: press.lacking,
            lacks_rows: press.lacks_rows,
        }
    }

    /// The whole store may have been emptied, so all is listed again.
    pub(super) fn note_loss(&self, object: &impl Object) {
        (self.known.borrow_mut().has_segments, self.press.borrow_mut().rounds_to_stock) = (false, 0);
        self.report_lost(object);
    }

    fn report_lost(&self, object: &impl Object) {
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
            if self.known.borrow().spoilt.contains(&slice) {
                self.shelf.delete(&slice).await?;
                self.known.borrow_mut().spoilt.remove(&slice);
            }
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
        let bytes = self.read_groups(start, full, end)?;
        let segment = Segment::new(start, &bytes);
        self.shelf.put(&segment, bytes).await?;
        self.known.borrow_mut().segments.insert(segment);
        Ok(segment)
    }

    /// Those from `start` to the first that reaches `full`. None reaches beyond `end`.
    pub(super) fn read_groups(&self, start: Anchor, full: u64, end: u64) -> Result<Vec<u8>, BackupError> {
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
        Ok(bytes)
    }

    fn read_archive(&self, offset: u64, length: usize) -> Result<Vec<u8>, BackupError> {
        match self.source.read_archive(offset, length) {
            Err(error) if crate::is_damage(&error) => Ok(Vec::new()),
            read => read.map_err(BackupError::Folder),
        }
    }
}

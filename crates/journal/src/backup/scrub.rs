//! Reads a backup's objects again, and mends those that are unsound. None is deleted before its replacement is stored.

use std::cell::RefCell;
use std::cmp::Reverse;

use super::objects::{Object, Segment, Slice};
use super::volumes::{Edition, Part, Volume};
use super::{BackupError, Bucket, Keeper, Source};

/// The segments are listed again after this many rounds, and one more for every [`SEGMENTS_PER_ROUND`] that there are.
pub(super) const ROUNDS_PER_LISTING: usize = 12;
pub(super) const SEGMENTS_PER_ROUND: usize = 10;
/// What each scrub may read in a round, on average. Stores charge for reads, and this is 1.4 GB a day.
const SCRUBBED_BYTES: usize = 80 << 10;
/// An object that cannot be read in this many rounds, in each of which another can, counts as damaged.
const MOST_FAILURES: u32 = 6;

#[derive(Default)]
pub struct Scrubs {
    rounds_since_listing: RefCell<usize>,
    log: RefCell<Scrub<Slice>>,
    history: RefCell<Scrub<Segment>>,
    edition: RefCell<Scrub<Part>>,
    /// Only counts the failures to read the edition's own list.
    list: RefCell<Scrub<Part>>,
}

/// Goes in the order of the digests, from a place that differs with each run.
#[derive(Default)]
struct Scrub<O> {
    last: Option<O>,
    /// How often that has failed, if it has yet to be read.
    failures: Option<u32>,
    /// What it has read beyond its share.
    debt: usize,
}

impl<O: Object> Scrub<O> {
    fn next(&mut self, objects: &[O]) -> Option<O> {
        self.debt = self.debt.saturating_sub(SCRUBBED_BYTES);
        let last = self.last.unwrap_or(*objects.last()?);
        if self.failures.is_none() || !objects.contains(&last) {
            // An idle journal's slices share a digest, and each new one must not be next again.
            let place = |it: &O| (it.digest(), Reverse(*it));
            let next = objects.iter().min_by_key(|it| (place(it) <= place(&last), place(it)));
            (self.last, self.failures) = (Some(*next.filter(|_| self.debt == 0)?), Some(0));
        }
        self.last
    }
}

impl<B: Bucket, S: Source> Keeper<B, S> {
    pub(super) async fn scrub(&self) -> Result<(), BackupError> {
        let scrubbed = self.scrub_log().await.and(self.scrub_history().await).and(self.scrub_edition().await);
        let rounds = &self.scrubs.rounds_since_listing;
        *rounds.borrow_mut() += 1;
        if *rounds.borrow() >= ROUNDS_PER_LISTING + self.known.borrow().segments.len() / SEGMENTS_PER_ROUND {
            self.list_segments().await?;
            rounds.take();
        }
        scrubbed
    }

    /// The next point after a loss stores the whole log.
    async fn scrub_log(&self) -> Result<(), BackupError> {
        let next = self.scrubs.log.borrow_mut().next(&self.known.borrow().chain);
        let Some(slice) = next.filter(|_| !self.known.borrow().is_broken) else { return Ok(()) };
        let read = self.shelf.get(&slice).await.map(|bytes| bytes.len());
        if let Some(fault) = self.judge(&self.scrubs.log, read).await? {
            self.note_loss(&slice);
            let known = &mut *self.known.borrow_mut();
            known.spoilt.extend((!matches!(fault, BackupError::Missing(_))).then_some(slice));
            known.is_broken = true;
        }
        Ok(())
    }

    async fn scrub_history(&self) -> Result<(), BackupError> {
        let next = self.scrubs.history.borrow_mut().next(&self.known.borrow().history);
        let Some(segment) = next.filter(|it| self.known.borrow().segments.contains(it)) else {
            return Ok(());
        };
        let read = self.shelf.get(&segment).await.map(|bytes| bytes.len());
        match self.judge(&self.scrubs.history, read).await? {
            Some(fault) => self.mend(segment, fault).await,
            None => Ok(()),
        }
    }

    /// A loss leads to a new edition.
    async fn scrub_edition(&self) -> Result<(), BackupError> {
        let edition = self.known.borrow().retention.edition();
        let next = match &self.press.borrow().listed {
            Some((of, parts)) if Some(*of) == edition => self.scrubs.edition.borrow_mut().next(parts),
            _ => None,
        };
        let Some(part) = next else { return Ok(()) };
        let read = self.shelf.read(part.0, part.range()).await.map(|bytes| bytes.len());
        if let Some(fault) = self.judge(&self.scrubs.edition, read).await?
            && self.known.borrow().retention.edition() == edition
        {
            self.note_loss(&part);
            self.press
                .borrow_mut()
                .spoilt
                .extend((!matches!(fault, BackupError::Missing(_))).then_some(part));
        }
        Ok(())
    }

    /// `None` once it is certain that the edition's own list is lost.
    pub(super) async fn open_edition(&self, volume: Volume) -> Result<Option<Edition>, BackupError> {
        match self.shelf.open(volume).await {
            Ok(edition) => {
                self.scrubs.list.take();
                Ok(Some(edition))
            }
            Err(fault) if fault.is_of_object() => {
                self.judge(&self.scrubs.list, Err(fault)).await.map(|_| None)
            }
            Err(error) => Err(error),
        }
    }

    /// What is wrong with the object that a scrub has just read, once that is certain.
    async fn judge<O>(
        &self,
        scrub: &RefCell<Scrub<O>>,
        read: Result<usize, BackupError>,
    ) -> Result<Option<BackupError>, BackupError> {
        if matches!(read, Err(BackupError::Store(_) | BackupError::Unreadable(..))) {
            let other = *self.known.borrow().chain.last().expect("a point has been stored");
            self.shelf.get(&other).await?;
            let failures = scrub.borrow().failures.unwrap_or(0) + 1;
            scrub.borrow_mut().failures = Some(failures);
            if failures < MOST_FAILURES {
                return read.map(|_| None);
            }
        }
        let scrub = &mut *scrub.borrow_mut();
        scrub.failures = None;
        Ok(read.map(|bytes| scrub.debt += bytes).err())
    }

    /// If it is not, it is mended.
    pub(super) async fn is_sound(&self, segment: Segment) -> Result<bool, BackupError> {
        match self.shelf.get(&segment).await {
            Err(fault @ (BackupError::Damaged(_) | BackupError::Missing(_))) => {
                self.mend(segment, fault).await.map(|()| false)
            }
            read => read.map(|_| true),
        }
    }

    /// Frees the segment's name, under which the next point stores it again. The spare is then deleted like any piece.
    async fn mend(&self, segment: Segment, fault: BackupError) -> Result<(), BackupError> {
        if !matches!(fault, BackupError::Missing(_)) {
            let groups = self.read_groups(segment.start, segment.end.offset, segment.end.offset)?;
            self.shelf.put(&Segment { is_spare: !segment.is_spare, ..segment }, groups).await?;
            self.shelf.delete(&segment).await?;
        }
        if self.known.borrow_mut().segments.remove(&segment) {
            self.note_loss(&segment);
        }
        Ok(())
    }
}

//! What keeps a store small and sound. It may take long, and holds up no point.
//!
//! History is deleted only where a longer segment, which has just been read back, holds it too.

use super::objects::{Digest, Object, Segment};
use super::{BackupError, Bucket, Keeper, News, Source};

/// So many pieces of one segment are joined even before it is full.
const MOST_PIECES: usize = 256;
/// The segments are listed again after this many rounds, and one more for every [`SEGMENTS_PER_ROUND`] that there are.
pub(super) const ROUNDS_PER_LISTING: usize = 12;
pub(super) const SEGMENTS_PER_ROUND: usize = 10;
/// What each scrub may read in a round, on average. Stores charge for reads, and this is 1.4 GB a day.
const SCRUBBED_BYTES: usize = 80 << 10;

#[derive(Default)]
pub struct Chores {
    rounds_since_listing: usize,
    log: Scrub,
    history: Scrub,
}

/// Reads objects again in the order of their digests, from a place that differs with each run.
#[derive(Default)]
struct Scrub {
    last: Option<Digest>,
    /// What it has read beyond its share.
    debt: usize,
}

impl Scrub {
    fn next<O: Object>(&mut self, objects: &[O]) -> Option<O> {
        self.debt = self.debt.saturating_sub(SCRUBBED_BYTES);
        let last = self.last.unwrap_or(objects.last()?.digest());
        let next = objects.iter().min_by_key(|it| (it.digest() <= last, it.digest()));
        next.copied().filter(|_| self.debt == 0).inspect(|next| self.last = Some(next.digest()))
    }
}

impl<B: Bucket, S: Source> Keeper<B, S> {
    /// It does nothing until this keeper has stored a point.
    pub async fn tidy(&self) {
        if !self.known.borrow().chain.is_empty() {
            let counted = self.take_stock().await;
            let (pruned, scrubbed) = (self.prune_log().await, self.scrub().await);
            self.source
                .report(News::Tidied(counted.and(pruned).and(scrubbed).and(self.join_history().await)));
        }
    }

    async fn prune_log(&self) -> Result<(), BackupError> {
        let unneeded = self.known.borrow().catalog.unneeded();
        for slice in unneeded {
            self.shelf.delete(&slice).await?;
            self.known.borrow_mut().catalog.0.remove(&slice);
        }
        Ok(())
    }

    async fn scrub(&self) -> Result<(), BackupError> {
        let (is_due, slice, segment) = {
            let (known, chores) = (self.known.borrow(), &mut *self.chores.borrow_mut());
            chores.rounds_since_listing += 1;
            let rounds = ROUNDS_PER_LISTING + known.segments.len() / SEGMENTS_PER_ROUND;
            let slice = chores.log.next(&known.chain).filter(|_| !known.is_broken);
            (chores.rounds_since_listing >= rounds, slice, chores.history.next(&known.history))
        };
        if let Some(slice) = slice {
            let bytes = self.check(&slice, || self.known.borrow_mut().is_broken = true).await?;
            self.chores.borrow_mut().log.debt += bytes.unwrap_or(0);
        }
        if let Some(segment) = segment.filter(|it| self.known.borrow().segments.contains(it)) {
            let bytes = self.check_segment(&segment).await?;
            self.chores.borrow_mut().history.debt += bytes.unwrap_or(0);
        }
        if is_due {
            self.list_segments().await?;
            self.chores.borrow_mut().rounds_since_listing = 0;
        }
        Ok(())
    }

    /// Returns its length if it is sound. Otherwise the next point stores what it held.
    async fn check(&self, object: &impl Object, forget: impl FnOnce()) -> Result<Option<usize>, BackupError> {
        match self.shelf.get(object).await {
            Err(BackupError::Damaged(_) | BackupError::Missing(_)) => {
                self.report_lost(object);
                let deleted = self.shelf.delete(object).await;
                forget();
                deleted.map(|()| None)
            }
            read => read.map(|bytes| Some(bytes.len())),
        }
    }

    async fn check_segment(&self, segment: &Segment) -> Result<Option<usize>, BackupError> {
        self.check(segment, || _ = self.known.borrow_mut().segments.remove(segment)).await
    }

    /// Each point adds a short segment. Those are stored again as one, and then deleted.
    async fn join_history(&self) -> Result<(), BackupError> {
        let end = self.known.borrow().history.last().map_or(0, |last| last.end.offset);
        let number = |offset: u64| offset / self.segment_bytes;
        let own = self.own_segments(end)?;
        let mut joined = Vec::new();
        for pieces in own.chunk_by(|one, next| number(one.start.offset) == number(next.start.offset)) {
            if let [first, .., last] = pieces
                && (number(last.end.offset) > number(first.start.offset) || pieces.len() >= MOST_PIECES)
            {
                joined.push(self.store_segment(first.start, last.end.offset).await?);
            }
        }
        for whole in self.own_segments(end)? {
            let pieces = self.pieces_of(&whole)?;
            // One that an earlier run joined may never have been read back.
            if !pieces.is_empty() && (joined.contains(&whole) || self.check_segment(&whole).await?.is_some())
            {
                for piece in pieces {
                    self.known.borrow_mut().segments.remove(&piece);
                    self.shelf.delete(&piece).await?;
                }
            }
        }
        Ok(())
    }

    /// The shorter segments that hold nothing but what this one does.
    fn pieces_of(&self, whole: &Segment) -> Result<Vec<Segment>, BackupError> {
        let (known, mut pieces) = (self.known.borrow(), Vec::new());
        let later = known.segments.range(Segment { end: whole.start, ..Segment::default() }..);
        for piece in later.take_while(|it| it.end <= whole.end) {
            if piece != whole && piece.start.offset >= whole.start.offset && self.is_own(piece)? {
                pieces.push(*piece);
            }
        }
        Ok(pieces)
    }
}

//! What keeps a store small and sound. It may take long, and holds up no point.
//!
//! History is deleted only where a longer segment, which has just been read back, holds it too.

use super::objects::Segment;
use super::{BackupError, Bucket, Keeper, NEW_STORE, News, Source};

/// So many pieces of one segment are joined even before it is full.
const MOST_PIECES: usize = 256;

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

    /// Nothing goes while the latest point is not whole, and nothing that it needs.
    async fn prune_log(&self) -> Result<(), BackupError> {
        if !self.known.borrow().is_settled_in {
            self.shelf.bucket.delete(NEW_STORE).await.map_err(BackupError::Store)?;
            self.known.borrow_mut().is_settled_in = true;
        }
        let mut unneeded = self.known.borrow().catalog.unneeded();
        unneeded.extend(&self.known.borrow().spoilt);
        for slice in unneeded {
            if self.known.borrow().is_broken || self.known.borrow().chain.contains(&slice) {
                continue;
            }
            self.shelf.delete(&slice).await?;
            let known = &mut *self.known.borrow_mut();
            known.catalog.0.remove(&slice);
            known.spoilt.remove(&slice);
        }
        Ok(())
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
            if !pieces.is_empty() && (joined.contains(&whole) || self.is_sound(whole).await?) {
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

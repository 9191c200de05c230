//! Keeps every copy of the archive long enough, and sound, while the process runs.

use tallow_wire::{Time, earliest};

use super::Archive;
use super::feed::Feed;
use super::scrub::Scrub;
use crate::Io;
use crate::failure::Failure;
use crate::process::copies::Copies;
use crate::protocol::COPIED_PIECE_BYTES;
use crate::seal::Sealer;

pub struct Upkeep {
    /// One for each connection that has granted the epoch.
    feeds: Vec<Feed>,
    pub scrub: Scrub,
}

impl Upkeep {
    pub fn new(now: Time) -> Self {
        Self { feeds: Vec::new(), scrub: Scrub::new(now) }
    }

    pub fn step(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        archive: &Archive,
        sealer: &Sealer,
    ) -> Result<(), Failure> {
        let (now, offset) = (io.now.time, copies.own().archived);
        if offset < archive.wanted && copies.store.archive_writes.end(copies.key).is_none() {
            let bytes = archive.tail_piece(offset..archive.wanted, COPIED_PIECE_BYTES);
            copies.store.archive_writes.write(io.disk, copies.key, offset, bytes);
        }
        copies.store.drop_archive(io.disk, copies.key, archive.floor());
        self.feeds.retain(|feed| copies.mirrors.connection(feed.conn()).is_some());
        for connection in copies.mirrors.connections() {
            let is_new = self.feeds.iter().all(|feed| feed.conn() != connection.conn());
            if let Some(copy) = connection.granted().filter(|_| is_new) {
                self.feeds.push(Feed::new(connection.conn(), copy.archived));
                self.scrub.request_pass(now);
            }
        }
        for feed in &mut self.feeds {
            if feed.step(io, copies, archive, sealer)? {
                self.scrub.hurry(now);
            }
        }
        self.scrub.step(io, copies, sealer, archive.floor()..archive.settled);
        Ok(())
    }

    /// Whether every mirror has the history that a restore has fetched back.
    pub fn has_filled(&self, copies: &Copies, archive: &Archive) -> bool {
        let is_filled = |to| self.feeds.iter().any(|feed| feed.has_filled(to, archive));
        copies.mirrors.voters().all(|link| link.connection.as_ref().is_some_and(is_filled))
    }

    pub fn deadline(&self, copies: &Copies, archive: &Archive) -> Option<Time> {
        earliest(self.feeds.iter().map(|feed| feed.deadline(copies, archive)).chain([self.scrub.deadline()]))
    }
}

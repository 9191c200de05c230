//! The asking side of gossip: list what a peer has learnt since the last time, then fetch what is missing.

use std::time::Duration;

use tallow_wire::Time;

use super::announcement::Fingerprint;
use super::message::{MAX_FETCHED, MAX_LISTED, Message};
use super::table::{Position, Table};

/// A pull is given up if one page of its listing takes longer. What it brought is kept.
const PULL_TIMEOUT: Duration = Duration::from_secs(5);
/// A pull goes on while its listings are full, for at most so many.
const MAX_PAGES: u32 = 16;

pub(super) struct Pull {
    pub tag: u32,
    pub started: Time,
    pub expires: Time,
    pages: u32,
    has_more: bool,
    /// A pull that runs beside another works from the far end, so that few announcements come twice.
    backwards: bool,
    /// How many more announcements the open fetch may bring. It bounds the signatures checked in a round.
    room: usize,
    stage: Stage,
}

enum Stage {
    Listing,
    /// The first `asked` of `missing` are on their way.
    Fetching {
        through: Position,
        missing: Vec<Fingerprint>,
        asked: usize,
    },
}

pub(super) enum Progress {
    Waiting,
    Ask(Vec<u8>),
    /// All that the peer had up to this position is here.
    Done(Position),
}

impl Pull {
    /// Returns the pull and its first request.
    pub fn start(now: Time, tag: u32, after: Position, backwards: bool) -> (Self, Vec<u8>) {
        (
            Self {
                tag,
                started: now,
                expires: now + PULL_TIMEOUT,
                pages: 0,
                has_more: false,
                backwards,
                room: 0,
                stage: Stage::Listing,
            },
            Message::List { tag, after }.encode(),
        )
    }

    /// After [`Progress::Done`]: the request for the next page, if there is one.
    pub fn turn_page(&mut self, now: Time, after: Position) -> Option<Vec<u8>> {
        (self.stage, self.expires, self.pages) = (Stage::Listing, now + PULL_TIMEOUT, self.pages + 1);
        (self.has_more && self.pages < MAX_PAGES).then(|| Message::List { tag: self.tag, after }.encode())
    }

    /// Whether an answer has come, so that [`Pull::advance`] has something to do.
    pub fn is_ready(&self) -> bool {
        matches!(self.stage, Stage::Fetching { asked: 0, .. })
    }

    pub fn on_listing(&mut self, through: Position, listed: &[Fingerprint]) {
        if matches!(self.stage, Stage::Listing) {
            self.has_more = listed.len() == MAX_LISTED;
            let mut missing = listed.to_vec();
            if self.backwards {
                missing.reverse();
            }
            self.stage = Stage::Fetching { through, missing, asked: 0 };
        }
    }

    /// Returns whether so many announcements were asked for.
    pub fn on_fetched(&mut self, count: usize, dealt_with: Option<usize>) -> bool {
        let Some(room) = self.room.checked_sub(count) else { return false };
        self.room = room;
        if let (Stage::Fetching { missing, asked, .. }, Some(dealt_with)) = (&mut self.stage, dealt_with) {
            // At least one, or a peer could keep a pull turning on the spot.
            missing.drain(..dealt_with.max(1).min(std::mem::take(asked)));
        }
        true
    }

    pub fn advance(&mut self, table: &Table) -> Progress {
        let Stage::Fetching { through, missing, asked: asked @ 0 } = &mut self.stage else {
            return Progress::Waiting;
        };
        missing.retain(|fingerprint| !table.holds(fingerprint));
        *asked = missing.len().min(MAX_FETCHED);
        self.room = *asked;
        match &missing[..*asked] {
            [] => Progress::Done(*through),
            batch => {
                Progress::Ask(Message::Fetch { tag: self.tag, fingerprints: batch.as_flattened() }.encode())
            }
        }
    }
}

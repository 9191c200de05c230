//! The asking side of gossip: list what a peer has learnt since the last time, then fetch what is missing.

use std::time::Duration;

use tallow_wire::Time;

use super::announcement::Fingerprint;
use super::message::{MAX_FETCHED, Message};
use super::table::{Position, Table};

/// A pull that takes longer is given up. What it brought is kept.
const PULL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Pull {
    pub tag: u32,
    pub started: Time,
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
            Self { tag, started: now, backwards, room: 0, stage: Stage::Listing },
            Message::List { tag, after }.encode(),
        )
    }

    pub fn expires(&self) -> Time {
        self.started + PULL_TIMEOUT
    }

    /// Whether an answer has come, so that [`Pull::advance`] has something to do.
    pub fn is_ready(&self) -> bool {
        matches!(self.stage, Stage::Fetching { asked: 0, .. })
    }

    pub fn on_listing(&mut self, through: Position, listed: &[Fingerprint]) {
        if matches!(self.stage, Stage::Listing) {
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

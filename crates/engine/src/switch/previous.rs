//! All that the switch does only for the previous release: for its peers, which have no `Open`, and for its journals.
//!
//! Such a peer is asked for an answer by a copy of the Prepare that is marked `resent`. It looks for the id before it
//! looks at the deadline, so with one that has passed it can answer for the first copy, and can begin nothing.

use tallow_wire::{Time, decode, encode};

use super::flights::State;
use super::{Flight, LONGEST_EXPIRY, Switch};
use crate::books::Books;
use crate::frame::{Bundle, Frame, Part, Timing, Wait};
use crate::store::{ClientPacket, Departure, FlightRecord, Source, StakeRecord};

/// The deadline of a repeat whose sender still waits. A relay that has restarted passes it on.
const STILL_WAITS: Time = Time(0);
/// No relay passes this one on.
const OVERDUE: Time = Time(1);

#[derive(Debug)]
pub(super) struct Question {
    pub prepare: Vec<u8>,
    /// The connection on which the bundle left is gone. The peer may have crashed and forgotten the bundle, so its
    /// Reject no longer says that nothing arrived.
    pub was_asked: bool,
}

impl Question {
    pub fn about(bundle: &Bundle<'_>) -> Self {
        let parts = bundle.parts.iter().map(|part| Part { data: &[], ..*part }).collect();
        let repeat = Bundle { deadline: STILL_WAITS, timing: Timing::Resent, parts, ..bundle.clone() };
        Self { prepare: encode(&Frame::Prepare(repeat)), was_asked: false }
    }
}

impl Flight {
    pub(super) fn repeat(&self) -> Option<Vec<u8>> {
        let question = self.question.as_ref().filter(|_| !self.is_held())?;
        let deadline = if let State::Overdue = self.state { OVERDUE } else { STILL_WAITS };
        Some(encode(&Frame::Prepare(Bundle { deadline, ..bundle_in(&question.prepare) })))
    }
}

/// An overdue flight counts as one packet, and must take no more room. Only the id of its repeat is looked at.
pub(super) fn shorten(prepare: &mut Vec<u8>) {
    let bundle = bundle_in(prepare);
    let short = Bundle { route: Vec::new(), destination: "", parts: bundle.parts[..1].to_vec(), ..bundle };
    *prepare = encode(&Frame::Prepare(short));
}

pub(super) fn wait_of(deadline: Time, now: Time) -> Wait {
    match deadline {
        STILL_WAITS => Wait::Until(now + LONGEST_EXPIRY),
        OVERDUE => Wait::Overdue,
        until => Wait::Until(until),
    }
}

pub(super) fn bundle_in(prepare: &[u8]) -> Bundle<'_> {
    match decode(prepare) {
        Ok(Frame::Prepare(bundle)) => bundle,
        _ => unreachable!("this node encoded the Prepare"),
    }
}

impl Switch {
    /// A client's packet becomes a flight.
    pub(crate) fn replay_stake(&mut self, books: &mut Books, record: StakeRecord) {
        match record {
            StakeRecord::Pair(pair, counters) => self.old_doubts.replay_pair(books, pair, counters),
            StakeRecord::Listed(id, listed) => self.old_doubts.replay_listed(books, id, listed),
            StakeRecord::Judged(lane, lost) => _ = self.old_doubts.judged.insert(lane, lost),
            StakeRecord::Client(id, Some(ClientPacket { account, method, taken, fill, lane, question })) => {
                let bundle = bundle_in(&question);
                let departure = Departure {
                    source: Source::Client { account, method },
                    lane,
                    taken,
                    given: bundle.parts[0].amount,
                    fill,
                    parts: 1,
                    weight: 1,
                    conditions: self.conditions.of(&bundle).0,
                    life_ms: LONGEST_EXPIRY.as_millis() as u32,
                    is_packet: true,
                    question: Some(question),
                };
                self.replay(books, FlightRecord::Left(id, departure));
            }
            StakeRecord::Client(id, None) => self.replay(books, FlightRecord::Ended(id)),
            StakeRecord::Rate(..) | StakeRecord::Feared(..) => {}
        }
    }
}

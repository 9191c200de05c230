//! All that the switch does only for the previous release: for its peers, which have no `Open`, and for its journals.
//!
//! Such a peer is asked for an answer by a copy of the Prepare that is marked `resent`. It looks for the id before it
//! looks at the deadline, so with one that has passed it can answer for the first copy, and can begin nothing.

use std::collections::BTreeMap;

use tallow_money::Total;
use tallow_wire::{Time, decode, encode};

use super::flights::State;
use super::{Flight, LONGEST_EXPIRY, Switch};
use crate::books::Books;
use crate::frame::{Bundle, BundleId, Frame, Part, Timing, Wait};
use crate::store::{ClientPacket, Departure, FlightRecord, Pair, Source, StakeRecord};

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

/// What version 3 had charged to each pair, by the record that did so.
#[derive(Debug, Default)]
pub(super) struct OldCharges {
    pairs: BTreeMap<Pair, Total>,
    listed: BTreeMap<BundleId, (Pair, Total)>,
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
    /// A client's packet becomes a flight. Nothing can be asked about the rest, so all that was in doubt becomes blame.
    pub(crate) fn replay_stake(&mut self, books: &mut Books, record: StakeRecord) {
        let mut recharge = |pair, old: Total, new: Total| {
            books.restake(pair, |stakes| stakes.blamed = stakes.blamed + new - old)
        };
        match record {
            StakeRecord::Pair(pair, it) => {
                let new = it.blamed + it.doubt.taken + it.forgotten.taken + it.ceiling.taken;
                recharge(pair, self.old_charges.pairs.insert(pair, new).unwrap_or_default(), new);
            }
            StakeRecord::Listed(id, listed) => {
                if let Some((pair, old)) = self.old_charges.listed.remove(&id) {
                    recharge(pair, old, Total::ZERO);
                }
                if let Some(listed) = listed {
                    self.old_charges.listed.insert(id, (listed.pair, listed.stake.taken));
                    recharge(listed.pair, Total::ZERO, listed.stake.taken);
                }
            }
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
            StakeRecord::Judged(..) | StakeRecord::Rate(..) | StakeRecord::Feared(..) => {}
        }
    }
}

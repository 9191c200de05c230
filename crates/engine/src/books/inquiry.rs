//! Asks a peer what it will capture, where its silence would otherwise be taken to mean nothing.
//!
//! A peer that is paused, or cannot commit, may have counted a Fulfill that it has yet to tell of. Its answer leaves
//! through its gate, so all of that comes first. One of the second release does not answer, and is not asked.

use tallow_journal::{Context, Urgency};
use tallow_money::{Amount, Total};
use tallow_wire::Time;

use super::stakes::write;
use super::{Books, Lane, LaneId};
use crate::store::StakeRecord;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Inquiry {
    /// The answer to an earlier question will not do.
    since: Time,
    /// On the present connection.
    asked_at: Option<Time>,
}

impl Lane {
    /// The peer can be asked, though it has told of no capture on this lane.
    pub(crate) fn expect_word(&mut self) {
        self.announced.get_or_insert_default();
    }

    pub(crate) fn can_be_asked(&self) -> bool {
        self.announced.is_some()
    }

    /// The most that the peer is thought to take beyond its due, of what [`Lane::loss`] lacks.
    pub(crate) fn feared_loss(&self) -> Total {
        self.feared.saturating_sub(self.shown_loss()).max(self.foretold_loss())
    }
}

impl Books {
    pub(super) fn inquire(&mut self, now: Time, id: LaneId) {
        self.inquiries.entry(id).or_default().since = now;
    }

    /// Whether an answer is wanted, and can come.
    pub(super) fn awaits_word(&self, id: LaneId) -> bool {
        self.inquiries.contains_key(&id) && self[id].announced.is_some() && self[id].limits.is_some()
    }

    /// A payment's bundle has had no answer that counts. Its customer may yet be charged for it on the receiver's word,
    /// and that money is the peer's if the peer has counted it.
    pub(crate) fn fear(&mut self, cx: &mut Context<'_>, id: LaneId, given: Amount, is_of_last_run: bool) {
        let lane = &mut self[id];
        // Not its loss as it is now, which has this bundle in it if the peer has captured already.
        let seeming = if is_of_last_run { Total::ZERO } else { lane.seeming_loss };
        let noted = lane.counters.drift.max(seeming) + lane.counters.written_off;
        lane.feared = (lane.feared.max(noted).max(lane.announced_loss()) + given).min(Total::MAX);
        write(cx, Urgency::Soon, StakeRecord::Feared(id, lane.feared));
        self.inquire(cx.now.time, id);
    }

    pub(super) fn replay_fear(&mut self, id: LaneId, feared: Total) {
        self[id].feared = feared;
        if feared > Total::ZERO {
            self.inquire(Time(0), id);
        }
    }

    /// The lanes whose peers are to be asked now.
    pub(crate) fn take_questions(&mut self, now: Time) -> Vec<LaneId> {
        let mut lanes = Vec::new();
        for (&id, inquiry) in &mut self.inquiries {
            let lane = &self.lanes[id.0 as usize];
            if !lane.agreed {
                inquiry.asked_at = None;
            } else if lane.announced.is_some() && inquiry.asked_at.is_none() {
                inquiry.asked_at = Some(now);
                lanes.push(id);
            }
        }
        lanes
    }

    /// The peer has told of all that it had counted when it was asked.
    pub(crate) fn hear_word(&mut self, cx: &mut Context<'_>, id: LaneId) {
        let Some(inquiry) = self.inquiries.get_mut(&id) else { return };
        if inquiry.asked_at.take().is_some_and(|at| at >= inquiry.since) {
            self.inquiries.remove(&id);
            if std::mem::take(&mut self[id].feared) > Total::ZERO {
                write(cx, Urgency::Soon, StakeRecord::Feared(id, Total::ZERO));
                self.touch(id);
            }
        }
    }
}

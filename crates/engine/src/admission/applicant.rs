//! All that admission knows of a payment: what the sender says of it, and what it holds.

use std::time::Duration;

use tallow_journal::EntryKey;
use tallow_money::{Amount, Name, Total};
use tallow_wire::Time;

use super::Bottleneck;
use super::corridor::{Corridor, CorridorId};
use super::line::Place;
use crate::books::LaneId;
use crate::containers::allowance::Allowance;

/// The first retries take another route at once. Later ones wait, each twice as long.
pub(crate) const PROMPT_RETRIES: u32 = 2;
/// In the retry budget. Another route may have room, but a busy hop means that there are too many tries already.
pub(super) const RETRY_COST: u32 = 1;
pub(super) const BUSY_RETRY_COST: u32 = 8;
/// A hop may only feign a slow disk, so no more of a payment's retries in a row are free.
const MAX_WAIVED_RETRIES: u32 = 8;

/// A payment as it stands at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Applicant {
    pub key: EntryKey,
    pub account: Name,
    pub corridor: CorridorId,
    pub remaining: Total,
    /// It may go in pieces.
    pub is_divisible: bool,
    pub needs_route: bool,
    /// Nothing was sent and nobody has been told of it, so it can still be refused.
    pub is_untouched: bool,
    /// It has sent a bundle.
    pub has_tried: bool,
    pub is_flying: bool,
    /// It only asks its receiver what has arrived.
    pub is_closing: bool,
    /// Tries in a row that moved nothing.
    pub setbacks: u32,
    pub taken_at: Time,
    /// When its first bundle left.
    pub began_at: Option<Time>,
    /// Of its last try: when it began, what it carried, and how long it could take before it was overdue.
    pub tried_at: Time,
    pub tried_value: Amount,
    pub patience: Duration,
}

/// A payment's places, and what its tries owe. [`super::Admission::on_ended`] gives them back.
#[derive(Debug, Default)]
pub(crate) struct Seat {
    pub(super) place: Option<(Bottleneck, Place)>,
    /// It has a place in its corridor's window.
    pub(super) is_in_corridor: bool,
    /// Since when it has had one in the node's.
    pub(super) admitted_at: Option<Time>,
    /// How many were in the node's window once it had entered.
    pub(super) crowd: usize,
    /// What the next try takes from the retry budget, and what the last took.
    pub(super) retry_cost: u32,
    pub(super) retry_paid: u32,
    pub(super) failing_since: Option<Time>,
    pub(super) met_busy: bool,
    pub(super) closing: Closing,
    /// It is old because its receiver was down, so its age is no sign of an overload.
    pub(super) has_met_outage: bool,
    pub(super) was_crowded_out: bool,
    pub(super) has_stopped_a_line: bool,
}

/// How far a payment has got in asking its receiver to close it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Closing {
    #[default]
    Unasked,
    Begun,
    /// Its next try goes although the receiver seems silent.
    AsProbe,
}

impl Seat {
    /// The line that it is in. It keeps its place there while it has its turn.
    pub fn waits_for(&self) -> Option<Bottleneck> {
        self.place.map(|(bottleneck, _)| bottleneck)
    }

    pub fn awaited_lane(&self) -> Option<LaneId> {
        if let Some(Bottleneck::Lane(lane)) = self.waits_for() { Some(lane) } else { None }
    }

    /// A busy hop refused its last try.
    pub fn has_met_busy(&self) -> bool {
        self.met_busy
    }

    /// Since when all its tries have been refused on the way.
    pub fn failing_since(&self) -> Option<Time> {
        self.failing_since
    }

    /// It has waited behind other payments, and has met nothing worse.
    pub fn was_crowded_out(&self) -> bool {
        self.was_crowded_out
    }

    /// No route will ever do, so the crowd is not why it fails.
    pub fn on_hopeless(&mut self) {
        self.was_crowded_out = false;
    }

    /// Its next try comes out of the retry budget, although no hop has refused it.
    pub fn owe_retry(&mut self) {
        self.retry_cost = RETRY_COST;
    }

    pub fn waive_retry(&mut self) {
        self.retry_cost = 0;
    }

    /// A hop with a slow disk takes any number of bundles between two commits, and none during one. So those that it has
    /// refused must go together when the corridor opens. At the budget's pace, the first would shut out the rest again.
    pub(super) fn waive_retry_after_disk(&mut self, who: &Applicant, corridor: &Corridor) {
        if who.setbacks <= MAX_WAIVED_RETRIES && corridor.has_awaited_disk(who.tried_at) {
            self.waive_retry();
        }
    }

    /// Returns whether the budget had enough.
    pub(super) fn pay_retry(&mut self, now: Time, budget: &mut Allowance) -> bool {
        let is_paid = budget.take_many(now, self.retry_cost);
        if is_paid {
            self.retry_paid = std::mem::take(&mut self.retry_cost);
        }
        is_paid
    }

    /// To close is no retry, so it does not wait behind its account's.
    pub(super) fn begin_closing(&mut self) {
        if self.closing == Closing::Unasked {
            self.closing = Closing::Begun;
            self.waive_retry();
        }
    }
}

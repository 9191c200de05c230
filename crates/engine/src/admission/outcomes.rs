//! What the end of a try or a probe says about the mesh.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_money::Total;
use tallow_wire::Time;

use super::applicant::{BUSY_RETRY_COST, RETRY_COST};
use super::line::MAX_DELAY;
use super::{Admission, Applicant, Bottleneck, CorridorId, LASTING, Seat, has_line};
use crate::routes::Path;
use crate::switch::MAX_LAG;

/// Refusals narrow a corridor once they have held up one payment for this long. Each try waits for a commit at every hop
/// before the one that refuses it, so a hiccup alone can take half of this. At a distance, a few tries for room take longer.
const HELD_UP: Duration = LASTING.saturating_mul(2);
const EARNED_BY_DELIVERY: u32 = 2;

impl Admission {
    /// `refusal` is why the try did not reach the receiver, if it did not.
    pub fn on_try_ended(&mut self, now: Time, who: &Applicant, seat: &mut Seat, refusal: Option<Code>) {
        let Some(code) = refusal else {
            (seat.failing_since, seat.met_busy) = (None, false);
            return self.on_answer(now, who.corridor);
        };
        let corridor = self.corridors.entry(who.corridor).or_default();
        let (is_busy, since) = (is_busy(code), *seat.failing_since.get_or_insert(now));
        seat.met_busy = is_busy;
        seat.retry_cost = if is_busy { BUSY_RETRY_COST } else { RETRY_COST };
        corridor.note_refusal(now, who.tried_at, code);
        if is_unreachable(code) {
            corridor.unanswered(now, who.tried_at, false);
        } else if now >= since + if is_busy { HELD_UP } else { HELD_UP.max(who.patience * 2) } {
            if is_busy {
                corridor.unanswered(now, since, true);
            }
            corridor.congested(now, if is_busy { Total::ZERO } else { who.tried_value.total() });
        } else if is_busy && corridor.has_queue(now) {
            corridor.congested(now, Total::ZERO);
        }
        if is_busy {
            self.note_movement(now, Bottleneck::Window(who.corridor));
        }
    }

    /// The corridor's receiver has answered a try or a probe.
    pub fn on_answer(&mut self, now: Time, id: CorridorId) {
        // A window that is still opening is no reason to refuse anything.
        if self.corridors.get(&id).is_some_and(|corridor| corridor.is_congested(now)) {
            self.note_movement(now, Bottleneck::Window(id));
        }
        let is_waited_for = has_line(&self.lines, id);
        let corridor = self.corridors.entry(id).or_default();
        corridor.answered(now, is_waited_for);
        corridor.note_backlog(is_waited_for);
    }

    /// A bundle was fulfilled, after it `took` so long on `path`.
    pub fn on_round_trip(&mut self, now: Time, id: CorridorId, seat: &Seat, path: &Path, took: Duration) {
        let corridor = self.corridors.entry(id).or_default();
        corridor.timed(now, path, took);
        if corridor.is_busy()
            && corridor.is_congested(now)
            && let Some(line) = self.lines.get_mut(&Bottleneck::Window(id))
        {
            line.allow_for(now, took);
        }
        self.window.note_distance(now, corridor.distance.watch(now, took, seat.crowd.max(1)));
    }

    /// A retry that delivers costs nothing, so a backlog drains at the rate at which it gets through.
    pub fn on_delivery(&mut self, seat: &mut Seat) {
        self.retry_budget.earn(EARNED_BY_DELIVERY + std::mem::take(&mut seat.retry_paid));
    }

    /// The try's bundles have had no answer in the time that their routes take.
    pub fn on_overdue(&mut self, now: Time, who: &Applicant, seat: &mut Seat) {
        if now.since(who.tried_at) >= MAX_DELAY.max(self.grace(now)) {
            self.corridors.entry(who.corridor).or_default().unanswered(now, who.tried_at, false);
        }
        // Or a few peers that sit on bundles would keep the whole window.
        self.give_up_places(now, who, seat);
    }

    /// `refusal` is why a probe that left `since` did not reach the receiver, if it did not. A commit of this node's own
    /// now takes `commit`.
    pub fn on_probe_ended(
        &mut self,
        now: Time,
        id: CorridorId,
        since: Time,
        refusal: Option<Code>,
        commit: Duration,
    ) {
        let Some(code) = refusal.filter(|code| is_unreachable(*code) || is_busy(*code)) else {
            return self.on_answer(now, id);
        };
        // A hop whose disks have just slowed down refuses the first probes. This node's then have too.
        let has_slowed = commit >= MAX_LAG / 4;
        let corridor = self.corridors.entry(id).or_default();
        corridor.note_refusal(now, since, code);
        corridor.unanswered(now, since, is_busy(code) && (!has_slowed || corridor.has_long_been_silent(now)));
        // A probe never waits for the budget, but it leaves less for retries.
        _ = is_busy(code) && self.retry_budget.take_many(now, BUSY_RETRY_COST);
    }
}

pub(crate) fn is_busy(code: Code) -> bool {
    matches!(code, Code::T02_PEER_BUSY | Code::T03_CONNECTOR_BUSY)
}

fn is_unreachable(code: Code) -> bool {
    matches!(code, Code::T00_INTERNAL_ERROR | Code::T01_PEER_UNREACHABLE | Code::R00_TRANSFER_TIMED_OUT)
}

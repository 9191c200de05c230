//! Joining and leaving lines.

use std::time::Duration;

use tallow_journal::EntryKey;
use tallow_money::Total;
use tallow_wire::Time;

use super::line::{Line, MAX_DELAY};
use super::{Admission, Applicant, Bottleneck, RECHECK, Seat, Verdict, is_new, is_refused};
use crate::books::LaneId;

impl Admission {
    /// The best route for a try began with the lane `full`, which had no room. The payment would wait for `value` on
    /// `awaited`, which is that lane or the one that it waits for already.
    ///
    /// `Go` means that it should try less. Nobody waits in a line that has stopped: the room may never come, and
    /// smaller bundles may fit.
    pub fn on_full_lane(
        &mut self,
        now: Time,
        who: &Applicant,
        seat: &mut Seat,
        full: LaneId,
        (awaited, value): (LaneId, Total),
    ) -> Verdict {
        self.corridors.entry(who.corridor).or_default().full_lane = Some((full, now));
        let bottleneck = Bottleneck::Lane(awaited);
        let has_stopped = match self.lines.get_mut(&bottleneck) {
            None => seat.has_stopped_a_line,
            Some(line) if is_front(bottleneck, line, seat) => {
                line.wake_at = Some(now + RECHECK);
                line.is_stopped(now)
            }
            Some(_) => false,
        };
        seat.has_stopped_a_line |= has_stopped;
        if has_stopped { Verdict::Go } else { self.join(now, who, seat, bottleneck, value) }
    }

    /// A payment of the line for `lane` has sent its try. If it `took_another`, the next may well find room there too.
    pub fn on_departure(&mut self, now: Time, lane: LaneId, took_another: bool) {
        let Some(line) = self.lines.get_mut(&Bottleneck::Lane(lane)) else { return };
        line.note_movement(now);
        if took_another {
            line.wake_at = Some(now);
        }
    }

    /// The lanes of this node that are kept for payments ahead of this one.
    pub fn taken_lanes(&self, seat: &Seat) -> Vec<LaneId> {
        let lanes = self.lines.range(Bottleneck::Lane(LaneId(0))..=Bottleneck::Lane(LaneId(u32::MAX)));
        let taken = |(bottleneck, line): (&Bottleneck, &Line)| match bottleneck {
            Bottleneck::Lane(lane) if !is_front(*bottleneck, line, seat) => Some(*lane),
            _ => None,
        };
        lanes.filter_map(taken).collect()
    }

    pub fn first_to_wait_for(&self, lane: LaneId) -> Option<EntryKey> {
        self.lines.get(&Bottleneck::Lane(lane))?.front().map(|(_, key)| key)
    }

    pub fn leave_line(&mut self, seat: &mut Seat) {
        let Some((bottleneck, place)) = seat.place.take() else { return };
        let line = self.lines.get_mut(&bottleneck).expect("a line lasts while a payment is in it");
        line.leave(place);
        if line.front().is_none() {
            self.lines.remove(&bottleneck);
        }
    }

    /// While new payments are refused, so are those that have long waited to begin. They would wait out the overload.
    /// Now and then this gives the age from which [`Self::sheds`] takes them.
    pub fn begin_shedding(&mut self, now: Time) -> Option<Duration> {
        if now < self.shed_at + MAX_DELAY || !self.window.is_refusing(now) {
            return None;
        }
        self.shed_at = now;
        Some(self.window.patience() + MAX_DELAY)
    }

    /// Whether a payment that can still be refused, and `is_old`, should be.
    pub fn sheds(&self, seat: &mut Seat, is_old: bool) -> bool {
        seat.has_met_outage |=
            matches!(seat.waits_for(), Some(Bottleneck::Silence(id)) if self.corridors[&id].is_cut_off());
        is_old && !seat.has_met_outage
    }

    /// Puts the payment in a line, unless it is new and the line is a backlog. It will take `cost` of what the line rations.
    pub(super) fn join(
        &mut self,
        now: Time,
        who: &Applicant,
        seat: &mut Seat,
        bottleneck: Bottleneck,
        cost: Total,
    ) -> Verdict {
        self.leave_window(now, who, seat);
        if seat.waits_for() == Some(bottleneck) {
            return Verdict::Wait(bottleneck);
        }
        self.leave_line(seat);
        let line = self.lines.get(&bottleneck);
        let is_shut =
            matches!(bottleneck, Bottleneck::Silence(id) if self.corridors[&id].is_shut_by_load(now));
        if is_refused(now, line, who, seat) || (is_shut && line.is_some() && is_new(now, who)) {
            return Verdict::Refuse(bottleneck);
        }
        seat.was_crowded_out = match bottleneck {
            Bottleneck::Silence(_) => false,
            Bottleneck::Lane(_) => seat.was_crowded_out || line.is_some(),
            Bottleneck::Window(_) | Bottleneck::Node | Bottleneck::Retries | Bottleneck::Turn => true,
        };
        // Accounts share the retry budget and the node's own time, however young their payments are.
        let began_at = who.began_at.filter(|_| !matches!(bottleneck, Bottleneck::Retries | Bottleneck::Turn));
        let is_by_age = matches!(bottleneck, Bottleneck::Lane(_));
        let line = self.lines.entry(bottleneck).or_insert_with(|| Line::new(now, is_by_age));
        seat.place = Some((bottleneck, line.join(now, who.key, who.account, cost, began_at)));
        Verdict::Wait(bottleneck)
    }

    pub(super) fn note_movement(&mut self, now: Time, bottleneck: Bottleneck) {
        if let Some(line) = self.lines.get_mut(&bottleneck) {
            line.note_movement(now);
        }
    }
}

fn is_front(bottleneck: Bottleneck, line: &Line, seat: &Seat) -> bool {
    line.front().map(|(place, _)| (bottleneck, place)) == seat.place
}

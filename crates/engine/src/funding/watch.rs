//! What funding remembers of one lane: how it is used, and what the operator has been told.
//!
//! None of it is journalled. It decides when and in which order lanes are funded, never how far.

use std::mem;
use std::time::Duration;

use tallow_money::{Round, Total};
use tallow_wire::Time;

use super::allocator::{self, Allocator, Claim};
use super::loans::{Loan, Loans};
use super::need::{Need, PacketSizes};
use super::reserve::Reserve;
use crate::books::Lane;
use crate::event::Event;

/// Traffic counts half as much towards a lane's weight after this long.
const HALF_LIFE: Duration = Duration::from_secs(30);
/// A lane that this node has not tried to send on for this long is idle.
const IDLE: Duration = Duration::from_secs(10);

pub struct Watch {
    packets_sent: u64,
    owed: Total,
    earned: Total,
    released: Total,
    /// Value fulfilled either way, decayed up to the start of `period`.
    traffic: Total,
    period: u64,
    used_at: Option<Time>,
    need: Need,
    reserve: Option<Reserve>,
    was_open: bool,
    told_low: bool,
    told_loss: Total,
    /// Funded and not yet spent, as last seen.
    pub credit: Total,
    pub loans: Loans,
    /// Up to this much of the peer's unused credit is to go back to it.
    pub to_release: Total,
    /// That release had to wait, because the node had only just started.
    pub postponed: bool,
    /// The hub refused its last top-up, so the next waits for the timer.
    pub refused: bool,
}

impl Watch {
    pub fn new(lane: &Lane) -> Self {
        Self {
            packets_sent: lane.packets_sent,
            owed: lane.counters().owed,
            earned: lane.counters().earned,
            released: lane.counters().hold_out.released,
            traffic: Total::ZERO,
            period: 0,
            used_at: None,
            need: Need::default(),
            reserve: None,
            was_open: true, // So a lane that closed just before a crash is still released.
            told_low: false,
            told_loss: Total::ZERO,
            credit: Total::ZERO,
            loans: Loans::default(),
            to_release: Total::ZERO,
            postponed: false,
            refused: false,
        }
    }

    pub fn observe(&mut self, now: Time, lane: &Lane, starved: bool, sizes: &mut PacketSizes) {
        let (owed, earned) = (lane.counters().owed, lane.counters().earned);
        if starved || owed > self.owed {
            self.used_at = Some(now);
        }
        // The peer asked because the lane was idle. It asks again if it still wants its money.
        if self.postponed && earned > self.earned && lane.limits.is_some() {
            self.to_release = Total::ZERO;
        }
        sizes.add(
            owed - self.owed,
            lane.packets_sent - mem::replace(&mut self.packets_sent, lane.packets_sent),
        );
        self.traffic = self.traffic(now) + (owed - self.owed) + (earned - self.earned);
        (self.owed, self.earned, self.period) = (owed, earned, period(now));
        self.credit = lane.exposure();
        self.need.observe(now, self.credit, sizes.within(largest_packet(lane)));
        // Once only: a peer that keeps its side open funds again after every release.
        if self.was_open && lane.limits.is_none() {
            self.to_release = Total::MAX;
        }
        self.was_open = lane.limits.is_some();
    }

    /// The lane has first call on what its peer has released, except for a loan, which is returned.
    pub fn take_release(&mut self, lane: &Lane) -> Option<Loan> {
        let total = lane.counters().hold_out.released;
        let released = total - mem::replace(&mut self.released, total);
        let loan = self.loans.released(released);
        self.need.released(released - loan.map_or(Total::ZERO, |loan| loan.amount));
        loan
    }

    /// When the lane should borrow, if it lacks a `large` packet's credit and a top-up could give it that.
    pub fn loan_due(&self, lane: &Lane, large: Total) -> Option<Time> {
        self.loans
            .borrow_at
            .filter(|_| self.credit < large && large <= self.credit + room(lane) && !self.refused)
    }

    pub fn take_loan(&mut self, amount: Total) {
        self.need.released(amount);
    }

    /// Keeps some of the lane's credit from relayed packets, and says when it will next let some out.
    pub fn ration(&mut self, now: Time, lane: &mut Lane, large: Total, starved: bool) -> Option<Time> {
        let hold_limit = lane.open_limits()?.hold;
        let reserve = self.reserve.get_or_insert_with(|| Reserve::new(now, hold_limit, self.credit, large));
        reserve.observe(now, self.credit, large, starved);
        lane.reserved = reserve.kept;
        reserve.next_draw()
    }

    pub fn stop_rationing(&mut self, lane: &mut Lane) {
        (self.reserve, lane.reserved) = (None, Total::ZERO);
    }

    /// Each is given once, and again only after the lane recovers or its loss doubles.
    pub fn warn(&mut self, lane: &Lane, events: &mut Vec<Event>) {
        let (peer, method, loss) = (lane.peer, lane.method, lane.loss());
        let hold_limit = lane.open_limits().map_or(0, |limits| limits.hold.0);
        if self.credit.0 >= hold_limit / 2 {
            self.told_low = false;
        } else if self.credit.0 < hold_limit / 4 && self.used_at.is_some() && !self.told_low {
            self.told_low = true;
            events.push(Event::HoldLow { peer, method, sendable: lane.sendable() });
        }
        if loss > self.told_loss + self.told_loss {
            self.told_loss = loss;
            events.push(Event::Drift { peer, method, loss });
        }
    }

    pub fn is_idle(&self, now: Time) -> bool {
        self.used_at.is_none_or(|at| now.since(at) >= IDLE)
    }

    /// The lane's claim when money is short. An idle lane claims only enough to carry its next packet.
    pub fn claim<K: Copy + Ord>(
        &self,
        now: Time,
        (key, allocator): (K, &Allocator<K>),
        lane: &Lane,
        decimals: u8,
        sizes: &PacketSizes,
    ) -> Claim<K> {
        let largest = largest_packet(lane).round_to(decimals, Round::Up);
        let (idle, weight) = (self.is_idle(now), self.weight(now, lane));
        let want = match top_up(lane, decimals) {
            _ if idle && self.credit >= largest => Total::ZERO,
            want if idle => want.min(largest),
            want => want,
        };
        let lead_after = |grant| allocator.lead_after(key, grant);
        let packets = sizes.within(largest_packet(lane));
        let (least, overdue) = self.need.least_grant(now, self.credit, packets, lead_after);
        Claim { key, want, least: least.round_to(decimals, Round::Up), weight, overdue }
    }

    pub fn granted(&mut self, grant: Total, lane: &Lane, sizes: &PacketSizes, short: bool) {
        let packets = sizes.within(largest_packet(lane));
        self.need.granted(grant, self.credit, packets, short);
        self.loans.borrow_at.take_if(|_| self.credit + grant >= packets.large);
    }

    /// The hold limit stands in for traffic not yet seen.
    pub fn weight(&self, now: Time, lane: &Lane) -> u64 {
        let size = lane.limits.map_or(Total::ZERO, |limits| limits.hold) + self.traffic(now);
        allocator::weight(lane.weight, size)
    }

    fn traffic(&self, now: Time) -> Total {
        Total(self.traffic.0 >> period(now).saturating_sub(self.period).min(127))
    }
}

/// What rule 1 leaves for a top-up.
pub fn room(lane: &Lane) -> Total {
    lane.fund_limit().saturating_sub(lane.counters().hold_out.funded)
}

/// The same, in the hub's units.
pub fn top_up(lane: &Lane, decimals: u8) -> Total {
    room(lane).round_to(decimals, Round::Down)
}

pub fn largest_packet(lane: &Lane) -> Total {
    lane.open_limits().map_or(Total::ZERO, |limits| limits.largest_packet.total())
}

fn period(now: Time) -> u64 {
    now.since(Time(0)).as_secs() / HALF_LIFE.as_secs()
}

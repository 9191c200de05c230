//! What funding remembers of one lane: how it is used, and what the operator has been told.
//!
//! None of it is journalled. It decides when and in which order lanes are funded, never how far.

use std::time::Duration;

use tallow_money::{Round, Total};
use tallow_wire::Time;

use super::allocator::{self, Claim};
use crate::books::Lane;
use crate::event::Event;

/// Traffic counts half as much towards a lane's weight after this long.
const HALF_LIFE: Duration = Duration::from_secs(30);
/// A lane that this node has not tried to send on for this long is idle.
const IDLE: Duration = Duration::from_secs(10);
/// A lane that has been without credit for an ordinary packet for this long goes first.
const OVERDUE: Duration = Duration::from_secs(1);

/// What was sent on all the lanes of one method. One quiet lane's own packets are too few to judge by.
#[derive(Default)]
pub struct PacketSizes {
    value: Total,
    count: u64,
}

impl PacketSizes {
    /// Twice the mean, which most packets are under. A run of tiny ones does not make grants tiny.
    fn ordinary(&self, lane: &Lane) -> Total {
        let largest = largest_packet(lane).0;
        Total(
            (2 * self.value.0).checked_div(self.count.into()).unwrap_or(largest).clamp(largest / 8, largest),
        )
    }
}

pub struct Watch {
    packets_sent: u64,
    owed: Total,
    earned: Total,
    /// Value fulfilled either way, decayed up to the start of `period`.
    traffic: Total,
    period: u64,
    used_at: Option<Time>,
    dry_since: Option<Time>,
    was_open: bool,
    told_low: bool,
    told_loss: Total,
    /// Funded and not yet spent, as last seen.
    pub credit: Total,
    /// The peer's unused credit is to go back to it.
    pub releasing: bool,
    /// The hub refused its last top-up, so the next waits for the timer.
    pub refused: bool,
}

impl Watch {
    pub fn new(lane: &Lane) -> Self {
        Self {
            packets_sent: lane.packets_sent,
            owed: lane.counters().owed,
            earned: lane.counters().earned,
            traffic: Total::ZERO,
            period: 0,
            used_at: None,
            dry_since: None,
            was_open: true, // So a lane that closed just before a crash is still released.
            told_low: false,
            told_loss: Total::ZERO,
            credit: Total::ZERO,
            releasing: false,
            refused: false,
        }
    }

    pub fn observe(&mut self, now: Time, lane: &Lane, starved: bool, sizes: &mut PacketSizes) {
        let (owed, earned) = (lane.counters().owed, lane.counters().earned);
        if starved || owed > self.owed {
            self.used_at = Some(now);
        }
        sizes.value += owed - self.owed;
        sizes.count += lane.packets_sent - std::mem::replace(&mut self.packets_sent, lane.packets_sent);
        self.traffic = self.traffic(now) + (owed - self.owed) + (earned - self.earned);
        (self.owed, self.earned, self.period) = (owed, earned, period(now));
        self.credit = lane.exposure();
        self.dry_since = (self.credit < sizes.ordinary(lane)).then(|| self.dry_since.unwrap_or(now));
        // Once only: a peer that keeps its side open funds again after every release.
        self.releasing |= self.was_open && lane.limits.is_none();
        self.was_open = lane.limits.is_some();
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
    pub fn claim<K>(&self, now: Time, key: K, lane: &Lane, decimals: u8, sizes: &PacketSizes) -> Claim<K> {
        let least = largest_packet(lane).round_to(decimals, Round::Up);
        let idle = self.is_idle(now);
        let want = match top_up(lane, decimals) {
            _ if idle && self.credit >= least => Total::ZERO,
            want if idle => want.min(least),
            want => want,
        };
        let overdue = self.dry_since.map_or(Duration::ZERO, |since| now.since(since + OVERDUE));
        // In a thin account the money for a largest packet can take too long to come in.
        let least =
            if overdue.is_zero() { least } else { sizes.ordinary(lane).round_to(decimals, Round::Up) };
        Claim { key, want, least, weight: self.weight(now, lane), overdue }
    }

    /// A grant ends the wait, however soon it is spent.
    pub fn granted(&mut self) {
        self.dry_since = None;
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

/// Rule 1's room for a top-up, in the hub's units.
pub fn top_up(lane: &Lane, decimals: u8) -> Total {
    lane.fund_limit().saturating_sub(lane.counters().hold_out.funded).round_to(decimals, Round::Down)
}

pub fn largest_packet(lane: &Lane) -> Total {
    lane.open_limits().map_or(Total::ZERO, |limits| limits.largest_packet.total())
}

fn period(now: Time) -> u64 {
    now.since(Time(0)).as_secs() / HALF_LIFE.as_secs()
}

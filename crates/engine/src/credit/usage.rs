//! What funding remembers of one lane: how it is used, what its peer has been asked, and what the operator was told.
//!
//! None of it is journalled. It decides which lanes are funded first, never how far rule 1 lets them be.

use std::mem;
use std::time::Duration;

use tallow_money::{Round, Total};
use tallow_wire::Time;

use super::allocator;
use super::need::{Need, PacketSizes};
use super::reserve::Reserve;
use super::savings::Savings;
use super::targets::{Demand, Turn};
use crate::books::{Lane, Shortfall};
use crate::frame::LONGEST_EXPIRY;
use crate::types::event::Event;

/// With this half-life, a steady outflow adds up to a second's worth: several top-ups, even across the world.
const OUTFLOW_HALF_LIFE: Duration = Duration::from_millis(700);
/// Traffic counts half as much towards a lane's weight after this long.
const TRAFFIC_HALF_LIFE: Duration = Duration::from_secs(30);
/// A lane that this node has not tried to send on for this long is idle.
const IDLE: Duration = Duration::from_secs(10);
/// A peer that has not released by then is counted out, and others are asked.
pub const RELEASE_WITHIN: Duration = Duration::from_millis(600);
/// How long a refused bundle counts, and how long a peer that has not released is left alone.
pub const REMEMBER: Duration = Duration::from_secs(5);

/// What is left of the past after some time.
#[derive(Clone, Copy)]
pub struct Decay {
    outflow: f64,
    traffic: f64,
}

/// The most credit that a refused bundle has lately needed.
#[derive(Clone, Copy, Default)]
struct Wanted {
    level: Total,
    until: Time,
    /// Since when the lane has waited for that level, unless it has had its turn and refused nothing since.
    since: Option<Time>,
    is_met: bool,
}

#[derive(Default)]
pub struct Usage {
    packets_sent: u64,
    /// The lane's counters, as last seen.
    owed: Total,
    earned: Total,
    released: Total,
    /// Fulfilled since the last [`Usage::age`]: sent, and both ways.
    fresh: (Total, Total),
    outflow: f64,
    traffic: f64,
    /// The part of `traffic` that was sent.
    sent: f64,
    used_at: Option<Time>,
    sent_at: Option<Time>,
    agreed_at: Option<Time>,
    hold_limit: Total,
    by_customers: Wanted,
    by_anyone: Wanted,
    /// When the peer was last asked to release, and for how much, if it has not done so.
    asked: Option<(Time, Total)>,
    need: Need,
    reserve: Option<Reserve>,
    told_low: bool,
    told_loss: Total,
    /// Funded and not yet spent, as last seen.
    pub credit: Total,
    pub uncaptured: Total,
    /// The lane's share of the capital, or its hold limit.
    pub target: Total,
    /// The credit that its last top-up gave it.
    pub filled_to: Total,
    /// What it has given up while the account was short, and not had back.
    pub lent: Total,
    /// What else it has been granted in that time.
    pub had: Total,
    /// What it would have had of the income in that time, if lenders did not go first.
    pub part_of_income: Total,
    pub savings: Savings,
    /// A bundle was refused since the last batch.
    pub starved: bool,
    /// The peer's hold is to be released up to this total.
    pub release_to: Total,
    /// That release had to wait, because the node had only just started.
    pub postponed: bool,
    /// The hub refused its last top-up, so the next waits for the timer.
    pub refused: bool,
}

impl Decay {
    pub fn after(span: Duration) -> Self {
        let left = |half_life| (-span.div_duration_f64(half_life)).exp2();
        Self { outflow: left(OUTFLOW_HALF_LIFE), traffic: left(TRAFFIC_HALF_LIFE) }
    }
}

impl Wanted {
    fn at(self, now: Time) -> Total {
        if now < self.until { self.level } else { Total::ZERO }
    }

    /// A lane that asks for more, or again once it was met, goes to the back. So no peer can keep the turn.
    fn raise(&mut self, now: Time, level: Total) {
        if level >= self.at(now) {
            let since = self.since.filter(|_| level == self.at(now) && !self.is_met).or(Some(now));
            *self = Self { level, until: now + REMEMBER, since, is_met: false };
        }
    }

    fn observe(&mut self, credit: Total) {
        self.is_met |= credit >= self.level;
        self.since = self.since.filter(|_| !self.is_met || credit >= self.level);
    }

    fn turn(self, now: Time, drift: Total) -> Option<Turn> {
        let since = self.since.unwrap_or(Time(u64::MAX));
        (self.at(now) > Total::ZERO).then_some(Turn { level: self.level + drift, since })
    }
}

impl Usage {
    pub fn new(lane: &Lane) -> Self {
        let counters = lane.counters();
        let (owed, earned, released) = (counters.owed, counters.earned, counters.hold_out.released);
        Self {
            packets_sent: lane.packets_sent,
            owed,
            earned,
            released,
            target: Total::MAX,
            ..Self::default()
        }
    }

    /// Returns what the lane has sent since the last look, and what the peer has released.
    pub fn observe(&mut self, now: Time, lane: &Lane, sizes: &mut PacketSizes) -> (Total, Total) {
        let counters = lane.counters();
        let sent = counters.owed - mem::replace(&mut self.owed, counters.owed);
        let received = counters.earned - mem::replace(&mut self.earned, counters.earned);
        let released = counters
            .hold_out
            .released
            .saturating_sub(mem::replace(&mut self.released, counters.hold_out.released));
        if sent > Total::ZERO {
            (self.used_at, self.sent_at) = (Some(now), Some(now));
            sizes.add(sent, lane.packets_sent - mem::replace(&mut self.packets_sent, lane.packets_sent));
        }
        self.fresh = (self.fresh.0 + sent, self.fresh.1 + sent + received);
        self.credit = lane.exposure();
        self.by_customers.observe(self.credit);
        // Its bundle has left. A second helping of the other lanes' floors would stay with a peer that then dies.
        if self.by_customers.since.is_none() {
            self.by_customers = Wanted::default();
        }
        self.by_anyone.observe(self.credit);
        self.agreed_at = lane.agreed.then(|| self.agreed_at.unwrap_or(now));
        if mem::replace(&mut self.hold_limit, lane.hold_limit()) != self.hold_limit {
            self.target = Total::MAX; // It was set under other terms.
        }
        self.need.observe(now, self.credit, lane.reserved, sizes.within(largest_packet(lane)));
        if released > Total::ZERO {
            // A token does not count as an answer. Half does, since the peer cannot release what it was sent meanwhile.
            let rest = |(at, asked): (Time, Total)| (at, asked.saturating_sub(released).min(lane.sendable()));
            self.asked = self.asked.map(rest).filter(|(_, rest)| *rest > released);
            self.need.released();
            self.reserve.iter_mut().for_each(|reserve| reserve.note_released(released));
        }
        // The peer asked because the lane was idle. It asks again if it still wants its money.
        if self.postponed && received > Total::ZERO {
            self.release_to = Total::ZERO;
        }
        (sent, released)
    }

    /// What the peer has asked for, or all that is unused once the lane is closed: a top-up may cross the closing.
    pub fn to_release(&self, lane: &Lane) -> Total {
        let total = if lane.limits.is_some() { self.release_to } else { Total::MAX };
        total.saturating_sub(lane.counters().released).min(lane.unused())
    }

    pub fn note_refusal(&mut self, now: Time, Shortfall { needed, for_customer, .. }: Shortfall) {
        (self.used_at, self.starved) = (Some(now), true);
        self.by_anyone.raise(now, needed);
        if for_customer {
            self.by_customers.raise(now, needed);
        }
    }

    /// Whether a bundle that it has lately refused would be refused again.
    pub fn is_awaited(&self, now: Time) -> bool {
        [self.by_customers, self.by_anyone].iter().any(|it| it.since.is_some() && it.at(now) > self.credit)
    }

    pub fn wanted_by_anyone(&self, now: Time) -> Total {
        self.by_anyone.at(now)
    }

    pub fn wanted_by_customers(&self, now: Time) -> Total {
        self.by_customers.at(now)
    }

    pub fn age(&mut self, decay: Decay) {
        let (sent, both_ways) = mem::take(&mut self.fresh);
        self.outflow = self.outflow * decay.outflow + sent.0 as f64;
        self.traffic = self.traffic * decay.traffic + both_ways.0 as f64;
        self.sent = self.sent * decay.traffic + sent.0 as f64;
    }

    /// Whether at least half of what these lanes have sent came in on them.
    pub fn mostly_relay<'a>(lanes: impl Iterator<Item = &'a Self>) -> bool {
        lanes.map(|lane| lane.traffic - lane.sent - lane.sent / 2.0).sum::<f64>() >= 0.0
    }

    /// What the lane asks of a sum whose even share for a floor is `floor`.
    ///
    /// Only fulfilled traffic raises it for long. What the peer has captured beyond its due counts against it, but for
    /// as much drift as that traffic explains, so capturing earns no top-up.
    pub fn demand(&self, now: Time, lane: &Lane, floor: Total, decimals: u8) -> Demand {
        let movable = (lane.exposure() - lane.loss()).round_to(decimals, Round::Down);
        let held = if self.is_stuck(now, lane) { lane.committed() } else { lane.exposure() - movable };
        let Some(limits) = lane.open_limits() else { return Demand { held, ..Demand::default() } };
        let drift = lane.loss().min(floor + Total(self.traffic as u128));
        let traffic = self.by_anyone.at(now).max(lane.flying_out.value + self.outflow());
        let is_new = self.spare_from().is_none_or(|from| now < from);
        let spare = if is_new { floor + floor + Total(self.traffic as u128) } else { limits.hold };
        let by_customers = if lane.is_doubted { Total::ZERO } else { self.by_customers.at(now) };
        let levels = [by_customers, floor, traffic, spare];
        let levels = levels.map(|level| if level > Total::ZERO { level + drift } else { level });
        let turns = [self.by_customers.turn(now, drift), None, self.by_anyone.turn(now, drift), None];
        Demand { held, levels, turns, weight: self.weight(lane) }.at_most(limits.hold)
    }

    /// About what the lane has sent in the last second.
    pub fn outflow(&self) -> Total {
        Total(self.outflow as u128)
    }

    /// A peer that has just started releases nothing, so until then the lane gets no more of what is spare than its
    /// traffic earns. The rest stays free for the lanes that turn out to be busy.
    pub fn spare_from(&self) -> Option<Time> {
        self.agreed_at.map(|at| at + LONGEST_EXPIRY)
    }

    /// Whether the lane's credit cannot be had back just now.
    fn is_stuck(&self, now: Time, lane: &Lane) -> bool {
        let is_overdue = |(at, _)| (RELEASE_WITHIN..REMEMBER).contains(&now.since(at));
        lane.limits.is_none() || !lane.agreed || self.asked.is_some_and(is_overdue)
    }

    /// What the peer was asked for so lately that it may be on its way.
    pub fn coming_back(&self, now: Time) -> Total {
        self.asked.filter(|(at, _)| now.since(*at) < RELEASE_WITHIN).map_or(Total::ZERO, |(_, amount)| amount)
    }

    pub fn next_ask(&self) -> Time {
        self.asked.map_or(Time(0), |(at, _)| at + REMEMBER)
    }

    /// Returns whether the peer has left the last request unanswered.
    pub fn ask_back(&mut self, now: Time, amount: Total) -> bool {
        self.asked.replace((now, amount)).is_some()
    }

    /// The peer has released, or need not any more.
    pub fn drop_ask(&mut self) {
        self.asked = None;
    }

    /// When the lane will have been too long without a large packet's credit, if it lacks that now.
    pub fn stalls_at(&self) -> Option<Time> {
        self.need.stalls_at().filter(|_| !self.refused)
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.stalls_at().is_some_and(|at| at <= now)
    }

    /// What it has lent, less what is being saved for it.
    pub fn unrepaid(&self) -> Total {
        self.lent.saturating_sub(self.savings.sum)
    }

    /// Keeps some of the lane's credit from relayed packets, and says when it will next let some out.
    pub fn ration(&mut self, now: Time, lane: &mut Lane, large: Total) -> Option<Time> {
        let hold_limit = lane.open_limits()?.hold;
        let reserve = self.reserve.get_or_insert_with(|| Reserve::new(now, hold_limit, self.credit, large));
        reserve.observe(now, self.credit, large, self.starved);
        lane.reserved = reserve.kept;
        self.need.observe(now, self.credit, lane.reserved, large);
        reserve.next_draw()
    }

    pub fn stop_rationing(&mut self, lane: &mut Lane) {
        (self.reserve, lane.reserved) = (None, Total::ZERO);
    }

    /// Each is given once, and again only after the lane recovers or its loss doubles.
    pub fn warn(&mut self, lane: &Lane, least_share: impl FnOnce() -> Total, events: &mut Vec<Event>) {
        let (peer, method, loss) = (lane.peer, lane.method, lane.loss());
        let full = self.full(lane).0;
        let due = match self.used_at {
            None if self.owed == Total::ZERO => 0,
            // An earlier run has used it, and this one has yet to share out the capital.
            None if self.target == Total::MAX => full.min(least_share().0),
            _ => full,
        };
        if self.credit.0 >= full / 2 {
            self.told_low = false;
        } else if self.credit.0 < due / 4 && !self.told_low {
            self.told_low = true;
            events.push(Event::HoldLow { peer, method, sendable: lane.sendable() });
        }
        if loss > self.told_loss + self.told_loss {
            self.told_loss = loss;
            events.push(Event::Drift { peer, method, loss });
        }
    }

    /// Whether it is sending, and has lately sent a quarter as much as it has left. A trickle leaves credit unused.
    pub fn uses_its_credit(&self, now: Time) -> bool {
        self.sent_at.is_some_and(|at| now < at + IDLE) && self.sent * 4.0 >= self.credit.0 as f64
    }

    pub fn was_ever_used(&self) -> bool {
        self.used_at.is_some()
    }

    pub fn is_idle(&self, now: Time) -> bool {
        self.used_at.is_none_or(|at| now.since(at) >= IDLE)
    }

    /// The credit that the lane has when it is at its target.
    pub fn full(&self, lane: &Lane) -> Total {
        self.target.min(lane.hold_limit())
    }

    /// Whether it has a part in what a short account shares out: it is in use, and lacks more than it has lent.
    pub fn asks(&self, now: Time, lane: &Lane) -> bool {
        let (full, is_wanted) = (self.full(lane).0, self.is_awaited(now) || lane.debt() > Total::ZERO);
        is_wanted || (self.is_in_use(now) && (self.credit + self.lent).0 <= full - full / 4)
    }

    /// An idle lane counts too, while it could not carry its next packet.
    fn is_in_use(&self, now: Time) -> bool {
        !self.is_idle(now) || self.stalls_at().is_some()
    }

    /// `packet` is the credit that ends its wait.
    pub fn granted(&mut self, grant: Total, packet: Total) {
        self.filled_to = self.credit + grant;
        self.had += grant.saturating_sub(self.lent);
        self.lent = self.lent.saturating_sub(grant);
        self.need.granted(self.filled_to, packet);
    }

    /// The hold limit stands in for traffic not yet seen.
    pub fn weight(&self, lane: &Lane) -> u64 {
        let hold_limit = lane.limits.map_or(Total::ZERO, |limits| limits.hold);
        allocator::weight(lane.weight, hold_limit + Total(self.traffic as u128) + self.fresh.1)
    }
}

pub fn largest_packet(lane: &Lane) -> Total {
    lane.open_limits().map_or(Total::ZERO, |limits| limits.largest_packet.total())
}

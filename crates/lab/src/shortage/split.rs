//! How fairly a short node split its money, from samples of its lanes' counters.
//!
//! A lane's demand is what it was granted, plus what it still asks for: the room in its hold, if that is at
//! least a quarter of the limit and the lane is in use. Money that it released and was given again is neither.
//! With a capital, the limit is the lane's part of that, which is worked out here and not asked of the node.
//!
//! Its fair share is what it would have had if each grant in its method had been split, as it was made, by
//! weighted max-min among the lanes whose demand was then above their share. A grant is made when the node orders it:
//! by the time the hub has answered, a burst may have given another lane a demand.
//!
//! A lane is starved while its credit, less its reserve, is under the largest packet that the scenario offers.
//! It is overdue from when its share of all the top-ups since, repayments too, less what it has carried
//! meanwhile, would have bought that packet. A wait that goes on for a second more is unfair, and counts in full.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::Node;
use tallow_engine::books::{Lane, LaneId};
use tallow_money::{Method, Total};
use tallow_wire::Time;

use crate::report::Funding;

/// A lane that has its credit and has carried nothing for this long asks for no more.
const IN_USE: Duration = Duration::from_secs(10);
/// For a share to be ordered in a batch, and confirmed by the hub.
const TOP_UP_TAKES: Duration = Duration::from_secs(1);

/// Sums over the wanting lanes of short nodes, of each one's grant over its share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Ratios {
    lanes: f64,
    sum: f64,
    sum_of_squares: f64,
}

impl Ratios {
    fn add(&mut self, granted: Total, share: f64) {
        // Less than a billionth is what the sums have rounded.
        if share >= 1e-9 {
            let ratio = granted.to_f64() / share;
            self.merge(Self { lanes: 1.0, sum: ratio, sum_of_squares: ratio * ratio });
        }
    }

    fn merge(&mut self, other: Self) {
        self.lanes += other.lanes;
        self.sum += other.sum;
        self.sum_of_squares += other.sum_of_squares;
    }

    fn jain_index(&self) -> Option<f64> {
        (self.sum > 0.0).then(|| self.sum.powi(2) / (self.lanes * self.sum_of_squares))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Split {
    ratios: Ratios,
    /// `None` if no node was short.
    longest_starved: Option<Duration>,
    longest_overdue: Option<Duration>,
    longest_unfair: Option<Duration>,
    /// The longest that a lane could not carry even a mean packet. It is for tests, and is not reported.
    pub longest_dry: Duration,
}

impl Split {
    pub fn merge(&mut self, other: Self) {
        self.ratios.merge(other.ratios);
        self.longest_starved = self.longest_starved.max(other.longest_starved);
        self.longest_overdue = self.longest_overdue.max(other.longest_overdue);
        self.longest_unfair = self.longest_unfair.max(other.longest_unfair);
        self.longest_dry = self.longest_dry.max(other.longest_dry);
    }

    pub fn report(&self) -> Funding {
        let millis = |span: Duration| span.as_secs_f64() * 1e3;
        Funding {
            jain_index: self.ratios.jain_index(),
            longest_starved_ms: self.longest_starved.map(millis),
            longest_overdue_ms: self.longest_overdue.map(millis),
            longest_unfair_ms: self.longest_unfair.map(millis),
        }
    }
}

/// What the scenario offers in one method.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Packets {
    pub mean: Total,
    pub largest: Total,
}

pub struct Meter {
    packets: BTreeMap<Method, Packets>,
    capital: BTreeMap<Method, Total>,
    lanes: BTreeMap<Method, BTreeMap<LaneId, Samples>>,
    /// Of all lanes, at the last look.
    ordered: Total,
    /// Earlier shortages.
    finished: Split,
}

#[derive(Default)]
struct Samples {
    funded: Total,
    ordered: Total,
    owed: Total,
    credit: Total,
    granted: Total,
    released: Total,
    /// What it has released and not been given again.
    lent: Total,
    unmet: Total,
    /// The same before its last top-up, and with what it has lent.
    lacking: Total,
    /// Since the last look, repayments too.
    topped_up: Total,
    share: f64,
    weight: f64,
    used_at: Option<Time>,
    starved: Wait,
    dry: Wait,
}

/// For enough credit to carry a packet of some size.
#[derive(Default)]
struct Wait {
    since: Option<Time>,
    longest: Duration,
    /// The lane's share of the top-ups in this wait, less what it has carried.
    share: f64,
    overdue_since: Option<Time>,
    longest_overdue: Duration,
    longest_unfair: Duration,
}

impl Wait {
    /// `peak` is the most credit since the last sample: a grant ends a wait even if it is spent at once.
    fn look(&mut self, now: Time, packet: Total, peak: Total, credit: Total) {
        let [waited, overdue] = [self.since, self.overdue_since].map(|since| now.since(since.unwrap_or(now)));
        self.longest = self.longest.max(waited);
        self.longest_overdue = self.longest_overdue.max(overdue);
        if overdue >= TOP_UP_TAKES {
            self.longest_unfair = self.longest_unfair.max(waited);
        }
        if self.since.is_none() || peak.max(credit) >= packet {
            self.share = 0.0;
        }
        self.overdue_since = (self.share > packet.to_f64()).then(|| self.overdue_since.unwrap_or(now));
        self.since = (credit < packet).then(|| self.since.filter(|_| peak < packet).unwrap_or(now));
    }
}

impl Meter {
    pub fn new(packets: BTreeMap<Method, Packets>, capital: BTreeMap<Method, Total>) -> Self {
        Self { packets, capital, lanes: BTreeMap::new(), ordered: Total::ZERO, finished: Split::default() }
    }

    /// Whether the node has ordered a top-up since the last look.
    pub fn has_news(&self, node: &Node) -> bool {
        self.ordered != node.books().iter().map(|(_, lane)| ordered(lane)).sum()
    }

    pub fn look_at_waits(&mut self, now: Time, node: &Node) {
        for (id, lane) in node.books().iter() {
            let packets = self.packets[&lane.method];
            self.samples(id, lane).look_at_waits(now, lane, packets);
        }
    }

    pub fn look_at_grants(&mut self, now: Time, node: &Node) {
        self.ordered = Total::ZERO;
        let parts =
            BTreeMap::from_iter(self.capital.iter().flat_map(|(method, sum)| parts_of(*sum, *method, node)));
        for (id, lane) in node.books().iter() {
            self.ordered += ordered(lane);
            let weight = node.funding_weight(id) as f64;
            self.samples(id, lane).look_at_grants(now, lane, weight, parts.get(&id).copied());
        }
        self.lanes.values_mut().for_each(share_new_grants);
        self.lanes.values_mut().for_each(share_top_ups);
    }

    fn samples(&mut self, id: LaneId, lane: &Lane) -> &mut Samples {
        self.lanes.entry(lane.method).or_default().entry(id).or_insert_with(|| Samples::new(lane))
    }

    pub fn so_far(&self) -> Split {
        let mut split = self.finished;
        for lane in self.lanes.values().flat_map(BTreeMap::values) {
            split.ratios.add(lane.granted, lane.share);
            split.longest_starved = split.longest_starved.max(Some(lane.starved.longest));
            split.longest_overdue = split.longest_overdue.max(Some(lane.starved.longest_overdue));
            split.longest_unfair = split.longest_unfair.max(Some(lane.starved.longest_unfair));
            split.longest_dry = split.longest_dry.max(lane.dry.longest);
        }
        split
    }

    /// Ends one shortage.
    pub fn finish(&mut self) -> Split {
        self.finished = self.so_far();
        self.lanes.clear();
        self.finished
    }
}

impl Samples {
    fn new(lane: &Lane) -> Self {
        let (hold, owed) = (lane.counters().hold_out, lane.counters().owed);
        Self { funded: hold.funded, ordered: ordered(lane), released: hold.released, owed, ..Self::default() }
    }

    fn look_at_waits(&mut self, now: Time, lane: &Lane, packets: Packets) {
        let Some(limits) = lane.open_limits() else { return };
        let (hold, credit) = (lane.counters().hold_out, lane.exposure());
        let grant = hold.funded - self.funded;
        let [peak, open] = [self.credit + grant, credit].map(|credit| credit.saturating_sub(lane.reserved));
        for (wait, packet) in [(&mut self.starved, packets.largest), (&mut self.dry, packets.mean)] {
            wait.look(now, packet.min(limits.largest_packet.total()), peak, open);
        }
        (self.funded, self.credit) = (hold.funded, credit);
    }

    fn look_at_grants(&mut self, now: Time, lane: &Lane, weight: f64, part: Option<Total>) {
        let Some(limits) = lane.open_limits() else { return };
        let (hold, owed) = (lane.counters().hold_out, lane.counters().owed);
        let grant = ordered(lane).saturating_sub(self.ordered);
        let credit = lane.exposure() + (ordered(lane) - hold.funded);
        self.lent += hold.released - self.released;
        let repaid = grant.min(self.lent);
        self.lent -= repaid;
        self.granted += grant - repaid;

        self.used_at = if owed > self.owed { Some(now) } else { self.used_at };
        let in_use = self.used_at.is_some_and(|at| now.since(at) < IN_USE) || self.starved.since.is_some();
        let limit = part.unwrap_or(limits.hold);
        let rooms = [credit + self.lent, credit.saturating_sub(grant)].map(|has| limit.saturating_sub(has));
        [self.unmet, self.lacking] =
            rooms.map(|room| if in_use && room.0 >= limit.0 / 4 { room } else { Total::ZERO });
        self.starved.share -= (owed - self.owed).to_f64();
        (self.weight, self.topped_up) = (weight, grant);
        (self.ordered, self.released, self.owed) = (self.ordered + grant, hold.released, owed);
    }

    fn demand(&self) -> f64 {
        (self.granted + self.unmet).to_f64()
    }
}

fn ordered(lane: &Lane) -> Total {
    lane.counters().ordered.max(lane.counters().hold_out.funded)
}

/// Each open lane's part of a capital: a quarter is split evenly, and the rest by weight, up to the hold limits.
fn parts_of(capital: Total, method: Method, node: &Node) -> Vec<(LaneId, Total)> {
    let lanes = node.books().iter().filter(|(_, lane)| lane.method == method);
    let limits = Vec::from_iter(lanes.filter_map(|(id, lane)| Some((id, lane.open_limits()?.hold.0 as f64))));
    let floor = |limit: f64| limit.min(capital.0 as f64 / 4.0 / limits.len() as f64);
    let rest = capital.0 as f64 - limits.iter().map(|(_, limit)| floor(*limit)).sum::<f64>();
    let claim = |&(id, limit): &(LaneId, f64)| (limit - floor(limit), node.funding_weight(id) as f64);
    let shares = max_min(rest, &Vec::from_iter(limits.iter().map(claim)));
    limits
        .iter()
        .zip(shares)
        .map(|(&(id, limit), share)| (id, Total((floor(limit) + share) as u128)))
        .collect()
}

/// Adds to the shares of one method's lanes what was granted since the last sample.
fn share_new_grants<K>(lanes: &mut BTreeMap<K, Samples>) {
    let unshared = lanes.values().map(|lane| lane.granted.to_f64() - lane.share).sum();
    let claims: Vec<_> = lanes.values().map(|lane| (lane.demand() - lane.share, lane.weight)).collect();
    lanes.values_mut().zip(max_min(unshared, &claims)).for_each(|(lane, share)| lane.share += share);
}

/// Adds to the waits of one method's lanes their shares of the last top-ups.
fn share_top_ups<K>(lanes: &mut BTreeMap<K, Samples>) {
    let money = lanes.values().map(|lane| lane.topped_up.to_f64()).sum();
    let claims = Vec::from_iter(lanes.values().map(|lane| (lane.lacking.to_f64(), lane.weight)));
    lanes.values_mut().zip(max_min(money, &claims)).for_each(|(lane, share)| lane.starved.share += share);
}

/// Divides `money` among claims of a demand and a weight. It does not use the allocator that it judges.
fn max_min(mut money: f64, claims: &[(f64, f64)]) -> Vec<f64> {
    let mut order: Vec<_> =
        (0..claims.len()).filter(|&at| claims[at].0 > 0.0 && claims[at].1 > 0.0).collect();
    order.sort_by(|&a, &b| (claims[a].0 / claims[a].1).total_cmp(&(claims[b].0 / claims[b].1)));
    let (mut shares, mut weights) =
        (vec![0.0; claims.len()], order.iter().map(|&at| claims[at].1).sum::<f64>());
    for at in order {
        let (demand, weight) = claims[at];
        shares[at] = demand.min(money * weight / weights).max(0.0);
        (money, weights) = (money - shares[at], weights - weight);
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_that_gives_one_of_two_lanes_everything_scores_a_half() {
        assert_eq!(max_min(100.0, &[(159.0, 2.0), (10.0, 1.0), (129.0, 1.0)]), [60.0, 10.0, 30.0]);
        let mut ratios = Ratios::default();
        [0, 100].into_iter().for_each(|granted| ratios.add(Total::whole(granted), 50.0));
        assert_eq!(ratios.jain_index(), Some(0.5));
    }

    /// Lanes of weights 1, 1 and 4 want all they can get for 10 rounds, the last from round `joins` on.
    fn jain_index(joins: usize, grants: impl Fn(usize) -> [u64; 3]) -> f64 {
        let lane = |weight| Samples { weight, ..Samples::default() };
        let mut lanes: BTreeMap<_, _> = [1.0, 1.0, 4.0].map(lane).into_iter().enumerate().collect();
        for round in 0..10 {
            for ((place, lane), grant) in lanes.iter_mut().zip(grants(round)) {
                lane.granted += Total::whole(grant);
                lane.unmet = Total::whole(if *place < 2 || round >= joins { 1000 } else { 0 });
            }
            share_new_grants(&mut lanes);
        }
        let mut ratios = Ratios::default();
        lanes.values().for_each(|lane| ratios.add(lane.granted, lane.share));
        ratios.jain_index().unwrap()
    }

    #[test]
    fn a_wait_is_overdue_from_when_the_lanes_share_buys_the_packet() {
        let overdue_s = |share_per_s| {
            let mut wait = Wait::default();
            for second in 0..=10 {
                wait.look(Time(0) + Duration::from_secs(second), Total::whole(20), Total::ZERO, Total::ZERO);
                wait.share += share_per_s;
            }
            [wait.longest_overdue, wait.longest_unfair].map(|span| span.as_secs())
        };
        assert_eq!([1.0, 6.0, 100.0].map(overdue_s), [[0, 0], [6, 10], [9, 10]]);
    }

    #[test]
    fn first_come_and_equal_splits_fail_the_index() {
        assert!(jain_index(0, |_| [60, 0, 0]) < 0.34);
        assert!(jain_index(0, |_| [20, 20, 20]) < 0.82);
        assert!(jain_index(9, |_| [30, 30, 0]) < 0.67, "a lane that joins late is owed its turn");
    }

    #[test]
    fn a_lane_has_no_share_in_what_was_granted_before_it_wanted_any() {
        assert!(jain_index(9, |round| if round < 9 { [30, 30, 0] } else { [10, 10, 40] }) > 0.999);
    }
}

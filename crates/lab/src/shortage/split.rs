//! How fairly a short node split its money, from samples of its lanes' counters.
//!
//! Money that a lane gave back and was given again is neither a grant nor a demand.
//! A lane's demand is what it was granted, plus what it still asks for at the end: the room in its hold, if
//! that is at least a quarter of the limit and the lane is in use. Its fair share is the weighted max-min
//! division of all that was granted in its method, by the weights that the node gave, averaged over time.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::Node;
use tallow_engine::books::LaneId;
use tallow_money::{Method, Total};
use tallow_wire::Time;

use crate::report::Funding;

/// A lane that has its credit and has carried nothing for this long asks for no more.
const IN_USE: Duration = Duration::from_secs(10);

/// Sums over the wanting lanes of short nodes, of each one's grant over its fair share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Split {
    lanes: u32,
    sum: f64,
    sum_of_squares: f64,
    /// The longest that a lane could not carry a mean packet, and a largest one. `None` if no node was short.
    longest_starved: Option<Duration>,
    longest_cramped: Option<Duration>,
}

impl Split {
    pub fn merge(&mut self, other: Self) {
        self.lanes += other.lanes;
        self.sum += other.sum;
        self.sum_of_squares += other.sum_of_squares;
        self.longest_starved = self.longest_starved.max(other.longest_starved);
        self.longest_cramped = self.longest_cramped.max(other.longest_cramped);
    }

    pub fn report(&self) -> Funding {
        Funding {
            jain_index: (self.sum > 0.0)
                .then(|| self.sum.powi(2) / (f64::from(self.lanes) * self.sum_of_squares)),
            longest_starved_ms: self.longest_starved.map(|span| span.as_secs_f64() * 1e3),
            longest_without_largest_packet_ms: self.longest_cramped.map(|span| span.as_secs_f64() * 1e3),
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
    lanes: BTreeMap<(Method, LaneId), Samples>,
    /// Earlier shortages.
    finished: Split,
}

#[derive(Default)]
struct Samples {
    funded: Total,
    owed: Total,
    credit: Total,
    granted: Total,
    released: Total,
    /// What it has released and not been given again.
    lent: Total,
    unmet: Total,
    weights: f64,
    used_at: Option<Time>,
    starved: Wait,
    cramped: Wait,
}

/// For enough credit to carry a packet of some size.
#[derive(Default)]
struct Wait {
    since: Option<Time>,
    longest: Duration,
}

impl Wait {
    /// `peak` is the most credit since the last sample: a grant ends a wait even if it is spent at once.
    fn look(&mut self, now: Time, packet: Total, peak: Total, credit: Total) {
        self.longest = self.longest.max(now.since(self.since.unwrap_or(now)));
        self.since = (credit < packet).then(|| self.since.filter(|_| peak < packet).unwrap_or(now));
    }
}

impl Meter {
    pub fn new(packets: BTreeMap<Method, Packets>) -> Self {
        Self { packets, lanes: BTreeMap::new(), finished: Split::default() }
    }

    pub fn look(&mut self, now: Time, node: &Node) {
        for (id, lane) in node.books().iter() {
            let Some(limits) = lane.open_limits() else { continue };
            let (funded, owed) = (lane.counters().hold_out.funded, lane.counters().owed);
            let released = lane.counters().hold_out.released;
            let seen = self.lanes.entry((lane.method, id)).or_insert(Samples {
                released,
                funded,
                owed,
                ..Samples::default()
            });
            let grant = funded - seen.funded;
            let Packets { mean, largest } = self.packets[&lane.method];
            for (wait, packet) in [(&mut seen.starved, mean), (&mut seen.cramped, largest)] {
                wait.look(
                    now,
                    packet.min(limits.largest_packet.total()),
                    seen.credit + grant,
                    lane.exposure(),
                );
            }
            seen.used_at = if owed > seen.owed { Some(now) } else { seen.used_at };

            seen.lent += released - std::mem::replace(&mut seen.released, released);
            let repaid = grant.min(seen.lent);
            seen.lent -= repaid;

            let room = limits.hold.saturating_sub(lane.exposure() + seen.lent);
            let in_use =
                seen.used_at.is_some_and(|at| now.since(at) < IN_USE) || seen.cramped.since.is_some();
            seen.unmet = if in_use && room.0 >= limits.hold.0 / 4 { room } else { Total::ZERO };
            seen.granted += grant - repaid;
            seen.weights += node.funding_weight(now, id) as f64;
            (seen.funded, seen.owed, seen.credit) = (funded, owed, lane.exposure());
        }
    }

    pub fn so_far(&self) -> Split {
        let mut split = self.finished;
        for method in self.packets.keys() {
            let lanes = self.lanes.iter().filter(|((of, _), _)| of == method).map(|(_, lane)| lane);
            split.merge(Split {
                longest_starved: lanes.clone().map(|lane| lane.starved.longest).max(),
                longest_cramped: lanes.clone().map(|lane| lane.cramped.longest).max(),
                ..Split::default()
            });
            for ratio in ratios(lanes.filter(|lane| lane.granted + lane.unmet > Total::ZERO).collect()) {
                split.merge(Split {
                    lanes: 1,
                    sum: ratio,
                    sum_of_squares: ratio * ratio,
                    ..Split::default()
                });
            }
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

/// Each lane's grant over its fair share. It does not use the allocator that it judges.
fn ratios(mut lanes: Vec<&Samples>) -> Vec<f64> {
    let demand = |lane: &Samples| (lane.granted + lane.unmet).to_f64();
    lanes.sort_by(|a, b| (demand(a) / a.weights).total_cmp(&(demand(b) / b.weights)));
    let mut money: f64 = lanes.iter().map(|lane| lane.granted.to_f64()).sum();
    let mut weights: f64 = lanes.iter().map(|lane| lane.weights).sum();
    let ratio = |lane: &Samples| {
        let share = demand(lane).min(money * lane.weights / weights);
        (money, weights) = (money - share, weights - lane.weights);
        (share > 0.0).then(|| lane.granted.to_f64() / share)
    };
    lanes.into_iter().filter_map(ratio).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfair_split_shows_in_the_ratios() {
        let lane = |granted, unmet, weights| Samples {
            granted: Total::whole(granted),
            unmet: Total::whole(unmet),
            weights,
            ..Samples::default()
        };
        assert_eq!(ratios(vec![&lane(10, 0, 1.0), &lane(60, 99, 2.0), &lane(30, 99, 1.0)]), [1.0; 3]);
        assert_eq!(ratios(vec![&lane(0, 99, 1.0), &lane(100, 99, 1.0)]), [0.0, 2.0]);
    }
}

//! What honest operators change while the traffic runs.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tallow_engine::Limits;
use tallow_money::{Method, Name, Ppm};

use super::{Plan, Process, WARM_UP, fees};

/// How long a lane stays closed.
const CLOSED: Duration = Duration::from_secs(10);
/// A lane is closed only if each end has this many in its method, as nobody closes the lane that it lives on.
const LANES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Churn {
    Fee(Ppm),
    /// The lane with this peer is closed, or opened again.
    Lane(Name, Method, Option<Limits>),
}

impl Plan {
    /// In the order of their times, each with its node. Half are fees, and half close a lane and open it again.
    pub fn churn(&self) -> Vec<(Duration, usize, Churn)> {
        let (mut rng, mut changes, mut at) = (self.rng("churn", 0), Vec::new(), WARM_UP);
        let per_s = self.scenario.network.changes_per_s;
        while let Ok(gap) = Duration::try_from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / per_s)
            && gap < self.end() - at
        {
            at += gap;
            let node = rng.random_range(0..self.nodes.len());
            let lanes = self.nodes[node].lanes.iter().map(|&lane| &self.lanes[lane]);
            let spare =
                lanes.filter(|it| it.ends.iter().all(|&end| self.lanes_in(end, it.method).count() >= LANES));
            match spare.choose(&mut rng).filter(|_| rng.random()) {
                Some(lane) => {
                    let (peer, method) =
                        (Process::Node(lane.peer_of(node)).name(), self.methods[lane.method].name);
                    let reopened = Churn::Lane(peer, method, Some(self.limits(lane, node)));
                    changes.push((at, node, Churn::Lane(peer, method, None)));
                    changes.push(((at + CLOSED).min(self.end()), node, reopened));
                }
                // No higher than planned, so that the audit's dearest honest route stays true.
                None => {
                    let planned = fees::fee(&self.nodes[node]).0;
                    changes.push((at, node, Churn::Fee(Ppm(rng.random_range(planned / 2..=planned)))));
                }
            }
        }
        changes.sort_by_key(|(at, ..)| *at);
        changes
    }
}

//! The witnesses of a node that may move between hosts. None can read another's file, so each life has its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_wire::WallTime;

use super::evidence::{PriceRecord, busy_ends};
use super::{Evidence, LaneEnd};
use crate::market::Market;
use crate::plan::Plan;
use crate::report::Histogram;
use crate::scenario::Act;
use crate::witness::{LaneTally, Witness};

/// What one witness saw, from its node's start as the primary until that process ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Life {
    tallies: BTreeMap<LaneEnd, LaneTally>,
    /// Those that are wider if there was another life.
    handed_on: BTreeMap<LaneEnd, LaneTally>,
    prices: PriceRecord,
    settlement_lags_ms: Histogram,
    tries: BTreeMap<Act, u64>,
}

impl Life {
    /// `epoch` is the wall time at which the run's clock started.
    pub fn new(plan: &Plan, market: &Market, epoch: WallTime, node: usize, witness: &Witness) -> Self {
        let tallies = busy_ends(plan, node, witness.tallies());
        let mut handed_on = busy_ends(plan, node, witness.tallies_handed_on());
        handed_on.retain(|end, tally| tallies.get(end) != Some(tally));
        Self {
            tallies,
            handed_on,
            prices: PriceRecord::new(plan, market, epoch, witness),
            settlement_lags_ms: witness.settlement_lags_ms().clone(),
            tries: witness.tries().clone(),
        }
    }
}

impl Evidence {
    /// Unless they `are_all`, they show what the node did, but not that it did no more.
    pub fn add_lives(&mut self, plan: &Plan, node: usize, lives: Vec<Life>, are_all: bool) {
        let is_only = are_all && lives.len() == 1;
        self.witnessed.extend((are_all && !lives.is_empty()).then_some(node));
        for Life { mut tallies, handed_on, prices, settlement_lags_ms, tries } in lives {
            tallies.extend(handed_on.into_iter().filter(|_| !is_only));
            for (end, tally) in tallies {
                self.tallies.entry(end).and_modify(|sum| *sum = sum.plus(tally)).or_insert(tally);
            }
            let PriceRecord { tally, loss_usd } = self.prices.entry(node).or_default();
            tally.bad_snapshots += prices.tally.bad_snapshots;
            tally.stale_swaps += prices.tally.stale_swaps;
            *loss_usd = loss_usd.max(prices.loss_usd);
            self.settlement_lags_ms.merge(&settlement_lags_ms);
            if plan.schedule.is_hostile(node) {
                let sums = self.tries.entry(node).or_default();
                tries.into_iter().for_each(|(act, count)| *sums.entry(act).or_default() += count);
            }
        }
    }
}

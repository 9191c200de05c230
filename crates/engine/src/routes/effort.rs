//! How much searching a node may do, counted in edges looked at.
//!
//! When an outage leaves no path, or every hop is busy, every node's every retry would search again, just when the
//! machines have least to spare. So a node gets under a hundredth of a core for nothing, and earns the rest by
//! delivering. While its tries meet busy hops it gets far less. Beyond that it offers only the paths that it remembers.

use tallow_wire::{Budget, Time};

use crate::containers::allowance::Allowance;

/// A payment that has tried more paths than this is probably hopeless, and each of its searches costs more.
const FEW_PATHS: usize = 2;
const MAX_EARNED: u32 = 2_000_000;
/// By [`Need`]: the edges that are free each second and at once, and those that a delivery earns. A search takes
/// about a thousand among 3,000 nodes.
const RATES: [(u32, u32, u32); 5] = [
    (5_000, 250_000, 100),
    (100_000, 250_000, 600),
    (10_000, 250_000, 50),
    (2_000_000, 16_000_000, 1_000),
    (1_000_000, 250_000, 1_000),
];
/// While every try meets a busy hop, an edge counts this many times.
const BUSY_PRICE: u32 = 64;
/// About how many of the last tries that is judged by.
const RECENT: u32 = 16;

/// Why no remembered path will do. Each has a quota of its own, so that hopeless payments and bargain hunting
/// leave the others able to go round what is broken.
#[derive(Clone, Copy)]
pub(super) enum Need {
    /// One would do, but another path may be a little better.
    Improve,
    Reroute,
    Persist,
    /// None is known. It happens once for each receiver, so only a flood of invented ones uses this up.
    Begin,
    /// It is no search, but a look at the other paths that are remembered.
    Recall,
}

pub(super) struct Effort {
    quotas: [Quota; 5],
    /// All the edges looked at so far.
    pub spent: u64,
    /// What an edge counts beyond once, in parts of [`RECENT`].
    surcharge: u32,
}

struct Quota {
    edges: Allowance,
    /// A search's size is known only afterwards, so it is paid for before the next.
    unpaid: u32,
}

impl Need {
    pub fn after(paths_tried: usize) -> Self {
        if paths_tried <= FEW_PATHS { Self::Reroute } else { Self::Persist }
    }
}

impl Effort {
    pub fn new() -> Self {
        let quota = |(free, at_once, _)| Quota {
            edges: Allowance::new(Budget::new(free, at_once), 1, MAX_EARNED),
            unpaid: 0,
        };
        Self { quotas: RATES.map(quota), spent: 0, surcharge: 0 }
    }

    pub fn earn(&mut self) {
        self.quotas.iter_mut().zip(RATES).for_each(|(quota, (.., earned))| quota.edges.earn(earned));
    }

    /// A try has ended, and did or did not meet a busy hop.
    pub fn note_load(&mut self, met_busy: bool) {
        self.surcharge -= self.surcharge.div_ceil(RECENT);
        self.surcharge += if met_busy { BUSY_PRICE } else { 0 };
    }

    pub fn allows_search(&mut self, now: Time, need: Need) -> bool {
        let Quota { edges, unpaid } = &mut self.quotas[need as usize];
        edges.take_many(now, *unpaid)
    }

    pub fn spend(&mut self, need: Need, edges: usize) {
        let surcharge = if matches!(need, Need::Begin | Need::Recall) { 0 } else { self.surcharge };
        let counted = edges * (RECENT + surcharge) as usize / RECENT as usize;
        self.quotas[need as usize].unpaid = counted.min(RATES[need as usize].1 as usize) as u32;
        self.spent += edges as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_searches_far_less_while_its_tries_meet_busy_hops_and_as_before_afterwards() {
        let (mut effort, mut millis) = (Effort::new(), 0..);
        let mut searches_in_ten_seconds = |met_busy| {
            let searched = millis.by_ref().take(10_000).filter(|millis| {
                effort.note_load(met_busy);
                let is_allowed = effort.allows_search(Time(millis * 1_000), Need::Reroute);
                is_allowed.then(|| effort.spend(Need::Reroute, 1_000)).is_some()
            });
            searched.count()
        };
        let [calm, busy, after] = [false, true, false].map(&mut searches_in_ten_seconds);
        assert!(calm >= 1_000 && (10..25).contains(&busy) && after >= 950, "{calm}, {busy}, {after}");
    }
}

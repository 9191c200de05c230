//! Divides a sum among a method's lanes. It is a pure function, used for the capital and for money that is short.
//!
//! Each lane names a level for each [`Tier`]. A tier is met for all lanes before the next is begun, and the one at
//! which the sum runs out is shared by weighted max-min fairness. A bundle can use no part of what it needs, so
//! shares that are too small for their lanes' bundles are pooled, and those lanes take turns.

use tallow_money::Total;
use tallow_wire::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// What the node's own customers were refused. It may take other lanes' floors, and no peer's traffic may.
    Customers,
    /// The same for every lane, so that peers who strand all that they can get still stop no other.
    Floor,
    /// What the lane's fulfilled traffic needs, or a bundle that it has just refused.
    Traffic,
    /// The hold limit. What is spare rides out bursts, and an outage of the hub.
    Spare,
}

const TIERS: [Tier; 4] = [Tier::Customers, Tier::Floor, Tier::Traffic, Tier::Spare];

/// The credit that a refused bundle needs, and its place in the queue.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub level: Total,
    pub since: Time,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// What the lane has whatever the division, because it cannot be taken back.
    pub held: Total,
    /// Both by [`Tier`].
    pub levels: [Total; TIERS.len()],
    pub turns: [Option<Turn>; TIERS.len()],
    pub weight: u64,
}

impl Demand {
    /// The level at which this tier and all before it are met.
    pub fn through(&self, tier: Tier) -> Total {
        self.levels[..=tier as usize].iter().copied().max().unwrap_or_default()
    }

    pub fn at_most(self, most: Total) -> Self {
        Self { levels: self.levels.map(|level| level.min(most)), ..self }
    }
}

/// A quarter of the sum, split evenly.
pub fn floor(sum: Total, lanes: usize) -> Total {
    Total(sum.0 / 4 / lanes.max(1) as u128)
}

/// Each lane's level. They add up to at most `sum`, unless what is held is more.
pub fn divide(sum: Total, demands: &[Demand]) -> Vec<Total> {
    let mut levels: Vec<_> = demands.iter().map(|demand| demand.held).collect();
    let mut left = sum.saturating_sub(levels.iter().copied().sum());
    for tier in TIERS {
        let gap = |(demand, level): (&Demand, &Total)| demand.levels[tier as usize].saturating_sub(*level);
        let gaps: Vec<_> = demands.iter().zip(&levels).map(gap).collect();
        let Some(rest) = left.checked_sub(gaps.iter().copied().sum()) else {
            let before = levels.clone();
            share(left, &gaps, demands, &mut levels);
            take_turns(tier, demands, &before, &mut levels);
            break;
        };
        levels.iter_mut().zip(gaps).for_each(|(level, gap)| *level += gap);
        left = rest;
    }
    levels
}

/// Those whose gap is under their share are met first, and leave more for the others.
fn share(mut left: Total, gaps: &[Total], demands: &[Demand], levels: &mut [Total]) {
    let weight = |lane: usize| u128::from(demands[lane].weight.max(1));
    let wanting = (0..gaps.len()).filter(|lane| gaps[*lane] > Total::ZERO);
    let mut order: Vec<_> = wanting.map(|lane| (gaps[lane].0 as f64 / weight(lane) as f64, lane)).collect();
    order.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut weights: u128 = order.iter().map(|(_, lane)| weight(*lane)).sum();
    for (_, lane) in order {
        let part = Total((left.0 as f64 * (weight(lane) as f64 / weights as f64)) as u128);
        let grant = part.min(gaps[lane]).min(left);
        levels[lane] += grant;
        (left, weights) = (left - grant, weights - weight(lane));
    }
}

/// Oldest first, of those that the pool covers. What is then left stays with those whose share it was.
fn take_turns(tier: Tier, demands: &[Demand], before: &[Total], levels: &mut [Total]) {
    let waiting = demands.iter().enumerate().filter_map(|(lane, demand)| {
        let turn = demand.turns[tier as usize]?;
        let is_waiting = levels[lane] < turn.level && turn.level <= demand.levels[tier as usize];
        is_waiting.then(|| (turn.since, lane, turn.level - before[lane], levels[lane] - before[lane]))
    });
    let mut waiting = Vec::from_iter(waiting);
    waiting.sort_unstable();
    let mut pool: Total = waiting.iter().map(|(.., share)| *share).sum();
    waiting.retain(|&(_, lane, need, _)| {
        let Some(rest) = pool.checked_sub(need) else { return true };
        (levels[lane], pool) = (before[lane] + need, rest);
        false
    });
    for (_, lane, _, share) in waiting {
        levels[lane] = before[lane] + share.min(pool);
        pool = pool.saturating_sub(share);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn demand(held: u64, levels: [u64; 4], weight: u64) -> Demand {
        Demand { held: Total::whole(held), levels: levels.map(Total::whole), weight, ..Demand::default() }
    }

    /// Each of its levels is a bundle's.
    fn refused(since: u64, demand: Demand) -> Demand {
        Demand { turns: demand.levels.map(|level| Some(Turn { level, since: Time(since) })), ..demand }
    }

    #[test]
    fn bundles_take_turns_with_their_own_shares_and_pass_one_that_cannot_be_met() {
        let bundle = |since, level| refused(since, demand(0, [0, 0, level, 1000], 1));
        let lanes = [demand(0, [0, 0, 500, 1000], 1), bundle(3, 250), bundle(2, 250), bundle(1, 400)];
        assert_eq!(divide(Total::whole(400), &lanes), [100, 0, 250, 50].map(Total::whole));
    }

    #[test]
    fn floors_come_before_traffic_and_what_is_spare_goes_by_weight() {
        let lanes = [demand(0, [0, 10, 70, 100], 1), demand(0, [0, 10, 0, 100], 3)];
        for (sum, levels) in [(50, [40, 10]), (120, [80, 40]), (500, [100, 100])] {
            assert_eq!(divide(Total::whole(sum), &lanes), levels.map(Total::whole));
        }
    }

    #[test]
    fn a_floor_yields_to_a_customer_but_not_to_a_peer() {
        let idle = demand(0, [0, 10, 0, 100], 1);
        let of = |busy| divide(Total::whole(50), &[busy, idle]);
        assert_eq!(of(demand(0, [50, 10, 0, 100], 1)), [50, 0].map(Total::whole));
        assert_eq!(of(demand(0, [0, 10, 50, 100], 1000)), [40, 10].map(Total::whole));
    }

    proptest! {
        #[test]
        fn no_division_passes_the_sum_or_a_lanes_demand(
            sum in 0..5000u64,
            lanes in prop::collection::vec((0..50u64, any::<[u8; 4]>(), any::<u64>()), 0..30),
        ) {
            let demands = lanes.iter().map(|(held, levels, weight)| demand(*held, levels.map(u64::from), *weight));
            let in_turn = |it: Demand| if it.weight.is_multiple_of(2) { refused(it.weight, it) } else { it };
            let demands: Vec<_> = demands.map(in_turn).collect();
            let levels = divide(Total::whole(sum), &demands);
            let held: Total = demands.iter().map(|demand| demand.held).sum();
            prop_assert!(levels.iter().copied().sum::<Total>() <= held.max(Total::whole(sum)));
            for (level, demand) in levels.iter().zip(&demands) {
                prop_assert!((demand.held..=demand.held.max(demand.through(Tier::Spare))).contains(level));
            }
        }
    }
}

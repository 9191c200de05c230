//! The true price of every asset: a seeded random walk, with the scenario's jumps on top.

use std::f64::consts::TAU;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tallow_engine::prices::{MOST_PRICES, Price, Reading};
use tallow_money::Amount;
use tallow_wire::WallTime;

use crate::plan::{DOLLAR, Plan, Pricing, Process, Schedule, Target};
use crate::traffic::Payment;

/// The walk goes on for this long after the traffic. Then it retraces its steps, to and fro, for ever.
const TAIL: Duration = Duration::from_secs(600);
const MOST_STEPS: usize = 100_000;

#[derive(Clone, Debug)]
pub struct Market {
    step: Duration,
    /// For each method, its price in dollars after each step.
    walks: Vec<Vec<f64>>,
    schedule: Schedule,
}

impl Market {
    pub fn new(plan: &Plan) -> Self {
        let prices = &plan.scenario.prices;
        let step = Duration::from_millis(prices.reprice_ms.into());
        let steps = ((plan.end() + TAIL).div_duration_f64(step) as usize).clamp(2, MOST_STEPS);
        let walk = |method: usize| {
            let volatility = if method == DOLLAR { 0.0 } else { prices.volatility_ppm / 1e6 };
            let mut rng = plan.rng("market", method);
            let next = |price: &f64| Some(price * (volatility * normal(&mut rng)).exp());
            std::iter::successors(Some(plan.methods[method].usd), next).take(steps).collect()
        };
        Self { step, walks: (0..plan.methods.len()).map(walk).collect(), schedule: plan.schedule.clone() }
    }

    /// The dollars that one whole unit is worth, at a time on the run's clock. Zero gives the opening price.
    pub fn usd(&self, method: usize, at: Duration) -> f64 {
        let walk = &self.walks[method];
        let last = walk.len() - 1;
        let step = (at.as_micros() / self.step.as_micros()) as usize % (2 * last);
        walk[step.min(2 * last - step)] * self.schedule.factor(Target::Price(method), at)
    }

    /// What a node's own feed says, unless it has none or it is stalled. `read_at` is by the node's clock.
    pub fn reading(&self, plan: &Plan, node: usize, at: Duration, read_at: WallTime) -> Option<Reading> {
        let stalled = || plan.schedule.condition(Process::Node(node), at).feed_stalled;
        if plan.nodes[node].pricing != Pricing::Feed || stalled() {
            return None;
        }
        // Its followers may trade other assets, so it hears of as many as a snapshot holds.
        let traded = Some(plan.traded(node)).filter(|traded| !traded.is_empty())?;
        let others = (0..plan.methods.len()).filter(|method| !traded.contains(method));
        let price = |method: usize| {
            let steps = self.usd(method, at) * Price::STEPS as f64;
            Some((plan.methods[method].name.asset(), Price::from_steps(steps as u128)?))
        };
        let prices = traded.iter().copied().chain(others).take(MOST_PRICES).filter_map(price).collect();
        Some(Reading { prices, read_at })
    }

    /// What a payment lost against the true prices when it was due. `None` if nothing was sent.
    pub fn cost_ppm(&self, plan: &Plan, payment: &Payment, sent: Amount, delivered: Amount) -> Option<i64> {
        let worth =
            |amount: Amount, node: usize| amount.0 as f64 * self.usd(plan.nodes[node].home, payment.due);
        let kept = worth(delivered, payment.receiver) / worth(sent, payment.sender);
        (sent > Amount::ZERO).then(|| ((1.0 - kept) * 1e6).round() as i64)
    }
}

/// A standard normal draw, by the Box-Muller transform.
fn normal(rng: &mut ChaCha8Rng) -> f64 {
    (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt() * (TAU * rng.random::<f64>()).cos()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::WARM_UP;
    use crate::plan::tests::{MEDIUM, plan};

    #[test]
    fn prices_open_as_planned_walk_at_their_volatility_and_jump_on_cue() {
        let calm = plan(MEDIUM, "", 1);
        let market = Market::new(&calm);
        let step =
            |s| (market.usd(1, Duration::from_secs(s + 1)) / market.usd(1, Duration::from_secs(s))).ln();
        let deviation_ppm = ((0..2000).map(|s| step(s).powi(2)).sum::<f64>() / 2000.0).sqrt() * 1e6;
        assert!((90.0..110.0).contains(&deviation_ppm), "{deviation_ppm}");
        assert_eq!(market.usd(1, Duration::ZERO), calm.methods[1].usd);

        let jumpy = Market::new(&plan(
            MEDIUM,
            "[[event]]\nat_s = 1\nkind = 'price-jump'\nppm = -50000\ncount = 2",
            1,
        ));
        let jumped = |at| {
            Vec::from_iter((0..30).filter(|&method| jumpy.usd(method, at) == 0.95 * market.usd(method, at)))
        };
        assert!(jumped(WARM_UP).is_empty());
        assert!(matches!(jumped(calm.end())[..], [first, _] if first != DOLLAR));
    }
}

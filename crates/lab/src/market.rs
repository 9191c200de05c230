//! The true price of every asset: a seeded random walk, with the scenario's jumps on top.

use std::f64::consts::TAU;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tallow_engine::prices::{MAX_PRICES, Price, Reading};
use tallow_money::Total;
use tallow_wire::WallTime;

use crate::plan::{DOLLAR, Plan, Pricing, Process, Schedule, Target};
use crate::traffic::Payment;

/// The walk goes on for this long after the traffic. Then it retraces its steps, to and fro, for ever.
const TAIL: Duration = Duration::from_secs(600);
/// No route that a plan offers converts more often.
pub const MAX_CONVERSIONS: usize = 4;
const MAX_STEPS: usize = 100_000;

#[derive(Clone, Debug)]
pub struct Market {
    step: Duration,
    /// For each method, its price in dollars after each step.
    walks: Vec<Vec<f64>>,
    schedule: Schedule,
    /// By maker and method: the factor by which its feed is always wrong.
    errors: Vec<Vec<f64>>,
    /// How long a price may be used.
    validity: Duration,
}

impl Market {
    pub fn new(plan: &Plan) -> Self {
        let prices = &plan.scenario.prices;
        let step = Duration::from_millis(prices.reprice_ms.into());
        let steps = ((plan.end() + TAIL).div_duration_f64(step) as usize).clamp(2, MAX_STEPS);
        let walk = |method: usize| {
            let volatility = if method == DOLLAR { 0.0 } else { prices.volatility_ppm / 1e6 };
            let mut rng = plan.rng("market", method);
            let next = |price: &f64| Some(price * (volatility * normal(&mut rng)).exp());
            std::iter::successors(Some(plan.methods[method].usd), next).take(steps).collect()
        };
        // Prices are in dollars, so that one is never wrong.
        let errors = |maker| {
            let (deviation, mut rng) = (prices.maker_error_ppm / 1e6, plan.rng("maker error", maker));
            let error = |method| if method == DOLLAR { 1.0 } else { (deviation * normal(&mut rng)).exp() };
            (0..plan.methods.len()).map(error).collect()
        };
        Self {
            step,
            walks: (0..plan.methods.len()).map(walk).collect(),
            schedule: plan.schedule.clone(),
            errors: plan.makers().map(errors).collect(),
            validity: Duration::from_millis(prices.valid_ms.into()),
        }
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
            let steps = self.usd(method, at) * self.errors[node][method] * Price::STEPS as f64;
            Some((plan.methods[method].name.asset(), Price::from_steps(steps as u128)?))
        };
        let prices = traded.iter().copied().chain(others).take(MAX_PRICES).filter_map(price).collect();
        Some(Reading::new(prices, read_at))
    }

    /// The lowest and the highest price that any honest maker's feed ever gives.
    pub fn extremes(&self, method: usize) -> [f64; 2] {
        let [lowest, highest] =
            self.range(method, Duration::ZERO, self.step * self.walks[method].len() as u32);
        let [under, over] = extremes(self.errors.iter().map(|errors| errors[method]).chain([1.0]));
        [lowest * under, highest * over]
    }

    /// The most by which honest makers' prices can take a route's rate from the market's, either way, for a payment
    /// that is under way between these times.
    pub fn play(&self, from: Duration, until: Duration) -> f64 {
        let width = |[lowest, highest]: [f64; 2]| highest / lowest;
        let moved = |method| width(self.range(method, from.saturating_sub(self.validity), until));
        let mut moves = Vec::from_iter((0..self.walks.len()).map(moved));
        moves.sort_by(|a, b| b.total_cmp(a));
        let worst_feed =
            self.errors.iter().map(|errors| width(extremes(errors.iter().copied()))).fold(1.0, f64::max);
        moves.iter().take(MAX_CONVERSIONS + 1).product::<f64>() * worst_feed.powi(MAX_CONVERSIONS as i32)
    }

    fn range(&self, method: usize, from: Duration, until: Duration) -> [f64; 2] {
        let next = |&at: &Duration| {
            let next = (at + self.step).min(self.schedule.next_change(Target::Price(method), at));
            (at < until).then_some(next.min(until))
        };
        extremes(std::iter::successors(Some(from), next).map(|at| self.usd(method, at)))
    }

    /// What a payment lost against the true prices when it was due. `None` if nothing was sent.
    pub fn cost_ppm(&self, plan: &Plan, payment: &Payment, sent: Total, delivered: Total) -> Option<i64> {
        let worth =
            |amount: Total, node: usize| amount.0 as f64 * self.usd(plan.nodes[node].home, payment.due);
        let kept = worth(delivered, payment.receiver) / worth(sent, payment.sender);
        (sent > Total::ZERO).then(|| ((1.0 - kept) * 1e6).round() as i64)
    }
}

fn extremes(values: impl Iterator<Item = f64>) -> [f64; 2] {
    values.fold([f64::INFINITY, 0.0], |[lowest, highest], value| [lowest.min(value), highest.max(value)])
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
    fn each_maker_reads_each_asset_with_a_lasting_error_of_its_own() {
        let plan = plan(MEDIUM, "[prices]\nmaker_error_ppm = 1000", 1);
        let market = Market::new(&plan);
        let errors_ppm = |at| {
            let readings = (0..15).filter_map(|maker| market.reading(&plan, maker, at, WallTime(0)));
            let error = |reading: &Reading, method: usize| {
                let read = reading.prices[&plan.methods[method].name.asset()].steps() as f64;
                (read / Price::STEPS as f64 / market.usd(method, at)).ln() * 1e6
            };
            readings
                .flat_map(|reading| (1..30).map(move |method| error(&reading, method)))
                .collect::<Vec<_>>()
        };
        let (first, last) = (errors_ppm(Duration::ZERO), errors_ppm(plan.end()));
        let deviation = (first.iter().map(|error| error * error).sum::<f64>() / first.len() as f64).sqrt();
        assert!((850.0..1150.0).contains(&deviation), "{deviation}");
        assert!(first.iter().zip(&last).all(|(first, last)| (first - last).abs() < 5.0));
    }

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

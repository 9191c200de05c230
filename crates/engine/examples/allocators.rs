//! Compares ways of splitting a short hub account among 200 lanes, on the same seeded traffic.
//!
//! `cargo run --release -p tallow-engine --example allocators`

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::funding::allocator::{Allocator, Claim, weight};
use tallow_engine::funding::need::{Need, Packets};
use tallow_money::Total;
use tallow_wire::Time;

const LANES: usize = 200;
const CORE: usize = 10;
const ROUND_MS: usize = 200;
const ROUNDS: usize = 1500;
/// Holds start full, so the first rounds are not measured.
const WARM_UP: usize = 300;
const OFFERED_PER_S: f64 = 20_000.0;
const HOLD_S: f64 = 4.0;
const HOLD_FLOOR: f64 = 200.0;
const LARGEST_PACKET: f64 = 20.0;
/// About twice the mean.
const ORDINARY_PACKET: f64 = 6.6;
/// A small peer that floods its lane, to see what that gains it.
const GREEDY: usize = 100;

#[derive(Clone, Copy, Debug)]
enum Policy {
    FirstCome,
    EqualSplit,
    ProportionalToRequest,
    MaxMinWithoutOverdue,
    MaxMin,
}

#[derive(Clone, Default)]
struct Lane {
    rate: f64,
    hold: f64,
    credit: f64,
    waiting_since: Option<usize>,
    need: Need,
    starved_since: Option<usize>,
    longest_starved: usize,
    offered: f64,
    delivered: f64,
    /// Decays as the node's own count of traffic does.
    recent: f64,
}

fn total(units: f64) -> Total {
    Total((units * 100.0) as u128 * Total::unit(2).0)
}

fn packets() -> Packets {
    Packets { ordinary: total(ORDINARY_PACKET), large: total(LARGEST_PACKET) }
}

fn time(round: usize) -> Time {
    Time(0) + Duration::from_millis((round * ROUND_MS) as u64)
}

impl Lane {
    fn weight(&self) -> u64 {
        weight(1, total(self.hold + self.recent))
    }

    fn carry(&mut self, round: usize, random: &mut ChaCha8Rng) {
        let mean_packet = (LARGEST_PACKET - 0.05) / (LARGEST_PACKET / 0.05).ln();
        let packets_per_round = self.rate / mean_packet * ROUND_MS as f64 / 1e3;
        let mut at = 0.0;
        loop {
            at -= random.random::<f64>().ln() / packets_per_round;
            if at > 1.0 {
                break;
            }
            let packet = 0.05 * (LARGEST_PACKET / 0.05).powf(random.random());
            let carried = if packet <= self.credit { packet } else { 0.0 };
            (self.credit, self.recent) = (self.credit - carried, self.recent + carried);
            if round >= WARM_UP {
                (self.offered, self.delivered) = (self.offered + packet, self.delivered + carried);
            }
        }
        let since = |state: Option<usize>, holds: bool| holds.then(|| state.unwrap_or(round));
        self.waiting_since = since(self.waiting_since, self.credit <= self.hold * 0.75);
        self.starved_since = since(self.starved_since, self.credit < LARGEST_PACKET);
        self.longest_starved = self.longest_starved.max(round - self.starved_since.unwrap_or(round));
        self.need.observe(time(round), total(self.credit), packets());
        if round.is_multiple_of(30_000 / ROUND_MS) {
            self.recent /= 2.0;
        }
    }
}

fn split(
    policy: Policy,
    allocator: &mut Allocator<usize>,
    lanes: &[Lane],
    round: usize,
    money: f64,
) -> Vec<(usize, f64)> {
    let mut waiting: Vec<_> = (0..LANES).filter(|&lane| lanes[lane].waiting_since.is_some()).collect();
    waiting.sort_by_key(|&lane| lanes[lane].waiting_since);
    let want = |lane: usize| lanes[lane].hold - lanes[lane].credit;
    let wanted: f64 = waiting.iter().map(|&lane| want(lane)).sum();
    let mut left = money;
    let mut each = |share: &dyn Fn(usize) -> f64| {
        let grant = |&lane: &usize| {
            let grant = share(lane).min(want(lane)).min(left);
            left -= grant;
            (lane, grant)
        };
        waiting.iter().map(grant).collect()
    };
    match policy {
        Policy::FirstCome => each(&want),
        Policy::EqualSplit => each(&|_| money / waiting.len() as f64),
        Policy::ProportionalToRequest => each(&|lane| money * want(lane) / wanted),
        Policy::MaxMin | Policy::MaxMinWithoutOverdue => {
            let claim = |&key: &usize| {
                let (lane, weight) = (&lanes[key], lanes[key].weight());
                let lead_after = |grant| allocator.lead_after(key, grant);
                let (least, overdue) = match policy {
                    Policy::MaxMin => {
                        lane.need.least_grant(time(round), total(lane.credit), packets(), lead_after)
                    }
                    _ => (packets().large, Duration::ZERO),
                };
                Claim { key, want: total(want(key)), least, usable: least, weight, overdue }
            };
            let claims: Vec<_> = waiting.iter().map(claim).collect();
            let grants = allocator.allocate(total(money), Total::MAX, 2, &claims);
            grants.into_iter().map(|(lane, grant)| (lane, grant.to_f64())).collect()
        }
    }
}

fn run(policy: Policy, funding: f64) -> Vec<Lane> {
    let harmonic: f64 = (1..=LANES).map(|rank| 1.0 / rank as f64).sum();
    let lane = |rank: usize| {
        let rate = OFFERED_PER_S / harmonic / rank as f64;
        let hold = HOLD_FLOOR + HOLD_S * rate;
        Lane { rate, hold, credit: hold, ..Lane::default() }
    };
    let mut lanes: Vec<_> = (1..=LANES).map(lane).collect();
    lanes[GREEDY].rate *= 100.0;
    let (mut random, mut allocator, mut money) = (ChaCha8Rng::seed_from_u64(1), Allocator::default(), 0.0);
    for round in 0..ROUNDS {
        lanes.iter_mut().for_each(|lane| lane.carry(round, &mut random));
        money += OFFERED_PER_S * funding * ROUND_MS as f64 / 1e3;
        for (lane, grant) in split(policy, &mut allocator, &lanes, round, money) {
            money -= grant;
            let credit = total(lanes[lane].credit);
            lanes[lane].need.granted(total(grant), credit, packets(), true);
            lanes[lane].credit += grant;
            if lanes[lane].credit >= LARGEST_PACKET - 1e-6 {
                lanes[lane].starved_since = None;
            }
            if lanes[lane].credit > lanes[lane].hold * 0.75 {
                lanes[lane].waiting_since = None;
            }
        }
    }
    lanes
}

/// Jain's index of what each lane delivered over its weighted max-min share of what all of them delivered.
/// Hold limits are the weights, since traffic depends on the policy under test.
fn jain_index(lanes: &[Lane]) -> f64 {
    let claim = |(key, lane): (usize, &Lane)| Claim {
        key,
        want: total(lane.offered),
        least: Total::ZERO,
        usable: Total::ZERO,
        weight: weight(1, total(lane.hold)),
        overdue: Duration::ZERO,
    };
    let claims: Vec<_> = lanes.iter().enumerate().map(claim).collect();
    let shares = Allocator::default().allocate(
        total(lanes.iter().map(|lane| lane.delivered).sum()),
        Total::MAX,
        9,
        &claims,
    );
    let ratios: Vec<_> = shares.iter().map(|(lane, share)| lanes[*lane].delivered / share.to_f64()).collect();
    ratios.iter().sum::<f64>().powi(2) / (ratios.len() as f64 * ratios.iter().map(|x| x * x).sum::<f64>())
}

fn main() {
    [0.33, 0.1].into_iter().for_each(compare);
}

fn compare(funding: f64) {
    println!("\nWith {funding} of the money that the lanes could use:\n");
    println!(
        "| policy | Jain | core: served | core: longest starved | small: served | small: longest starved | flooder, /s | all, /s |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    let seconds = ((ROUNDS - WARM_UP) * ROUND_MS) as f64 / 1e3;
    for policy in [
        Policy::FirstCome,
        Policy::EqualSplit,
        Policy::ProportionalToRequest,
        Policy::MaxMinWithoutOverdue,
        Policy::MaxMin,
    ] {
        let lanes = run(policy, funding);
        let group = |lanes: &[Lane]| {
            let sum = |field: fn(&Lane) -> f64| lanes.iter().map(field).sum::<f64>();
            let starved_ms = lanes.iter().map(|lane| lane.longest_starved * ROUND_MS).max().unwrap_or(0);
            format!("{:.1}% | {starved_ms} ms", 100.0 * sum(|lane| lane.delivered) / sum(|lane| lane.offered))
        };
        println!(
            "| {policy:?} | {:.3} | {} | {} | {:.0} | {:.0} |",
            jain_index(&lanes),
            group(&lanes[..CORE]),
            group(&lanes[GREEDY + 1..]),
            lanes[GREEDY].delivered / seconds,
            lanes.iter().map(|lane| lane.delivered).sum::<f64>() / seconds,
        );
    }
}

//! Shows what a scenario's plan and traffic come to, and how long planning takes.
//!
//!     cargo run --release -p tallow-lab --example plan -- SCENARIO [MACHINES]

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Context;
use tallow_lab::plan::{Flow, Flows, Plan};
use tallow_lab::traffic::{Payment, Traffic};

const SAMPLE: usize = 1_000_000;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let scenario = std::fs::read_to_string(arguments.next().context("name a scenario file")?)?.parse()?;
    let machines = arguments.next().map_or(Ok(1), |machines| machines.parse())?;
    let began = Instant::now();
    let plan = Plan::new(scenario, machines);
    println!("planned {} processes in {:.2?}", plan.processes().count(), began.elapsed());
    show_network(&plan);
    show_traffic(&plan);
    Ok(())
}

fn show_network(plan: &Plan) {
    let mut degrees = Vec::from_iter(plan.nodes.iter().map(|node| node.peers.len()));
    degrees.sort_unstable();
    let [least, median, wide, most] =
        [0, 50, 95, 100].map(|percent| degrees[(degrees.len() - 1) * percent / 100]);
    println!("peers: least {least}, median {median}, p95 {wide}, most {most}");

    let links = BTreeSet::from_iter(plan.lanes.iter().map(|lane| lane.ends));
    let inside = links.iter().filter(|[a, b]| plan.nodes[*a].country == plan.nodes[*b].country).count();
    println!(
        "{} links, {}% inside a country; {} lanes",
        links.len(),
        100 * inside / links.len(),
        plan.lanes.len()
    );

    let hops = |choice: fn(&Flows) -> Flow| {
        let packets = plan.lanes.iter().flat_map(|lane| &lane.flows).map(|flows| choice(flows).packets);
        packets.sum::<f64>() / plan.scenario.traffic.packets_per_s
    };
    println!(
        "hops: {:.2} on first choices, {:.2} on second",
        hops(|flows| flows.first),
        hops(|flows| flows.second)
    );
    let busiest = plan.nodes.iter().map(|node| node.load).fold(0.0, f64::max);
    println!("the busiest node's lanes carry {busiest:.0} packets/s");
    println!(
        "hold limits: {:.0} USD, with a budget of {:.0} above the floors",
        plan.hold_limits_usd(),
        plan.hold_budget_usd()
    );
}

fn show_traffic(plan: &Plan) {
    let mut traffic = Traffic::new(plan, 0..plan.nodes.len());
    let payments = Vec::from_iter(std::iter::from_fn(|| traffic.pop(plan, Duration::MAX)).take(SAMPLE));
    let percent = |count: usize| 100.0 * count as f64 / payments.len() as f64;
    let show = |what: &str, class: &dyn Fn(&Payment) -> (usize, usize)| {
        let mut counts = BTreeMap::<_, usize>::new();
        payments.iter().for_each(|payment| *counts.entry(class(payment)).or_default() += 1);
        let mut counts = Vec::from_iter(counts.into_values());
        counts.sort_unstable_by(|a, b| b.cmp(a));
        let [first, tenth, hundredth] =
            [0, 9, 99].map(|rank| percent(counts.get(rank).copied().unwrap_or(0)));
        println!("{what}: first {first:.2}%, tenth {tenth:.2}%, hundredth {hundredth:.3}%");
    };
    show("senders", &|payment| (payment.sender, 0));
    show("receivers", &|payment| (0, payment.receiver));
    show("corridors", &|payment| (plan.nodes[payment.sender].country, plan.nodes[payment.receiver].country));
    let swaps = payments
        .iter()
        .filter(|payment| plan.nodes[payment.sender].home != plan.nodes[payment.receiver].home);
    println!("across methods: {:.1}%", percent(swaps.count()));
}

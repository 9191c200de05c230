//! Measures routes alone, on a scenario's network: no money, sockets or disks. See `docs/internals/routes.md`.

mod amounts;
mod faults;
mod scale;
mod start;
mod tally;
mod world;

use anyhow::{Context, bail};
use tallow_lab::plan::Plan;

const USAGE: &str = "usage: routing scale|amounts|start|crash|hostile SCENARIO";

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [measure, file] = &arguments[..] else { bail!(USAGE) };
    let scenario = std::fs::read_to_string(file).with_context(|| format!("cannot read {file}"))?.parse()?;
    let plan = Plan::new(scenario, 1);
    println!("{} nodes, {} lanes", plan.nodes.len(), plan.lanes.len());
    match measure.as_str() {
        "scale" => scale::run(&plan),
        "amounts" => amounts::run(&plan),
        "start" => start::run(&plan),
        "crash" => faults::crash(&plan),
        "hostile" => faults::hostile(&plan),
        _ => bail!(USAGE),
    }
    Ok(())
}

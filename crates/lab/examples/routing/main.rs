//! Measures routes alone, on a scenario's network: no money, sockets or disks. See `docs/internals/sending.md#routes`.

mod amounts;
mod faults;
mod scale;
mod start;
mod tally;
mod vast;
mod world;

use std::alloc::System;
use std::time::Instant;

use anyhow::{Context, bail};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tallow_lab::plan::Plan;

const USAGE: &str = "usage: routing scale|amounts|start|crash|hostile|vast|vast-all SCENARIO";

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

fn heap_bytes() -> isize {
    let stats = HEAP.stats();
    stats.bytes_allocated as isize - stats.bytes_deallocated as isize
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [measure, file] = &arguments[..] else { bail!(USAGE) };
    let scenario = std::fs::read_to_string(file).with_context(|| format!("cannot read {file}"))?.parse()?;
    let began = Instant::now();
    let plan = if measure.starts_with("vast") { Plan::outline(scenario) } else { Plan::new(scenario, 1) };
    println!("{} nodes, {} lanes, planned in {:.1?}", plan.nodes.len(), plan.lanes.len(), began.elapsed());
    match measure.as_str() {
        "scale" => scale::run(&plan),
        "amounts" => amounts::run(&plan),
        "start" => start::run(&plan),
        "crash" => faults::crash(&plan),
        "hostile" => faults::hostile(&plan),
        "vast" => vast::run(&plan, 2_000),
        "vast-all" => vast::run(&plan, plan.nodes.len()),
        _ => bail!(USAGE),
    }
    Ok(())
}

//! ILP clients, connectors and outside receivers under random faults, with a check of each packet.
//!
//! `TALLOW_EDGE_SEEDS=1..10001` runs other seeds, and a single seed also prints what happened.

mod check;
mod outsiders;
mod world;

use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;

use self::check::Counts;
use self::world::World;

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("TALLOW_EDGE_SEEDS") else { return 1..3_001 };
    let (first, end) = text.split_once("..").expect("the seeds are FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn a_packet_is_taken_once_and_its_carrier_is_paid_once() {
    let runs = seeds().count();
    let run = |seed| {
        let outcome = catch_unwind(|| World::new(seed, runs == 1).run().check());
        (seed, outcome.unwrap_or_else(|_| (Counts::new(), vec!["it panicked".into()])))
    };
    let outcomes: Vec<_> = seeds().into_par_iter().map(run).collect();

    let (mut sum, mut violations) = (Counts::default(), Vec::new());
    for (seed, (counts, broken)) in outcomes {
        counts.into_iter().for_each(|(what, count)| *sum.entry(what).or_default() += count);
        violations.extend(broken.into_iter().map(|what| format!("seed {seed}: {what}")));
    }
    println!("{sum:?}");
    assert!(violations.is_empty(), "{}", violations.join("\n"));
    for what in check::MUST_HAPPEN {
        assert!(
            sum.get(what).unwrap_or(&0) >= &(runs / 20),
            "too few were {what} to prove anything: {sum:?}"
        );
    }
}

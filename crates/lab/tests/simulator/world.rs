//! The random world. `tallow sim --seed N` replays one, and `tallow sim --seeds N` runs more.

use std::sync::Mutex;

use tallow_lab::plan::Process;
use tallow_lab::sim::{Counts, World, sweep};

const SEEDS: u64 = 350;
/// Three times in every 140 worlds.
const LEAST_TIMES: u64 = (3 * SEEDS).div_ceil(140);

const AFTER_A_RESTORE: [&str; 3] =
    ["whole windows repeated", "lost payments repeated", "freezes that outlasted a restore"];

/// A check proves nothing about what never happens.
const MUST_HAPPEN: &[&str] = &[
    "business payments",
    "invoices paid",
    "refunds",
    "reviews released",
    "reviews returned",
    "outside payments",
    "plain packets",
    "packets reimbursed",
    "packets dismissed",
    "packets paid by the operator",
    "doubts charged",
    "receivers that restarted or booked late",
    "lost packets charged",
    "payments in crowds",
    "second copies",
    "payments of invoices over STREAM",
    "keys used",
    "hedges recorded",
    "trades added up",
    "days closed",
    "withdrawals failed",
    "requests approved",
    "requests turned down",
    "keys asked for again",
    "deposits asked for",
    "atomic payments gathered",
    "customers restored",
    "firm quotes paid",
    "payees checked",
    "remittances paid out",
    "remittances returned",
    "remittances cancelled",
    "false statuses signed",
    "lanes filled",
    "payments beyond the makers' room",
    "hung peers seen",
    "nodes that crashes must have cost nothing",
    "settings changed",
    "balance sheets read in passing",
    "partitions",
    "takeovers",
    "jumps of time",
    "machines put back",
    "nodes put back",
    "hubs put back",
    "surpluses taken back",
    "withdrawals listed again after a restore",
    "backups verified",
    "sites restored",
    "lost payments repeated",
    "whole windows repeated",
    "freezes that outlasted a restore",
    "lost remittances reviewed",
    "lost local remittances ended",
    "second payments reviewed",
    "editions stored",
    "outside payments decided after a restore",
    "requests at the counter",
];

#[test]
fn a_world_replays_exactly() {
    for seed in 1..=4 {
        let [first, second] = [(); 2].map(|()| World::new(seed).run());
        assert_eq!((first.fingerprint, first.counts), (second.fingerprint, second.counts), "seed {seed}");
    }
}

#[test]
fn no_world_breaks_a_promise() {
    let found = Mutex::new((Vec::new(), Counts::new()));
    sweep(
        1..1 + 2 * SEEDS,
        // Few worlds restore a node, so those in which one goes back are drawn from as many seeds again.
        |seed| {
            let world = World::new(seed);
            let puts_node_back = world.put_back.iter().any(|it| matches!(it, Process::Node(_)));
            (seed <= SEEDS || puts_node_back).then(|| world.run())
        },
        |seed, outcome| {
            let Some(outcome) = outcome else { return };
            let (violations, sums) = &mut *found.lock().unwrap();
            // A panic in another seed must not hide it.
            let first = outcome.report.audit.violations.first().inspect(|it| eprintln!("seed {seed}: {it}"));
            violations.extend(first.map(|it| (seed, it.to_string())));
            let counts = outcome
                .counts
                .into_iter()
                .filter(|(what, _)| seed <= SEEDS || AFTER_A_RESTORE.contains(what));
            counts.for_each(|(what, count)| *sums.entry(what).or_default() += count);
        },
    );
    let (mut violations, sums) = found.into_inner().unwrap();
    violations.sort();
    assert!(violations.is_empty(), "{violations:#?}");
    for what in MUST_HAPPEN {
        assert!(
            sums.get(what).is_some_and(|sum| *sum >= LEAST_TIMES),
            "too few {what} to prove anything: {sums:?}"
        );
    }
}

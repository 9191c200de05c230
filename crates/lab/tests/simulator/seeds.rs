//! Short random scenarios. `tallow sim --short --seed N` replays one.

use std::sync::Mutex;

use tallow_lab::sim::{Draw, sweep};

#[test]
fn a_seed_replays_exactly() {
    for seed in 1..=8 {
        let [first, second] = [(); 2].map(|()| Draw::new(seed).run());
        assert_eq!((first.fingerprint, first.report), (second.fingerprint, second.report), "seed {seed}");
        assert_ne!(first.fingerprint, 0, "nothing was sent");
    }
}

#[test]
fn no_random_scenario_breaks_a_promise() {
    let outcomes = Mutex::new(Vec::new());
    sweep(
        1..301,
        |seed| Draw::new(seed).run(),
        |seed, outcome| outcomes.lock().unwrap().push((seed, outcome.report)),
    );
    let outcomes = outcomes.into_inner().unwrap();
    for (seed, report) in &outcomes {
        assert_eq!(report.audit.violations, [""; 0], "seed {seed}");
    }
    let busy = outcomes.iter().filter(|(_, report)| report.fulfilled > 0).count();
    assert!(busy > 250, "idle runs prove nothing, and only {busy} carried a packet");
}

/// `TALLOW_SEEDS=1000..5000` runs others.
#[test]
fn nor_does_a_takeover_with_a_spoilt_mirror() {
    let seeds = std::env::var("TALLOW_SEEDS").unwrap_or("1..61".into());
    let (first, end) = seeds.split_once("..").expect("TALLOW_SEEDS is FIRST..END");
    let broken = Mutex::new(Vec::new());
    sweep(
        first.parse().unwrap()..end.parse().unwrap(),
        |seed| Draw::of_takeover(seed).run(),
        |seed, outcome| {
            broken.lock().unwrap().extend(outcome.report.audit.violations.into_iter().map(|it| (seed, it)));
        },
    );
    assert_eq!(broken.into_inner().unwrap(), []);
}

/// A mirror is spoilt during a takeover whose new instance dies in its start.
#[test]
fn seed_1082_needs_no_operator() {
    assert_eq!(Draw::new(1082).run().report.audit.violations, [""; 0]);
}

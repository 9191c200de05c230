//! One test for each bug that a simulation found. `journal/simulator.md` says how.

use std::time::Duration;

use tallow_engine::prices::{MakerSettings, Reading};
use tallow_engine::{Address, Limits, Order, PaymentState, Request};
use tallow_lab::plan::{Condition, Plan, Process};
use tallow_lab::scenario::{Disk, Scenario};
use tallow_lab::sim::{Draw, Layout, Options, Rig, run};
use tallow_money::{Amount, Method, Total};

const SECOND: Duration = Duration::from_secs(1);

fn assert_clean(seed: u64) {
    for draw in [Draw::with_first_acts(seed), Draw::new(seed)] {
        assert_eq!(draw.run().report.audit.violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn a_link_that_opens_just_before_a_cut_does_not_keep_its_delayed_clock_reading() {
    for moment in 0..10 {
        let mut rig = Rig::line(2).start(moment.into());
        rig.kill(Process::Node(1), Disk::Kept);
        rig.heal(Process::Node(1));
        rig.run_until(|rig| rig.mesh.is_ready(Process::Node(1)));
        rig.run(Duration::from_micros(100) * moment);
        rig.mesh.set_condition(Process::Node(1), Condition { mute: true, ..Condition::default() });
        rig.run(SECOND * 9 / 2);
        rig.heal(Process::Node(1));

        let healed = rig.mesh.now();
        assert_eq!(rig.pay(0, 1, Amount::whole(1)).state, PaymentState::Complete);
        assert!(rig.mesh.now() < healed + SECOND * 2, "at moment {moment}");
    }
}

#[test]
fn a_link_that_is_never_idle_still_works_after_three_hours() {
    let mut rig = Rig::line(2).start(1);
    for payment in 0..1080 {
        assert_eq!(rig.pay(0, 1, Amount::whole(1)).attempts, 1, "payment {payment}");
        rig.run(SECOND * 10);
    }
}

#[test]
fn a_maker_with_no_price_pays_through_another_maker_however_far_away() {
    let euros: Method = "EUR@hub".parse().unwrap();
    let mut layout = Layout::new(&[(0, 1), (0, 2), (2, 3), (3, 4), (4, 5), (5, 6), (6, 1)]);
    for (node, peer) in [(0, 1), (1, 0), (6, 1), (1, 6)] {
        let peer = layout.settings[node].peers.get_mut(&Process::Node(peer).name()).unwrap();
        peer.lanes = [(euros, Limits::for_hold(Rig::HOLD))].into();
    }
    let (methods, limit) = ([Rig::method(), euros], Total::whole(1_000));
    let positions = methods.map(|method| (method.asset(), limit)).into();
    let maker =
        MakerSettings::new(Rig::method().asset(), methods.into(), Amount::whole(1_000), limit, positions);
    (layout.settings[0].maker, layout.settings[6].maker) = (Some(maker.clone()), Some(maker));
    layout.settings[0].trusted_makers.insert(Rig::address(6).node);
    let mut rig = layout.start(1);

    let prices = [(euros.asset(), "1.25".parse().unwrap())].into();
    rig.ask(6, Request::Feed(Reading::new(prices, rig.mesh.wall(Process::Node(6))))).unwrap();
    let to = Address { method: euros, ..Rig::address(1) }.into();
    let order = Order { to, timeout_s: 2, ..rig.order(1, Amount::whole(5)) };
    let ticket = rig.begin(0, order);
    let payment = rig.payment(ticket);
    assert_eq!((payment.state, payment.hops), (PaymentState::Complete, 6), "{:?}", payment.failure);
}

#[test]
fn a_snapshot_that_a_crash_caught_waiting_for_its_commit_may_be_taken_again() {
    assert_eq!(Draw::new(3107).run().report.audit.violations, [""; 0]);
}

/// In a few of every hundred such networks, the liar is a sender's only peer and no maker.
#[test]
fn a_stated_minimum_gets_past_a_liar_that_claims_to_be_free_and_to_convert() {
    for seed in 1..=120 {
        let scenario = format!("seed = {seed}\n{}", include_str!("false-maker.toml"));
        let outcome = run(&Plan::new(scenario.parse().unwrap(), 1), Options::default()).unwrap();
        assert_eq!(outcome.report.audit.violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn a_replay_after_a_start_is_counted_once_on_every_honest_lane() {
    for seed in [356, 1337, 2006, 6193, 9958, 12_375] {
        assert_clean(seed);
    }
}

#[test]
fn every_node_pays_again_past_makers_with_no_price_and_prices_that_nobody_confirms() {
    for seed in [901, 1393, 1993, 3981, 5637, 6497, 507_053, 511_209, 513_522, 7_310_331] {
        assert_clean(seed);
    }
}

#[test]
fn a_sender_that_trusts_a_forger_is_held_to_its_own_minimum() {
    for seed in [5170, 8236, 11_828, 13_264] {
        assert_clean(seed);
    }
}

#[test]
fn a_sender_pays_again_past_a_liar_about_fees_and_around_a_node_that_has_pumped_itself_dry() {
    for seed in [12_145, 15_431, 15_624, 3385, 6117, 12_197] {
        assert_clean(seed);
    }
}

/// Each of these once misled the witness about a bundle that a crash had caught in flight.
#[test]
fn a_flight_is_judged_by_the_bundle_that_it_was_made_from() {
    for seed in [4220, 515, 605, 814, 1604, 1896, 2080, 2128, 4006, 7144, 8730] {
        assert_clean(seed);
    }
    for seed in 1..=40 {
        let scenario = Scenario { seed, ..include_str!("unsent-swap.toml").parse().unwrap() };
        let audit = run(&Plan::new(scenario, 1), Options::default()).unwrap().report.audit;
        assert_eq!((audit.violations, audit.stale_swaps), (vec![], Some(0)), "seed {seed}");
    }
}

#[test]
fn a_maker_and_its_relay_that_restart_together_count_what_was_first_priced() {
    for seed in 1..=8 {
        let scenario = Scenario { seed, ..include_str!("maker-and-relay-restart.toml").parse().unwrap() };
        let audit = run(&Plan::new(scenario, 1), Options::default()).unwrap().report.audit;
        let found = (audit.violations, audit.stale_swaps, audit.drift_usd);
        assert_eq!(found, (vec![], Some(0), Some(0.0)), "seed {seed}");
    }
}

//! A maker's arithmetic, ladders and limits.

use std::time::Duration;

use proptest::prelude::*;
use tallow_engine::prices::*;
use tallow_money::{Amount, Ppm, Total};

use crate::mesh::*;

const fn whole(units: u32) -> Amount {
    Amount::whole(units)
}

fn amount(text: &str) -> Amount {
    text.parse().unwrap()
}

#[test]
fn terms_are_refused_if_a_snapshot_of_them_could_be_too_long_for_its_readers() {
    let with_names_of = |count: usize, length: usize| {
        let methods = (0..count).map(|hub| format!("USD@{hub:0width$}", width = length - 4).parse().unwrap());
        MakerSettings { methods: methods.collect(), unit: "U".repeat(32).parse().unwrap(), ..settings() }
            .check()
    };
    assert_eq!([with_names_of(64, 26), with_names_of(50, 32)], [Ok(()), Ok(())]);
    assert!(with_names_of(64, 32).unwrap_err().contains("4096 bytes"));
}

pub fn limited(position: u64, loss: u64) -> MakerSettings {
    let mut settings = MakerSettings { loss_budget: Total::whole(loss), ..settings() };
    settings.position_limits.values_mut().for_each(|limit| *limit = Total::whole(position));
    settings
}

#[test]
fn underflow_and_overflow_are_told_apart_and_change_nothing() {
    let mut mesh = Mesh::lone(settings(), "0.5");
    let before = mesh.view(0);
    assert_eq!(mesh.convert(0, eur(), usd(), Amount(1)), Err(Refusal::Nothing));
    assert_eq!(mesh.convert(0, usd(), eur(), Amount::MAX), Err(Refusal::Overflow));
    assert_eq!(mesh.convert(0, usd(), method("KES@nairobi"), whole(1)), Err(Refusal::UnknownPair));
    let after = mesh.view(0);
    assert_eq!((after.snapshots, after.risk), (before.snapshots, before.risk));
}

#[test]
fn conversion_is_exact_and_rounds_down() {
    let mut mesh = Mesh::lone(settings(), "0.5");
    for _ in 0..100 {
        assert_eq!(mesh.trade(0, eur(), usd(), Amount(3)), Ok(Amount(1)));
    }
    for amount in [Amount(100), Amount((1 << 53) + 1)] {
        assert_eq!(mesh.trade(0, usd(), method("USD@paris"), amount), Ok(amount));
    }
}

#[test]
fn the_ratio_is_the_right_way_up_and_a_round_trip_loses_the_spread() {
    let mut mesh = Mesh::lone(MakerSettings { spread_ppm: Ppm(5000), ..settings() }, "10");
    let bought = mesh.trade(0, usd(), eur(), whole(100)).unwrap();
    assert_eq!(bought, "9.90025".parse().unwrap());
    assert_eq!(mesh.trade(0, eur(), usd(), bought), Ok(amount("98.014950062")));
}

#[test]
fn a_prepare_takes_depth_and_a_reject_returns_it() {
    let mut mesh = Mesh::lone(MakerSettings { depth: whole(400), step_ppm: Ppm(5000), ..settings() }, "1");
    let fills: Vec<Fill> = (0..4).map(|_| mesh.convert(0, usd(), eur(), whole(100)).unwrap()).collect();
    assert_eq!(
        fills.iter().map(|fill| fill.given).collect::<Vec<_>>(),
        ["100", "99.0025", "98.01", "97.0225"].map(amount)
    );
    assert_eq!(mesh.convert(0, usd(), eur(), whole(1)), Err(Refusal::NoDepth));
    mesh.nodes[0].prices.cancel(fills[0]);
    assert_eq!(mesh.trade(0, usd(), eur(), whole(100)), Ok(amount("97.0225")));

    mesh.run(1000);
    mesh.nodes[0].prices.cancel(fills[1]);
    assert_eq!(mesh.convert(0, usd(), eur(), whole(401)), Err(Refusal::OverDepth), "old depth is not added");
    assert_eq!(mesh.trade(0, usd(), eur(), whole(400)), Ok(amount("394.035")));
}

#[test]
fn ladders_shrink_to_what_can_be_funded() {
    let mut mesh = Mesh::lone(settings(), "2");
    mesh.nodes[0].wiring.own_funds.insert(eur(), Total::whole(50));
    mesh.run(1000);
    assert_eq!(
        mesh.view(0).snapshots[0].ladders[0].asks,
        [Rung { price: "2".parse().unwrap(), value: whole(100) }]
    );
    assert_eq!(mesh.convert(0, usd(), eur(), whole(101)), Err(Refusal::NoFunds));
    assert_eq!(mesh.trade(0, usd(), eur(), whole(100)), Ok(whole(50)));
}

#[test]
fn swaps_survive_one_missed_refresh_stop_at_expiry_and_resume_with_the_feed() {
    let mut mesh = Mesh::lone(settings(), "2");
    mesh.nodes[0].feed = None;
    for _ in 0..298 {
        assert!(mesh.trade(0, usd(), eur(), whole(1)).is_ok());
        mesh.run(10);
    }
    mesh.run(10);
    assert_eq!(mesh.trade(0, usd(), eur(), whole(1)), Err(Refusal::Stale));
    assert_eq!(mesh.trade(0, usd(), eur(), Amount::ZERO), Ok(Amount::ZERO), "a query needs no price");
    mesh.run(2000);
    assert_eq!(mesh.nodes[0].wiring.events, [PriceEvent::Stale]);
    assert_eq!(mesh.nodes[0].prices.deadline(), None, "a stalled maker sleeps");

    mesh.nodes[0].feed = Some("2");
    mesh.run(10);
    assert!(mesh.trade(0, usd(), eur(), whole(1)).is_ok());
}

#[test]
fn neither_a_repeated_reading_nor_a_clock_set_back_revives_a_price() {
    let mut mesh = Mesh::new(1, []);
    mesh.make(0, settings(), None);
    let first = reading("2", mesh.now(0).wall);
    for skew_ms in [0, 0, -2000, -3000, -4000] {
        mesh.nodes[0].skew_ms = skew_ms;
        let now = mesh.now(0);
        mesh.nodes[0].prices.feed(now, first.clone()).unwrap();
        mesh.run(1000);
    }
    assert_eq!(mesh.trade(0, usd(), eur(), whole(1)), Err(Refusal::Stale));
}

#[test]
fn a_bad_reading_or_setting_is_refused_by_name() {
    let mut mesh = Mesh::new(1, []);
    let now = mesh.now(0);
    let prices = &mut mesh.nodes[0].prices;
    assert!(prices.feed(now, reading("2", now.wall)).unwrap_err().contains("not a maker"));
    for (settings, cause) in [
        (MakerSettings { valid_ms: 1000, ..settings() }, "valid_ms"),
        (MakerSettings { spread_ppm: Ppm(500_000), ..settings() }, "spread_ppm"),
        (MakerSettings { position_limits: [].into(), ..settings() }, "add EUR"),
    ] {
        assert!(settings.check().unwrap_err().contains(cause), "{cause}");
    }
    prices.configure(Some(settings()));
    let minute = Duration::from_secs(60);
    assert!(prices.feed(now, reading("2", now.wall + minute)).unwrap_err().contains("ahead"));
    assert!(prices.feed(now, reading("2", now.wall - minute)).unwrap_err().contains("old"));
}

#[test]
fn a_position_limit_counts_packets_in_flight_and_survives_a_restart() {
    let mut mesh = Mesh::lone(limited(100, 100), "1");
    let pending = mesh.convert(0, usd(), eur(), whole(60)).unwrap();
    assert_eq!(mesh.convert(0, usd(), eur(), whole(41)), Err(Refusal::PositionLimit));
    mesh.nodes[0].prices.cancel(pending);
    mesh.trade(0, usd(), eur(), whole(100)).unwrap();

    for from_checkpoint in [false, true] {
        if from_checkpoint {
            mesh.checkpoint(0);
        }
        mesh.restart(0);
        mesh.run(1000);
        assert_eq!(mesh.convert(0, usd(), eur(), whole(1)), Err(Refusal::PositionLimit));
    }
    assert!(mesh.trade(0, eur(), usd(), whole(1)).is_ok(), "the other direction shrinks the position");
}

#[test]
fn a_one_way_corridor_flows_for_as_long_as_a_treasury_works_it_off() {
    let mut mesh = Mesh::lone(limited(400, 100), "1");
    for second in 0..200 {
        mesh.trade(0, usd(), eur(), whole(100)).unwrap();
        if second % 2 == 1 {
            mesh.rebalance(0, usd(), -200);
            mesh.rebalance(0, eur(), 200);
        }
        mesh.run(1000);
    }
}

#[test]
fn capital_from_outside_never_widens_a_position_limit() {
    let mut mesh = Mesh::lone(limited(100, 100), "1");
    mesh.rebalance(0, usd(), -1_000_000);
    mesh.rebalance(0, eur(), 1_000_000);
    mesh.run(1000);
    mesh.trade(0, usd(), eur(), whole(100)).unwrap();
    mesh.restart(0);
    mesh.run(2000);
    assert_eq!(mesh.convert(0, usd(), eur(), whole(1)), Err(Refusal::PositionLimit));
}

#[test]
fn the_bound_counts_all_of_a_position_that_is_past_its_limit() {
    let mut mesh = Mesh::lone(limited(1000, 500), "1");
    mesh.trade(0, usd(), eur(), whole(900)).unwrap();
    mesh.nodes[0].prices.configure(Some(limited(100, 500)));
    mesh.run(1000);
    assert!(mesh.view(0).risk.unwrap().bound > Total::whole(2_290));
}

#[test]
fn a_seesaw_of_false_prices_costs_no_more_than_the_bound_across_restarts() {
    let mut mesh = Mesh::lone(MakerSettings { band_ppm: Ppm::WHOLE, ..limited(1000, 500) }, "1");
    let bound = mesh.view(0).risk.unwrap().bound;
    // A EUR is truly worth a USD. The trader buys it when it is quoted cheap, and sells it back when dear.
    let mut gained = Total::ZERO;
    for round in 0..100 {
        let (price, from, to) = if round % 2 == 0 { ("0.9", usd(), eur()) } else { ("1.1", eur(), usd()) };
        mesh.nodes[0].feed = Some(price);
        if round % 3 == 0 {
            mesh.restart(0);
        }
        mesh.run(1000);
        while let Ok(given) = mesh.trade(0, from, to, whole(50)) {
            gained += given.saturating_sub(whole(50));
        }
    }
    assert!(Total::ZERO < gained && gained <= bound, "gained {gained} of {bound}");
    assert_eq!(mesh.convert(0, usd(), eur(), whole(1)), Err(Refusal::LossLimit));
    assert!(mesh.nodes[0].wiring.events.contains(&PriceEvent::LossLimit));

    mesh.nodes[0].prices.adjust(Adjustment::ResetLoss);
    mesh.run(1000);
    assert!(mesh.trade(0, usd(), eur(), whole(1)).is_ok());
}

#[test]
fn what_the_shown_bids_and_asks_make_is_what_is_paid() {
    let terms =
        MakerSettings { depth: whole(4000), spread_ppm: Ppm(20_000), step_ppm: Ppm(10_000), ..settings() };
    let mut mesh = Mesh::lone(terms, "0.00775");
    let ladders = mesh.view(0).snapshots.remove(0).ladders;
    let (bids, asks) = (&ladders[0].bids, &ladders[2].asks);
    // 150,000 is worth 1,162.50: all of the first rung, and 162.50 of the second.
    let at = |rung: usize, value: f64| {
        value / 0.00775 * bids[rung].price.steps() as f64 / asks[rung].price.steps() as f64
    };
    let paid = mesh.trade(0, eur(), usd(), whole(150_000)).unwrap();
    assert_eq!(paid, amount("1113.29625"));
    assert!((at(0, 1000.0) + at(1, 162.5) - 1113.29625).abs() < 1e-6);
}

#[test]
fn swaps_in_flight_count_against_what_can_be_paid_out_after_a_repricing() {
    let mut mesh = Mesh::lone(settings(), "1");
    mesh.nodes[0].wiring.own_funds.insert(eur(), Total::whole(100));
    mesh.run(1000);
    mesh.convert(0, usd(), eur(), whole(70)).unwrap();
    mesh.run(1000);
    assert_eq!(mesh.convert(0, usd(), eur(), whole(31)), Err(Refusal::NoFunds));
    assert_eq!(mesh.trade(0, usd(), eur(), whole(30)), Ok(whole(30)));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn splitting_a_swap_never_gains(parts in prop::collection::vec(1..1_000_000u64, 2..20), step in 0..9000u32) {
        let settings = MakerSettings { depth: Amount(30_000_000), step_ppm: Ppm(step), ..settings() };
        let mut mesh = Mesh::lone(settings.clone(), "1.234567");
        let split: Total = parts.iter().filter_map(|part| mesh.trade(0, eur(), usd(), Amount(*part)).ok()).sum();
        let at_once = Mesh::lone(settings, "1.234567").trade(0, eur(), usd(), Amount(parts.iter().sum()));
        prop_assert!(split <= at_once.unwrap().total());
    }
}

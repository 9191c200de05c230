//! Bands, runways, warnings, and the demand that was turned away. Node 1 is the maker.

use tallow_engine::business::Request as Business;
use tallow_engine::demand::Lack;
use tallow_engine::treasury::TreasuryView;
use tallow_engine::{
    Address, Band, Change, Event, Limits, Minimum, Mode, Order, Output, PaymentState, Reply, Request,
};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_ledger::Movement;
use tallow_money::{Method, Total};

use crate::dealing::{MAKER, buying, deposit_euros, positions, swap};
use crate::selling::{ask, crash, total};
use crate::support::*;
use crate::swaps::*;

fn treasury(rig: &mut Rig, node: usize) -> TreasuryView {
    let Ok(Reply::Treasury(view)) = ask(rig, node, Business::Treasury) else { panic!("no treasury") };
    *view
}

/// Those since the last call, each with its key. Nobody asks the node anything meanwhile.
fn keyed_warnings(rig: &mut Rig) -> Vec<(String, String)> {
    rig.run(3 * SECOND);
    let warning = |(_, output)| match output {
        Output::Event(Event::RebalanceDue { key, action, amount, method, .. }) => {
            Some((format!("{} {amount} {method}", action.verb()), key))
        }
        Output::Event(Event::HedgeDue { key, action, amount, asset, .. }) => {
            Some((format!("{} {amount} {asset}", action.verb()), key))
        }
        _ => None,
    };
    rig.outputs.drain(..).filter_map(warning).collect()
}

fn warnings(rig: &mut Rig) -> String {
    Vec::from_iter(keyed_warnings(rig).into_iter().map(|(words, _)| words)).join(", ")
}

/// A maker that takes nothing, so that the amounts are round.
fn market(funds: u64, [euros_limit, dollars_limit]: [u64; 2]) -> Rig {
    let mut layout = market_layout();
    let settings = &mut layout.settings[MAKER];
    let maker = settings.maker.as_mut().unwrap();
    [settings.fee_ppm, maker.spread_ppm, maker.step_ppm, maker.lean_ppm] = Default::default();
    let limits = [(euros(), euros_limit), (Rig::method(), dollars_limit)];
    maker.position_limits = limits.map(|(method, limit)| (method.asset(), Total::whole(limit))).into();
    // An account that cannot fill its holds would ration them.
    for (peer, hold) in [(0, Total::whole(10)), (2, Total::whole(funds / 5))] {
        let lanes = &mut settings.peers.get_mut(&Process::Node(peer).name()).unwrap().lanes;
        lanes.insert(euros(), Limits { cap: hold, ..Limits::for_hold(hold) });
    }
    layout.funds = Total::whole(funds);
    let mut rig = layout.start(1);
    // That backs each one's customer, so its other dollars are its own.
    for node in [0, MAKER] {
        let (account, asset) = (Rig::endpoint(Process::Node(node)).key, Rig::method().asset());
        rig.operate(Movement::Deposit { account, asset, amount: Rig::FUNDS });
    }
    rig
}

fn withdraw(rig: &mut Rig, method: Method, amount: u64) {
    let (key, amount) = ("out".into(), Total::whole(amount));
    ask(rig, MAKER, Business::WithdrawCapital { key, method, amount, to: None, memo: None }).unwrap();
}

fn band(min: u64, max: u64, notice_s: u32) -> Band {
    Band { min: Total::whole(min), max: Some(Total::whole(max)), notice_s }
}

fn banded(notice_s: u32) -> Rig {
    let mut rig = market(3_000, [10_000; 2]);
    rig.ask(MAKER, Request::Change(Change::Band(euros(), Some(band(2_400, 3_600, notice_s))))).unwrap();
    rig
}

#[test]
fn a_warning_is_given_once_repeated_as_it_was_after_a_crash_and_renewed_only_after_its_move() {
    let mut rig = banded(0);
    swap(&mut rig, "1", 400);
    assert_eq!(warnings(&mut rig), "");
    swap(&mut rig, "1", 300);
    let first = keyed_warnings(&mut rig);
    assert_eq!(first[0].0, "deposit 700.00 EUR@hub");

    swap(&mut rig, "1", 100);
    assert_eq!(warnings(&mut rig), "");
    assert!(
        status(&mut rig, MAKER).moves_due[0]
            .starts_with("deposit 800.00 EUR@hub: the funds there are 2200.00")
    );
    crash(&mut rig, MAKER, 0);
    assert_eq!(keyed_warnings(&mut rig), first);

    deposit_euros(&mut rig, Total::whole(50));
    assert_eq!(warnings(&mut rig), "");
    [400, 250].into_iter().for_each(|dollars| swap(&mut rig, "1", dollars));
    deposit_euros(&mut rig, Total::whole(650));
    let second = keyed_warnings(&mut rig);
    assert!(second[0].0 == "deposit 750.00 EUR@hub" && second[0].1 != first[0].1, "{second:?}");
    deposit_euros(&mut rig, Total::whole(1_500));
    assert_eq!(warnings(&mut rig), "withdraw 750.00 EUR@hub");
    withdraw(&mut rig, euros(), 750);
    assert_eq!((warnings(&mut rig), status(&mut rig, MAKER).moves_due), Default::default());
}

#[test]
fn a_warning_ends_with_the_band_that_gave_it() {
    let mut rig = banded(0);
    [400, 300].into_iter().for_each(|dollars| swap(&mut rig, "1", dollars));
    for (band, due) in [
        (Some(band(2_400, 3_600, 0)), 1),
        (Some(band(2_000, 4_000, 0)), 0),
        (Some(band(2_400, 3_600, 0)), 1),
        (None, 0),
    ] {
        rig.ask(MAKER, Request::Change(Change::Band(euros(), band))).unwrap();
        assert_eq!(status(&mut rig, MAKER).moves_due.len(), due, "{band:?}");
    }
}

#[test]
fn funds_that_hover_at_an_edge_or_whose_peers_and_hub_go_down_ask_for_one_move() {
    let mut rig = banded(0);
    [400, 195].into_iter().for_each(|dollars| swap(&mut rig, "1", dollars));
    for _ in 0..3 {
        swap(&mut rig, "1", 10);
        (0..2).for_each(|_| price_the_euro(&mut rig, "1"));
        let back = Order { from: euros(), minimum: Minimum::Amount(total("9")), ..rig.order(0, units(10)) };
        assert_eq!(pay(&mut rig, 2, back).state, PaymentState::Complete);
        rig.run(2 * SECOND);
    }
    for process in [Process::Node(2), Process::Hub(0)] {
        rig.kill(process, Disk::Kept);
        rig.run(30 * SECOND);
        rig.heal(process);
    }
    assert_eq!(warnings(&mut rig), "deposit 605.00 EUR@hub");
}

#[test]
fn the_runway_follows_business_alone_and_a_short_one_warns_before_the_band_is_left() {
    let mut rig = banded(86_400);
    for _ in 0..4 {
        assert_eq!(warnings(&mut rig), "");
        rig.run(146 * SECOND);
        swap(&mut rig, "1", 100);
    }
    assert_eq!(warnings(&mut rig), "deposit 400.00 EUR@hub");
    deposit_euros(&mut rig, Total::whole(400));
    // 400 in ten minutes, of 3,000 and of a limit of 10,000.
    let view = treasury(&mut rig, MAKER);
    let runways = [view.methods[0].runway_s.unwrap(), view.positions[0].runway_s.unwrap()];
    assert!((4_400..4_800).contains(&runways[0]) && (14_700..16_000).contains(&runways[1]), "{view:?}");
    assert_eq!(view.methods[1].runway_s, None);
}

#[test]
fn a_senders_funds_fall_with_its_customers_payments_and_do_not_rise_with_its_credits() {
    let mut rig = Rig::line(2).start(1);
    let before = treasury(&mut rig, 0).methods[0].funds;
    let band = Band { min: before - Total::whole(300), max: Some(before + Total::whole(300)), notice_s: 0 };
    rig.ask(0, Request::Change(Change::Band(Rig::method(), Some(band)))).unwrap();
    let (key, method, amount) = ("cash".into(), Rig::method(), Total::whole(5_000));
    rig.ask(0, Request::Credit { account: customer(), key, method, amount }).unwrap();
    rig.pay(0, 1, units(400));
    assert_eq!(warnings(&mut rig), "deposit 400.00 USD@hub");
    assert_eq!(treasury(&mut rig, 0).methods[0].per_day, -Total::whole(400 * 24 * 60));
}

#[test]
fn a_maker_without_a_band_is_warned_of_whatever_would_stop_it_first() {
    for (funds, limits, warning) in [
        (9_000, [1_000, 9_000], "buy 800.00 EUR"),
        (9_000, [9_000, 1_000], "buy 800.00 EUR"),
        (1_050, [9_000, 9_000], "deposit 800.00 EUR@hub"),
    ] {
        let mut rig = market(funds, limits);
        (0..7).for_each(|_| swap(&mut rig, "1", 100));
        assert_eq!(warnings(&mut rig), "");
        swap(&mut rig, "1", 100);
        assert_eq!(warnings(&mut rig), warning);
        if limits[0] == 1_000 {
            ask(&mut rig, MAKER, Business::Hedge(buying("cover", Total::whole(800), "1"))).unwrap();
        } else {
            deposit_euros(&mut rig, Total::whole(800));
        }
        // The euros are back, and the dollars that they brought are still there.
        let next = if limits[1] == 1_000 { "withdraw 800.00 USD@hub" } else { "" };
        assert_eq!(warnings(&mut rig), next);
        assert_eq!(status(&mut rig, MAKER).moves_due.is_empty(), next.is_empty());
    }
}

#[test]
fn a_hedge_is_paid_for_by_the_unit_that_was_withdrawn_before_it() {
    let mut rig = market(9_000, [1_000, 500]);
    (0..4).for_each(|_| swap(&mut rig, "1", 100));
    withdraw(&mut rig, Rig::method(), 400);
    rig.run(2 * SECOND);
    (0..4).for_each(|_| swap(&mut rig, "1", 100));
    assert_eq!(positions(&mut rig), [-800.0, 400.0]);
    // The second is bought before it is needed, with dollars that have yet to come.
    for (key, amount, after) in [("cover", 800, [0.0, 0.0]), ("ahead", 100, [100.0, -100.0])] {
        ask(&mut rig, MAKER, Business::Hedge(buying(key, Total::whole(amount), "1"))).unwrap();
        assert_eq!(positions(&mut rig), after);
    }
}

#[test]
fn a_hedge_and_a_deposit_that_are_due_together_cover_the_position_once_in_either_order() {
    for deposits_first in [false, true] {
        let mut rig = market(3_000, [1_000; 2]);
        rig.ask(MAKER, Request::Change(Change::Band(euros(), Some(band(2_250, 3_350, 0))))).unwrap();
        (0..8).for_each(|_| swap(&mut rig, "1", 100));
        let due = keyed_warnings(&mut rig);
        assert_eq!([&due[0].0, &due[1].0], ["buy 800.00 EUR", "deposit 600.00 EUR@hub"]);
        for deposits in [deposits_first, !deposits_first] {
            if deposits {
                deposit_euros(&mut rig, Total::whole(600));
            } else {
                ask(&mut rig, MAKER, Business::Hedge(buying(&due[0].1, Total::whole(800), "1"))).unwrap();
            }
            crash(&mut rig, MAKER, 0);
        }
        assert_eq!(positions(&mut rig), [0.0, 0.0], "{deposits_first}");
        // Only the hedge's last 200 are still to come.
        (0..3).for_each(|_| swap(&mut rig, "1", 100));
        deposit_euros(&mut rig, Total::whole(300));
        assert_eq!(positions(&mut rig), [-200.0, 300.0], "{deposits_first}");
    }
}

#[test]
fn a_withdrawal_that_waits_for_a_peer_is_not_asked_for_again() {
    let mut rig = market(9_000, [9_000, 1_000]);
    (0..8).for_each(|_| swap(&mut rig, "1", 100));
    deposit_euros(&mut rig, Total::whole(800));
    assert!(warnings(&mut rig).ends_with("withdraw 800.00 USD@hub"));
    rig.kill(Process::Node(0), Disk::Kept);
    rig.run(10 * SECOND);
    let all = treasury(&mut rig, MAKER).methods[1].funds.0 / Total::whole(1).0;
    withdraw(&mut rig, Rig::method(), all as u64 - 50);
    assert_eq!((warnings(&mut rig), positions(&mut rig)), (String::new(), [0.0, 800.0]));
}

#[test]
fn demand_that_was_turned_away_is_listed_by_what_it_lacked() {
    let mut rig = market(9_000, [150, 150]);
    price_the_euro(&mut rig, "1");
    // The maker refuses one of these, since the snapshot shows room for each.
    let orders = [(); 2].map(|()| in_euros(&mut rig, 2, units(100)));
    for ticket in orders.map(|order| rig.begin(0, order)) {
        rig.payment(ticket);
    }
    for _ in 0..2 {
        assert_eq!(code(&rig.pay(0, 2, units(600))), "F08");
    }
    rig.run(60 * SECOND);
    let to = Address { method: "KES@hub".parse().unwrap(), ..Rig::address(2) };
    rig.ask(0, Request::Quote { from: Rig::method(), to, amount: total("7"), mode: Mode::Whole })
        .unwrap_err();

    let mut of = |node, lack| {
        let all = treasury(&mut rig, node).turned_away;
        let it =
            all.iter().find(|it| it.obstacle.lack == lack).unwrap_or_else(|| panic!("no {lack:?}: {all:?}"));
        (it.refusals.count, it.refusals.amount.to_string(), it.refusals.largest.to_string())
    };
    assert_eq!(of(0, Lack::MakerRoom), (1, "100.00".into(), "100.00".into()));
    assert_eq!(of(0, Lack::RouteRoom), (2, "1200.00".into(), "600.00".into()));
    assert_eq!(of(0, Lack::Lane), (1, "7.00".into(), "7.00".into()));
    assert_eq!(of(MAKER, Lack::PositionLimit).2, "100.00");
}

#[test]
fn a_relay_names_the_limit_of_its_own_lane() {
    let mut layout = Rig::line(3);
    limits(&mut layout, 1, 2).cap = Total::whole(120);
    let mut rig = layout.start(1);
    let orders = [(); 4].map(|()| rig.order(2, units(100)));
    for ticket in orders.map(|order| rig.begin(0, order)) {
        rig.payment(ticket);
    }
    let first = treasury(&mut rig, 1).turned_away.remove(0);
    assert_eq!(first.remedy, "a higher cap on the lane with node2");
}

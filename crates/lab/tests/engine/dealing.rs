//! A maker's trades, hedges and profit. Node 1 is the maker.

use tallow_engine::business::{Profit, Request as Business};
use tallow_engine::prices::{HedgeSide, NewHedge, Trade};
use tallow_engine::{Address, Minimum, Mode, Order, PaymentState, Refusal, Reply, Request};
use tallow_lab::plan::{Condition, Process};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_ledger::Movement;
use tallow_money::{Ppm, Signed, Total};
use tallow_wire::WallTime;

use crate::income::{EVER, income};
use crate::selling::{ask, assert_failed, crash};
use crate::support::*;
use crate::swaps::*;

pub const MAKER: usize = 1;

pub fn swap(rig: &mut Rig, price: &str, dollars: u32) {
    price_the_euro(rig, price);
    let order = in_euros(rig, 2, units(dollars));
    let payment = pay(rig, 0, order);
    assert_eq!((payment.state, payment.failure), (PaymentState::Complete, None));
}

pub fn deposit_euros(rig: &mut Rig, amount: Total) {
    let (account, asset) = (Rig::endpoint(Process::Node(MAKER)).key, euros().asset());
    rig.operate(Movement::Deposit { account, asset, amount });
    rig.run(2 * SECOND);
}

fn trades(rig: &mut Rig, [since, until]: [WallTime; 2]) -> Vec<Trade> {
    let Ok(Reply::LastTrade(last)) = ask(rig, MAKER, Business::ListTrades) else { panic!("no trades") };
    rig.mesh.trades(MAKER, (0, last), since..until).unwrap()
}

/// The spread, the revaluation, the hedging, the other income and the profit, to the cent.
fn profit(rig: &mut Rig, [since, until]: [WallTime; 2], unit: &str) -> [f64; 5] {
    let request = Business::Profit { since, until, unit: unit.parse().ok() };
    let Ok(Reply::Profit(it)) = ask(rig, MAKER, request) else { panic!("no profit") };
    let Profit { spread, revaluation, hedging, other_income, profit, .. } = *it;
    [spread, revaluation, hedging, other_income, profit].map(cents)
}

fn cents(amount: Signed) -> f64 {
    (amount.0 as f64 / 1e7).round() / 100.0
}

/// In euros and in dollars.
pub fn positions(rig: &mut Rig) -> [f64; 2] {
    let Ok(Reply::Prices(view)) = rig.ask(MAKER, Request::Prices) else { panic!("no prices") };
    let held = view.risk.unwrap().positions;
    [0, 1].map(|index| cents(Signed::from(held[index].long) - held[index].short))
}

pub fn buying(key: &str, amount: Total, price: &str) -> NewHedge {
    let (key, asset, price) = (key.into(), euros().asset(), price.parse().unwrap());
    NewHedge { key, side: HedgeSide::Buy, amount, asset, price, against: None, settled: false, force: false }
}

#[test]
fn the_swaps_of_a_second_are_one_trade_which_is_listed_unasked() {
    let mut rig = market_layout().start(1);
    swap(&mut rig, "1", 1);
    rig.run(SECOND * (1050 - rig.mesh.wall(Process::Node(MAKER)).0 % 1000) as u32 / 1000);
    for _ in 0..50 {
        let order = in_euros(&mut rig, 2, units(1));
        rig.begin(0, order);
    }
    rig.run(SECOND);
    let listed = rig.mesh.trades(MAKER, (0, 2), EVER[0]..EVER[1]).unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.swaps)), [1, 50]);
}

#[test]
fn each_periods_trades_add_up_to_its_income_across_an_outage_and_a_clock_that_goes_back() {
    let (mut rig, maker) = (market_layout().start(1), Process::Node(MAKER));
    swap(&mut rig, "1.25", 100);
    rig.kill(maker, Disk::Kept);
    rig.run(SECOND * 16 * 60);
    rig.heal(maker);
    rig.run(SECOND * 40);
    let border = WallTime(rig.mesh.wall(maker).0 / 900_000 * 900_000);
    swap(&mut rig, "1.25", 200);
    rig.mesh.set_condition(maker, Condition { skew_ms: -3_600_000, ..Condition::default() });
    price_the_euro(&mut rig, "1.25");
    let order = in_euros(&mut rig, MAKER, units(300));
    assert_eq!(pay(&mut rig, MAKER, order).state, PaymentState::Complete);
    rig.heal(maker);

    for (period, bought) in [([EVER[0], border], "99.99"), ([border, EVER[1]], "499.98")] {
        let trades = trades(&mut rig, period);
        let sum = |of: fn(&Trade) -> Total| Signed::from(trades.iter().map(of).sum::<Total>());
        let [dollars, euros] = [Rig::method(), euros()].map(|method| income(&mut rig, MAKER, period, method));
        assert_eq!([sum(|it| it.bought), dollars.bought], [bought.parse().unwrap(); 2]);
        assert_eq!([sum(|it| it.sold), sum(|it| it.spread)], [euros.sold, euros.spread]);
    }
}

#[test]
fn profit_is_split_by_cause_and_by_period_in_any_traded_unit() {
    let mut rig = market_layout().start(1);
    swap(&mut rig, "1.25", 400);
    assert_eq!(profit(&mut rig, EVER, "USD"), [0.4, 0.0, 0.0, 0.04, 0.44]);
    assert_eq!(profit(&mut rig, EVER, "EUR"), [0.32, 0.0, 0.0, 0.03, 0.35]);
    rig.run(SECOND * 15 * 60);
    let border = rig.mesh.wall(Process::Node(MAKER));

    // It is short of 319.65 euros, which rise by a cent, and it buys 300 for a cent more.
    price_the_euro(&mut rig, "1.26");
    ask(&mut rig, MAKER, Business::Hedge(buying("cover", Total::whole(300), "1.27"))).unwrap();
    for _ in 0..2 {
        assert_eq!(profit(&mut rig, [EVER[0], border], "USD"), [0.4, 0.0, 0.0, 0.04, 0.44]);
        assert_eq!(profit(&mut rig, [border, EVER[1]], "USD"), [0.0, -3.2, -3.0, 0.0, -6.2]);
        crash(&mut rig, MAKER, 0);
        price_the_euro(&mut rig, "1.26");
    }
    let Ok(Reply::Prices(view)) = rig.ask(MAKER, Request::Prices) else { panic!("no prices") };
    assert_eq!(cents(view.risk.unwrap().loss.into()), 6.2);
}

#[test]
fn a_hedge_moves_the_positions_once_whether_its_money_comes_before_or_after() {
    let mut rig = market_layout().start(1);
    swap(&mut rig, "1", 400);
    assert_eq!(positions(&mut rig), [-399.56, 399.96]);
    for _ in 0..2 {
        ask(&mut rig, MAKER, Business::Hedge(buying("first", Total::whole(100), "1.01"))).unwrap();
        crash(&mut rig, MAKER, 0);
        assert_eq!(positions(&mut rig), [-299.56, 298.96]);
    }
    deposit_euros(&mut rig, Total::whole(100));
    assert_eq!(positions(&mut rig), [-299.56, 298.96]);

    deposit_euros(&mut rig, Total::whole(50));
    let late = NewHedge { settled: true, ..buying("second", Total::whole(50), "1.02") };
    ask(&mut rig, MAKER, Business::Hedge(late)).unwrap();
    assert_eq!((positions(&mut rig), profit(&mut rig, EVER, "USD")[2]), ([-249.56, 298.96], -2.0));
}

#[test]
fn a_hedge_that_is_likely_a_slip_is_refused_by_name() {
    let mut rig = market_layout().start(1);
    swap(&mut rig, "1.25", 100);
    let (good, before) = (buying("key", Total::whole(10), "1.25"), positions(&mut rig));
    for (new, cause) in [
        (buying("key", Total::whole(10), "0.8"), "worth about 1.25 USD"),
        (buying("key", Total::whole(20_000), "1.25"), "past its limit"),
        (buying("key", Total::ZERO, "1.25"), "above zero"),
        (NewHedge { amount: Total::MAX, force: true, ..good.clone() }, "at most"),
        (NewHedge { against: "KES".parse().ok(), ..good.clone() }, "does not trade KES"),
        (NewHedge { against: Some(good.asset), ..good.clone() }, "against itself"),
    ] {
        let refusal = ask(&mut rig, MAKER, Business::Hedge(new)).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(positions(&mut rig), before);
    ask(&mut rig, MAKER, Business::Hedge(good.clone())).unwrap();
    let other = ask(&mut rig, MAKER, Business::Hedge(NewHedge { side: HedgeSide::Sell, ..good }));
    assert!(matches!(other, Err(Refusal::KeyReused(_))));
}

#[test]
fn a_payment_in_pieces_foresees_the_lean_that_it_causes() {
    let mut layout = market_layout();
    // So that it takes several repricings.
    let terms = layout.settings[MAKER].maker.as_mut().unwrap();
    (terms.depth, terms.step_ppm) = (units(1_000), Ppm(0));
    let mut rig = layout.start(1);
    let send = |rig: &mut Rig, minimum| {
        let order = Order { mode: Mode::Auto, timeout_s: 30, minimum, ..in_euros(rig, 2, units(6_000)) };
        let ticket = rig.begin(0, order);
        while rig.reply(ticket).is_none() {
            price_the_euro(rig, "1");
        }
        rig.payment(ticket)
    };
    price_the_euro(&mut rig, "1");
    for at_first_price in [Minimum::Slippage(Ppm(0)), Minimum::Amount(Total::whole(5_993))] {
        assert_failed(&send(&mut rig, at_first_price), "would lean");
    }
    let to = Address { method: euros(), ..Rig::address(2) };
    let request = Request::Quote { from: Rig::method(), to, amount: Total::whole(6_000), mode: Mode::Auto };
    let Ok(Reply::Quote(quote)) = rig.ask(0, request) else { panic!("no quote") };
    assert!(quote.delivered > Total::whole(5_987), "{quote:?}");
    assert_eq!(send(&mut rig, Minimum::Amount(quote.delivered)).state, PaymentState::Complete);
}

//! What arrives for a screened account is its own only once it is released, and goes back at most once.

use tallow_engine::business::{self, Id, InvoiceState, Review, ReviewState, WayBack};
use tallow_engine::frame::Frame;
use tallow_engine::prices::Adjustment;
use tallow_engine::{
    Account, Address, Change, Doubt, Minimum, Mode, Order, Payment, PaymentState, PayoutState, Refusal,
    Reply, Request,
};
use tallow_lab::plan::{Condition, Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Total;

use crate::selling::{
    ask, assert_failed, charge, crash, held, look_up, open_invoice, order_for, refund, till,
};
use crate::support::*;
use crate::swaps::{in_euros, market_layout, price_the_euro, price_the_euro_at};

pub fn screen(rig: &mut Rig, node: usize) {
    ask(rig, node, business::Request::Screen { account: customer(), screened: true }).unwrap();
}

pub fn open_reviews(rig: &mut Rig, node: usize) -> Vec<Review> {
    let answer = ask(rig, node, business::Request::Reviews { after: None, limit: 100 });
    let Ok(Reply::Reviews(reviews)) = answer else { panic!("{answer:?}") };
    reviews
}

pub fn release(id: Id) -> Request {
    business::Request::Release { account: customer(), id, amount: None }.into()
}

fn send_back(id: Id, to: Option<Address>) -> Request {
    business::Request::Return {
        account: customer(),
        id,
        amount: None,
        way: WayBack { to, minimum: None },
        wait: SECOND * 60,
    }
    .into()
}

fn refundable(rig: &mut Rig, to: usize, amount: u32) -> Order {
    Order { refundable: true, mode: Mode::Auto, ..rig.order(to, units(amount)) }
}

#[test]
fn what_is_held_is_released_or_returned_once_whoever_crashes() {
    for victim in 0..2 {
        let (mut rig, mut released) = (Rig::line(2).start(victim as u64), 0);
        screen(&mut rig, 1);
        for moment in 0..30 {
            // Every third goes in pieces, there and back.
            let amount = if moment % 3 == 0 { 2_500 } else { 20 };
            let order = refundable(&mut rig, 1, amount);
            rig.begin(0, order.clone());
            crash(&mut rig, victim, moment);
            let id = pay(&mut rig, 0, order).id.unwrap();
            let [review] = &open_reviews(&mut rig, 1)[..] else { panic!("at moment {moment}") };
            assert_eq!((review.id, review.amount, gain(&mut rig, 1)), (id, units(amount).total(), released));

            let [decision, opposite] = if moment % 2 == 0 {
                [release(id), send_back(id, None)]
            } else {
                [send_back(id, None), release(id)]
            };
            rig.send(1, decision.clone());
            crash(&mut rig, victim, moment);
            for _ in 0..2 {
                rig.ask(1, decision.clone()).unwrap();
            }
            assert!(matches!(rig.ask(1, opposite), Err(Refusal::Invalid(_))));
            released += if moment % 2 == 0 { i128::from(units(amount).0) } else { 0 };
            assert_eq!((gain(&mut rig, 0), gain(&mut rig, 1)), (-released, released), "at moment {moment}");
            assert_eq!(open_reviews(&mut rig, 1), []);
            rig.run(SECOND * 2);
        }
    }
}

#[test]
fn a_decision_on_another_amount_is_refused() {
    let mut rig = Rig::line(2).start(1);
    screen(&mut rig, 1);
    let order = refundable(&mut rig, 1, 20);
    let (account, id) = (customer(), pay(&mut rig, 0, order).id.unwrap());
    let amount = Some(Total::whole(19));
    let back = business::Request::Return { account, id, amount, way: WayBack::default(), wait: SECOND };
    for stale in [business::Request::Release { account, id, amount }, back] {
        assert!(matches!(ask(&mut rig, 1, stale), Err(Refusal::Invalid(_))));
    }
    assert_eq!((open_reviews(&mut rig, 1)[0].state, gain(&mut rig, 1)), (ReviewState::Held, 0));
    ask(&mut rig, 1, business::Request::Release { account, id, amount: Some(Total::whole(20)) }).unwrap();
    assert_eq!(open_reviews(&mut rig, 1), []);
}

#[test]
fn the_account_can_neither_spend_nor_refund_what_is_held() {
    let mut rig = Rig::line(2).start(1);
    screen(&mut rig, 1);
    let order = refundable(&mut rig, 1, 20);
    let id = pay(&mut rig, 0, order).id.unwrap();
    assert!(matches!(rig.ask(1, refund(id)), Err(Refusal::NotFound(_))));
    let order = Order { amount: Rig::FUNDS + Total(1), ..rig.order(0, units(1)) };
    assert!(matches!(rig.ask(1, Request::Pay { order, wait: SECOND }), Err(Refusal::Insufficient { .. })));
    let others = business::Request::Release { account: till(), id, amount: None };
    assert!(matches!(ask(&mut rig, 1, others), Err(Refusal::NotFound(_))));

    // What it pays itself is not held, and the end of screening releases nothing.
    assert_eq!(rig.pay(1, 1, units(5)).state, PaymentState::Complete);
    ask(&mut rig, 1, business::Request::Screen { account: customer(), screened: false }).unwrap();
    assert_eq!((open_reviews(&mut rig, 1).len(), gain(&mut rig, 1)), (1, 0));
    rig.ask(1, release(id)).unwrap();
    let ticket = rig.send(1, refund(id));
    assert_eq!(rig.payment(ticket).delivered, Total::whole(20));
}

#[test]
fn a_return_passes_a_freeze_pays_no_fee_and_can_be_sent_elsewhere() {
    let mut rig = Rig::line(2).start(1);
    charge(&mut rig, 2);
    screen(&mut rig, 0);
    ask(&mut rig, 0, business::Request::Freeze { account: customer(), frozen: true }).unwrap();
    let id = rig.pay(1, 0, units(20)).id.unwrap();
    assert!(
        matches!(rig.ask(0, send_back(id, None)), Err(Refusal::Invalid(it)) if it.contains("no return address"))
    );

    let ticket = rig.send(0, send_back(id, Some(Address { account: till(), ..Rig::address(1) })));
    assert_failed(&rig.payment(ticket), "no such account");
    assert_eq!(open_reviews(&mut rig, 0)[0].state, ReviewState::Returning);
    rig.ask(0, Request::Change(Change::Account(customer(), None))).unwrap();
    let ticket = rig.send(0, send_back(id, Some(Rig::address(1))));
    assert_eq!(rig.payment(ticket).delivered, Total::whole(20));
    rig.ask(0, Request::Reopen(customer(), Account::new(Rig::method(), "again"))).unwrap();
    assert_eq!((gain(&mut rig, 0), gain(&mut rig, 1), open_reviews(&mut rig, 0)), (0, 0, Vec::new()));
}

#[test]
fn an_invoice_is_paid_when_its_money_is_released_and_open_again_when_that_is_returned() {
    let mut rig = Rig::line(2).start(1);
    screen(&mut rig, 1);
    let invoice = open_invoice(&mut rig, 1, "a", Rig::method(), Total::whole(20));
    for end in [InvoiceState::Open, InvoiceState::Paid] {
        let order = order_for(&mut rig, &invoice, 50);
        let id = pay(&mut rig, 0, order).id.unwrap();
        assert_eq!(look_up(&mut rig, 1, invoice.id).state, InvoiceState::Processing);
        let again = order_for(&mut rig, &invoice, 50);
        assert_failed(&pay(&mut rig, 0, again), "already been paid");
        rig.ask(1, if end == InvoiceState::Paid { release(id) } else { send_back(id, None) }).unwrap();
        assert_eq!(look_up(&mut rig, 1, invoice.id).state, end);
    }
    assert_eq!(gain(&mut rig, 1), i128::from(units(20).0));
}

#[test]
fn a_void_invoice_takes_nothing_and_a_paid_one_cannot_be_voided() {
    let mut rig = Rig::line(2).start(1);
    let [void, paid] = ["a", "b"].map(|key| open_invoice(&mut rig, 1, key, Rig::method(), Total::whole(20)));
    let try_to_void =
        |rig: &mut Rig, account, id| ask(rig, 1, business::Request::VoidInvoice { account, id });
    assert!(matches!(try_to_void(&mut rig, till(), void.id), Err(Refusal::NotFound(_))));
    for moment in 0..2 {
        try_to_void(&mut rig, customer(), void.id).unwrap();
        crash(&mut rig, 1, moment);
    }
    let order = order_for(&mut rig, &void, 50);
    assert_failed(&pay(&mut rig, 0, order), "voided");
    let order = order_for(&mut rig, &paid, 50);
    pay(&mut rig, 0, order);
    assert!(matches!(try_to_void(&mut rig, customer(), paid.id), Err(Refusal::Invalid(_))));
}

#[test]
fn a_return_can_be_tried_any_number_of_times() {
    let mut rig = Rig::line(2).start(1);
    screen(&mut rig, 1);
    let id = rig.pay(0, 1, units(20)).id.unwrap();
    for _ in 0..120 {
        let ticket = rig.send(1, send_back(id, Some(Address { account: till(), ..Rig::address(0) })));
        assert_failed(&rig.payment(ticket), "no such account");
    }
    for _ in 0..2 {
        let ticket = rig.send(1, send_back(id, Some(Rig::address(0))));
        assert_eq!(rig.payment(ticket).delivered, Total::whole(20));
    }
    assert_eq!((gain(&mut rig, 0), open_reviews(&mut rig, 1)), (0, Vec::new()));
}

#[test]
fn a_review_that_a_fast_clock_dated_is_not_arriving_until_that_date() {
    let mut rig = Rig::line(2).start(1);
    screen(&mut rig, 1);
    rig.mesh.set_condition(Process::Node(1), Condition { skew_ms: 86_400_000, ..Condition::default() });
    let order = refundable(&mut rig, 1, 4_000);
    rig.begin(0, order);
    rig.run_until(|rig| !open_reviews(rig, 1).is_empty());
    rig.kill(Process::Node(0), Disk::Kept);
    let id = open_reviews(&mut rig, 1)[0].id;
    assert!(matches!(rig.ask(1, release(id)), Err(Refusal::Busy(_))));
    rig.heal(Process::Node(1));
    rig.run(SECOND * 60);
    rig.ask(1, release(id)).unwrap();
}

#[test]
fn a_return_that_is_refused_has_decided_nothing() {
    let mut rig = Rig::line(2).start(1);
    screen(&mut rig, 1);
    let id = rig.pay(0, 1, units(20)).id.unwrap();
    rig.ask(1, Request::Drain).unwrap();
    assert!(matches!(rig.ask(1, send_back(id, Some(Rig::address(0)))), Err(Refusal::Busy(_))));
    assert_eq!(open_reviews(&mut rig, 1)[0].state, ReviewState::Held);
}

#[test]
fn an_abandoned_return_is_over_if_it_is_charged_and_can_be_made_again_if_it_is_written_off() {
    for doubt in [Doubt::Charge, Doubt::WriteOff] {
        let mut rig = Rig::line(2).start(1);
        screen(&mut rig, 1);
        let id = rig.pay(0, 1, units(20)).id.unwrap();
        pause(&mut rig, 0);
        let ticket = rig.send(1, send_back(id, Some(Rig::address(0))));
        let Order { account, key, .. } = rig.payment(ticket).order;
        rig.ask(1, Request::Abandon { account, key, doubt }).unwrap();
        assert_eq!(open_reviews(&mut rig, 1).len(), usize::from(doubt == Doubt::WriteOff));
        for to in [None, Some(Rig::address(0))] {
            let repeat = rig.send(1, send_back(id, to));
            assert_eq!(rig.payment(repeat).state, PaymentState::Abandoned);
        }

        rig.ask(1, Request::Change(Change::Account(till(), Some(Account::new(Rig::method(), "till")))))
            .unwrap();
        let elsewhere = rig.ask(1, send_back(id, Some(Address { account: till(), ..Rig::address(1) })));
        assert_eq!(elsewhere.is_ok(), doubt == Doubt::WriteOff, "{elsewhere:?}");
        let expected = Total::whole(if doubt == Doubt::WriteOff { 20 } else { 0 });
        assert_eq!(
            (held(&mut rig, 1, till(), Rig::method()), open_reviews(&mut rig, 1)),
            (expected, Vec::new())
        );
    }
}

/// Node 0 pays 7 through the hub to this account of node 1.
fn pay_out_to(rig: &mut Rig, name: &str) -> PayoutState {
    let (account, method, amount) = (customer(), Rig::method(), Total::whole(7));
    let (to, memo) = (Some(Rig::endpoint(Process::Node(1)).key), Some(name.parse().unwrap()));
    match rig.ask(0, Request::Payout { account, key: "rent".into(), method, amount, to, memo }) {
        Ok(Reply::Payout(view)) => view.payout.state,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_deposit_is_returning_until_the_hub_has_paid_it_back() {
    let mut rig = Rig::line(2).start(1);
    screen(&mut rig, 1);
    pay_out_to(&mut rig, customer().as_str());
    rig.run(SECOND * 2);
    rig.kill(Process::Hub(0), Disk::Kept);
    let id = open_reviews(&mut rig, 1)[0].id;
    rig.ask(1, send_back(id, None)).unwrap();
    crash(&mut rig, 1, 0);
    assert_eq!(open_reviews(&mut rig, 1)[0].state, ReviewState::Returning);
    rig.heal(Process::Hub(0));
    rig.run(SECOND * 10);
    assert_eq!((open_reviews(&mut rig, 1), gain(&mut rig, 0), gain(&mut rig, 1)), (vec![], 0, 0));
}

#[test]
fn a_payout_that_comes_back_to_a_closed_or_full_account_is_held_until_there_is_room() {
    for is_closed in [false, true] {
        let layout = Rig::line(2);
        let account = Account::clone(&layout.settings[0].accounts[&customer()]);
        let mut rig = layout.start(1);
        let set = |rig: &mut Rig, to| rig.ask(0, Request::Change(Change::Account(customer(), to))).unwrap();
        rig.kill(Process::Node(1), Disk::Kept);
        pay_out_to(&mut rig, "nobody");
        rig.run(SECOND * 2);
        let ceiling = Some(rig.balance(0));
        set(&mut rig, (!is_closed).then(|| Account { ceiling, ..account.clone() }));
        rig.heal(Process::Node(1));
        rig.run(SECOND * 5);
        let [review] = &open_reviews(&mut rig, 0)[..] else { panic!("it was not held") };
        assert!(rig.ask(0, release(review.id)).is_err() && rig.ask(0, send_back(review.id, None)).is_err());
        assert_eq!(gain(&mut rig, 0), -i128::from(units(7).0));

        let again = if is_closed {
            Request::Reopen(customer(), account)
        } else {
            Request::Change(Change::Account(customer(), Some(account)))
        };
        rig.ask(0, again).unwrap();
        rig.ask(0, release(review.id)).unwrap();
        assert!(matches!(pay_out_to(&mut rig, "nobody"), PayoutState::Returned(_)));
        assert_eq!(gain(&mut rig, 0), 0);
    }
}

#[test]
fn a_refund_that_is_refused_has_not_fixed_its_amount() {
    let mut rig = Rig::line(2).start(1);
    let order = Order { timeout_s: 600, ..refundable(&mut rig, 1, 4_000) };
    let paying = rig.begin(0, order.clone());
    rig.run_until(|rig| gain(rig, 1) > 0);
    let lookup = rig.send(0, Request::Payment { account: customer(), key: order.key });
    let id = rig.payment(lookup).id.unwrap();
    pause(&mut rig, 0);
    rig.run(SECOND * 61);
    assert!(gain(&mut rig, 1) < i128::from(units(4_000).0));
    ask(&mut rig, 1, business::Request::Freeze { account: customer(), frozen: true }).unwrap();
    assert!(matches!(rig.ask(1, refund(id)), Err(Refusal::Frozen(_))));

    ask(&mut rig, 1, business::Request::Freeze { account: customer(), frozen: false }).unwrap();
    rig.heal(Process::Node(0));
    assert_eq!(rig.payment(paying).delivered, Total::whole(4_000));
    rig.run(SECOND);
    let refunding = rig.send(1, refund(id));
    assert_eq!(rig.payment(refunding).delivered, Total::whole(4_000));
}

/// Of 100 dollars, at any price.
fn own_swap(rig: &mut Rig) -> Order {
    Order { minimum: Minimum::Amount(Total::whole(1)), ..in_euros(rig, 0, units(100)) }
}

fn swap_screened(rig: &mut Rig) -> Payment {
    screen(rig, 0);
    let order = own_swap(rig);
    let payment = pay(rig, 0, order);
    assert_eq!(open_reviews(rig, 0), []);
    payment
}

#[test]
fn a_screened_account_swaps_at_no_better_price_than_others_confirm() {
    // Node 2 says what the euro is worth, and converts nothing.
    for (offered, worth, goes) in [
        ("1.25", Some("1.25"), true),
        ("2", Some("1.25"), true),
        ("0.1", Some("1.25"), false),
        ("0.1", None, false),
    ] {
        let mut layout = market_layout();
        layout.settings[2].maker = layout.settings[1].maker.clone();
        layout.settings[0].trusted_makers.clear();
        let mut rig = layout.start(1);
        rig.ask(2, Request::Adjust(Adjustment::Pause)).unwrap();
        worth.inspect(|worth| price_the_euro_at(&mut rig, 2, worth));
        price_the_euro(&mut rig, offered);
        let payment = swap_screened(&mut rig);
        assert_eq!(payment.delivered > Total::ZERO, goes, "{payment:?}");
        assert!(payment.failure.is_none_or(|it| it.code == "T99"), "at {offered}");
    }
}

#[test]
fn a_screened_accounts_swap_brings_it_no_more_than_was_quoted() {
    let adds_a_gift = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame {
            bundle.parts.iter_mut().for_each(|part| part.amount.0 += part.amount.0 / 10);
        }
        true
    };
    let mut rig = market_layout().bare_layer(1, move || Tamper(adds_a_gift)).start(1);
    price_the_euro(&mut rig, "1.25");
    let payment = swap_screened(&mut rig);
    assert_eq!((payment.state, gain(&mut rig, 0)), (PaymentState::Failed, 0), "{payment:?}");
}

#[test]
fn a_screened_accounts_swap_is_not_held_whoever_crashes() {
    for (victim, moment) in [0, 1].into_iter().flat_map(|victim| (0..30).map(move |moment| (victim, moment)))
    {
        let mut rig = market_layout().start(moment.into());
        screen(&mut rig, 0);
        price_the_euro(&mut rig, "1.25");
        let order = Order { timeout_s: 30, ..own_swap(&mut rig) };
        rig.begin(0, order.clone());
        crash(&mut rig, victim, moment);
        let ticket = rig.begin(0, order);
        while rig.reply(ticket).is_none() {
            price_the_euro(&mut rig, "1.25");
        }
        let payment = rig.payment(ticket);
        assert_eq!(payment.state, PaymentState::Complete, "node {victim} at moment {moment}: {payment:?}");
        assert_eq!((open_reviews(&mut rig, 0), gain(&mut rig, 0)), (vec![], -i128::from(units(100).0)));
    }
}

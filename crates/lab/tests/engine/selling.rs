//! Fees, exact amounts, invoices and refunds, with crashes at every moment.

use std::time::Duration;

use tallow_engine::business::{self, FeeSchedule, Id, Invoice, InvoiceState, WayBack};
use tallow_engine::{
    Account, Address, Change, Minimum, Mode, Order, Payment, PaymentState, Refusal, Reply, Request,
};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Method, Name, Ppm, Total};

use crate::support::*;
use crate::swaps::{euros, in_euros, market_layout, price_the_euro};

pub fn till() -> Name {
    "till".parse().unwrap()
}

pub fn total(text: &str) -> Total {
    text.parse().unwrap()
}

pub fn ask(rig: &mut Rig, node: usize, request: business::Request) -> Result<Reply, Refusal> {
    rig.ask(node, request.into())
}

/// Node 0's customer pays `fixed` and 1%.
pub fn charge(rig: &mut Rig, fixed: u64) {
    rig.ask(0, Request::Change(Change::Account(till(), Some(Account::new(Rig::method(), "till"))))).unwrap();
    let fixed = [(Rig::method(), Total::whole(fixed))].into();
    let fee = Some(FeeSchedule { fixed, share_ppm: Ppm(10_000), credit_to: till() });
    ask(rig, 0, business::Request::SetFee { account: customer(), fee }).unwrap();
}

/// Nothing of it may be reserved.
pub fn held(rig: &mut Rig, node: usize, account: Name, method: Method) -> Total {
    let Ok(Reply::Account(view)) = rig.ask(node, Request::Account(account)) else { panic!("no account") };
    assert!(view.balances.iter().all(|it| it.reserved == Total::ZERO), "{view:?}");
    view.balances.iter().filter(|it| it.method == method).map(|it| it.balance).sum()
}

pub fn open_invoice(rig: &mut Rig, node: usize, key: &str, method: Method, amount: Total) -> Invoice {
    let (account, key, reference) = (customer(), key.into(), "order 7".into());
    let request =
        business::Request::OpenInvoice { account, key, method, amount, reference, expires_in_s: 60 };
    let Ok(Reply::Invoice(invoice)) = ask(rig, node, request) else { panic!("no invoice") };
    *invoice
}

pub fn look_up(rig: &mut Rig, node: usize, id: Id) -> Invoice {
    let request = business::Request::Invoice { account: customer(), id };
    let Ok(Reply::Invoice(invoice)) = ask(rig, node, request) else { panic!("no invoice") };
    *invoice
}

pub fn order_for(rig: &mut Rig, invoice: &Invoice, most: u32) -> Order {
    Order {
        to: invoice.address.into(),
        minimum: Minimum::Exact(invoice.amount.unwrap()),
        invoice: Some(invoice.id),
        refundable: true,
        ..rig.order(0, units(most))
    }
}

pub fn refund(id: Id) -> Request {
    business::Request::Refund { account: customer(), id, way: WayBack::default(), wait: SECOND * 60 }.into()
}

#[track_caller]
pub fn assert_failed(payment: &Payment, words: &str) {
    assert_eq!((payment.state, payment.sent, payment.fee), (PaymentState::Failed, Total::ZERO, Total::ZERO));
    assert!(payment.failure.as_ref().unwrap().message.contains(words), "{payment:?}");
}

pub fn crash(rig: &mut Rig, node: usize, moment: u32) {
    rig.run(Duration::from_micros(250) * moment);
    rig.kill(Process::Node(node), if moment.is_multiple_of(3) { Disk::Empty } else { Disk::UnsyncedLost });
    rig.run(SECOND);
    rig.heal(Process::Node(node));
}

#[test]
fn an_invoice_is_paid_once_and_its_fee_taken_once_whoever_crashes() {
    for victim in 0..3 {
        let mut rig = Rig::line(3).start(victim as u64);
        charge(&mut rig, 2);
        let (mut sent, mut fees) = (Total::ZERO, Total::ZERO);
        for moment in 0..40 {
            let invoice = open_invoice(&mut rig, 2, &moment.to_string(), Rig::method(), Total::whole(20));
            let order = order_for(&mut rig, &invoice, 500);
            rig.begin(0, order.clone());
            crash(&mut rig, victim, moment);

            let payment = pay(&mut rig, 0, order);
            assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, invoice.amount.unwrap()));
            // 20 and the relay's 0.01%, then 2 and 1% of the whole.
            assert!(total("22.224242") < payment.sent && payment.sent < total("22.224243"), "{payment:?}");
            let invoice = look_up(&mut rig, 2, invoice.id);
            assert_eq!((invoice.state, invoice.payment), (InvoiceState::Paid, payment.id));
            (sent, fees) = (sent + payment.sent, fees + payment.fee);
            assert_eq!(held(&mut rig, 0, customer(), Rig::method()), Rig::FUNDS - sent);
            assert_eq!(held(&mut rig, 0, till(), Rig::method()), fees);
            assert_eq!(rig.balance(2), Rig::FUNDS + Total::whole(20 * u64::from(moment + 1)));
            rig.run(SECOND * 2);
            assert_eq!(rig.lane(0, 1).counters.owed, sent - fees);
        }
    }
}

#[test]
fn a_receipt_is_refunded_once_whoever_crashes() {
    for victim in 0..2 {
        let mut rig = Rig::line(2).start(victim as u64);
        for moment in 0..30 {
            let order = Order { refundable: true, ..rig.order(1, units(20)) };
            let id = pay(&mut rig, 0, order).id.unwrap();
            rig.send(1, refund(id));
            rig.send(1, refund(id));
            crash(&mut rig, victim, moment);
            for _ in 0..2 {
                let ticket = rig.send(1, refund(id));
                assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
            }
            assert_eq!((gain(&mut rig, 0), gain(&mut rig, 1)), (0, 0), "at moment {moment}");
            rig.run(SECOND * 2);
        }
    }
}

#[test]
fn a_refund_that_failed_is_tried_again_and_one_needs_a_return_address() {
    let mut rig = Rig::line(2).start(1);
    let anonymous = rig.pay(0, 1, units(5)).id.unwrap();
    assert!(matches!(rig.ask(1, refund(anonymous)), Err(Refusal::Invalid(_))));

    let order = Order { refundable: true, ..rig.order(1, units(20)) };
    let id = pay(&mut rig, 0, order).id.unwrap();
    rig.ask(0, Request::Change(Change::Account(customer(), None))).unwrap();
    let ticket = rig.send(1, refund(id));
    assert_failed(&rig.payment(ticket), "no such account");
    rig.ask(0, Request::Reopen(customer(), Account::new(Rig::method(), "again"))).unwrap();
    let ticket = rig.send(1, refund(id));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
    assert_eq!(gain(&mut rig, 1), Total::whole(5).0 as i128);
}

#[test]
fn a_refund_or_a_return_that_was_redirected_is_tried_again_at_the_new_address() {
    for is_return in [false, true] {
        let mut rig = Rig::line(2).start(1);
        if is_return {
            crate::screening::screen(&mut rig, 1);
        }
        let order = Order { refundable: true, ..rig.order(1, units(20)) };
        let (id, heir) = (pay(&mut rig, 0, order).id.unwrap(), "heir".parse().unwrap());
        let send_back = |rig: &mut Rig, to| {
            let (account, way, wait) = (customer(), WayBack { to, minimum: None }, SECOND * 60);
            let request = match is_return {
                true => business::Request::Return { account, id, amount: None, way, wait },
                false => business::Request::Refund { account, id, way, wait },
            };
            ask(rig, 1, request).unwrap();
        };
        send_back(&mut rig, Some(Address { account: heir, ..Rig::address(0) }));
        rig.ask(0, Request::Change(Change::Account(heir, Some(Account::new(Rig::method(), "heir")))))
            .unwrap();
        send_back(&mut rig, None);
        assert_eq!(held(&mut rig, 0, heir, Rig::method()), Total::whole(20), "a return: {is_return}");
    }
}

#[test]
fn an_invoice_takes_only_its_amount_and_only_once_and_in_time() {
    let mut rig = Rig::line(3).start(1);
    charge(&mut rig, 2);
    let invoice = open_invoice(&mut rig, 2, "a", Rig::method(), Total::whole(20));
    let late = open_invoice(&mut rig, 2, "b", Rig::method(), Total::whole(20));
    for amount in ["20.000000001", "19.99"] {
        let order = order_for(&mut rig, &Invoice { amount: Some(total(amount)), ..invoice.clone() }, 50);
        assert_failed(&pay(&mut rig, 0, order), "another amount");
    }
    let order = order_for(&mut rig, &Invoice { address: Rig::address(1), ..invoice.clone() }, 50);
    assert_failed(&pay(&mut rig, 0, order), "no such invoice");
    let order = order_for(&mut rig, &invoice, 22);
    assert_failed(&pay(&mut rig, 0, order), "allow a larger amount");

    let tickets = [0, 1].map(|node| {
        let order = order_for(&mut rig, &invoice, 50);
        rig.begin(node, order)
    });
    let mut both = tickets.map(|ticket| rig.payment(ticket));
    both.sort_by_key(|payment| payment.delivered);
    assert_failed(&both[0], "already been paid");
    assert_eq!(open_invoice(&mut rig, 2, "a", Rig::method(), Total::whole(20)).payment, both[1].id);

    rig.run(SECOND * 60);
    let order = order_for(&mut rig, &late, 50);
    assert_failed(&pay(&mut rig, 0, order), "expired");
    assert_eq!(look_up(&mut rig, 2, late.id).state, InvoiceState::Expired);
    assert_eq!(rig.balance(2), Rig::FUNDS + Total::whole(20));
}

#[test]
fn an_exact_amount_arrives_across_currencies_for_the_least_that_buys_it() {
    let mut rig = market_layout().start(1);
    for (from, to) in [(0, 2), (0, 1), (1, 2), (1, 1), (0, 0)] {
        price_the_euro(&mut rig, "1.2345678");
        let (before, wanted) = (held(&mut rig, to, customer(), euros()), total("77.77"));
        let funds = held(&mut rig, from, customer(), Rig::method());
        // The most is far beyond what any route takes.
        let order = Order { minimum: Minimum::Exact(wanted), ..in_euros(&mut rig, to, units(900_000)) };
        let payment = pay(&mut rig, from, order);
        assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, wanted), "{payment:?}");
        assert_eq!(held(&mut rig, to, customer(), euros()), before + wanted);
        assert_eq!(held(&mut rig, from, customer(), Rig::method()), funds - payment.sent);

        price_the_euro(&mut rig, "1.2345678");
        let less = payment.sent - total("0.000001");
        let order = Order { amount: less, ..in_euros(&mut rig, to, units(1)) };
        assert!(pay(&mut rig, from, order).delivered < wanted, "{from} to {to}");
    }
}

#[test]
fn a_payment_that_names_a_quote_pays_its_fee_until_it_expires() {
    let mut rig = Rig::line(2).start(1);
    charge(&mut rig, 2);
    let (account, from, to, amount) = (customer(), Rig::method(), Rig::address(1), Total::whole(100));
    let Ok(Reply::Quote(quote)) =
        ask(&mut rig, 0, business::Request::Quote { account, from, to, amount, mode: Mode::Whole })
    else {
        panic!("no quote")
    };
    assert_eq!(
        [quote.terms.fee, quote.delivered, quote.terms.rate, quote.terms.minimum],
        ["3", "97", "1", "96.03"].map(total)
    );
    let quoted = |rig: &mut Rig| Order {
        quote: Some(Box::new(quote.terms.id.to_string().parse().unwrap())),
        minimum: Minimum::Amount(quote.terms.minimum),
        ..rig.order(1, units(100))
    };
    let is_refused = |rig: &mut Rig, order, words| matches!(rig.ask(0, Request::Pay { order, wait: SECOND }), Err(Refusal::Invalid(it)) if it.contains(words));
    charge(&mut rig, 9);
    crash(&mut rig, 0, 0);
    let first = quoted(&mut rig);
    let payment = pay(&mut rig, 0, first.clone());
    assert_eq!([payment.sent, payment.fee, payment.delivered], ["100", "3", "97"].map(total));
    assert_eq!(rig.pay(0, 1, units(100)).fee, total("10"));

    let larger = Order { amount: Total::whole(200), ..quoted(&mut rig) };
    assert!(is_refused(&mut rig, larger, "not given for"));
    let elsewhere = Order { to: Address { account: till(), ..to }.into(), ..quoted(&mut rig) };
    assert!(is_refused(&mut rig, elsewhere, "not given for"));
    let small = rig.order(1, units(9));
    assert!(is_refused(&mut rig, small, "above the fee"));
    rig.run(SECOND * 300);
    let late = quoted(&mut rig);
    assert!(matches!(rig.ask(0, Request::Pay { order: late, wait: SECOND }), Err(Refusal::QuoteGone(_))));
    assert_eq!(pay(&mut rig, 0, first), payment);
}

#[test]
fn a_payment_that_stops_partway_pays_the_fee_on_what_it_sent() {
    let mut rig = Rig::line(2).start(1);
    charge(&mut rig, 2);
    let ceiling = Some(Rig::FUNDS + Total::whole(1_500));
    rig.ask(
        1,
        Request::Change(Change::Account(
            customer(),
            Some(Account { ceiling, ..Account::new(Rig::method(), "t") }),
        )),
    )
    .unwrap();
    let order = Order { mode: Mode::Auto, timeout_s: 5, ..rig.order(1, units(5_000)) };
    let payment = pay(&mut rig, 0, order);
    assert_eq!((payment.state, payment.sent), (PaymentState::Partial, payment.delivered + payment.fee));
    assert!(payment.fee.0.abs_diff(Total::whole(2).0 + payment.sent.0 / 100) <= 1, "{payment:?}");
    assert_eq!(held(&mut rig, 0, customer(), Rig::method()), Rig::FUNDS - payment.sent);
    assert_eq!(held(&mut rig, 0, till(), Rig::method()), payment.fee);
}

#[test]
fn a_collector_stays_open_while_a_fee_can_reach_it() {
    let mut rig = Rig::line(2).start(1);
    charge(&mut rig, 0);
    let close = |rig: &mut Rig| rig.ask(0, Request::Change(Change::Account(till(), None)));
    assert!(matches!(close(&mut rig), Err(Refusal::Invalid(_))));
    let order = rig.order(1, units(100));
    let ticket = rig.send(0, Request::Pay { order, wait: SECOND * 60 });
    let unset = rig.send(0, business::Request::SetFee { account: customer(), fee: None }.into());
    let early = rig.send(0, Request::Change(Change::Account(till(), None)));
    assert!(rig.wait(unset).is_ok());
    assert!(matches!(rig.wait(early), Err(Refusal::Invalid(_))));
    assert!(rig.payment(ticket).fee > Total::ZERO);
    assert!(close(&mut rig).is_ok());
}

#[test]
fn a_customer_can_neither_read_nor_refund_what_is_anothers() {
    let mut rig = Rig::line(2).start(1);
    charge(&mut rig, 0);
    let invoice = open_invoice(&mut rig, 0, "a", Rig::method(), Total::whole(20));
    let order = order_for(&mut rig, &invoice, 50);
    let (account, id) = (till(), pay(&mut rig, 1, order).id.unwrap());
    for request in [
        business::Request::Invoice { account, id: invoice.id },
        business::Request::Receipt { account, id },
        business::Request::Refund { account, id, way: WayBack::default(), wait: SECOND },
    ] {
        assert!(matches!(ask(&mut rig, 0, request), Err(Refusal::NotFound(_))));
    }
    let own = ask(&mut rig, 0, business::Request::Receipt { account: customer(), id });
    assert!(matches!(own, Ok(Reply::Receipt(it)) if (it.id, it.invoice) == (Some(id), Some(invoice.id))));
}

#[test]
fn no_packet_of_its_own_takes_an_account_round_a_freeze_or_a_fee() {
    let mut rig = Rig::line(2).start(1);
    let refusal = |rig: &mut Rig| {
        let prepare = tallow_ilp::Prepare {
            amount: units(1).0,
            expires_at_ms: (rig.mesh.wall(Process::Node(0)) + SECOND * 20).0,
            condition: [0; 32],
            destination: Rig::address(1).to_string(),
            data: Vec::new(),
        };
        let reply = rig.ask(0, Request::Send { account: customer(), prepare });
        let Ok(Reply::Packet(Err(reject))) = reply else { panic!("{reply:?}") };
        reject.message
    };
    charge(&mut rig, 1);
    assert!(refusal(&mut rig).contains("fee"));
    ask(&mut rig, 0, business::Request::Freeze { account: customer(), frozen: true }).unwrap();
    assert!(refusal(&mut rig).contains("frozen"));
}

#[test]
fn a_refund_crosses_a_dear_route_only_on_terms_that_were_stated() {
    let mut layout = Rig::line(3);
    layout.settings[1].fee_ppm = Ppm(100_000);
    let mut rig = layout.start(1);
    let order = Order { minimum: Minimum::Amount(total("90")), refundable: true, ..rig.order(2, units(100)) };
    let id = pay(&mut rig, 0, order).id.unwrap();
    let least = |text| Some(Minimum::Amount(total(text)));
    let delivered = [None, None, least("82"), least("81"), None].map(|minimum| {
        let (account, way) = (customer(), WayBack { to: None, minimum });
        let ticket = rig.send(2, business::Request::Refund { account, id, way, wait: SECOND * 60 }.into());
        rig.payment(ticket).delivered
    });
    assert_eq!(delivered, ["0", "0", "0", "81", "81"].map(total));
}

#[test]
fn the_account_that_sends_returns_cannot_be_frozen() {
    let mut rig = Rig::line(2).start(1);
    crate::screening::screen(&mut rig, 1);
    for _ in 0..2 {
        let order = Order { refundable: true, ..rig.order(1, units(20)) };
        let id = pay(&mut rig, 0, order).id.unwrap();
        let account = tallow_engine::own_account();
        assert!(ask(&mut rig, 1, business::Request::Freeze { account, frozen: true }).is_err());
        let (account, amount, way) = (customer(), None, WayBack::default());
        ask(&mut rig, 1, business::Request::Return { account, id, amount, way, wait: SECOND }).unwrap();
    }
    assert_eq!(gain(&mut rig, 0), 0);
}

//! Invoices that are paid over STREAM, and exact amounts to outside receivers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tallow_engine::business::{self, Incoming, Invoice, InvoiceState, Opener};
use tallow_engine::{Account, Address, Change, Interledger, Payment, Refusal, Reply};
use tallow_ilp::{Reject, condition_of};
use tallow_lab::sim::Layout;
use tallow_money::Total;
use tallow_wire::WallTime;

use super::*;
use crate::screening::{open_reviews, release, screen};
use crate::swaps::{euros, price_the_euro, price_the_euro_at};

const PAYEE: usize = 2;

fn invitations() -> Invitations {
    Invitations::new(&Rig::secret_key(Process::Node(PAYEE)))
}

fn client(number: u8) -> business::Id {
    Opener::client_id([number; 12])
}

/// An invoice that client 1 has opened, and its sealed name.
fn opened(amount: Option<u32>, nonce: u8) -> (Invoice, String) {
    let opener = Opener { client: client(1), metadata: r#"{"description":"tea"}"#.into() };
    let (amount, lifetime) = (amount.map(|it| units(it).total()), (WallTime(0), WallTime(u64::MAX >> 16)));
    let mut invoice = Invoice::of_stranger(Rig::address(PAYEE), amount, lifetime, opener);
    let name = invitations().seal(&mut invoice, [nonce; 12]).unwrap();
    (invoice, name)
}

fn ask(rig: &mut Rig, request: Incoming) -> Result<Invoice, Refusal> {
    let Reply::Invoice(invoice) = rig.ask(PAYEE, business::Request::Incoming(request).into())? else {
        panic!()
    };
    Ok(*invoice)
}

fn read(rig: &mut Rig, name: &str) -> Result<Invoice, Refusal> {
    ask(rig, Incoming::Read { account: customer(), name: name.into() })
}

/// At most `most` from node 0, in packets of 10 at most, on a connection of its own.
fn begin(rig: &mut Rig, name: &str, key: u8, most: u32, minimum: Minimum) -> Ticket {
    let to = Payee::Outside("https://wallet.example/incoming-payments/1".into());
    let usual = Order::new(customer(), key.to_string(), Rig::method(), to, units(most));
    let order = Order { mode: Mode::Auto, packet: Some(units(10)), minimum, ..usual };
    let details = invitations().invite_to_invoice(&Rig::address(PAYEE), [key; 16], name).into();
    rig.send(0, Request::PayOutside { order, details, wait: SECOND * 60 })
}

fn deliver(rig: &mut Rig, name: &str, key: u8, amount: u32) -> Payment {
    let ticket = begin(rig, name, key, 200, exactly(amount));
    rig.payment(ticket)
}

fn exactly(amount: u32) -> Minimum {
    Minimum::Exact(units(amount).total())
}

#[test]
fn an_invoice_gets_exactly_its_amount_whichever_node_crashes() {
    for seed in 0..45 {
        let (mut rig, (_, name)) = (Rig::line(3).start(seed), opened(Some(75), 1));
        begin(&mut rig, &name, 1, 200, exactly(75));
        rig.run(Duration::from_micros(1_000 + seed * 1_500));
        rig.kill(Process::Node(seed as usize % 3), Disk::UnsyncedLost);
        rig.heal(Process::Node(seed as usize % 3));
        rig.run(SECOND);

        let (payment, invoice) = (deliver(&mut rig, &name, 1, 75), read(&mut rig, &name).unwrap());
        let amount = units(75).total();
        assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, amount), "seed {seed}");
        assert_eq!((invoice.state, invoice.received), (InvoiceState::Paid, amount), "seed {seed}");
        assert!(payment.packets >= 8 && payment.sent < units(76).total(), "seed {seed}: {payment:?}");
        let gains = (gain(&mut rig, 0), gain(&mut rig, PAYEE));
        assert_eq!(gains, (-(payment.sent.0 as i128), amount.0 as i128), "seed {seed}");
    }
}

#[test]
fn payers_at_once_or_later_cannot_overpay_an_invoice() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(75), 1));
    let tickets = [1, 2].map(|key| begin(&mut rig, &name, key, 100, exactly(75)));
    let delivered: Total = tickets.map(|ticket| rig.payment(ticket).delivered).into_iter().sum();
    assert_eq!(
        (read(&mut rig, &name).unwrap().received, gain(&mut rig, PAYEE)),
        (delivered, delivered.0 as i128)
    );
    assert!(units(70).total() < delivered && delivered <= units(75).total(), "{delivered}");

    let (_, name) = opened(Some(5), 2);
    assert_eq!(deliver(&mut rig, &name, 3, 5).state, PaymentState::Complete);
    let late = deliver(&mut rig, &name, 4, 5);
    assert_eq!((late.state, late.sent), (PaymentState::Failed, Total::ZERO));
    assert!(late.failure.unwrap().message.contains("already been paid"));
}

#[test]
fn a_sender_with_no_minimum_loses_at_most_a_tenth_of_the_invoice() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(2), 1));
    let ticket = begin(&mut rig, &name, 1, 10, Minimum::Amount(Total::ZERO));
    let payment = rig.payment(ticket);
    assert!(
        payment.delivered <= units(2).total() && payment.sent.0 <= payment.delivered.0 * 11 / 10,
        "{payment:?}"
    );
}

#[test]
fn an_exact_amount_that_costs_more_than_the_most_sends_nothing() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(None, 1));
    let ticket = begin(&mut rig, &name, 1, 74, exactly(75));
    let payment = rig.payment(ticket);
    assert_eq!((payment.state, code(&payment), gain(&mut rig, 0)), (PaymentState::Failed, "F04", 0));
}

#[test]
fn only_its_opener_completes_an_invoice_and_only_once_money_has_come() {
    let mut rig = Rig::line(3).start(1);
    for (nonce, amount, state) in [(1, None, InvoiceState::Paid), (3, Some(75), InvoiceState::Closed)] {
        let (_, name) = opened(amount, nonce);
        let complete =
            |by| Incoming::Complete { account: customer(), name: name.clone(), client: client(by) };
        assert!(matches!(ask(&mut rig, complete(1)), Err(Refusal::Invalid(_))));
        deliver(&mut rig, &name, nonce, 20);
        assert!(matches!(ask(&mut rig, complete(2)), Err(Refusal::NotFound(_))));
        let invoice = ask(&mut rig, complete(1)).unwrap();
        assert_eq!((invoice.state, invoice.received), (state, units(20).total()));
        assert_eq!(deliver(&mut rig, &name, nonce + 1, 20).state, PaymentState::Failed);
    }
}

#[test]
fn a_sealed_name_holds_its_invoice_for_one_account_and_cannot_be_edited() {
    let (mut rig, (invoice, name)) = (Rig::line(3).start(1), opened(Some(75), 1));
    assert_eq!(read(&mut rig, &name), Ok(invoice.clone()));
    assert!(read(&mut rig, &invoice.id.to_string()).is_err(), "it was stored");
    assert!(ask(&mut rig, Incoming::Read { account: "other".parse().unwrap(), name: name.clone() }).is_err());
    for index in 0..name.len() {
        let mut edited = name.clone();
        edited.replace_range(index..=index, if &name[index..=index] == "A" { "B" } else { "A" });
        assert!(read(&mut rig, &edited).is_err(), "{edited}");
    }
}

fn keep_for(rig: &mut Rig, source: u64, nonce: u8) -> Result<Invoice, Refusal> {
    ask(rig, Incoming::Keep { invoice: opened(Some(1), nonce).0.into(), source })
}

#[test]
fn a_few_strangers_cannot_keep_others_from_storing_invoices() {
    let mut rig = Rig::line(3).start(1);
    for source in 0..4 {
        assert!(
            (0..60).filter(|nonce| keep_for(&mut rig, source.into(), source * 60 + nonce).is_err()).count()
                > 0
        );
    }
    assert!(keep_for(&mut rig, 4, 255).is_ok());
}

#[test]
fn one_client_cannot_shut_out_the_others_at_its_address_and_many_keys_shut_out_no_other_address() {
    let mut rig = Rig::line(3).start(1);
    let mut keep = |source, number, nonce| {
        let mut invoice = opened(Some(1), nonce).0;
        invoice.opened_by.as_mut().unwrap().client = client(number);
        ask(&mut rig, Incoming::Keep { invoice: invoice.into(), source }).is_ok()
    };
    assert_eq!((0..60).filter(|nonce| keep(0, 1, *nonce)).count(), 50);
    assert_eq!((60..120).filter(|nonce| keep(0, *nonce, *nonce)).count(), 10);
    assert_eq!((120..180).filter(|nonce| keep(1, 2, *nonce)).count(), 20);
}

#[test]
fn strangers_store_only_so_many_invoices_that_nobody_pays() {
    let mut rig = Rig::line(3).start(1);
    let keep = |rig: &mut Rig, nonce: u8| keep_for(rig, nonce.into(), nonce);
    assert_eq!((0..200).filter(|nonce| keep(&mut rig, *nonce).is_ok()).count(), 100);
    deliver(&mut rig, &opened(Some(1), 0).0.id.to_string(), 1, 1);
    assert!(keep(&mut rig, 200).is_ok());
    assert!(matches!(keep(&mut rig, 201), Err(Refusal::Busy(_))));
}

#[test]
fn what_a_stream_brings_a_screened_account_pays_its_invoice_only_once_all_is_released() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(50), 1));
    screen(&mut rig, PAYEE);
    for (key, amount) in [(1, 30), (2, 20)] {
        assert_eq!(deliver(&mut rig, &name, key, amount).state, PaymentState::Complete);
    }
    rig.run(SECOND * 60);
    let reviews = open_reviews(&mut rig, PAYEE);
    assert_eq!(Vec::from_iter(reviews.iter().map(|it| it.amount)), [30, 20].map(Total::whole));
    for (review, so_far) in reviews.iter().zip([0, 30]) {
        assert_eq!(read(&mut rig, &name).unwrap().state, InvoiceState::Processing);
        assert_eq!(rig.balance(PAYEE), Rig::FUNDS + Total::whole(so_far));
        rig.ask(PAYEE, release(review.id)).unwrap();
    }
    assert_eq!(read(&mut rig, &name).unwrap().state, InvoiceState::Paid);
}

#[test]
fn a_last_packet_that_is_rounded_up_is_all_the_accounts() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(19), 1));
    set_overpay(&mut rig, "0.1");
    let reply = offer_from(&mut rig, 1, &name, 1, "19.1").unwrap();
    let (invoice, arrived) = (read(&mut rig, &name).unwrap(), "19.1".parse::<Total>().unwrap());
    assert_eq!(
        (invoice.state, invoice.received, Amount(reply.amount).total()),
        (InvoiceState::Paid, arrived, arrived)
    );
    assert_eq!(rig.lane(PAYEE, 1).counters.earned, arrived);
    assert_eq!(gain(&mut rig, PAYEE), arrived.0 as i128);
}

#[test]
fn a_void_invoice_takes_no_packet() {
    let mut rig = Rig::line(3).start(1);
    let id = crate::selling::open_invoice(&mut rig, PAYEE, "a", Rig::method(), Total::whole(20)).id;
    rig.ask(PAYEE, business::Request::VoidInvoice { account: customer(), id }.into()).unwrap();
    let payment = deliver(&mut rig, &id.to_string(), 1, 20);
    assert_eq!((payment.state, gain(&mut rig, PAYEE), gain(&mut rig, 0)), (PaymentState::Failed, 0, 0));
    assert!(payment.failure.as_ref().unwrap().message.contains("voided"), "{payment:?}");
}

#[test]
fn the_payer_of_an_invoice_that_was_voided_in_part_is_told_so() {
    let mut rig = Rig::line(3).start(1);
    let id = crate::selling::open_invoice(&mut rig, PAYEE, "a", Rig::method(), Total::whole(20)).id;
    deliver(&mut rig, &id.to_string(), 1, 5);
    rig.ask(PAYEE, business::Request::VoidInvoice { account: customer(), id }.into()).unwrap();
    let direct = Order { invoice: Some(id), minimum: exactly(15), ..rig.order(PAYEE, units(16)) };
    for payment in [deliver(&mut rig, &id.to_string(), 2, 15), pay(&mut rig, 0, direct)] {
        crate::selling::assert_failed(&payment, "voided");
    }
}

#[test]
fn an_exact_amount_arrives_though_its_estimate_falls_short_several_times() {
    static PACKETS: AtomicU64 = AtomicU64::new(0);
    // Each of the first packets loses a little more than the one before, as with rounding or a moving price.
    let shave = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame
            && bundle.parts[0].amount > Amount::ZERO
        {
            bundle.parts[0].amount.0 -= 1_000 * PACKETS.fetch_add(1, Relaxed).min(5);
        }
        true
    };
    let (mut rig, (_, name)) =
        (Rig::line(3).bare_layer(1, move || Tamper(shave)).start(1), opened(Some(5), 1));
    let payment = deliver(&mut rig, &name, 1, 5);
    assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, Total::whole(5)), "{payment:?}");
}

#[test]
fn a_payer_that_offers_more_than_an_invoice_lacks_sends_only_that() {
    for most in [101, 109, 150, 300] {
        let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(100), 1));
        let usual =
            Order::new(customer(), "key", Rig::method(), Payee::Outside("$a.example".into()), units(most));
        let order = Order { mode: Mode::Auto, minimum: Minimum::Amount(Total::whole(100)), ..usual };
        let details = invitations().invite_to_invoice(&Rig::address(PAYEE), [1; 16], &name).into();
        let ticket = rig.send(0, Request::PayOutside { order, details, wait: SECOND * 60 });
        let (payment, invoice) = (rig.payment(ticket), read(&mut rig, &name).unwrap());
        let amount = Total::whole(100);
        assert_eq!(
            (invoice.state, invoice.received, payment.delivered),
            (InvoiceState::Paid, amount, amount)
        );
    }
}

#[test]
fn an_invoice_is_paid_from_its_own_node_and_a_refusal_there_has_its_reason() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(25), 1));
    let [first, second] = [1, 2].map(|key| {
        let (to, minimum) = (Payee::Outside("$a.example".into()), exactly(25));
        let order = Order {
            mode: Mode::Auto,
            minimum,
            ..Order::new(customer(), key.to_string(), Rig::method(), to, units(30))
        };
        let details = invitations().invite_to_invoice(&Rig::address(PAYEE), [key; 16], &name).into();
        let ticket = rig.send(PAYEE, Request::PayOutside { order, details, wait: SECOND * 60 });
        rig.payment(ticket)
    });
    assert_eq!((first.state, first.sent), (PaymentState::Complete, Total::whole(25)));
    assert!(second.failure.unwrap().message.contains("already been paid"));
}

/// One packet from a client of the payee's node, with a minimum of 99%. Gives the reply, or the Reject that has none.
fn offer(rig: &mut Rig, name: &str, connection: u8, amount: &str) -> Result<Packet, Reject> {
    offer_from(rig, PAYEE, name, connection, amount)
}

fn offer_from(
    rig: &mut Rig,
    node: usize,
    name: &str,
    connection: u8,
    amount: &str,
) -> Result<Packet, Reject> {
    let StreamDetails { destination, secret, .. } =
        invitations().invite_to_invoice(&Rig::address(PAYEE), [connection; 16], name);
    let (keys, Amount(amount)) = (Keys::new(&secret), amount.parse().unwrap());
    let frames = vec![stream::Frame::StreamMoney { stream: 1, shares: 1 }];
    let data = keys.seal_packet(
        [0; 12],
        &Packet { kind: Kind::Prepare, sequence: 1, amount: amount / 100 * 99, frames },
    );
    let condition = condition_of(&keys.preimage(&data));
    let prepare = Prepare { amount, expires_at_ms: u64::MAX >> 16, condition, destination, data };
    match rig.ask(node, Request::Send { account: customer(), prepare }) {
        Ok(Reply::Packet(Ok(fulfill))) => Ok(keys.open_packet(Kind::Fulfill, &fulfill.data).unwrap()),
        Ok(Reply::Packet(Err(reject))) => keys.open_packet(Kind::Reject, &reject.data).ok_or(reject),
        other => panic!("{other:?}"),
    }
}

fn set_overpay(rig: &mut Rig, most: &str) {
    let interledger = Interledger { overpay: Some(most.parse().unwrap()), ..Interledger::default() }.into();
    let account = Account { interledger, ..Account::new(Rig::method(), "token") };
    rig.ask(PAYEE, Request::Change(Change::Account(customer(), Some(account)))).unwrap();
}

#[test]
fn an_invoice_takes_no_more_than_its_accounts_overpay_however_often_a_packet_comes() {
    for (overpay, too_much, most) in
        [(None, "50.021", "50.02"), (Some("0.25"), "50.26", "50.25"), (Some("0"), "50.01", "50")]
    {
        let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(50), 2));
        overpay.inspect(|it| set_overpay(&mut rig, it));
        for _ in 0..3 {
            assert_eq!(offer(&mut rig, &name, 1, too_much).unwrap_err().limit().unwrap().1, units(50).0);
        }
        assert_eq!(offer(&mut rig, &name, 1, most).unwrap().kind, Kind::Fulfill);
        let invoice = read(&mut rig, &name).unwrap();
        assert_eq!((invoice.state, invoice.received), (InvoiceState::Paid, most.parse().unwrap()));
    }
}

/// What the reply says that the sender may still send.
fn room(reply: &Packet) -> Amount {
    let window = |frame: &stream::Frame| match frame {
        stream::Frame::StreamMaxMoney { receive_max, total_received, .. } => {
            Some(Amount(receive_max - total_received))
        }
        _ => None,
    };
    reply.frames.iter().find_map(window).unwrap()
}

#[test]
fn a_sender_that_keeps_falling_just_short_is_given_room_to_pay_in_full() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(50), 1));
    let mut limit = units(50);
    let kinds = [(); 3].map(|()| {
        let reply = offer(&mut rig, &name, 1, &Amount(limit.0 - 25).to_string()).unwrap();
        limit = room(&reply);
        reply.kind
    });
    let invoice = read(&mut rig, &name).unwrap();
    assert_eq!(kinds, [Kind::Reject, Kind::Reject, Kind::Fulfill]);
    assert_eq!((invoice.state, invoice.received), (InvoiceState::Paid, Total::whole(50)));
}

#[test]
fn an_invoice_that_lacks_a_crumb_stays_open_and_anyone_can_pay_the_rest() {
    let mut rig = Rig::line(3).start(1);
    for (nonce, is_node) in [(1, true), (2, false)] {
        let (_, name) = opened(Some(50), nonce);
        let replies = [(); 3].map(|()| offer(&mut rig, &name, 1, "49.999999999").unwrap());
        assert_eq!(replies.each_ref().map(|it| it.kind), [Kind::Reject, Kind::Reject, Kind::Fulfill]);
        assert_eq!(read(&mut rig, &name).unwrap().state, InvoiceState::Open);
        if is_node {
            let ticket = begin(&mut rig, &name, 2, 1, Minimum::Exact(Total(1)));
            assert_eq!(rig.payment(ticket).failure, None);
        } else {
            let (_, largest) = offer(&mut rig, &name, 2, "10").unwrap_err().limit().unwrap();
            assert_eq!(Amount(largest), room(&replies[2]));
            // Through the relay, whose fee would take all of a billionth.
            offer_from(&mut rig, 0, &name, 1, &Amount(largest).to_string()).unwrap();
        }
        let invoice = read(&mut rig, &name).unwrap();
        let most = if is_node { "50" } else { "50.0005" }.parse().unwrap();
        assert_eq!(invoice.state, InvoiceState::Paid);
        assert!((Total::whole(50)..=most).contains(&invoice.received), "{invoice:?}");
    }
}

#[test]
fn a_crumb_is_paid_at_its_least_cost_past_many_relays() {
    let (mut rig, first) = (Layout::new(&[(0, 1), (1, 3), (3, 4), (4, 5), (5, PAYEE)]).start(1), 1);
    for (nonce, lacks) in (1..).zip([1, 2, 3, 7, 900]) {
        let (_, name) = opened(Some(50), nonce);
        let most = Amount(units(50).0 - lacks).to_string();
        (0..3).for_each(|_| _ = offer(&mut rig, &name, first, &most).unwrap());
        let ticket = begin(&mut rig, &name, first + nonce, 15, Minimum::Exact(Total(lacks.into())));
        let (payment, invoice) = (rig.payment(ticket), read(&mut rig, &name).unwrap());
        // Each relay's fee is rounded up to a billionth.
        assert_eq!((payment.failure, payment.sent), (None, Amount(lacks + 4).total()));
        assert_eq!((invoice.state, invoice.received), (InvoiceState::Paid, Total::whole(50)));
    }
}

#[test]
fn a_node_whose_packet_was_too_large_for_a_shared_invoice_pays_just_what_is_left() {
    for (nonce, first) in (1..).zip(["99.97", "99.9", "99.5", "99.99831", "96"]) {
        let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(100), nonce));
        assert_eq!(offer(&mut rig, &name, 1, first).unwrap().kind, Kind::Fulfill);
        let due = read(&mut rig, &name).unwrap().due().unwrap();
        let ticket = begin(&mut rig, &name, 2, 20, Minimum::Amount(Total::whole(19)));
        let (payment, invoice) = (rig.payment(ticket), read(&mut rig, &name).unwrap());
        assert_eq!(
            (invoice.state, invoice.received, payment.delivered),
            (InvoiceState::Paid, Total::whole(100), due),
            "after {first}"
        );
        assert_eq!(payment.packets, 1, "after {first}");
    }
}

#[test]
fn a_sender_that_shares_an_invoice_is_told_what_is_left_and_then_that_it_is_paid() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(50), 1));
    let closes =
        |reply: Packet| reply.frames.iter().any(|it| matches!(it, stream::Frame::ConnectionClose { .. }));
    assert!(!closes(offer(&mut rig, &name, 1, "30").unwrap()));
    assert_eq!(offer(&mut rig, &name, 2, "30").unwrap_err().limit(), Some((units(30).0, units(20).0)));
    assert!(!closes(offer(&mut rig, &name, 2, "20").unwrap()));
    assert!(closes(offer(&mut rig, &name, 1, "20").unwrap()));
}

#[test]
fn a_large_payment_that_finds_a_small_rest_sends_only_that() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(100), 1));
    assert_eq!(offer(&mut rig, &name, 1, "99.997").unwrap().kind, Kind::Fulfill);
    let ticket = begin(&mut rig, &name, 2, 4_000, Minimum::Amount(Total::ZERO));
    let (payment, invoice) = (rig.payment(ticket), read(&mut rig, &name).unwrap());
    assert_eq!((invoice.received, payment.delivered), (Total::whole(100), "0.003".parse().unwrap()));
}

#[test]
fn a_sender_whose_second_packet_is_smaller_or_was_overtaken_is_declined_again() {
    let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(50), 1));
    let offers = [(1, "50.4"), (1, "50.2"), (2, "0.3"), (1, "50.2"), (1, "49.7")];
    let taken = offers.map(|(sender, amount)| {
        offer(&mut rig, &name, sender, amount).is_ok_and(|it| it.kind == Kind::Fulfill)
    });
    assert_eq!(taken, [false, false, true, false, true]);
    assert_eq!(read(&mut rig, &name).unwrap().received, Total::whole(50));
}

#[test]
fn a_restart_does_not_wait_out_a_packet_that_the_nodes_own_invoice_declined() {
    for moment in 0..20 {
        let (mut rig, (_, name)) = (Rig::line(3).start(1), opened(Some(25), 1));
        // It would leave a crumb, so it is declined twice.
        let minimum = Minimum::Exact(Total::whole(25) - Total(71));
        let usual =
            Order::new(customer(), "key", Rig::method(), Payee::Outside("$a.example".into()), units(30));
        let (order, wait) = (Order { mode: Mode::Auto, minimum, ..usual }, SECOND * 5);
        let details = invitations().invite_to_invoice(&Rig::address(PAYEE), [1; 16], &name).into();
        let request = Request::PayOutside { order, details, wait };
        rig.send(PAYEE, request.clone());
        crate::selling::crash(&mut rig, PAYEE, moment * 2);
        let ticket = rig.send(PAYEE, request);
        assert_eq!(rig.payment(ticket).state, PaymentState::Complete, "{moment}");
    }
}

#[test]
fn an_invoice_is_paid_while_the_price_falls_between_all_tries() {
    let mut layout = crate::swaps::market_layout();
    layout.settings[PAYEE].accounts.insert(customer(), Account::new(euros(), "token"));
    layout.settings[1].maker.as_mut().unwrap().reprice_ms = 100;
    layout.hardware.delay = SECOND / 20;
    let (mut rig, to) = (layout.start(1), Address { method: euros(), ..Rig::address(PAYEE) });
    price_the_euro(&mut rig, "1.25");
    let mut invoice = Invoice { address: to, ..opened(Some(5), 1).0 };
    let name = invitations().seal(&mut invoice, [1; 12]).unwrap();
    let usual =
        Order::new(customer(), "key", Rig::method(), Payee::Outside("$shop.example".into()), units(10));
    let order = Order { mode: Mode::Auto, minimum: exactly(5), ..usual };
    let details = invitations().invite_to_invoice(&to, [1; 16], &name).into();
    let ticket = rig.send(0, Request::PayOutside { order, details, wait: SECOND * 60 });
    for step in 0..10_000 {
        if rig.reply(ticket).is_some() {
            break;
        }
        price_the_euro_at(&mut rig, 1, &format!("1.25{step:04}"));
        rig.run(SECOND / 20);
    }
    let payment = rig.payment(ticket);
    assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, units(5).total()), "{payment:?}");
    assert!(payment.attempts < 10 && payment.sent < "6.3".parse().unwrap(), "{payment:?}");
}

/// Nodes 1 and 4 are to be makers, and node 4's route is the longer.
fn two_routes() -> Layout {
    Layout::new(&[(0, 5), (5, 1), (1, PAYEE), (0, 3), (3, 4), (4, 6), (6, PAYEE)])
}

/// Pays an invoice of two billionths through node 1. Each of two fees is rounded up to a billionth.
fn pay_crumb(mut layout: Layout, prepare: fn(&mut Rig)) {
    layout.settings[6].fee_ppm = tallow_money::Ppm(20_000);
    for peer in layout.settings.iter_mut().flat_map(|settings| settings.peers.values_mut()) {
        peer.lanes.insert(euros(), tallow_engine::Limits::for_hold(Rig::HOLD));
    }
    for maker in [1, 4] {
        layout.settings[maker].maker = crate::swaps::market_layout().settings[1].maker.take();
    }
    layout.settings[0].trusted_makers.insert(Rig::address(1).node);
    layout.settings[PAYEE].accounts.insert(customer(), Account::new(euros(), "token"));
    let (mut rig, to) = (layout.start(1), Address { method: euros(), ..Rig::address(PAYEE) });
    prepare(&mut rig);
    price_the_euro(&mut rig, "0.01");
    let mut invoice = Invoice { address: to, amount: Some(Total(2)), ..opened(None, 1).0 };
    let name = invitations().seal(&mut invoice, [1; 12]).unwrap();
    let usual =
        Order::new(customer(), "key", Rig::method(), Payee::Outside("$shop.example".into()), units(10));
    let order = Order { mode: Mode::Auto, minimum: Minimum::Exact(Total(2)), ..usual };
    let details = invitations().invite_to_invoice(&to, [1; 16], &name).into();
    let ticket = rig.send(0, Request::PayOutside { order, details, wait: SECOND * 60 });
    while rig.reply(ticket).is_none() {
        price_the_euro(&mut rig, "0.01");
    }
    let payment = rig.payment(ticket);
    assert_eq!((payment.state, payment.sent), (PaymentState::Complete, Total(3)), "{payment:?}");
}

#[test]
fn a_crumb_waits_for_a_rival_makers_price() {
    let mute = || Tamper(|frame| !matches!(frame, tallow_engine::frame::Frame::Prices(_)));
    pay_crumb(two_routes().layer(4, mute), |rig| {
        // With a confirmed price at hand, only rounding makes the route look dear.
        price_the_euro(rig, "0.01");
        let order = crate::swaps::in_euros(rig, PAYEE, units(1));
        assert_eq!(crate::support::pay(rig, 0, order).state, PaymentState::Complete);
    });
}

#[test]
fn a_crumb_waits_for_no_route_that_is_down() {
    let mut layout = two_routes();
    layout.settings[3..=4].iter_mut().for_each(|free| free.fee_ppm = tallow_money::Ppm(0));
    pay_crumb(layout, |rig| rig.kill(Process::Node(3), Disk::Kept));
}

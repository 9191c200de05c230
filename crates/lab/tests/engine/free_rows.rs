//! A customer cannot fill its node's history with requests that cost it nothing.

use tallow_engine::business::{self, Id};
use tallow_engine::{Address, Order, PaymentState, Refusal, Reply, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::sim::Rig;
use tallow_money::Total;

use crate::support::*;

const AT_ONCE: usize = 200;

/// Sends numbered requests until one is refused as busy, which must be soon after `limit`. The first is still answered.
#[track_caller]
fn assert_limited(rig: &mut Rig, limit: usize, request: impl Fn(String) -> Request) {
    let (began, mut taken) = (rig.mesh.now(), 0);
    let is_refused = (0..limit * 3 / 2).step_by(AT_ONCE).any(|first| {
        let tickets =
            Vec::from_iter((first..first + AT_ONCE).map(|key| rig.send(0, request(format!("n{key}")))));
        let replies = Vec::from_iter(tickets.into_iter().map(|ticket| rig.wait(ticket)));
        taken += replies.iter().flatten().count();
        rig.run_until(|rig| status(rig, 0).pending_payouts == 0);
        replies.iter().any(|it| matches!(it, Err(Refusal::Busy(cause)) if cause.contains("the account")))
    });
    assert!(is_refused && taken >= limit, "{taken} in {:?}", rig.mesh.now().since(began));
    (0..AT_ONCE).for_each(|_| _ = rig.ask(0, request("n0".into())).expect("a repeat is answered"));
}

fn payment(key: String, to: Address) -> Request {
    Request::Pay { order: Order::new(customer(), key, Rig::method(), to, units(1)), wait: SECOND * 60 }
}

fn nobody() -> Address {
    Address { account: "nobody".parse().unwrap(), ..Rig::address(1) }
}

#[test]
fn payments_that_fail_are_limited_until_others_get_through() {
    let mut rig = Rig::line(2).start(1);
    assert_limited(&mut rig, 4_096, |key| payment(key, nobody()));

    rig.run(SECOND);
    for count in [1, 100, 1_000] {
        let tickets = Vec::from_iter(
            (0..count).map(|it| rig.send(0, payment(format!("{count}/{it}"), Rig::address(1)))),
        );
        assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Complete));
    }
}

#[test]
fn payments_to_oneself_and_keys_of_files_are_limited() {
    assert_limited(&mut Rig::line(2).start(1), 4_096, |key| payment(key, Rig::address(0)));
    let offered = Some("ab".repeat(16).parse::<Id>().unwrap());
    assert_limited(&mut Rig::line(2).start(1), 4_096, |key| {
        business::Request::Fingerprint { account: customer(), key, offered }.into()
    });
}

#[test]
fn payouts_that_are_returned_are_limited_and_stop_no_payment() {
    let mut rig = Rig::line(2).start(1);
    let (to, amount) = (Some(Rig::endpoint(Process::Node(9)).key), Total::whole(1));
    assert_limited(&mut rig, 4_096, |key| Request::Payout {
        account: customer(),
        key,
        method: Rig::method(),
        amount,
        to,
        memo: None,
    });
    assert_eq!(rig.pay(0, 1, units(1)).state, PaymentState::Complete);
}

#[test]
fn invoices_are_limited_until_money_comes_in() {
    let mut rig = Rig::line(2).start(1);
    let invoice = |key| {
        let (account, method, amount, reference) =
            (customer(), Rig::method(), Total::whole(1), String::new());
        business::Request::OpenInvoice { account, key, method, amount, reference, expires_in_s: 60 }.into()
    };
    assert_limited(&mut rig, 100_000, invoice);
    rig.pay(1, 0, units(1));
    assert!((0..100).all(|it| matches!(rig.ask(0, invoice(format!("later{it}"))), Ok(Reply::Invoice(_)))));
}

//! Checks of a payee, accounts that pay out, and their statuses. Node 0 pays node 2, through node 1.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_engine::business::RemittanceState::{
    self, Cancelled, Credited, PaidOut, Returned, Returning, Taken, Waiting,
};
use tallow_engine::business::{
    Check, CheckResult, Finding, Id, PayeeDetails, Remit, Request as Business, Review, SignedStatus, WayBack,
};
use tallow_engine::frame::Frame;
use tallow_engine::{
    Account, Address, Change, Mode, Order, Payment, PaymentState, Refusal, Reply, Request, Ticket,
};
use tallow_lab::hostile::Perjurer;
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::Total;

use crate::selling::crash;
use crate::support::*;

const NAME: &str = "Bruno Otieno";
const WALLET: &str = "+254700000001";

fn remit(rig: &mut Rig, node: usize, request: Remit) -> Result<Reply, Refusal> {
    rig.ask(node, Request::Remit(customer(), request))
}

fn paying_out(layout: Layout, seed: u64) -> Rig {
    let mut rig = layout.start(seed);
    remit(&mut rig, 2, Remit::SetPaysOut(true)).unwrap();
    rig
}

fn details(name: &str, account: &str) -> PayeeDetails {
    PayeeDetails { name: name.into(), account: account.into() }
}

fn begin_check(rig: &mut Rig, to: Address, payee: PayeeDetails) -> Ticket {
    rig.send(0, Request::Remit(customer(), Remit::Check { from: Rig::method(), to, payee: Some(payee) }))
}

fn checked(rig: &mut Rig, ticket: Ticket) -> Check {
    let Ok(Reply::Check(check)) = rig.wait(ticket) else { panic!("no check") };
    check
}

fn check(rig: &mut Rig, name: &str, account: &str) -> (CheckResult, Option<String>) {
    let ticket = begin_check(rig, Rig::address(2), details(name, account));
    let check = checked(rig, ticket);
    (check.result, check.name)
}

fn order(rig: &mut Rig) -> Order {
    Order { payee: Some(details(NAME, WALLET).into()), ..rig.order(2, units(5)) }
}

fn send(rig: &mut Rig) -> (String, Id) {
    let order = order(rig);
    let payment = pay(rig, 0, order);
    assert_eq!(payment.state, PaymentState::Complete, "{payment:?}");
    (payment.order.key, payment.id.unwrap())
}

fn read(rig: &mut Rig, key: &str) -> Payment {
    let ticket = rig.send(0, Request::Payment { account: customer(), key: key.into() });
    rig.payment(ticket)
}

fn state_after(rig: &mut Rig, seconds: u32, key: &str) -> Option<RemittanceState> {
    rig.run(seconds * SECOND);
    read(rig, key).status.map(|status| status.state)
}

fn listed(rig: &mut Rig) -> Vec<Review> {
    let Ok(Reply::Reviews(all)) = remit(rig, 2, Remit::List { after: None, limit: 1_000 }) else {
        panic!("no list")
    };
    all
}

fn take(id: Id, key: &str) -> Remit {
    Remit::Take { id, key: key.into(), amount: None }
}

fn paid_out(id: Id) -> Remit {
    Remit::PaidOut { id, reference: "MP-1".into() }
}

fn give_back(id: Id) -> Remit {
    Remit::Return {
        id,
        reason: "closed wallet".into(),
        way: WayBack::default(),
        seen: None,
        wait: Duration::ZERO,
    }
}

fn cancel(key: &str) -> Request {
    Business::Cancel { account: customer(), key: key.into(), keeps_cover: false, wait: SECOND }.into()
}

#[test]
fn that_an_account_exists_is_remembered_for_a_second_and_its_payees_never_are() {
    let mut rig = Rig::line(3).start(1);
    let to = Address { account: "shop".parse().unwrap(), ..Rig::address(2) };
    let exists = |rig: &mut Rig, payee| {
        let ticket = rig.send(0, Request::Remit(customer(), Remit::Check { from: Rig::method(), to, payee }));
        !checked(rig, ticket).no_account
    };
    assert!(!exists(&mut rig, None));
    for terms in [Some(Account::new(Rig::method(), "shop")), None] {
        rig.ask(2, Request::Change(Change::Account(to.account, terms))).unwrap();
        assert!(exists(&mut rig, None));
    }
    assert!(!exists(&mut rig, Some(details(NAME, ""))));
    rig.run(SECOND);
    assert!(!exists(&mut rig, None));
}

#[test]
fn a_check_is_held_against_the_holder_and_reveals_only_a_close_name() {
    let mut rig = Rig::line(3).start(1);
    assert_eq!(check(&mut rig, NAME, ""), (CheckResult::Unknown, None));
    remit(&mut rig, 2, Remit::SetHolder(Some(NAME.into()))).unwrap();
    crash(&mut rig, 2, 0);
    assert_eq!(check(&mut rig, "otieno bruno", ""), (CheckResult::Match, None));
    assert_eq!(check(&mut rig, "Bruno Oteino", ""), (CheckResult::Close, Some(NAME.into())));
    assert_eq!(check(&mut rig, "Amina Otieno", ""), (CheckResult::None, None));
    let nobody = Address { account: "nobody".parse().unwrap(), ..Rig::address(2) };
    let ticket = begin_check(&mut rig, nobody, details(NAME, ""));
    assert!(checked(&mut rig, ticket).no_account);

    pause(&mut rig, 2);
    let began = rig.mesh.now();
    assert_eq!(check(&mut rig, NAME, "").0, CheckResult::Unknown);
    assert!(rig.mesh.now().since(began) < Duration::from_millis(3_100));
}

#[test]
fn a_backend_answers_for_the_wallets_that_it_pays_out_to() {
    let mut rig = paying_out(Rig::line(3), 1);
    assert!(remit(&mut rig, 1, Remit::OpenChecks(SECOND)).is_err(), "no other customer vouches for a name");
    assert_eq!(check(&mut rig, NAME, WALLET).0, CheckResult::Unknown, "nobody listens");
    let listening = rig.send(2, Request::Remit(customer(), Remit::OpenChecks(30 * SECOND)));
    let asking = begin_check(&mut rig, Rig::address(2), details("B Otieno", WALLET));
    let Ok(Reply::OpenChecks(open)) = rig.wait(listening) else { panic!("no checks") };
    assert_eq!(open[0].payee.account, WALLET);
    rig.run(SECOND);
    remit(&mut rig, 2, Remit::AnswerCheck(open[0].id, Finding { name: Some(NAME.into()), result: None }))
        .unwrap();
    assert_eq!(checked(&mut rig, asking).name.as_deref(), Some(NAME));
    assert_eq!(check(&mut rig, NAME, "another").0, CheckResult::Unknown, "it never answers this one");
}

#[test]
fn names_cannot_be_harvested_faster_than_the_allowance() {
    let mut rig = Rig::line(3).start(1);
    remit(&mut rig, 2, Remit::SetHolder(Some(NAME.into()))).unwrap();
    let began = rig.mesh.now();
    let mut answered = 0;
    for _ in 0..20 {
        let tickets = [(); 50].map(|()| begin_check(&mut rig, Rig::address(2), details(NAME, "")));
        answered +=
            tickets.into_iter().filter(|it| checked(&mut rig, *it).result == CheckResult::Match).count();
    }
    let allowed = 500 + (50.0 * rig.mesh.now().since(began).as_secs_f64()) as usize;
    assert!((500..=allowed.min(999)).contains(&answered), "{answered} of {allowed}");
    assert_eq!(rig.pay(0, 2, units(1)).state, PaymentState::Complete);
}

#[test]
fn a_remittance_waits_is_taken_once_and_is_paid_out_with_a_receipt() {
    let sees_no_payee = |frame: &mut Frame<'_>| {
        let bytes = tallow_wire::encode(frame);
        assert!([NAME, WALLET].iter().all(|word| bytes.windows(word.len()).all(|it| it != word.as_bytes())));
        true
    };
    let mut rig = paying_out(Rig::line(3).bare_layer(1, move || Tamper(sees_no_payee)), 1);
    let (key, id) = send(&mut rig);
    assert_eq!((state_after(&mut rig, 1, &key), gain(&mut rig, 2)), (Some(Waiting), 0));
    assert_eq!(listed(&mut rig)[0].payee.as_deref(), Some(&details(NAME, WALLET)));
    assert!(remit(&mut rig, 2, paid_out(id)).is_err(), "it is not taken");

    for (clerk, gets_it) in [("a", true), ("a", true), ("b", false)] {
        assert_eq!(remit(&mut rig, 2, take(id, clerk)).is_ok(), gets_it);
    }
    rig.ask(0, cancel(&key)).unwrap();
    assert_eq!(state_after(&mut rig, 0, &key), Some(Taken));
    let (account, amount, way) = (customer(), None, WayBack::default());
    assert!(rig.ask(2, Business::Return { account, id, amount, way, wait: SECOND }.into()).is_err());
    for _ in 0..2 {
        remit(&mut rig, 2, paid_out(id)).unwrap();
    }
    assert!(remit(&mut rig, 2, give_back(id)).is_err());

    assert_eq!((state_after(&mut rig, 1, &key), listed(&mut rig).len()), (Some(PaidOut), 0));
    let payment = read(&mut rig, &key);
    assert_eq!(gain(&mut rig, 2), payment.delivered.0 as i128);
    let receipt = payment.status.unwrap().receipt;
    assert!(receipt.is_genuine() && (receipt.number, receipt.note.as_str()) == (3, "MP-1"));
    assert!(!SignedStatus { amount: Total::whole(50), ..receipt.clone() }.is_genuine());
    assert!(!receipt.signed(&Rig::secret_key(Process::Node(1))).is_genuine());
}

#[test]
fn a_return_shows_only_once_the_money_is_back() {
    let mut rig = paying_out(Rig::line(3), 1);
    let (key, id) = send(&mut rig);
    let (peer, lane) = (Process::Node(1).name(), rig.lane(2, 1).limits.unwrap());
    let choked = tallow_engine::Limits { cap: Total(1), largest_packet: tallow_money::Amount(1), ..lane };
    rig.ask(2, Request::Change(Change::Lane(peer, Rig::method(), Some(choked)))).unwrap();
    remit(&mut rig, 2, give_back(id)).unwrap();
    assert!(remit(&mut rig, 2, take(id, "a")).is_err());
    remit(&mut rig, 0, Remit::Refresh(key.clone())).unwrap();
    assert_eq!(state_after(&mut rig, 0, &key), Some(Returning));
    let awaited = rig.ask(0, Business::Awaited { after: None, limit: 9 }.into());
    assert!(matches!(awaited, Ok(Reply::Awaited(listed, _)) if listed[0].id == Some(id)));
    rig.ask(2, Request::Change(Change::Lane(peer, Rig::method(), Some(lane)))).unwrap();
    assert_eq!((state_after(&mut rig, 60, &key), gain(&mut rig, 2)), (Some(Returned), 0));
    assert_eq!(read(&mut rig, &key).status.unwrap().receipt.note, "closed wallet");
    assert!(gain(&mut rig, 0) > -(units(1).0 as i128) / 100);
}

#[test]
fn a_cancellation_and_a_clerk_race_across_a_crash_and_only_one_wins() {
    let mut endings = BTreeSet::new();
    for seed in 0..40 {
        let mut rig = paying_out(Rig::line(3), seed);
        let (key, id) = send(&mut rig);
        rig.send(0, cancel(&key));
        rig.run(Duration::from_millis(seed / 2));
        rig.send(2, Request::Remit(customer(), take(id, "a")));
        rig.run(Duration::from_millis(seed % 5));
        let victim = Process::Node(2 * (seed as usize % 2));
        rig.kill(victim, Disk::UnsyncedLost);
        rig.heal(victim);
        rig.run(SECOND);
        let is_taken = remit(&mut rig, 2, take(id, "a")).is_ok();
        assert_eq!(remit(&mut rig, 2, paid_out(id)).is_ok(), is_taken);
        assert_eq!(
            state_after(&mut rig, 20, &key),
            Some(if is_taken { PaidOut } else { Cancelled }),
            "seed {seed}"
        );
        assert_eq!((gain(&mut rig, 2) > 0, read(&mut rig, &key).is_restored()), (is_taken, !is_taken));
        endings.insert(is_taken);
    }
    assert_eq!(endings.len(), 2);
}

#[test]
fn statuses_outlast_their_senders_absence_and_their_own_nodes_crash() {
    let mut rig = paying_out(Rig::line(3), 1);
    let sent = Vec::from_iter((0..60).map(|_| send(&mut rig)));
    rig.kill(Process::Node(0), Disk::UnsyncedLost);
    for (_, id) in &sent {
        remit(&mut rig, 2, take(*id, "a")).and(remit(&mut rig, 2, paid_out(*id))).unwrap();
    }
    crash(&mut rig, 2, 0);
    rig.run(600 * SECOND);
    rig.heal(Process::Node(0));
    rig.run(140 * SECOND);
    for (key, _) in &sent {
        assert_eq!(state_after(&mut rig, 0, key), Some(PaidOut));
    }
}

#[test]
fn screening_comes_first_and_no_sender_can_cancel_its_way_out_of_it() {
    let mut rig = paying_out(Rig::line(3), 1);
    rig.ask(2, Business::Screen { account: customer(), screened: true }.into()).unwrap();
    let (key, id) = send(&mut rig);
    rig.ask(0, cancel(&key)).unwrap();
    assert!(listed(&mut rig).is_empty() && remit(&mut rig, 2, take(id, "a")).is_err());
    assert!(remit(&mut rig, 2, give_back(id)).is_err());
    assert_eq!(state_after(&mut rig, 1, &key), Some(Waiting));
    for _ in 0..2 {
        rig.ask(2, Business::Release { account: customer(), id, amount: None }.into()).unwrap();
        assert_eq!((listed(&mut rig).len(), gain(&mut rig, 2)), (1, 0));
    }
}

#[test]
fn an_ordinary_account_is_credited_on_this_node_or_another() {
    let mut rig = Rig::line(3).start(1);
    let account = "neighbour".parse().unwrap();
    rig.ask(0, Request::Change(Change::Account(account, Some(Account::new(Rig::method(), "n"))))).unwrap();
    for to in [Rig::address(2), Address { account, ..Rig::address(0) }] {
        let order = Order { to: to.into(), ..order(&mut rig) };
        let key = pay(&mut rig, 0, order).order.key;
        assert_eq!(state_after(&mut rig, 1, &key), Some(Credited));
        rig.ask(0, cancel(&key)).unwrap();
        assert_eq!(state_after(&mut rig, 1, &key), Some(Credited));
    }
    let order = Order { mode: Mode::Auto, ..order(&mut rig) };
    assert!(rig.ask(0, Request::Pay { order, wait: SECOND }).is_err(), "it could stop partway");
}

#[test]
fn no_signed_lie_moves_money_or_replaces_a_decision() {
    let liar = || Perjurer::new(Rig::secret_key(Process::Node(2)));
    let (mut rig, mut seen) = (paying_out(Rig::line(3).bare_layer(2, liar), 1), BTreeSet::new());
    for _ in 0..40 {
        let (key, id) = send(&mut rig);
        let first = state_after(&mut rig, 1, &key);
        remit(&mut rig, 2, take(id, "a")).and(remit(&mut rig, 2, paid_out(id))).unwrap();
        let last = state_after(&mut rig, 1, &key);
        assert!(first == last || first.map(RemittanceState::number) < last.map(RemittanceState::number));
        let payment = read(&mut rig, &key);
        assert!(
            payment.status.is_none_or(|it| it.receipt.is_genuine() && it.receipt.amount == payment.delivered)
        );
        seen.extend(last.map(RemittanceState::as_str));
    }
    assert!(
        seen.contains("returning") && !seen.contains("returned") && !seen.contains("cancelled"),
        "{seen:?}"
    );
    assert_eq!(gain(&mut rig, 0), -(units(200).0 as i128));
}

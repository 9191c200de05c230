//! What an operator changes while a node runs, and what survives its restart.

use tallow_engine::frame::Frame;
use tallow_engine::{
    Account, Change, Limits, Order, PaymentState, Proposal, Refusal, Reply, Request, Settings,
};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Method, Total};

use crate::support::*;

const PEER: Process = Process::Node(1);

fn restart(rig: &mut Rig) {
    rig.kill(Process::Node(0), Disk::UnsyncedLost);
    rig.heal(Process::Node(0));
}

fn can_pay(rig: &mut Rig, from: usize, to: usize) -> bool {
    let order = Order { timeout_s: 2, ..rig.order(to, units(1)) };
    pay(rig, from, order).state == PaymentState::Complete
}

fn pay_out_one_unit(rig: &mut Rig) {
    let (account, method, amount) = (customer(), Rig::method(), Total::whole(1));
    rig.ask(0, Request::Payout { account, key: "rent".into(), method, amount, to: None, memo: None })
        .unwrap();
}

#[test]
fn a_restart_does_not_raise_a_limit_that_was_lowered() {
    let mut rig = Rig::line(2).start(1);
    let lower = Limits::for_hold(Total::whole(100));
    rig.ask(0, Request::Change(Change::Lane(PEER.name(), Rig::method(), Some(lower)))).unwrap();
    restart(&mut rig);
    assert_eq!(rig.lane(0, 1).limits, Some(lower));
}

#[test]
fn an_edit_to_the_file_undoes_no_other_field_that_a_command_has_changed() {
    let layout = Rig::line(2);
    let stale = layout.settings[0].clone();
    let mut rig = layout.start(12);
    let (lower, rotated) = (Limits::for_hold(Total::whole(100)), Account::new(Rig::method(), "a new token"));
    rig.ask(0, Request::Change(Change::Lane(PEER.name(), Rig::method(), Some(lower)))).unwrap();
    rig.ask(0, Request::Change(Change::Account(customer(), Some(rotated.clone())))).unwrap();

    for count in [7, 8] {
        let edit = |mut settings: Settings, version| {
            settings.peers.get_mut(&PEER.name()).unwrap().lanes.get_mut(&Rig::method()).unwrap().count =
                count;
            settings.accounts.insert(customer(), Account { count, ..settings.accounts[&customer()].clone() });
            Request::Apply(Box::new(Proposal { version: Some(version), ..settings.into() }))
        };
        assert!(rig.ask(0, edit(stale.clone(), 1)).unwrap_err().to_string().contains("would undo"));
        let Ok(Reply::Export(fresh, version, _)) = rig.ask(0, Request::Export) else { panic!("no settings") };
        rig.ask(0, edit(*fresh, version)).unwrap();

        let Ok(Reply::Settings(live)) = rig.ask(0, Request::Settings) else { panic!("no settings") };
        assert_eq!(rig.lane(0, 1).limits, Some(Limits { count, ..lower }));
        assert_eq!(live.accounts[&customer()], Account { count, ..rotated.clone() });
    }
}

#[test]
fn a_frozen_peer_gets_nothing_until_it_is_thawed() {
    let mut rig = Rig::line(2).start(2);
    rig.ask(0, Request::Freeze { peer: PEER.name(), frozen: true }).unwrap();
    restart(&mut rig);
    assert!(!can_pay(&mut rig, 0, 1));

    rig.ask(0, Request::Freeze { peer: PEER.name(), frozen: false }).unwrap();
    rig.run(SECOND * 2);
    assert!(can_pay(&mut rig, 0, 1));
}

#[test]
fn closing_a_lane_gives_the_rest_of_both_holds_back() {
    let mut rig = Rig::line(2).start(3);
    rig.pay(0, 1, units(30));
    rig.pay(1, 0, units(20));
    rig.ask(0, Request::Change(Change::Lane(PEER.name(), Rig::method(), None))).unwrap();
    rig.run_until(|rig| rig.hold(0, 1).locked() == Total::ZERO);
    rig.ask(1, Request::Change(Change::Lane(Process::Node(0).name(), Rig::method(), None))).unwrap();
    rig.run_until(|rig| rig.hold(0, 1).locked() + rig.hold(1, 0).locked() == Total::ZERO);
    assert_eq!((rig.hold(0, 1).captured, rig.hold(1, 0).captured), (Total::whole(30), Total::whole(20)));
}

#[test]
fn a_removed_peers_loss_is_written_off_under_the_name_that_it_had() {
    let withhold = |frame: &mut Frame<'_>| !matches!(frame, Frame::Fulfill(..));
    let mut rig = Rig::line(2).layer(1, move || Tamper(withhold)).start(4);
    rig.pay(0, 1, units(300));
    rig.run_until(|rig| rig.lane(0, 1).loss == Total::whole(300));
    rig.ask(0, Request::Change(Change::Peer(PEER.name(), None))).unwrap();
    rig.kill(Process::Node(0), tallow_lab::scenario::Disk::UnsyncedLost);
    rig.heal(Process::Node(0));
    rig.run(SECOND * 30);

    let write_off = |peer, units| Request::WriteOff {
        key: None,
        peer,
        method: Rig::method(),
        amount: Total::whole(units),
    };
    assert!(matches!(rig.ask(0, write_off(Process::Node(2).name(), 1)), Err(Refusal::NotFound(_))));
    rig.ask(0, write_off(PEER.name(), 200)).unwrap();
    assert!(matches!(rig.ask(0, write_off(PEER.name(), 101)), Err(Refusal::Invalid(_))));
    rig.ask(0, write_off(PEER.name(), 100)).unwrap();
}

#[test]
fn a_loss_survives_removing_the_peer_and_only_a_write_off_restores_the_room() {
    let withhold = |frame: &mut Frame<'_>| !matches!(frame, Frame::Fulfill(..));
    let layout = Rig::line(2).layer(1, move || Tamper(withhold));
    let peer = layout.settings[0].peers[&PEER.name()].clone();
    let mut rig = layout.start(4);
    rig.pay(0, 1, units(300));
    rig.run_until(|rig| rig.lane(0, 1).loss == Total::whole(300));

    rig.ask(0, Request::Change(Change::Peer(PEER.name(), None))).unwrap();
    rig.ask(0, Request::Change(Change::Peer(PEER.name(), Some(peer)))).unwrap();
    rig.run(SECOND * 10);
    assert_eq!((rig.lane(0, 1).loss, rig.hold(0, 1).credit()), (Total::whole(300), Rig::HOLD));

    let write_off = |units| Request::WriteOff {
        key: Some("may".into()),
        peer: PEER.name(),
        method: Rig::method(),
        amount: Total::whole(units),
    };
    assert!(matches!(rig.ask(0, write_off(301)), Err(Refusal::Invalid(_))));
    (0..2).for_each(|_| _ = rig.ask(0, write_off(300)).expect("a repeat writes off nothing more"));
    assert!(matches!(rig.ask(0, write_off(200)), Err(Refusal::KeyReused(_))));
    rig.run_until(|rig| rig.hold(0, 1).credit() == Total::whole(1_300));
    assert_eq!(rig.lane(0, 1).loss, Total::ZERO);
}

#[test]
fn a_file_with_one_bad_edit_changes_nothing() {
    let layout = Rig::line(2);
    let mut file = layout.settings[0].clone();
    let mut rig = layout.start(5);
    let lanes = &mut file.peers.get_mut(&PEER.name()).unwrap().lanes;
    lanes.insert(Rig::method(), Limits::for_hold(Total::whole(5)));
    lanes.insert("USD@nowhere".parse().unwrap(), Limits::for_hold(Rig::HOLD));

    let refusal = rig.ask(0, Request::Apply(Box::new(file.into()))).unwrap_err();
    assert!(refusal.to_string().contains("no hub named nowhere"), "{refusal}");
    assert_eq!(rig.lane(0, 1).limits, Some(Limits::for_hold(Rig::HOLD)));
}

#[test]
fn a_new_customer_does_not_get_a_closed_accounts_money() {
    let mut rig = Rig::line(2).start(14);
    let account = Account::new(Rig::method(), "another token");
    rig.ask(0, Request::Change(Change::Account(customer(), None))).unwrap();
    restart(&mut rig);
    let refusal = rig.ask(0, Request::Change(Change::Account(customer(), Some(account.clone()))));
    assert!(matches!(refusal, Err(Refusal::Invalid(_))));

    rig.ask(0, Request::Reopen(customer(), account)).unwrap();
    assert_eq!(rig.balance(0), Rig::FUNDS);
}

#[test]
fn a_credit_in_a_misspelt_method_is_refused() {
    let mut rig = Rig::line(2).start(15);
    let (asset, hub) = (Rig::method().asset(), Rig::method().hub());
    for method in [format!("{asset}@slip"), format!("SLIP@{hub}")].map(|text| text.parse().unwrap()) {
        let credit =
            Request::Credit { account: customer(), key: "k".into(), method, amount: Total::whole(5) };
        assert!(matches!(rig.ask(0, credit), Err(Refusal::Invalid(_))), "{method}");
    }
}

#[test]
fn until_its_hub_has_answered_a_node_credits_only_methods_that_it_deals_in() {
    let mut rig = Rig::line(2).start(15);
    let (account, elsewhere) = ("other".parse().unwrap(), "USD@far".parse().unwrap());
    for change in [
        Change::Hub("far".parse().unwrap(), Some(Rig::endpoint(Process::Hub(1)))),
        Change::Account(account, Some(Account::new(elsewhere, "another token"))),
    ] {
        rig.ask(0, Request::Change(change)).unwrap();
    }
    rig.kill(Process::Hub(0), Disk::Kept);
    restart(&mut rig);
    let mut credit =
        |method| rig.ask(0, Request::Credit { account, key: "k".into(), method, amount: Total::whole(5) });
    assert!(matches!(credit("UDS@hub".parse().unwrap()), Err(Refusal::Busy(_))));
    credit(Rig::method()).unwrap();
}

#[test]
fn a_home_method_that_is_set_in_an_outage_takes_no_credit_until_its_hub_has_answered() {
    let mut rig = Rig::line(2).start(15);
    rig.kill(Process::Hub(0), Disk::Kept);
    restart(&mut rig);
    let mut open_and_credit = |name: &str, method| {
        let account = name.parse().unwrap();
        rig.ask(0, Request::Change(Change::Account(account, Some(Account::new(method, name))))).unwrap();
        rig.ask(0, Request::Credit { account, key: "k".into(), method, amount: Total::whole(5) })
    };
    assert!(matches!(open_and_credit("slip", "UDS@hub".parse().unwrap()), Err(Refusal::Busy(_))));
    open_and_credit("shop", Rig::method()).unwrap();
}

#[test]
fn a_home_method_at_a_hub_that_was_never_reached_takes_no_credit() {
    let mut rig = Rig::line(2).start(15);
    let hub = Rig::endpoint(Process::Hub(1));
    rig.ask(0, Request::Change(Change::Hub("far".parse().unwrap(), Some(hub)))).unwrap();
    let (account, method) = ("slip".parse().unwrap(), "UDS@far".parse().unwrap());
    rig.ask(0, Request::Change(Change::Account(account, Some(Account::new(method, "slip"))))).unwrap();
    let credit = Request::Credit { account, key: "k".into(), method, amount: Total::whole(5) };
    assert!(matches!(rig.ask(0, credit), Err(Refusal::Busy(_))));
}

#[test]
fn a_connectors_url_holds_no_password_for_the_read_token_to_see() {
    let mut rig = Rig::line(2).start(16);
    let mut set_url = |url: &str| {
        let mut account = Account::new(Rig::method(), "a token");
        std::sync::Arc::make_mut(&mut account.interledger).url = Some(url.into());
        rig.ask(0, Request::Change(Change::Account(customer(), Some(account))))
    };
    assert!(matches!(set_url("https://tallow:secret@acme.example/ilp"), Err(Refusal::Invalid(_))));
    set_url("https://acme.example/ilp/@tallow").unwrap();
}

#[test]
fn a_credit_is_made_once_for_each_key() {
    let mut rig = Rig::line(2).start(6);
    let credit = |units| Request::Credit {
        account: customer(),
        key: "k".into(),
        method: Rig::method(),
        amount: Total::whole(units),
    };
    rig.ask(0, credit(5)).unwrap();
    restart(&mut rig);
    rig.ask(0, credit(5)).unwrap();
    assert!(matches!(rig.ask(0, credit(6)), Err(Refusal::KeyReused(_))));
    assert_eq!(gain(&mut rig, 0), units(5).0.into());
}

#[test]
fn a_drain_ends_when_what_was_in_flight_has_been_answered() {
    let mut rig = Rig::line(3).start(7);
    pause(&mut rig, 2);
    let order = rig.order(2, units(1));
    let payment = rig.begin(0, order);
    rig.run_until(|rig| status(rig, 1).bundles_in_flight == 1);
    let drained = rig.send(1, Request::Drain);
    rig.run(SECOND);
    assert!(rig.reply(drained).is_none());

    rig.heal(Process::Node(2));
    rig.wait(drained).unwrap();
    rig.kill(PEER, Disk::Kept);
    assert_eq!(rig.payment(payment).state, PaymentState::Complete);
}

#[test]
fn a_balance_stops_at_the_largest_amount_and_its_counters_survive_a_restart() {
    let mut rig = Rig::line(2).start(8);
    let (account, method) = (customer(), Rig::method());
    let amount = Total::MAX - Rig::FUNDS;
    rig.ask(0, Request::Credit { account, key: "all".into(), method, amount }).unwrap();
    assert!(!can_pay(&mut rig, 1, 0));
    pay_out_one_unit(&mut rig);
    assert_eq!(rig.pay(1, 0, units(1)).state, PaymentState::Complete);
    restart(&mut rig);
    assert_eq!(rig.balance(0), Total::MAX);
}

#[test]
fn a_hub_cannot_be_given_a_peers_key() {
    let mut rig = Rig::line(2).start(9);
    let change = Change::Hub("other".parse().unwrap(), Some(Rig::endpoint(PEER)));
    assert!(matches!(rig.ask(0, Request::Change(change)), Err(Refusal::Invalid(_))));
}

#[test]
fn a_hub_that_was_sent_a_payout_cannot_be_swapped_for_another() {
    let mut rig = Layout::new(&[]).start(10);
    let method = Rig::method();
    pay_out_one_unit(&mut rig);
    rig.run(SECOND);
    for other in [Some(Rig::endpoint(Process::Hub(1))), None] {
        let change = Change::Hub(method.hub(), other);
        assert!(matches!(rig.ask(0, Request::Change(change)), Err(Refusal::Invalid(_))));
    }
}

#[test]
fn a_mistyped_hub_key_can_be_put_right_until_money_has_moved() {
    let mut rig = Rig::line(2).start(11);
    let (method, limits) = ("USD@other".parse::<Method>().unwrap(), Limits::for_hold(Rig::HOLD));
    let hub = |name, number| Request::Change(Change::Hub(name, Some(Rig::endpoint(Process::Hub(number)))));
    rig.ask(0, hub(method.hub(), 1)).unwrap();
    rig.ask(0, Request::Change(Change::Lane(PEER.name(), method, Some(limits)))).unwrap();
    rig.ask(0, hub(method.hub(), 2)).unwrap();
    assert!(matches!(rig.ask(0, hub(Rig::method().hub(), 3)), Err(Refusal::Invalid(_))));
}

#[test]
fn a_credit_over_the_ceiling_is_refused() {
    let mut layout = Rig::line(2);
    let accounts = &mut layout.settings[0].accounts;
    let ceiling = Some(Rig::FUNDS + Total::whole(300));
    accounts.insert(customer(), Account { ceiling, ..accounts[&customer()].clone() });
    let mut rig = layout.start(1);
    let mut credit = |whole: u64| {
        let (account, key, amount) = (customer(), whole.to_string(), Total::whole(whole));
        rig.ask(0, Request::Credit { account, key, method: Rig::method(), amount })
    };
    assert!(matches!(credit(400), Err(Refusal::Invalid(cause)) if cause.contains("ceiling")));
    assert!(credit(300).is_ok() && credit(300).is_ok(), "a repeat needs no room");
}

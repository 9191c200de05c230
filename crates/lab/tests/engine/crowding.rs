//! Many payments want one lane.

use tallow_engine::{Account, Change, Limits, Mode, Order, PaymentState, Refusal, Reply, Request};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Name, Total};

use crate::support::*;

#[test]
fn accounts_share_a_lane_fairly_and_large_payments_are_not_starved() {
    let (mut layout, other): (_, Name) = (Rig::line(2), "other".parse().unwrap());
    for (node, peer) in [(0, 1), (1, 0)] {
        *limits(&mut layout, node, peer) = Limits::for_hold(Total::whole(10_000));
    }
    layout.funds = Total::whole(10_000_000);
    let mut rig = layout.start(1);
    rig.ask(0, Request::Change(Change::Account(other, Some(Account::new(Rig::method(), "other"))))).unwrap();
    let (key, amount) = ("opening".into(), Total::whole(3_000_000));
    rig.ask(0, Request::Credit { account: other, key, method: Rig::method(), amount }).unwrap();

    for _ in 0..10_000 {
        let order = Order { account: other, ..rig.order(1, units(300)) };
        rig.begin(0, order);
    }
    let began = rig.mesh.now();
    let begin = |_| {
        let order = rig.order(1, units(2_000));
        rig.begin(0, order)
    };
    let large: Vec<_> = (0..30).map(begin).collect();
    assert!(large.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Complete));
    let small = status(&mut rig, 0).traffic.payments_complete - 30;
    assert!(
        (150..300).contains(&small),
        "{small} of 300 beside 30 of 2,000, in {:?}",
        rig.mesh.now().since(began)
    );
}

#[test]
fn a_payment_that_is_crowded_out_is_busy_and_keeps_its_key() {
    let mut rig = Rig::line(2).start(2);
    let orders: Vec<_> = (0..2_000).map(|_| Order { timeout_s: 1, ..rig.order(1, units(100)) }).collect();
    let mut unpaid = orders;
    for round in 0.. {
        let tickets: Vec<_> = unpaid.iter().map(|order| rig.begin(0, order.clone())).collect();
        let mut replies = tickets.into_iter().map(|ticket| rig.wait(ticket));
        unpaid.retain(|_| match replies.next().unwrap() {
            Ok(Reply::Payment(payment)) if payment.state == PaymentState::Complete => false,
            Err(Refusal::Busy(_)) => true,
            other => panic!("{other:?}"),
        });
        if unpaid.is_empty() {
            assert!(round > 0, "the lane was never crowded");
            break;
        }
    }
    assert_eq!(gain(&mut rig, 1), Total::whole(200_000).0 as i128);
}

#[test]
fn a_payment_that_was_refused_after_a_wait_does_not_come_back_with_a_checkpoint() {
    let mut rig = Rig::line(2).start(5);
    let orders: Vec<_> = (0..5_000).map(|_| Order { timeout_s: 8, ..rig.order(1, units(150)) }).collect();
    let tickets: Vec<_> = orders.into_iter().map(|order| rig.begin(0, order)).collect();
    let busy =
        tickets.into_iter().filter(|ticket| matches!(rig.wait(*ticket), Err(Refusal::Busy(_)))).count();
    assert!(busy > 1_000, "{busy}");

    rig.kill(Process::Node(0), Disk::Kept);
    rig.heal(Process::Node(0));
    rig.run_until(|rig| status(rig, 0).pending_payments == 0);
    assert_eq!(status(&mut rig, 0).traffic.payments_incomplete, 0);
}

#[test]
fn more_than_a_lane_can_carry_is_refused_at_once_and_the_rest_is_paid_in_full() {
    let mut rig = Rig::line(2).start(4);
    let begin = |_| {
        let order = Order { mode: Mode::Auto, ..rig.order(1, units(1_200)) };
        let ticket = rig.begin(0, order);
        rig.run(SECOND / 250);
        (ticket, matches!(rig.reply(ticket), Some(Err(Refusal::Busy(_)))))
    };
    let (refused, taken): (Vec<_>, Vec<_>) = (0..800).map(begin).partition(|(_, is_refused)| *is_refused);
    assert!(refused.len() > 400, "{}", refused.len());
    assert!(taken.into_iter().all(|(ticket, _)| rig.payment(ticket).state == PaymentState::Complete));
    assert_eq!(rig.pay(0, 1, units(1)).attempts, 1);
}

#[test]
fn a_payment_for_which_room_never_comes_holds_up_smaller_ones_only_briefly() {
    let mut rig = Rig::line(2).start(3);
    rig.kill(Process::Hub(0), Disk::Kept);
    (0..2).for_each(|_| assert_eq!(rig.pay(0, 1, units(400)).state, PaymentState::Complete));
    let order = rig.order(1, units(400));
    let hopeless = rig.begin(0, order);
    let slow = (0..100).filter(|_| {
        rig.run(SECOND / 20);
        let began = rig.mesh.now();
        assert_eq!(rig.pay(0, 1, units(1)).state, PaymentState::Complete);
        rig.mesh.now().since(began) > SECOND / 10
    });
    assert!(slow.count() <= 1);
    assert_eq!(rig.wait(hopeless).unwrap_err(), Refusal::HubDown(Rig::method().hub()));
}

#[test]
fn payments_to_the_nodes_own_accounts_take_turns_in_bounded_rounds() {
    use tallow_engine::{Engine, Node, Output, Ticket};
    use tallow_journal::memory::Bench;
    use tallow_money::Amount;

    let (mut settings, [heavy, light]) =
        (Rig::line(2).settings.remove(0), ["heavy", "light"].map(|name| name.parse::<Name>().unwrap()));
    settings.accounts = [heavy, light].map(|name| (name, Account::new(Rig::method(), "a token"))).into();
    let mut node = Bench::new(Node::new(Rig::secret_key(Process::Node(0)), settings).unwrap());
    let ask = |node: &mut Bench<Node>, ticket, request| {
        node.call(|node, cx| node.request(cx, Ticket(ticket), request));
    };
    for account in [heavy, light] {
        let (key, method, amount) = ("opening".into(), Rig::method(), Total::whole(1));
        ask(&mut node, 0, Request::Credit { account, key, method, amount });
    }
    let pay = |account, key: u64, packets| {
        let to = tallow_engine::Address { account, ..Rig::address(0) };
        let order = Order::new(account, key.to_string(), Rig::method(), to, Amount(packets));
        let minimum = tallow_engine::Minimum::Amount(Total(packets.into()));
        let order = Order { minimum, packet: Some(Amount(1)), mode: Mode::Auto, timeout_s: 3_600, ..order };
        Request::Pay { order, wait: SECOND * 3_600 }
    };
    (1..=400).for_each(|key| ask(&mut node, key, pay(heavy, key, 100_000)));

    let mut outputs = Vec::new();
    for round in 0..150 {
        if round == 100 {
            ask(&mut node, 1_000, pay(light, 0, 2_000));
            ask(&mut node, 1_001, pay(heavy, 0, 2_000));
        }
        let before = node.journal.records.len();
        node.end_round();
        let written = node.journal.records.len() - before;
        assert!(round == 0 || written < 40, "round {round} wrote {written} records");
        node.journal.commit();
        node.advance(SECOND / 100);
        node.machine.take_outputs(&mut outputs);
    }
    let reply = |wanted| {
        outputs.iter().find_map(|output| match output {
            Output::Reply(Ticket(ticket), reply) if *ticket == wanted => Some(reply),
            _ => None,
        })
    };
    let paid = reply(1_000);
    assert!(matches!(paid, Some(Ok(Reply::Payment(it))) if it.state == PaymentState::Complete), "{paid:?}");
    assert!(matches!(reply(1_001), Some(Err(Refusal::Busy(_)))));
}

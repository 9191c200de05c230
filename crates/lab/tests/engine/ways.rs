//! The way that a payment went, and the operator's choice of relays.

use tallow_engine::routes::Relays;
use tallow_engine::{Change, Order, PaymentState, Reply, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::sim::{Layout, Rig};
use tallow_money::Ppm;
use tallow_wire::NodeId;

use crate::selling::{assert_failed, crash};
use crate::support::*;

fn ids<List: FromIterator<NodeId>>(nodes: &[usize]) -> List {
    nodes.iter().map(|node| Rig::address(*node).node).collect()
}

fn choose(rig: &mut Rig, only: Option<&[usize]>, never: &[usize]) {
    rig.ask(0, Request::Change(Change::Relays(Relays { only: only.map(ids), never: ids(never) }))).unwrap();
}

fn way_to(rig: &mut Rig, node: usize) -> Vec<NodeId> {
    let payment = rig.pay(0, node, units(5));
    assert_eq!(payment.state, PaymentState::Complete, "{payment:?}");
    payment.attempt_log.iter().flat_map(|attempt| &attempt.route).map(|hop| hop.node).collect()
}

#[test]
fn a_slow_payment_shows_its_route_and_where_its_time_went_after_a_crash() {
    let mut rig = Rig::line(3).start(1);
    pause(&mut rig, 2);
    let order = rig.order(2, units(5));
    let ticket = rig.begin(0, order.clone());
    rig.run(SECOND / 4);
    rig.heal(Process::Node(2));
    let payment = rig.payment(ticket);

    let [attempt] = &payment.attempt_log[..] else { panic!("{payment:?}") };
    assert_eq!(Vec::from_iter(attempt.route.iter().map(|hop| hop.node)), ids::<Vec<_>>(&[1, 2]));
    assert!((240..300).contains(&attempt.took_ms.unwrap()), "{attempt:?}");
    assert!((240..300).contains(&payment.ended_at.unwrap().since(payment.at).as_millis()), "{payment:?}");
    crash(&mut rig, 0, 0);
    let ticket = rig.send(0, Request::Payment { account: customer(), key: order.key });
    assert_eq!(rig.payment(ticket), payment);
}

#[test]
fn payments_keep_to_the_relays_that_are_allowed_whatever_they_cost() {
    let mut layout = Layout::new(&[(0, 1), (1, 4), (0, 2), (2, 3), (3, 4)]);
    layout.settings[3].fee_ppm = Ppm(5_000);
    let mut rig = layout.start(1);
    assert_eq!(way_to(&mut rig, 4), ids::<Vec<_>>(&[1, 4]));

    choose(&mut rig, None, &[1]);
    assert_eq!(way_to(&mut rig, 4), ids::<Vec<_>>(&[2, 3, 4]));
    assert_eq!(way_to(&mut rig, 1), ids::<Vec<_>>(&[1]), "a node that may not relay can be paid");

    choose(&mut rig, Some(&[2, 3]), &[]);
    crash(&mut rig, 0, 0);
    assert_eq!(way_to(&mut rig, 4), ids::<Vec<_>>(&[2, 3, 4]));

    choose(&mut rig, Some(&[2, 3]), &[3]);
    let order = Order { timeout_s: 2, ..rig.order(4, units(5)) };
    let payment = pay(&mut rig, 0, order);
    assert_failed(&payment, "relays that are allowed");
    assert_eq!(payment.attempts, 0);

    let Ok(Reply::Nodes(page)) = rig.ask(0, Request::Nodes { after: None }) else { panic!("no list") };
    let allowed =
        Vec::from_iter(page.nodes.iter().filter(|node| node.may_relay).map(|node| (node.id, &node.peers)));
    assert_eq!((page.nodes.len(), allowed), (5, vec![(Rig::address(2).node, &ids(&[0, 3]))]));
}

//! What a sender says that a slow payment has waited for.

use std::time::Duration;

use tallow_engine::{PaymentPhase, PaymentState, Phases, Reply, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::sim::Rig;

use crate::support::*;

fn phases(rig: &mut Rig, key: &str) -> Phases {
    match rig.ask(0, Request::Phases { account: customer(), key: key.into() }) {
        Ok(Reply::Phases(phases)) => *phases,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_frozen_receiver_shows_as_a_try_while_the_payment_is_pending_and_as_its_last_once_it_has_ended() {
    let mut rig = Rig::line(2).start(1);
    let quick = rig.pay(0, 1, units(1));
    assert_eq!(phases(&mut rig, &quick.order.key), Phases::default());

    pause(&mut rig, 1);
    let (order, frozen) = (rig.order(1, units(1)), Duration::from_millis(1_200));
    let (key, ticket) = (order.key.clone(), rig.begin(0, order));
    rig.run(frozen + frozen / 100);
    assert!(phases(&mut rig, &key).of(PaymentPhase::EarlierTries) >= frozen);

    rig.heal(Process::Node(1));
    let slow = rig.payment(ticket);
    let took = slow.ended_at.unwrap().since(slow.at);
    let [(phase, time)] = Vec::from_iter(phases(&mut rig, &key).all())[..] else { panic!("it had one try") };
    assert_eq!((slow.state, phase), (PaymentState::Complete, PaymentPhase::LastTry));
    assert!(time.abs_diff(took) <= Duration::from_millis(1), "{time:?} of {took:?}");
}

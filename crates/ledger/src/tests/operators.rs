//! Which key is the operator's, and what a former one may still do.

use super::*;

fn reload(hub: &mut Rig, who: u8) -> Result<(), &'static str> {
    hub.0.machine.set_operator(key(who));
    hub.0.call(Hub::record_operator)
}

fn is_operator(hub: &mut Rig, who: u8) -> bool {
    let unused = 5_000 + u128::from(hub.0.journal.flush().0);
    hub.order(who, once(unused, deposit(BOB, whole(1)))).is_ok()
}

#[test]
fn a_replaced_key_returns_by_an_edit_and_never_by_an_old_config() {
    let mut hub = Rig::opened();
    reload(&mut hub, STRANGER).unwrap();
    for has_checkpoint in [false, true] {
        hub.0.settle();
        has_checkpoint.then(|| hub.0.checkpoint());
        hub.replace_operator(OPERATOR);
        assert!(reload(&mut hub, OPERATOR).is_err());
        assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [false, true]);
    }
    reload(&mut hub, STRANGER).and_then(|()| reload(&mut hub, OPERATOR)).unwrap();
    assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [true, false]);
}

#[test]
fn a_members_key_never_takes_office() {
    let mut hub = Rig::opened();
    assert!(reload(&mut hub, ALICE).is_err());
    hub.replace_operator(ALICE);
    assert_eq!([OPERATOR, ALICE].map(|who| is_operator(&mut hub, who)), [true, false]);
    assert_eq!(hub.order(ALICE, once(1, transfer(BOB, 5))), Ok(whole(5)));
}

#[test]
fn a_replaced_key_funds_no_hold() {
    let mut hub = Rig::opened();
    hub.order(OPERATOR, once(2, deposit(OPERATOR, whole(500)))).unwrap();
    hub.order(OPERATOR, fund(BOB, 1)).unwrap();
    reload(&mut hub, STRANGER).unwrap();
    assert_eq!([BOB, CAROL].map(|to| hub.order(OPERATOR, fund(to, 100))), [Err(Refusal::NotAllowed); 2]);
    assert_eq!(hub.order(STRANGER, once(3, withdraw(OPERATOR, 499))), Ok(whole(499)));
}

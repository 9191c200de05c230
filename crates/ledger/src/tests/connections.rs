//! Strangers, and tools that act for an account.

use tallow_wire::SecretKey;

use super::*;

#[test]
fn a_caller_that_streams_frames_is_cut_off() {
    for who in [STRANGER, ALICE] {
        let mut hub = Rig::opened();
        (0..10_000).for_each(|_| hub.send(who, Request::Ping));
        assert_eq!(hub.0.net.closed, [Conn(who.into())]);
        assert_eq!(hub.ask(BOB, Request::Ping), Reply::Pong);
    }
}

#[test]
fn several_tools_act_for_one_account_at_once_and_only_with_its_signature() {
    let (mut hub, owner) = (Rig::opened(), SecretKey::from_seed([1; 32]));
    let account = owner.public();
    hub.order(OPERATOR, once(1, Movement::Deposit { account, asset: usd(), amount: whole(10) })).unwrap();
    for tool in 10..16 {
        hub.deliver(NetEvent::Up(Conn(tool.into()), key(tool)));
        assert_eq!(hub.ask(tool, Request::act_for(&owner, key(tool))), Reply::Done);
    }
    assert_eq!(hub.0.net.closed, [Conn(10), Conn(11)], "the oldest make way");
    (12..16).for_each(|tool| assert_eq!(hub.order(tool, once(1, transfer(BOB, 1))), Ok(whole(1))));
    assert_eq!(hub.available(BOB), whole(1001), "they share the account's keys");

    hub.send(STRANGER, Request::act_for(&owner, key(15)));
    hub.send(STRANGER, Request::Batch { sequence: 0, orders: vec![once(2, transfer(BOB, 1))] });
    assert_eq!((hub.0.net.closed.last(), hub.available(BOB)), (Some(&Conn(STRANGER.into())), whole(1001)));
}

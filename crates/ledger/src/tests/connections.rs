//! Strangers, and tools that act for an account.

use std::collections::BTreeSet;

use tallow_journal::Context;
use tallow_wire::{Endpoint, Network, SecretKey};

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

/// Notes only which connections must give way.
#[derive(Default)]
struct Restricted(BTreeSet<u64>);

impl Network for Restricted {
    fn keep(&mut self, _: &Endpoint) {}
    fn forget(&mut self, _: PublicKey) {}
    fn send(&mut self, _: Conn, _: &[u8]) {}
    fn close(&mut self, _: Conn) {}

    fn restrict(&mut self, conn: Conn) {
        self.0.insert(conn.0);
    }

    fn admit(&mut self, conn: Conn) {
        self.0.remove(&conn.0);
    }

    fn unsent(&self, _: Conn) -> usize {
        0
    }
}

#[test]
fn a_connection_gives_way_until_it_has_an_account_or_acts_for_one() {
    let (owner, nobody) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]));
    let (Rig(mut hub), mut net) = (Rig::opened(), Restricted::default());
    let mut cx = Context { now: hub.now, net: &mut net, journal: &mut hub.journal };
    for who in [OPERATOR, ALICE, 10, 11, 12, 13] {
        hub.machine.on_net(&mut cx, NetEvent::Up(Conn(100 + u64::from(who)), key(who)));
    }
    let open = |id, account| once(id, Movement::Deposit { account, asset: usd(), amount: whole(0) });
    for (conn, request) in [
        (100, Request::Batch { sequence: 0, orders: vec![open(1, key(10)), open(2, owner.public())] }),
        (111, Request::act_for(&owner, key(11))),
        (112, Request::act_for(&nobody, key(12))),
    ] {
        hub.machine.on_net(&mut cx, NetEvent::Frame(Conn(conn), &ToHub { id: 0, request }.to_bytes()));
    }
    assert_eq!(net.0, [112, 113].into());
}

//! What one account can make the hub keep, and do to another.

use super::*;

#[test]
fn an_empty_hold_leaves_room_for_another_and_keeps_its_counters() {
    let mut hub = Rig::opened();
    hub.order(OPERATOR, once(1, deposit(ALICE, whole(10_000)))).unwrap();
    let payees = hub.open_many(MAX_LIVE_HOLDS as u16);
    let fund_one = |payee, total| Order::Fund { payee, asset: usd(), total: whole(total) };
    for payees in payees.chunks(LARGEST_BATCH) {
        hub.ask(
            ALICE,
            Request::Batch { sequence: 0, orders: payees.iter().map(|payee| fund_one(*payee, 1)).collect() },
        );
    }
    assert_eq!(hub.order(ALICE, fund(BOB, 1)), Err(Refusal::TooManyHolds));
    assert_eq!(hub.order(ALICE, fund_one(payees[1], 2)), Ok(whole(1)));

    hub.order_by(payees[0], release(ALICE, 1));
    let mut hub = hub.recovered();
    assert_eq!(hub.order(ALICE, fund_one(payees[0], 1)), Ok(Total::ZERO), "an old order stays spent");
    assert_eq!(hub.order(ALICE, fund(BOB, 1)), Ok(whole(1)));
    hub.0.checkpoint();
    assert_eq!(hub.recovered().order(ALICE, fund_one(payees[0], 2)), Err(Refusal::TooManyHolds));
}

#[test]
fn a_flood_of_transfers_to_one_account_is_held_to_what_it_can_read_and_others_still_pass() {
    let mut hub = Rig::opened();
    let cent =
        Movement::Transfer { to: key(CAROL), asset: usd(), amount: "0.01".parse().unwrap(), memo: None };
    for (flooder, first) in hub.open_many(6).into_iter().zip((0..).step_by(1000)) {
        let more = Movement::Deposit { account: flooder, asset: usd(), amount: whole(10) };
        hub.order(OPERATOR, once(10_000 + first, more)).unwrap();
        hub.deliver(NetEvent::Up(Conn(99), flooder));
        hub.ask(99, Request::Batch { sequence: 0, orders: (0..1000).map(|id| once(id, cent)).collect() });
        hub.deliver(NetEvent::Down(Conn(99)));
    }
    assert!(hub.available(CAROL) < whole(1043), "{}", hub.available(CAROL));
    assert_eq!(hub.order(ALICE, once(1, transfer(CAROL, 5))), Ok(whole(5)));
}

#[test]
fn neither_reading_nor_news_uses_up_what_an_account_has_for_orders() {
    let mut hub = Rig::opened();
    hub.ask(ALICE, SUBSCRIBE);
    let read = Request::Statement { account: key(ALICE), after: 0 };
    assert!((0..1000).any(|_| hub.ask(ALICE, read.clone()) == Reply::Refused(Refusal::Busy)));
    for id in 0..500 {
        hub.send(
            [BOB, CAROL][id % 2],
            Request::Batch { sequence: 0, orders: vec![once(id as u128, transfer(ALICE, 1))] },
        );
    }
    assert_eq!(hub.order(ALICE, fund(BOB, 1)), Ok(whole(1)));
}

#[test]
fn a_subscriber_hears_only_of_its_peers_holds() {
    let mut hub = Rig::opened();
    let holds = |hub: &mut Rig| {
        let updates = hub.heard(ALICE).into_iter().filter_map(|frame| match frame {
            FromHub::Update(update) => Some(update.holds),
            _ => None,
        });
        Vec::from_iter(updates.flatten().map(|(id, _)| id.payer))
    };
    [BOB, CAROL].into_iter().for_each(|who| _ = hub.order(who, fund(ALICE, 1)));
    hub.send(ALICE, Request::Subscribe { peers: Some(vec![key(BOB)]), line: 0 });
    assert_eq!(holds(&mut hub), [key(BOB)]);
    [BOB, CAROL].into_iter().for_each(|who| _ = hub.order(who, fund(ALICE, 2)));
    hub.wait(LAZY_PUSH);
    assert_eq!(holds(&mut hub), [key(BOB)]);
}

//! A hub on data that may be old, or whose loss it has accepted.

use tallow_journal::BackedUp;
use tallow_wire::SecretKey;

use super::*;
use crate::office::{self, Request as Office};

impl Rig {
    fn restore(&mut self) {
        (self.0.journal.has_accepted_loss, self.0.journal.is_restoring) = (true, true);
        self.0.restart(new_hub());
        self.connect();
        for who in [ALICE, BOB, CAROL] {
            self.ask(who, SUBSCRIBE);
        }
    }

    fn list(&mut self, who: u8, orders: &[Order]) {
        self.send(who, Request::Arrears { orders: orders.into(), page: None });
        self.wait(Duration::from_secs(1));
        self.0.settle();
    }

    fn money(&self) -> [Total; 3] {
        [ALICE, BOB, CAROL].map(|who| self.available(who))
    }
}

fn again(id: u128, movement: Movement) -> Order {
    Order::MoveAgain { key: id.to_le_bytes(), movement }
}

#[test]
fn debts_that_wait_for_each_other_are_set_off_once_all_ends_have_listed_them() {
    let mut hub = Rig::opened();
    hub.restore();
    hub.list(ALICE, &[again(1, transfer(BOB, 5000))]);
    hub.list(BOB, &[fund(CAROL, 5500)]);
    hub.list(CAROL, &[again(1, transfer(ALICE, 4000))]);
    assert_eq!(hub.money(), [1000; 3].map(whole));
    for _ in 0..2 {
        hub.list(
            CAROL,
            &[capture(BOB, 9000), again(1, transfer(ALICE, 4000)), again(2, transfer(BOB, 2501))],
        );
        assert_eq!(hub.money(), [0, 500, 2500].map(whole));
    }
    assert_eq!(hub.replayed().ledger(), hub.ledger());
}

#[test]
fn no_list_of_arrears_overdraws_an_account_or_moves_the_money_of_one_that_lists_nothing() {
    let (mut hub, mut dice) = (Rig::opened(), ChaCha8Rng::seed_from_u64(1));
    hub.restore();
    for round in 0..500 {
        let who = dice.random_range(ALICE..=BOB);
        let order = |_| {
            let (other, id) = (dice.random_range(OPERATOR..=STRANGER), round + dice.random_range(0..4));
            let most = [3, 3000, 1 << 40][dice.random_range(0..3)];
            let sum = dice.random_range(0..most);
            let movements = [transfer(other, sum), transfer(ALICE + BOB - who, sum), withdraw(other, sum)];
            let [first, second, third] = movements.map(|it| again(id, it));
            let minted = again(id, deposit(other, whole(sum)));
            [first, second, third, minted, fund(other, sum), capture(other, sum)][dice.random_range(0..6)]
        };
        hub.list(who, &Vec::from_iter((0..6).map(order)));
        assert_eq!(hub.money().into_iter().sum::<Total>(), whole(3000));
        assert!(hub.available(CAROL) >= whole(1000) && hub.ledger().unbalanced_asset().is_none());
    }
}

#[test]
fn a_withdrawal_from_before_a_restore_has_a_warning_and_no_number_is_given_again() {
    let mut hub = Rig::opened();
    hub.order(ALICE, once(1, withdraw(ALICE, 1))).unwrap();
    hub.restore();
    assert_eq!(hub.order(ALICE, once(3, withdraw(ALICE, 3))), Err(Refusal::restoring()));
    hub.order(ALICE, again(2, withdraw(ALICE, 2))).unwrap();
    assert_eq!(hub.order(OPERATOR, once(2, withdraw(BOB, 9))), Err(Refusal::restoring()));
    hub.order(OPERATOR, again(1, withdraw(BOB, 9))).unwrap();
    hub.0.journal.is_restoring = false;
    hub.order(ALICE, once(3, withdraw(ALICE, 3))).unwrap();
    let Reply::Office(office::Reply::Withdrawals(page)) =
        hub.ask(OPERATOR, Request::Office(Office::withdrawals(0)))
    else {
        panic!()
    };
    let listed = Vec::from_iter(page.withdrawals.iter().map(|it| (it.number > 1 << 29, it.note.is_empty())));
    assert_eq!(listed, [(false, false), (true, false), (true, true)]);
}

#[test]
fn what_a_restore_must_not_undo_acts_at_once_and_is_confirmed_only_from_the_backup() {
    let mut hub = Rig::opened();
    hub.0.machine.key = Some(SecretKey::from_seed([7; 32]));
    hub.order(ALICE, once(1, withdraw(ALICE, 1))).unwrap();
    let day = office::Date::constant(1969, 12, 1);
    for backed_up in [BackedUp::StoreIsDown, BackedUp::StoreIsDown, BackedUp::Yes] {
        hub.0.journal.backed_up = backed_up;
        for request in [
            Request::Batch { sequence: 0, orders: vec![once(1, withdraw(BOB, 9))] },
            Request::Office(Office::Confirm { number: 1, reference: "wire".into() }),
            Request::Office(Office::Close(day)),
            Request::Office(Office::DayStatement { account: key(BOB), day, page: 0 }),
        ] {
            let is_refused = hub.ask(OPERATOR, request) == Reply::Refused(Refusal::not_backed_up());
            assert_eq!((is_refused, hub.available(BOB)), (backed_up != BackedUp::Yes, whole(991)));
        }
    }
}

#[test]
fn a_hub_that_waits_for_a_node_shows_nothing_but_notes_each_batch() {
    let mut hub = Rig::opened();
    hub.ask(BOB, Request::Batch { sequence: 1, orders: Vec::new() });
    hub.0.journal.has_restarted_copies = true;
    let mut hub = hub.recovered();
    for (who, request) in [
        (OPERATOR, Request::Office(Office::withdrawals(0))),
        (OPERATOR, Request::Balances { account: None, after: None }),
        (ALICE, Request::Batch { sequence: 7, orders: vec![fund(BOB, 1)] }),
    ] {
        assert_eq!(hub.ask(who, request), Reply::Refused(Refusal::Busy));
    }
    let Reply::Subscribed(subscription) = hub.ask(ALICE, SUBSCRIBE) else { panic!() };
    assert_eq!((subscription.sequence, subscription.is_proven), (7, Some(false)));
    hub.ask(BOB, SUBSCRIBE);
    hub.wait(Duration::from_secs(2));
    assert_eq!(hub.heard(ALICE), [FromHub::Proven]);
}

#[test]
fn the_longest_list_is_set_off_as_a_whole() {
    let mut hub = Rig::opened();
    hub.restore();
    let count = u64::from(crate::ARREARS_PAGES) * LARGEST_BATCH as u64;
    hub.list(ALICE, &[again(1, transfer(BOB, 2000 * count))]);
    let rows = Vec::from_iter((0..count).map(|row| again(row.into(), transfer(ALICE, 2000))));
    for (orders, page) in rows.chunks(LARGEST_BATCH).zip(0..) {
        hub.send(BOB, Request::Arrears { orders: orders.into(), page: Some(page) });
        hub.send(ALICE, Request::Ping);
        hub.wait(Duration::from_millis(1200));
        hub.0.settle();
    }
    assert_eq!(hub.ledger().account(key(BOB)).unwrap().lines, count + 2);
}

#[test]
fn a_repeat_is_refused_for_good_only_after_the_finish_and_is_then_never_set_off() {
    let mut hub = Rig::opened();
    hub.restore();
    let slip = again(1, transfer(STRANGER, 5));
    hub.ask(ALICE, Request::Arrears { orders: vec![slip], page: None });
    assert_eq!(hub.order(ALICE, slip), Err(Refusal::restoring()));
    hub.0.journal.is_restoring = false;
    assert_eq!(hub.order(ALICE, slip), Err(Refusal::NoCounterparty));
    hub.order(OPERATOR, once(99, deposit(STRANGER, Total::ZERO))).unwrap();
    hub.list(BOB, &[]);
    hub.list(ALICE, &[slip]); // It crossed the refusal.
    assert_eq!(hub.available(ALICE), whole(1000));
}

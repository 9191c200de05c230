use tallow_journal::BackedUp;
use tallow_wire::SecretKey;

use super::*;
use crate::office::{self, Date, DayStatement, Request as Office};

impl Rig {
    fn signing(mut self) -> Self {
        self.0.machine.key = Some(SecretKey::from_seed([7; 32]));
        self
    }

    fn office(&mut self, who: u8, request: Office) -> Option<office::Reply> {
        if let Reply::Office(reply) = self.ask(who, Request::Office(request)) { Some(reply) } else { None }
    }

    fn day_of(&mut self, who: u8, day: Date) -> Option<DayStatement> {
        self.wait(Duration::from_secs(1));
        let mut page = |page| match self.office(who, Office::DayStatement { account: key(who), day, page })? {
            office::Reply::DayStatement(page) => Some(*page),
            other => panic!("{other:?}"),
        };
        let mut whole = page(0)?;
        (1..whole.pages()).for_each(|number| whole.add_page(page(number).unwrap()));
        assert_eq!(whole.verify(), Ok(()));
        Some(whole)
    }

    fn pending(&mut self, after: u64) -> (Vec<u64>, Option<Total>) {
        let Some(office::Reply::Withdrawals(page)) = self.office(OPERATOR, Office::withdrawals(after)) else {
            panic!()
        };
        (page.withdrawals.iter().map(|it| it.number).collect(), page.owed.get(&usd()).copied())
    }
}

fn day(number: i8) -> Date {
    Date::constant(1969, 12, number)
}

fn fail(number: u64, came_back: bool) -> Office {
    Office::Fail { number, reason: "no such account".into(), came_back }
}

#[test]
fn while_the_store_is_down_members_withdraw_but_the_operator_is_shown_none_to_hand_out() {
    let mut hub = Rig::opened();
    hub.0.journal.backed_up = BackedUp::StoreIsDown;
    assert_eq!(hub.pending(0).0, [0; 0]);
    hub.order(ALICE, once(1, withdraw(ALICE, 2))).unwrap();
    for request in [
        Request::Office(Office::withdrawals(0)),
        Request::Office(Office::withdrawal(1)),
        Request::Statement { account: key(ALICE), after: 0 },
    ] {
        assert_eq!(hub.ask(OPERATOR, request), Reply::Refused(Refusal::not_backed_up()));
    }
    hub.0.journal.backed_up = BackedUp::Yes;
    assert_eq!(hub.pending(0).0, [1]);
}

#[test]
fn a_days_statement_has_the_balance_at_its_close_whenever_it_is_read() {
    let (mut hub, mut dice, mut first_read) =
        (Rig::opened().signing(), ChaCha8Rng::seed_from_u64(1), Vec::new());
    for number in 1..=20 {
        for turn in 0..dice.random_range(0..4u64) {
            let (id, total) = (100 * number as u128 + u128::from(turn), 10 * number as u64);
            _ = match dice.random_range(0..6) {
                0 => hub.order(ALICE, fund(BOB, 3 * total)),
                1 => hub.order(BOB, capture(ALICE, total)),
                2 => hub.order(BOB, release(ALICE, total / 2)),
                3 => hub.order(BOB, once(id, transfer(CAROL, 3))),
                4 => hub.order(ALICE, once(id, withdraw(ALICE, 2))),
                _ => hub.order(OPERATOR, once(id + 5_000, deposit(CAROL, whole(1)))),
            };
        }
        hub.office(OPERATOR, Office::Close(day(number))).unwrap();
        for who in [ALICE, BOB, CAROL] {
            let statement = hub.day_of(who, day(number)).unwrap();
            let before = statement.previous.map(|day| hub.day_of(who, day).unwrap().assets[0].closing);
            assert_eq!(
                (statement.assets[0].opening, statement.assets[0].closing),
                (before.unwrap_or_default(), hub.available(who))
            );
            first_read.push((who, statement));
        }
        hub = hub.recovered().signing();
    }
    hub.office(OPERATOR, Office::SetName(key(CAROL), "carol".parse().ok())).unwrap();
    hub.order(OPERATOR, once(1, deposit(STRANGER, whole(1)))).unwrap();
    hub.office(OPERATOR, Office::Close(day(3))).unwrap();
    assert_eq!(hub.day_of(STRANGER, day(20)), None);
    for (who, statement) in first_read {
        assert_eq!(hub.day_of(who, statement.day), Some(statement));
    }
    for wrong in [Date::constant(1969, 1, 1), Date::constant(2999, 1, 1)] {
        assert_eq!(hub.office(OPERATOR, Office::Close(wrong)), None);
    }
    for request in [
        Office::DayStatement { account: key(ALICE), day: day(1), page: 0 },
        Office::Close(day(21)),
        fail(1, true),
    ] {
        assert_eq!(hub.office(BOB, request), None);
    }
    let mut from_checkpoint = new_hub();
    hub.0.machine.checkpoint(&mut |record| from_checkpoint.replay(record).unwrap());
    assert_eq!(from_checkpoint.ledger.office, hub.ledger().office);
}

#[test]
fn no_change_to_a_statement_passes() {
    let mut hub = Rig::opened().signing();
    hub.ask(
        OPERATOR,
        Request::Batch {
            sequence: 0,
            orders: (0..600).map(|id| once(id, deposit(ALICE, whole(1)))).collect(),
        },
    );
    hub.office(OPERATOR, Office::Close(day(1))).unwrap();
    let statement = hub.day_of(ALICE, day(1)).unwrap();
    let changes: [fn(&mut DayStatement); 5] = [
        |it| it.lines[600].reference = Some("forged".into()),
        |it| it.assets[0].in_holds = whole(1),
        |it| it.day = day(2),
        |it| it.signatures.swap(0, 1),
        |it| _ = (it.lines.split_off(512), it.signatures.pop(), std::mem::replace(&mut it.line_count, 512)),
    ];
    for change in changes {
        let mut changed = statement.clone();
        change(&mut changed);
        assert!(changed.verify().is_err());
    }
}

#[test]
fn a_withdrawal_is_listed_until_it_is_confirmed_or_fails_and_comes_back_once() {
    let (mut hub, confirm) =
        (Rig::opened(), |number, text: &str| Office::Confirm { number, reference: text.into() });
    for id in [1, 2, 2, 3, 4] {
        hub.order(ALICE, once(id, withdraw(ALICE, 10))).unwrap();
    }
    hub.order(OPERATOR, once(1, withdraw(BOB, 1))).unwrap();
    assert_eq!(hub.pending(1), (vec![2, 3, 4], Some(whole(40))));
    for request in [fail(2, false), confirm(4, "wire"), fail(2, true), confirm(4, "wire")] {
        hub.office(OPERATOR, request).unwrap();
        hub = hub.recovered();
    }
    for request in
        [confirm(2, "wire"), confirm(4, "another"), fail(4, false), fail(5, false), confirm(1, " ")]
    {
        assert_eq!(hub.office(OPERATOR, request), None);
    }
    assert_eq!((hub.pending(0), hub.available(ALICE)), ((vec![1, 3], Some(whole(20))), whole(970)));
    hub.office(OPERATOR, fail(4, true)).unwrap();
    assert_eq!((hub.pending(0).1, hub.available(ALICE)), (Some(whole(20)), whole(980)));
}

#[test]
fn under_a_policy_failing_a_large_withdrawal_or_moving_a_name_waits() {
    let mut hub = staff::with_a_policy();
    hub.order(ALICE, once(1, withdraw(ALICE, 11))).unwrap();
    hub.office(OPERATOR, Office::SetName(key(ALICE), "alice".parse().ok())).unwrap();
    assert_eq!(hub.office(OPERATOR, Office::SetName(key(BOB), "Alice".parse().ok())), None);
    for request in [fail(1, false), Office::SetName(key(ALICE), None)] {
        let Reply::Declined(tallow_oversight::Refusal::Waits(id)) =
            hub.ask(OPERATOR, Request::Office(request))
        else {
            panic!()
        };
        assert!(matches!(
            hub.ask(STRANGER, Request::Oversight(tallow_oversight::Request::Approve(id))),
            Reply::Oversight(_)
        ));
    }
    assert_eq!((hub.available(ALICE), hub.0.machine.name_of(key(ALICE))), (whole(1000), None));
}

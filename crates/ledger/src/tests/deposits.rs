//! The operator's deposits, and its keys.

use super::*;

const NEW_OPERATOR: u8 = STRANGER;

fn for_customer(node: u8, amount: u64) -> CustomerDeposit {
    CustomerDeposit {
        deposit_key: 1u128.to_le_bytes(),
        transfer_key: 2u128.to_le_bytes(),
        node: key(node),
        customer: "main".parse().unwrap(),
        asset: usd(),
        amount: whole(amount),
        key_is_checked: false,
    }
}

/// As the first release's command sent it.
fn in_steps(deposit: CustomerDeposit) -> [Order; 2] {
    let CustomerDeposit { node: to, asset, amount, customer, .. } = deposit;
    let transfer = Movement::Transfer { to, asset, amount, memo: Some(customer) };
    [once(1, super::deposit(OPERATOR, amount)), once(2, transfer)]
}

#[test]
fn p6_the_operators_keys_outlive_its_secret() {
    for knows_its_operators in [true, false] {
        let mut hub = Rig::opened();
        let orders = [once(7, deposit(ALICE, whole(50))), once(8, withdraw(BOB, 5))];
        for order in orders.into_iter().chain(in_steps(for_customer(CAROL, 20))) {
            hub.order(OPERATOR, order).unwrap();
        }
        hub.order(BOB, once(9, withdraw(BOB, 1))).unwrap();
        hub.0.checkpoint();
        if !knows_its_operators {
            hub.0.journal.records.retain(|(_, record)| !matches!(record[..], [1, 0, 3..=5, ..]));
        }
        hub.start_naming(NEW_OPERATOR);
        hub.appoint(NEW_OPERATOR, false).unwrap();

        assert_eq!(orders.map(|order| hub.order(NEW_OPERATOR, order)), [Ok(whole(50)), Ok(whole(5))]);
        let again = hub.ask(NEW_OPERATOR, Request::DepositFor(for_customer(CAROL, 20)));
        assert_eq!(again, Reply::Deposited(Fate::Booked));
        assert_eq!(hub.order(NEW_OPERATOR, once(7, deposit(BOB, whole(50)))), Err(Refusal::KeyReused));
        assert_eq!([ALICE, BOB, CAROL].map(|who| hub.available(who)), [1050, 994, 1020].map(whole));
        assert!(
            hub.order(NEW_OPERATOR, once(9, deposit(BOB, whole(1)))).is_ok(),
            "a member's key is its own"
        );
        let sweep = Movement::Sweep { account: key(OPERATOR), asset: usd(), most: whole(1), leave: whole(0) };
        assert_eq!(hub.order(OPERATOR, once(10, sweep)), Err(Refusal::NotAllowed));
    }
}

#[test]
fn p6_no_key_of_a_former_operator_is_taken_for_new_while_a_long_ledger_is_searched() {
    let mut hub = Rig::opened();
    hub.open_many(5000);
    hub.0.journal.records.retain(|(_, record)| !matches!(record[..], [1, 0, 3..=5, ..]));
    hub.0.restart(Hub::new(Settings { operator: key(NEW_OPERATOR), assets: [(usd(), 2)].into() }).unwrap());
    let repeat = once(1000 + u128::from(ALICE), deposit(ALICE, whole(1000)));
    hub.0.on_net(NetEvent::Up(Conn(NEW_OPERATOR.into()), key(NEW_OPERATOR)));
    assert_eq!(hub.order(NEW_OPERATOR, repeat), Err(Refusal::Busy));
    while hub.0.machine.deadline().is_some() {
        hub.0.settle();
    }
    assert_eq!((hub.order(NEW_OPERATOR, repeat), hub.available(ALICE)), (Ok(whole(1000)), whole(1000)));
}

#[test]
fn a_customers_deposit_is_booked_whole_or_not_at_all() {
    let mut hub = Rig::opened();
    let written = hub.0.journal.flush();
    for (deposit, refusal) in [
        (for_customer(77, 5), Refusal::NoCounterparty),
        (for_customer(OPERATOR, 5), Refusal::SameAccount),
        (for_customer(ALICE, 0), Refusal::Zero),
        (CustomerDeposit { amount: Total(1), ..for_customer(ALICE, 5) }, Refusal::TooFine { decimals: 2 }),
        (
            CustomerDeposit { deposit_key: 1001u128.to_le_bytes(), ..for_customer(ALICE, 5) },
            Refusal::KeyReused,
        ),
    ] {
        assert_eq!(hub.ask(OPERATOR, Request::DepositFor(deposit)), Reply::Refused(refusal));
    }
    assert_eq!(hub.ask(BOB, Request::DepositFor(for_customer(BOB, 5))), Reply::Refused(Refusal::NotAllowed));
    assert_eq!(hub.0.journal.flush(), written);
}

#[test]
fn a_customers_deposit_opens_an_account_for_a_key_that_is_checked_or_connected() {
    for deposit in
        [for_customer(STRANGER, 5), CustomerDeposit { key_is_checked: true, ..for_customer(77, 5) }]
    {
        let mut hub = Rig::opened();
        assert_eq!(hub.ask(OPERATOR, Request::DepositFor(deposit)), Reply::Deposited(Fate::Booked));
        assert_eq!(hub.ledger().balance(deposit.node, usd()).available, whole(5));
    }
}

#[test]
fn a_customers_deposit_that_the_first_release_left_half_done_is_finished() {
    let (mut hub, deposit) = (Rig::opened(), for_customer(ALICE, 5));
    hub.order(OPERATOR, in_steps(deposit)[0]).unwrap();
    hub.ask(OPERATOR, Request::DepositFor(deposit));
    assert_eq!([OPERATOR, ALICE].map(|who| hub.available(who)), [0, 1005].map(whole));
}

#[test]
fn an_asset_too_long_for_a_method_is_refused_but_can_be_taken_out() {
    let (name, asset) = ("east-africa-settlement".parse().ok(), "USDC-polygon".parse().unwrap());
    let new_hub = || Hub::new(Settings { operator: key(OPERATOR), assets: [(asset, 2)].into() }).unwrap();
    assert!(Bench::new(new_hub().named(name)).machine.halted().unwrap().contains("USDC-polygon"));

    let (mut hub, account, amount) = (Rig(Bench::new(new_hub())), key(ALICE), whole(5));
    hub.connect();
    hub.order(OPERATOR, once(1, Movement::Deposit { account, asset, amount })).unwrap();
    hub.0.restart(new_hub().named(name));
    hub.connect();
    assert_eq!(hub.0.machine.halted(), None);
    assert_eq!(
        hub.order(OPERATOR, once(2, Movement::Deposit { account, asset, amount })),
        Err(Refusal::NameTooLong)
    );
    assert_eq!(hub.order(OPERATOR, once(2, Movement::Withdraw { account, asset, amount })), Ok(amount));
}

use tallow_oversight::Request::{Approve, RevokeToken, SetPolicy, SetToken};
use tallow_oversight::{NamedToken, Policy, Role, Roles};
use tallow_wire::TokenHash;

use super::*;

/// The stranger's connection is signed in as an approver, and the operator may deposit 10 alone.
pub(super) fn with_a_policy() -> Rig {
    let mut hub = Rig::opened();
    let token = NamedToken { hash: TokenHash::of("secret"), roles: Roles::of(&[Role::Approver]) };
    let policy = Policy { credits: [(usd(), whole(10))].into(), ..Policy::default() };
    for request in
        [SetToken { name: "ann".parse().unwrap(), token, is_unseen: true }, SetPolicy(Some(policy))]
    {
        assert!(matches!(hub.ask(OPERATOR, Request::Oversight(request)), Reply::Oversight(_)));
    }
    sign_in(&mut hub);
    hub
}

fn sign_in(hub: &mut Rig) {
    assert_eq!(hub.ask(STRANGER, Request::SignIn { token: "secret".into() }), Reply::Done);
}

#[track_caller]
fn waits(outcome: Outcome) -> Name {
    let Some(tallow_oversight::Refusal::Waits(id)) = outcome.unwrap_err().of_oversight() else {
        panic!("{outcome:?}")
    };
    id
}

#[test]
fn the_operators_key_moves_only_its_allowance_and_an_approval_moves_money_once() {
    let mut hub = with_a_policy();
    hub.order(OPERATOR, once(1, deposit(OPERATOR, whole(6)))).unwrap();
    let id = waits(hub.order(OPERATOR, once(2, deposit(ALICE, whole(6)))));
    let sweep = Movement::Sweep { account: key(ALICE), asset: usd(), most: whole(1), leave: Total::ZERO };
    for (id, movement) in (10..).zip([withdraw(ALICE, 1), transfer(ALICE, 1), sweep]) {
        waits(hub.order(OPERATOR, once(id, movement)));
        assert_eq!(hub.order(OPERATOR, once(2, movement)), Err(Refusal::KeyReused));
    }
    assert!(
        hub.order(OPERATOR, fund(ALICE, 1)).is_err()
            && hub.order(STRANGER, once(4, deposit(BOB, whole(1)))).is_err()
    );
    for who in [OPERATOR, ALICE] {
        assert!(matches!(
            hub.ask(who, Request::Oversight(Approve(id))),
            Reply::Declined(_) | Reply::Refused(_)
        ));
    }
    hub.order(ALICE, once(1, withdraw(ALICE, 100))).unwrap();

    let mut hub = hub.recovered();
    sign_in(&mut hub);
    assert_eq!(hub.available(ALICE), whole(900));
    for _ in 0..2 {
        assert!(matches!(hub.ask(STRANGER, Request::Oversight(Approve(id))), Reply::Oversight(_)));
    }
    assert_eq!(hub.order(OPERATOR, once(2, deposit(ALICE, whole(6)))), Ok(whole(6)));
    assert_eq!(hub.available(ALICE), whole(906));
}

#[test]
fn a_revoked_token_reads_nothing_more_on_its_connection() {
    let mut hub = with_a_policy();
    hub.ask(OPERATOR, Request::Oversight(RevokeToken("ann".parse().unwrap())));
    hub.send(STRANGER, Request::Balances { account: None, after: None });
    assert_eq!(hub.heard(STRANGER), []);
}

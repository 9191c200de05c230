//! Which key is the operator's, and what a former one may still do.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::ledger::Change;

fn is_operator(hub: &mut Rig, who: u8) -> bool {
    if who > STRANGER {
        hub.deliver(NetEvent::Up(Conn(who.into()), key(who)));
    }
    let unused = 5_000 + u128::from(hub.0.journal.flush().0);
    hub.order(who, once(unused, deposit(BOB, whole(1)))).is_ok()
}

#[test]
fn a_replaced_key_returns_only_if_it_is_reinstated() {
    let mut hub = Rig::opened();
    hub.appoint(STRANGER, false).unwrap();
    for has_checkpoint in [false, true] {
        hub.0.settle();
        has_checkpoint.then(|| hub.0.checkpoint());
        hub.start_naming(OPERATOR);
        assert!(hub.appoint(OPERATOR, false).is_err());
        assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [false, true]);
    }
    hub.appoint(OPERATOR, true).unwrap();
    assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [true, false]);
}

#[test]
fn only_the_last_key_that_was_appointed_works_whatever_any_start_finds_in_its_config() {
    for seed in 0..300 {
        let (mut hub, mut rng) = (Rig::opened(), ChaCha8Rng::seed_from_u64(seed));
        let (mut keys, mut in_office) = (vec![OPERATOR], OPERATOR);
        for step in 0..40 {
            let any = keys[rng.random_range(0..keys.len())];
            match rng.random_range(0..5) {
                0 => {
                    in_office = 100 + step;
                    keys.push(in_office);
                    hub.appoint(in_office, false).unwrap();
                }
                1 => {
                    keys.push(100 + step);
                    hub.start_naming(100 + step);
                }
                2 | 3 => hub.start_naming(any),
                _ => hub.0.checkpoint(),
            }
            hub.0.settle();
            for who in &keys {
                assert_eq!(is_operator(&mut hub, *who), *who == in_office, "seed {seed}, step {step}");
            }
        }
    }
}

/// Format 2 has put `STRANGER` in the place of `OPERATOR`.
fn rotated_by_format_2(has_checkpoint: bool) -> Rig {
    let mut hub = Rig::opened();
    hub.0.call(|hub, cx| hub.write(cx, Change::Operator(key(STRANGER)))).unwrap();
    hub.0.settle();
    has_checkpoint.then(|| hub.0.checkpoint());
    // Format 2 had no such record.
    let in_office = tallow_wire::encode(&([1u8, 0, 5], key(OPERATOR)));
    hub.0.journal.records.retain(|(_, record)| record[..] != in_office[..]);
    hub
}

#[test]
fn a_standbys_stale_config_does_not_bar_the_key_that_format_2_had_put_in_its_place() {
    for (has_checkpoint, first) in [(false, OPERATOR), (false, STRANGER), (true, OPERATOR), (true, STRANGER)]
    {
        let mut hub = rotated_by_format_2(has_checkpoint);
        hub.start_naming(first);
        // A checkpoint hides which key came last.
        if has_checkpoint {
            hub.appoint(STRANGER, true).unwrap();
        }
        hub.start_naming(OPERATOR);
        assert!(hub.appoint(OPERATOR, false).is_err(), "{has_checkpoint} {first}");
        assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [false, true]);
    }
}

#[test]
fn a_members_key_never_takes_office() {
    let mut hub = Rig::opened();
    assert!(hub.appoint(ALICE, true).is_err());
    hub.start_naming(ALICE);
    assert_eq!([OPERATOR, ALICE].map(|who| is_operator(&mut hub, who)), [true, false]);
    assert_eq!(hub.order(ALICE, once(1, transfer(BOB, 5))), Ok(whole(5)));
}

#[test]
fn a_replaced_key_funds_no_hold() {
    let mut hub = Rig::opened();
    hub.order(OPERATOR, once(2, deposit(OPERATOR, whole(500)))).unwrap();
    hub.order(OPERATOR, fund(BOB, 1)).unwrap();
    hub.appoint(STRANGER, false).unwrap();
    assert_eq!([BOB, CAROL].map(|to| hub.order(OPERATOR, fund(to, 100))), [Err(Refusal::NotAllowed); 2]);
    assert_eq!(hub.order(STRANGER, once(3, withdraw(OPERATOR, 499))), Ok(whole(499)));
}

//! Which key is the operator's, and what a former one may still do.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::ledger::Change;
use crate::{Earlier, Naming};

fn reload(hub: &mut Rig, who: u8) -> Result<(), &'static str> {
    hub.0.machine.set_operator(Naming { key: key(who), ..hub.0.machine.configured });
    hub.0.call(Hub::record_operator)
}

/// One of several instances starts.
fn start(hub: &mut Rig, who: u8, earlier: Earlier) {
    hub.0.settle();
    let mut next = Hub::new(Settings { operator: key(who), assets: [(usd(), 2)].into() }).unwrap();
    next.set_operator(Naming { key: key(who), earlier, has_standbys: true });
    hub.0.restart(next);
    hub.connect();
}

fn is_operator(hub: &mut Rig, who: u8) -> bool {
    if who > STRANGER {
        hub.deliver(NetEvent::Up(Conn(who.into()), key(who)));
    }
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
fn a_slip_is_mended_by_a_reload_unless_somebody_holds_its_key() {
    for is_held in [false, true] {
        let mut hub = Rig::opened();
        start(&mut hub, STRANGER, Earlier::Key(key(OPERATOR)));
        assert!(!is_held || is_operator(&mut hub, STRANGER));
        hub.0.settle();
        hub.0.checkpoint();
        start(&mut hub, OPERATOR, Earlier::Key(key(STRANGER)));
        assert!(!is_operator(&mut hub, OPERATOR));
        assert_eq!(reload(&mut hub, OPERATOR).is_err(), is_held);
        assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [!is_held, is_held]);
    }
}

#[test]
fn a_key_that_a_reload_has_named_is_no_slip_though_it_was_never_used() {
    for came_with_a_start in [false, true] {
        let mut hub = Rig::opened();
        came_with_a_start.then(|| start(&mut hub, STRANGER, Earlier::Key(key(OPERATOR))));
        reload(&mut hub, STRANGER).unwrap();
        start(&mut hub, OPERATOR, Earlier::Key(key(STRANGER)));
        assert!(reload(&mut hub, OPERATOR).is_err());
        assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [false, true]);
    }
}

/// The key that an instance's config names, and what its data folder has noted.
#[derive(Clone, Copy)]
struct Files {
    config: u8,
    noted: Option<(u8, Earlier)>,
}

impl Files {
    fn read(&mut self) -> Naming {
        let earlier = match self.noted {
            Some((last, earlier)) if last == self.config => earlier,
            Some((last, _)) => Earlier::Key(key(last)),
            None => Earlier::Nothing,
        };
        self.noted = Some((self.config, earlier));
        Naming { key: key(self.config), earlier, has_standbys: true }
    }
}

#[test]
fn no_rotated_key_returns_in_random_sequences_of_reloads_takeovers_and_restores() {
    for seed in 0..300 {
        let (mut hub, mut rng) = (Rig::opened(), ChaCha8Rng::seed_from_u64(seed));
        let first = Files { config: OPERATOR, noted: Some((OPERATOR, Earlier::Nothing)) };
        let (mut keys, mut backups, [mut primary, mut standby]) = (vec![OPERATOR], vec![first], [first; 2]);
        for step in 0..40 {
            let action = rng.random_range(0..8);
            match action {
                0 => {
                    primary.config = 100 + step;
                    keys.push(primary.config);
                    if rng.random() {
                        standby.config = primary.config;
                    }
                }
                1 | 2 => {}
                3 => std::mem::swap(&mut primary, &mut standby),
                4 => {
                    let backup = backups[rng.random_range(0..backups.len())];
                    let noted = [None, backup.noted, primary.noted][rng.random_range(0..3)];
                    primary = Files { noted, ..backup };
                }
                5 => backups.push(primary),
                6 => hub.0.checkpoint(),
                _ => assert!(is_operator(&mut hub, keys[keys.len() - 1]), "seed {seed}, step {step}"),
            }
            match (action, primary.read()) {
                (0 | 1, naming) => {
                    hub.0.machine.set_operator(naming);
                    _ = hub.0.call(Hub::record_operator);
                }
                (2..=4, naming) => start(&mut hub, primary.config, naming.earlier),
                _ => {}
            }
            hub.0.settle();
            for former in &keys[..keys.len() - 1] {
                assert!(!is_operator(&mut hub, *former), "seed {seed}, step {step}");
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
fn no_stale_config_returns_a_key_once_the_log_or_a_reload_has_named_its_successor() {
    for (has_checkpoint, first) in [(false, OPERATOR), (false, STRANGER), (true, OPERATOR), (true, STRANGER)]
    {
        for earlier in [Earlier::Inherited, Earlier::Key(key(STRANGER))] {
            let mut hub = rotated_by_format_2(has_checkpoint);
            start(&mut hub, first, Earlier::Inherited);
            if has_checkpoint {
                start(&mut hub, STRANGER, Earlier::Inherited);
                reload(&mut hub, STRANGER).unwrap();
            }
            start(&mut hub, OPERATOR, earlier);
            assert!(reload(&mut hub, OPERATOR).is_err(), "{has_checkpoint} {first} {earlier:?}");
            assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [false, true]);
        }
    }
}

#[test]
fn a_config_from_a_backup_does_not_replace_a_key_that_was_only_assumed() {
    let mut hub = rotated_by_format_2(true);
    start(&mut hub, STRANGER, Earlier::Inherited);
    start(&mut hub, OPERATOR, Earlier::Key(key(STRANGER)));
    assert!(reload(&mut hub, OPERATOR).is_err());
    assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [false, true]);
}

#[test]
fn a_standbys_stale_config_does_not_bar_the_key_that_format_2_had_put_in_its_place() {
    for has_checkpoint in [false, true] {
        let mut hub = rotated_by_format_2(has_checkpoint);
        start(&mut hub, OPERATOR, Earlier::Inherited);
        assert!(has_checkpoint || !is_operator(&mut hub, OPERATOR));
        start(&mut hub, STRANGER, Earlier::Inherited);
        reload(&mut hub, STRANGER).unwrap();
        start(&mut hub, OPERATOR, Earlier::Nothing);
        assert!(reload(&mut hub, OPERATOR).is_err());
        assert_eq!([OPERATOR, STRANGER].map(|who| is_operator(&mut hub, who)), [false, true]);
    }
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

//! A file of settings with more changes than one round makes.

use tallow_engine::{Account, Change, Refusal, Reply, Request, Settings};
use tallow_lab::sim::Rig;
use tallow_money::Name;

const ADDED: usize = 3_000;

fn name(number: usize) -> Name {
    format!("filed-{number:04}").parse().unwrap()
}

fn terms() -> Account {
    Account::new(Rig::method(), "a token")
}

/// With the settings that it started from, and those with the accounts added.
fn start(seed: u64) -> (Rig, Settings, Settings) {
    let layout = Rig::line(2);
    let (old, mut new) = (layout.settings[0].clone(), layout.settings[0].clone());
    (0..ADDED).for_each(|number| new.accounts.insert(name(number), terms()));
    (layout.start(seed), old, new)
}

fn added(rig: &mut Rig) -> usize {
    let Ok(Reply::Settings(live)) = rig.ask(0, Request::Settings) else { panic!("no settings") };
    (0..ADDED).filter(|number| live.accounts.contains_key(&name(*number))).count()
}

#[test]
fn other_requests_are_answered_while_it_is_under_way() {
    let (mut rig, _, file) = start(1);
    let applying = rig.send(0, Request::Apply(Box::new(file.into())));
    assert!(added(&mut rig) < ADDED);
    rig.wait(applying).unwrap();
    assert_eq!(added(&mut rig), ADDED);
}

#[test]
fn a_fault_in_its_last_edit_refuses_them_all() {
    let (mut rig, _, mut file) = start(2);
    file.accounts.insert(name(ADDED), Account { method: "USD@yrok".parse().unwrap(), ..terms() });
    assert!(matches!(rig.ask(0, Request::Apply(Box::new(file.into()))), Err(Refusal::Invalid(_))));
    assert_eq!(added(&mut rig), 0);
}

#[test]
fn a_second_file_follows_the_first() {
    let (mut rig, mut second, first) = start(3);
    second.accounts.insert(name(ADDED - 1), terms());
    let applyings = [first, second].map(|file| rig.send(0, Request::Apply(Box::new(file.into()))));
    applyings.into_iter().for_each(|applying| drop(rig.wait(applying).unwrap()));
    assert_eq!(added(&mut rig), 1);
}

#[test]
fn a_command_that_comes_between_waits_and_cannot_stop_it_half_way() {
    let (mut rig, _, file) = start(4);
    let applying = rig.send(0, Request::Apply(Box::new(file.into())));
    let twin = name(ADDED - 1).as_str().to_uppercase().parse().unwrap();
    let answer = rig.ask(0, Request::Change(Change::Account(twin, Some(terms()))));

    assert!(matches!(answer, Err(Refusal::Invalid(cause)) if cause.contains("taken for")));
    rig.wait(applying).unwrap();
    assert_eq!(added(&mut rig), ADDED);
}

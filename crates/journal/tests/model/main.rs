//! An exhaustive model of the rules for voters in `docs/internals/journal.md`.
//!
//! Promises, answers and writes arrive one at a time, in any order or never, which covers every crash, pause and cut.
//! A run never dies by itself, and counts answers from connections that have since broken. A voter may be emptied or
//! put back, and another after that one has been refilled. A *loss* is a run that serves a log which contradicts or
//! lacks what was confirmed.

mod search;
mod state;
mod steps;

use search::{Outcome, explore};
use state::{Case, Rule};

const TWO_RUNS: Case = Case {
    voters: 3,
    runs: 2,
    payments: 2,
    spoils: 2,
    bad_at_once: 1,
    is_lone: false,
    has_swap: false,
    has_restarts: false,
    has_upgrade: false,
    has_quick_polls: false,
    without: None,
};
const THREE_RUNS: Case = Case { runs: 3, has_quick_polls: true, ..TWO_RUNS };
const SWAP: Case = Case { has_swap: true, payments: 1, spoils: 1, has_quick_polls: true, ..TWO_RUNS };
const VOUCH: Case = Case { has_restarts: true, payments: 1, spoils: 1, ..TWO_RUNS };
const UPGRADE: Case = Case { has_upgrade: true, payments: 1, ..THREE_RUNS };
const FOUR: Case = Case { voters: 4, has_quick_polls: true, ..TWO_RUNS };

fn assert_safe(case: Case) {
    match explore(&case) {
        (states, Outcome::Safe(has_ended)) => {
            assert!(has_ended, "none of {states} states confirmed everything")
        }
        (_, Outcome::Loss(path)) => panic!("a loss: {path}"),
    }
}

fn finds_loss(case: Case) -> bool {
    matches!(explore(&case).1, Outcome::Loss(_))
}

#[test]
fn without_any_one_rule_something_is_lost() {
    for (rule, case) in [
        (Rule::FixedVoters, Case { is_lone: true, ..TWO_RUNS }),
        (Rule::Majority, TWO_RUNS),
        (Rule::Fence, TWO_RUNS),
        (Rule::Witness, TWO_RUNS),
        (Rule::WitnessOnlyWhenFilled, TWO_RUNS),
        (Rule::LostTime, TWO_RUNS),
        (Rule::PollAfterPromises, TWO_RUNS),
        (Rule::EpochFirst, Case { spoils: 0, payments: 3, ..THREE_RUNS }),
        (Rule::Install, Case { spoils: 0, ..THREE_RUNS }),
        (Rule::PollBeforeRefill, TWO_RUNS),
        (Rule::PollAfterConnecting, TWO_RUNS),
        (Rule::PollMirrorsAlone, Case { is_lone: true, ..FOUR }),
        (Rule::TwoRecords, SWAP),
        (Rule::WordForOnePoll, VOUCH),
        (Rule::UpgradeHearsAll, UPGRADE),
    ] {
        assert!(finds_loss(Case { without: Some(rule), ..case }), "{rule:?} is not needed");
    }
}

#[test]
fn so_it_is_with_two_bad_voters_at_once() {
    assert!(finds_loss(Case { bad_at_once: 2, ..TWO_RUNS }));
}

#[test]
fn three_mirrors_lose_nothing() {
    [TWO_RUNS, THREE_RUNS].into_iter().for_each(assert_safe);
}

#[test]
fn nor_does_a_data_folder_with_its_mirrors_and_a_twin() {
    for case in [TWO_RUNS, Case { payments: 1, ..THREE_RUNS }, FOUR] {
        assert_safe(Case { is_lone: true, ..case });
    }
}

#[test]
fn nor_an_upgrade_under_a_primary_of_0873548() {
    assert_safe(UPGRADE);
}

#[test]
fn nor_do_four_or_five_mirrors_and_four_need_no_clock() {
    let without_clock = Case { spoils: 1, without: Some(Rule::LostTime), ..FOUR };
    [FOUR, without_clock, Case { voters: 5, payments: 1, ..FOUR }].into_iter().for_each(assert_safe);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_do_three_runs_whose_polls_are_answered_one_by_one() {
    assert_safe(Case { runs: 3, payments: 1, spoils: 1, ..TWO_RUNS });
}

#[test]
#[ignore = "it takes minutes"]
fn nor_does_a_swap_of_a_mirror_or_of_the_data_folder_during_takeovers() {
    let cases =
        [Case { spoils: 2, ..SWAP }, Case { is_lone: true, ..SWAP }, Case { runs: 3, spoils: 0, ..SWAP }];
    cases.into_iter().for_each(assert_safe);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_does_an_operator_who_vouches_truthfully() {
    assert_safe(VOUCH);
}

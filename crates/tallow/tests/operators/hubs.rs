//! What a hub's operator does, slips included.

use std::process::Command;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::Value;
use tallow_money::Total;

use crate::guides::await_output;
use crate::world::{World, eventually, four_free_ports};

/// All that has come into the hub and not left it.
fn booked(world: &World) -> Total {
    let rows = world.json("hub", "tallow ledger balances");
    let sum = |field| -> Total {
        rows.as_array()
            .unwrap()
            .iter()
            .map(|row| row[1][field].as_str().unwrap().parse::<Total>().unwrap())
            .sum()
    };
    sum("deposited") - sum("withdrawn")
}

fn restart_hub(world: &mut World, meanwhile: impl FnOnce(&World)) {
    let lines = world.kill_all("hub");
    meanwhile(world);
    lines.iter().for_each(|line| world.start("hub", line));
}

#[test]
fn a_slip_in_a_deposit_is_reported_and_leaves_nothing_on_the_books() {
    let world = World::after_the_guide();
    let key = world.variable("ALICE_KEY");
    let typo = format!("{}{}", if key.starts_with('a') { 'b' } else { 'a' }, &key[1..]);
    assert!(
        world.fail("hub", &format!("tallow ledger deposit {typo} 70 KES --customer main"), 3).contains("key")
    );
    assert!(world.fail("hub", &format!("tallow ledger deposit {typo} 70 KES"), 3).contains(key));
    assert_eq!(booked(&world), Total::whole(10_000));

    for _ in 0..2 {
        let error =
            world.fail("hub", "tallow ledger deposit $ALICE_KEY 70 KES --customer mian --key slip", 3);
        assert!(error.contains("mian") && error.contains("returned"), "{error}");
    }
    assert_eq!(
        world.json("hub", "tallow ledger deposit $ALICE_KEY 70 KES --customer main")["state"],
        "credited"
    );
    assert_eq!((booked(&world), world.balance("alice")), (Total::whole(10_070), "5042.50".into()));
}

#[test]
fn a_key_books_once_though_the_operators_secret_is_replaced() {
    let mut world = World::after_the_guide();
    let run_all = |world: &World| {
        world.run("hub", "tallow ledger deposit $ALICE_INVITE 100 KES --key capital");
        world.run("hub", "tallow ledger deposit $ALICE_INVITE 20 KES --customer main --key float");
        world.run("hub", "tallow ledger withdraw $ALICE_INVITE 3 KES --key fees");
    };
    run_all(&world);
    world.run_and_note("hub", "tallow keygen new.key");
    world.run("hub", "tallow ledger operator $KEY");
    restart_hub(&mut world, |world| _ = world.run("hub", "mv new.key operator.key"));
    run_all(&world);
    assert_eq!(booked(&world), Total::whole(10_117));
}

#[test]
fn deposits_made_side_by_side_all_succeed() {
    let world = World::after_the_guide();
    thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| {
                (0..13).for_each(|_| {
                    _ = world.run("hub", "tallow ledger deposit $BOB_INVITE 1 KES --customer main")
                });
            });
        }
    });
    eventually("all are credited", || world.balance("bob") == "5235.50");
    let lines = world.json("hub", "tallow ledger statement $BOB_INVITE");
    assert_eq!(lines.as_array().unwrap().len(), 210);
    let text = world.run("hub", "tallow ledger statement $BOB_INVITE");
    assert_eq!(Vec::from_iter(text.split("\n\n").map(|table| table.lines().count())), [211, 2]);
    assert_eq!(world.json("hub", "tallow ledger statement $HUB_KEY"), Value::Array(Vec::new()));
}

#[test]
fn a_payout_to_another_node_reaches_the_account_that_its_memo_names_or_comes_back() {
    let world = World::after_the_guide();
    world.run("alice", "tallow payout $BOB_KEY 30 KES --memo main --key rent");
    eventually("Bob is credited", || world.balance("bob") == "5057.50");
    world.fail("alice", "tallow payout $BOB_KEY 30 KES --memo shop --key rent", 3);

    // Paused, so that the payout is paid before it can come back.
    world.signal_node("bob", Signal::STOP);
    world.run("alice", "tallow payout $BOB_KEY 7 KES --memo mian --key slip");
    assert_eq!(world.balance("alice"), "4935.50");
    world.signal_node("bob", Signal::CONT);
    eventually("Alice has it back", || world.balance("alice") == "4942.50");
    world.fail("alice", "tallow payout $BOB_KEY 7 KES --memo mian --key slip", 3);
}

#[test]
fn p7_a_hub_whose_every_copy_went_back_is_shown_as_down() {
    let mut world = World::after_the_guide();
    let state = |number| format!("state/tallow/{}-mirror-{number}", world.variable("HUB_KEY"));
    let copies = ["hub/data".into(), state(1), state(2)].map(|folder| world.path(&folder));
    restart_hub(&mut world, |_| {
        for copy in &copies {
            assert!(
                Command::new("cp")
                    .arg("-a")
                    .arg(copy)
                    .arg(copy.with_extension("old"))
                    .status()
                    .unwrap()
                    .success()
            );
        }
    });
    world.run("hub", "tallow ledger deposit $ALICE_INVITE 1 KES --customer main");
    eventually("it is credited", || world.balance("alice") == "4973.50");

    restart_hub(&mut world, |_| {
        for copy in &copies {
            fs::remove_dir_all(copy).and_then(|()| fs::rename(copy.with_extension("old"), copy)).unwrap();
        }
    });
    let deposit = world.output("hub", "tallow ledger deposit $ALICE_INVITE 7000 KES --customer main", 4);
    assert!(String::from_utf8_lossy(&deposit.stderr).contains("hub_went_back"), "{deposit:?}");
    eventually("the node says so", || world.log("alice").contains("the hub has gone back"));
    assert_eq!(world.json("alice", "tallow status")["hub_accounts"][0]["hub_up"], false);
}

#[test]
fn a_lane_is_not_funded_between_peers_whose_hubs_only_share_a_name() {
    let mut world = World::after_the_guide();
    for (hub, operator) in [("east", "alice"), ("west", "bob")] {
        let init = format!(
            "tallow init-hub york --asset USD:2 --no-mirrors --address 127.0.0.1:{}",
            four_free_ports()
        );
        world.run_and_note(hub, &init);
        world.start(hub, "tallow hub");
        world.run(operator, &format!("tallow join ${}_INVITE", hub.to_uppercase()));
        world.run(hub, &format!("tallow ledger deposit ${}_INVITE 5000 USD", operator.to_uppercase()));
    }
    world.run("east", "tallow ledger deposit $BOB_INVITE 0 USD");
    world.run("alice", "tallow peer limits bob USD@york --hold 1000");
    world.run("bob", "tallow peer limits alice USD@york --hold 1000");
    // A top-up that is due leaves before a later payout does.
    world.run("east", "tallow ledger deposit $ALICE_INVITE 1 USD --customer main");
    eventually("it is credited", || world.run("alice", "tallow balance").contains("USD@york"));
    world.run("alice", "tallow payout $BOB_KEY 1 USD@york");
    assert_eq!(world.json("east", "tallow ledger holds"), Value::Array(Vec::new()));
}

#[test]
fn a_hub_that_is_lost_for_good_is_retired_and_the_node_starts_without_it() {
    let mut world = World::after_the_guide();
    assert!(world.fail("alice", "tallow retire-hub nairobi", 3).contains("is up"));
    world.kill_all("hub");
    eventually("Alice sees it", || {
        world.json("alice", "tallow status")["hub_accounts"][0]["hub_up"] == false
    });
    world.run("alice", "tallow account remove main");
    world.run("alice", "tallow retire-hub nairobi");

    world.stop_node("alice", Signal::KILL);
    world.start("alice", "tallow node");
    let status = world.json("alice", "tallow status");
    assert_eq!([&status["hub_accounts"], &status["problems"]], [&Value::Array(Vec::new()); 2]);
    assert_eq!(world.json("alice", "tallow books")[0]["owed_to_customers"], "4972.50");
}

#[test]
fn a_node_of_the_release_before_takes_a_failed_withdrawal_for_its_capital() {
    let Ok(old) = std::env::var("TALLOW_PREVIOUS") else {
        return eprintln!("SKIPPED: TALLOW_PREVIOUS is not set");
    };
    let mut world = World::after_the_guide();
    world.run_and_note(
        "olga",
        &format!("{old} init olga --address 127.0.0.1:{} --hub $HUB_INVITE --no-mirrors", four_free_ports()),
    );
    world.start("olga", &format!("{old} node"));
    let await_equity = |sum| {
        await_output(&world, "olga", &format!("{old} books --json"), &format!(r#""equity": "{sum}.00""#));
        // Until then it says `busy` to a withdrawal.
        await_output(&world, "olga", &format!("{old} books --json"), r#""reconciled": true"#)
    };
    world.run("hub", "tallow ledger deposit $OLGA_INVITE 90 KES");
    await_equity(90);
    world.run("olga", &format!("{old} withdraw 40 KES"));
    await_equity(50);
    world.run("hub", "tallow ledger fail 1 --reason closed");
    await_equity(90);
    world.run("olga", &format!("{old} withdraw 90 KES"));
}

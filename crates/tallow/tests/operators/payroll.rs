//! A file of payments that is run again after an edit.

use std::fs;

use crate::world::World;

#[test]
fn a_paid_row_is_shown_as_paid_before_when_only_its_memo_or_terms_have_changed() {
    let world = World::after_the_guide();
    let file = format!("key,to,amount,memo\nrent/1,{},10 KES,March\n", world.variable("BOB_ADDRESS"));
    fs::write(world.path("alice/rent.csv"), file).unwrap();
    let pay = "tallow pay --file rent.csv --key flat";
    world.run("alice", pay);

    assert!(world.run("alice", &format!("{pay} --slippage 2%")).contains("paid before"));
    world.edit("alice/rent.csv", |text| text.replace("March", "April"));
    assert!(world.run("alice", pay).contains("paid before"));
    assert!(world.run("alice", "tallow pay $BOB_ADDRESS 10 KES --key flat/rent/1").starts_with("Complete"));

    let error = world.fail("alice", "tallow pay $BOB_ADDRESS 11 KES --key flat/rent/1", 3);
    assert!(error.contains("already used for 10.00 KES@nairobi"), "{error}");
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4962.50", "5037.50"]);
}

/// The lane holds 1,000 KES, so the large rows at the end can only go a few at a time.
#[test]
fn a_long_file_is_paid_once_and_listed_in_its_own_order() {
    let world = World::after_the_guide();
    let amounts = ["0.25"; 2500].into_iter().chain(["90"; 40]);
    let rows = amounts.map(|amount| format!("{},{amount} KES\n", world.variable("BOB_ADDRESS")));
    fs::write(world.path("alice/long.csv"), format!("to,amount\n{}", rows.collect::<String>())).unwrap();
    let pay = "tallow pay --file long.csv --key long";

    let outcomes = world.json("alice", pay);
    let lines: Vec<_> =
        outcomes.as_array().unwrap().iter().map(|row| row["line"].as_u64().unwrap()).collect();
    assert_eq!(lines, (2..2542).collect::<Vec<_>>());
    let again = world.run("alice", pay);
    assert_eq!((again.matches("Complete").count(), again.matches("STATE").count()), (2540, 1));
    assert_eq!([world.balance("alice"), world.balance("bob")], ["747.50", "9252.50"]);

    let listed =
        |limit| world.json("alice", &format!("tallow payments --limit {limit}")).as_array().unwrap().len();
    assert_eq!([0, 1000, 1001, 1_000_000].map(listed), [0, 1000, 1001, 2543]);
    assert_eq!(world.run("alice", "tallow export history").lines().count(), 2544);
}

#[test]
fn failed_rows_are_retried_once_and_a_dry_run_says_what_is_paid() {
    let mut world = World::after_the_guide();
    let bob = world.variable("BOB_ADDRESS");
    let file = format!("to,amount\n{bob},10 KES\n{},7 KES\n", bob.replace(".main", ".carol"));
    fs::write(world.path("alice/may.csv"), file).unwrap();
    let pay = "tallow pay --file may.csv --key may";
    let retry = format!("{pay} --retry-failed");
    let states = |world: &World| {
        let rows = world.json("alice", &format!("{pay} --dry-run"));
        [0, 1].map(|row| rows[row]["state"].as_str().map(String::from).unwrap_or_default())
    };
    assert_eq!(states(&world), ["", ""]);
    assert!(world.fail("alice", pay, 5).contains("--retry-failed"));
    world.fail("alice", &retry, 5);
    assert_eq!(states(&world), ["complete", "failed"]);

    world.run("bob", "tallow account add carol KES");
    world.fail("alice", pay, 5);
    for line in [&retry, &retry, pay] {
        world.run("alice", line);
        world.stop_node("alice", rustix::process::Signal::KILL);
        world.start("alice", "tallow node");
    }
    assert_eq!(states(&world), ["complete", "complete"]);
    assert_eq!(world.balance("alice"), "4955.50");
}

#[test]
fn a_corrected_row_is_reported_by_its_latest_try() {
    let world = World::after_the_guide();
    let bob = world.variable("BOB_ADDRESS");
    let file = format!("key,to,amount\n{},{},10 KES\n", "k".repeat(124), bob.replace(".main", ".mian"));
    fs::write(world.path("alice/may.csv"), file).unwrap();
    let pay = "tallow pay --file may.csv --key may";
    world.fail("alice", pay, 3);
    world.edit("alice/may.csv", |text| text.replace(".mian", ".main"));
    world.run("alice", &format!("{pay} --retry-failed"));
    assert!(world.run("alice", pay).contains("Complete"));

    world.edit("alice/may.csv", |text| text.replace("10 KES", "11 KES"));
    world.fail("alice", pay, 3);
    assert!(world.run("alice", &format!("{pay} --dry-run")).contains("already used for 10.00 KES"));
    assert_eq!(world.balance("alice"), "4962.50");
}

#[test]
fn a_file_whose_rows_can_no_longer_be_told_apart_is_refused() {
    let mut world = World::after_the_guide();
    let row = format!("{},10 KES\n", world.variable("BOB_ADDRESS"));
    let pay = "tallow pay --file may.csv --key may";
    fs::write(world.path("alice/may.csv"), format!("to,amount\n{row}{row}")).unwrap();
    world.run("alice", pay);
    world.stop_node("alice", rustix::process::Signal::KILL);
    world.start("alice", "tallow node");
    for file in [format!("to,amount\n{row}"), format!("key,to,amount\na,{row}b,{row}")] {
        fs::write(world.path("alice/may.csv"), file).unwrap();
        for line in [pay, &format!("{pay} --dry-run")] {
            assert!(world.fail("alice", line, 1).contains("cannot be told which rows are paid"));
        }
    }
    assert_eq!(world.balance("alice"), "4952.50");
}

#[test]
fn a_corrected_amount_is_not_paid_again_from_a_file_without_keys() {
    let world = World::after_the_guide();
    let (bob, pay) = (world.variable("BOB_ADDRESS"), "tallow pay --file may.csv --key may");
    let carol = bob.replace(".main", ".carol");
    let write = |rows: &[(&str, u32)]| {
        let rows: String = rows.iter().map(|(to, amount)| format!("{to},{amount} KES\n")).collect();
        fs::write(world.path("alice/may.csv"), format!("to,amount\n{rows}")).unwrap();
    };
    write(&[(&carol, 5), (bob, 10)]);
    world.fail("alice", pay, 5);
    world.run("bob", "tallow account add carol KES");
    // Carol's row failed, so it may be corrected, until a later try has paid it.
    write(&[(&carol, 6), (bob, 10)]);
    world.run("alice", &format!("{pay} --dry-run"));
    write(&[(&carol, 5), (bob, 10)]);
    world.run("alice", &format!("{pay} --retry-failed"));

    for (rows, line) in [([(&*carol, 5), (bob, 12)], "line 3"), ([(&*carol, 6), (bob, 10)], "line 2")] {
        write(&rows);
        for command in [pay, &format!("{pay} --dry-run")] {
            let error = world.fail("alice", command, 1);
            assert!(error.contains(&format!("{line}: this receiver was paid another amount")), "{error}");
        }
    }
    assert_eq!(world.balance("alice"), "4957.50");

    write(&[(bob, 2), (bob, 10)]);
    world.run("alice", pay);
    write(&[(bob, 12)]);
    world.run("alice", "tallow pay --file may.csv --key may/extra");
    assert_eq!(world.balance("alice"), "4943.50");
}

#[test]
fn what_a_closed_account_has_paid_is_still_reported_as_paid() {
    let world = World::after_the_guide();
    fs::write(
        world.path("alice/may.csv"),
        format!("key,to,amount\na,{},10 KES\n", world.variable("BOB_ADDRESS")),
    )
    .unwrap();
    world.run("alice", "tallow account add amina KES");
    let lines = [
        "deposit 35 KES --key cash",
        "invoice add 5 KES --key order",
        "pay $BOB_ADDRESS 20 KES --key rent",
        "pay --file may.csv",
        "payout $BOB_KEY 5 KES --key rest",
    ]
    .map(|line| format!("tallow {line} --account amina"));
    let first = lines.clone().map(|line| world.run("alice", &line));
    world.run("alice", "tallow account remove amina");
    assert_eq!(lines.clone().map(|line| world.run("alice", &line)), first);
    for line in lines.iter().filter(|line| line.contains("--key")) {
        assert!(world.fail("alice", &line.replace("--key ", "--key new-"), 3).contains("amina"), "{line}");
    }
}

#[test]
fn a_typed_amount_that_may_have_a_thousands_separator_is_refused_as_a_rows_is() {
    let world = World::after_the_guide();
    for (operator, line, code) in [
        ("hub", "ledger deposit $ALICE_INVITE 150.000 KES --customer main", 1),
        ("hub", "ledger withdraw $ALICE_INVITE 150.000 KES", 1),
        ("alice", "pay $BOB_ADDRESS 150.000 KES", 1),
        ("alice", "pay $BOB_ADDRESS 200 KES --min 150.000", 1),
        ("alice", "pay $BOB_ADDRESS 200 KES --deliver '150.000 KES'", 1),
        ("alice", "deposit '150.000 KES'", 1),
        ("alice", "payout $BOB_KEY 150.000 KES", 1),
        ("alice", "invoice add 150.000 KES", 1),
        ("alice", "peer add $BOB_INVITE --hold '150.000 KES'", 2),
        ("alice", "peer limits bob KES --hold 150.000", 2),
        ("alice", "peer limits bob KES --cap 150.000", 2),
        ("alice", "peer limits bob KES --largest-packet 150.000", 2),
        ("alice", "capital KES --set 150.000", 2),
        ("alice", "account fee main --fixed '150.000 KES'", 2),
    ] {
        let error = world.fail(operator, &format!("tallow {line}"), code);
        assert!(error.contains("write 150000, or 150.0000"), "{line}: {error}");
    }
    assert_eq!(world.balance("alice"), "4972.50");

    for amount in ["1.2500", "0.250", "1000.000"] {
        world.run("alice", &format!("tallow pay $BOB_ADDRESS {amount} KES --auto"));
    }
    assert_eq!(world.balance("alice"), "3971.00");
}

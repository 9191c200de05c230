//! A business day by the guides, and what else screening and the record of changes must cover.

use serde_json::Value;
use tallow_money::Signed;

use super::statements::{signed, statement};
use super::{after_opening, assert_books_match, balance, books, restart, sheets};
use crate::guide::{Guide, type_in};
use crate::guides::await_output;
use crate::world::{World, eventually};

const NODES: [&str; 4] = ["alice", "bob", "carol", "maya"];

/// Kills the node that was given the command, and then repeats a command that is said to be safe to repeat.
fn kill(world: &mut World, operator: &str, line: &str) {
    if NODES.contains(&operator) && line.starts_with("tallow ") {
        let (nodes, peers) = network_of(world, operator);
        restart(world, operator);
        sheets(world, operator);
        // The guide's next line is a quote, which until then rightly says that no route is known yet.
        if line.contains("account fee amina --fixed") {
            eventually("the node has heard of its network again", || {
                let now = network_of(world, operator);
                now.0 >= nodes && now.1 >= peers
            });
        }
        if ["--key", "review re", "reverse"].iter().any(|words| line.contains(words)) {
            type_in(world, operator, line);
        }
    }
}

/// How many nodes it knows, and how many of its peers are up.
fn network_of(world: &World, operator: &str) -> (usize, usize) {
    let [nodes, peers] = ["tallow nodes", "tallow peers"].map(|line| world.json(operator, line));
    let up = peers.as_array().unwrap().iter().filter(|peer| peer["up"].as_bool().unwrap());
    (nodes.as_array().unwrap().len(), up.count())
}

fn follow_the_guides(kills: bool) -> World {
    let (mut world, mut currencies) = (World::after_the_guide(), Guide::open("two-currencies"));
    currencies.follow_until(&mut world, "After a few seconds");
    await_output(&world, "carol", "tallow quote $ALICE_ADDRESS 10 USD --auto", "would deliver");
    let others = ["business", "screening", "payroll", "statements"].map(Guide::open);
    for mut guide in [currencies].into_iter().chain(others) {
        if kills {
            guide.after_each = kill;
        }
        guide.finish(&mut world);
    }
    world
}

fn sum(rows: &Value, field: &str) -> Signed {
    rows.as_array().unwrap().iter().fold(Signed::ZERO, |sum, row| sum + signed(&row[field]))
}

fn check_the_day(kills: bool) {
    let world = follow_the_guides(kills);
    assert_books_match(&world, ("hub", "KES@nairobi"), &NODES);
    assert_books_match(&world, ("york", "USD@york"), &NODES);

    let lines = ["credit 800.00", "sent -100.00", "sent -200.00", "received 75.00", "sent -75.00"];
    let later = ["credit 50000.00", "reversal -50000.00", "received 60.00"];
    assert_eq!(statement(&world, "alice", "amina", "KES"), [&lines[..], &later].concat());
    assert_eq!([balance(&world, "bob", "main"), balance(&world, "bob", "juma")], ["5655.00", "50.25"]);
    assert_eq!(world.balance("carol"), "485.00");
    statement(&world, "alice", "main", "KES");
    let invoices = world.json("alice", "tallow payments --account amina --kind invoice --state complete");
    assert_eq!(invoices[0]["invoice"]["payment"], world.json("bob", "tallow payment order-1042")["id"]);
    assert_eq!(world.json("alice", "tallow review list"), serde_json::json!([]));
    assert_eq!(world.json("alice", "tallow payments --state failed").as_array().unwrap().len(), 1);

    assert_eq!(books(&world, "alice")["equity"], "1500.00");
    assert_eq!(world.json("alice", "tallow income")["methods"][0]["net_income"], "13.00");
    // What Maya has beyond what she put in, less what she took out, is what her income says.
    let income = world.json("maya", "tallow income")["methods"].take();
    for (sheet, income) in sheets(&world, "maya").iter().zip(income.as_array().unwrap()) {
        let hub = sheet["method"].as_str().unwrap().split_once('@').unwrap().1;
        let capital = sum(&world.json("maya", &format!("tallow hub-statement {hub}")), "amount");
        let earned = signed(&income["net_income"]) + signed(&income["bought"]) - signed(&income["sold"]);
        assert_eq!(signed(&sheet["equity"]), capital + earned, "{income}");
    }
    assert!(sum(&income, "spread") > Signed::ZERO && sum(&income, "forwarding_fees") > Signed::ZERO);
}

#[test]
fn a_business_day_ends_with_books_that_match_the_hubs() {
    check_the_day(false);
}

#[test]
fn a_business_day_ends_with_the_same_books_whatever_is_killed() {
    check_the_day(true);
}

#[test]
fn a_screened_deposit_is_credited_or_goes_back_and_its_owner_decides_nothing() {
    let mut world = after_opening();
    world.run("alice", "tallow account screen amina");
    let deposit = |amount| {
        format!("tallow ledger deposit $ALICE_INVITE {amount} KES --customer amina --key {amount} --json")
    };
    await_output(&world, "hub", &deposit(30), "\"held\"");
    world.run("bob", "tallow payout $ALICE_KEY 40 KES --memo amina");
    await_output(&world, "hub", &deposit(50), "\"held\"");
    eventually("all are held", || world.json("alice", "tallow review list").as_array().unwrap().len() == 3);
    assert_eq!(statement(&world, "alice", "amina", "KES"), ["credit 800.00"]);
    for review in world.json("alice", "tallow review list").as_array().unwrap() {
        let id = review["id"].as_str().unwrap();
        let decision = if review["amount"] == "30.00" { "release" } else { "return" };
        for (line, code) in
            [(format!("{decision} {id} --account amina"), 4), (format!("show {id}"), 3), ("list".into(), 3)]
        {
            world.fail("alice", &format!("tallow review {line} --token $TOKEN"), code);
        }
        for _ in 0..2 {
            world.run("alice", &format!("tallow review {decision} {id} --account amina"));
            if decision == "release" {
                await_output(&world, "hub", &deposit(30), "\"credited\"");
            }
            restart(&mut world, "alice");
        }
    }
    assert_eq!(statement(&world, "alice", "amina", "KES"), ["credit 800.00", "credit 30.00"]);
    eventually("the hub says that the other went back", || world.attempt("hub", &deposit(50)).is_none());
    eventually("Bob has his payout back", || world.balance("bob") == "5027.50");
    assert_books_match(&world, ("hub", "KES@nairobi"), &["alice", "bob"]);
    assert_eq!(books(&world, "alice")["owed_to_customers"], "5802.50");
}

#[test]
fn a_payers_details_stay_text_and_stay_out_of_the_record_of_changes() {
    let mut world = after_opening();
    world.set_variable("TEXT", "=cmd|\x1b[2J<b>");
    world.run("alice", "tallow account screen main");
    world.run_and_note("bob", "tallow pay $ALICE_ADDRESS 5 KES --payer-name \"$TEXT\" --key named");
    let lines =
        ["review list", "review release $PAYMENT", "receipt $PAYMENT", "statement", "export statement"];
    for line in lines.into_iter().chain(["export transactions"]) {
        let shown = world.run("alice", &format!("tallow {line}"));
        assert!(shown.contains("=cmd") && !shown.contains('\x1b') && !shown.contains(",=cmd"), "{shown}");
    }
    assert_eq!(world.json("alice", "tallow payments --counterparty CMD").as_array().unwrap().len(), 2);
    let recorded = world.run("bob", "tallow actions --limit 1");
    assert!(recorded.contains("named") && !recorded.contains("cmd"), "{recorded}");
}

#[test]
fn config_edits_a_drain_and_what_staff_do_for_an_account_are_recorded() {
    let mut world = after_opening();
    world.run_and_note("alice", "tallow token add dan");
    world.run_and_note("alice", "tallow invoice add 5 KES --account amina --token $TOKEN");
    world.run("alice", "tallow invoice void $INVOICE --account amina --token $TOKEN");
    world.run("alice", "tallow pay $BOB_ADDRESS 1 KES --account amina --key paid --token $TOKEN");
    world.fail("alice", "tallow payment paid --cancel --account amina --token $TOKEN", 3);
    world.run("alice", "tallow reload");
    await_output(&world, "alice", "tallow actions", "SIGHUP");
    world.edit_settings("alice", |settings| settings.replace("[node.dust]", "[node.dust]\nKES = \"0.5\""));
    let api: toml::Table = std::fs::read_to_string(world.path("alice/tallow.toml")).unwrap().parse().unwrap();
    let url = format!("http://{}/v1/drain", api["api"]["listen"].as_str().unwrap());
    world.run("alice", &format!("curl --fail -X POST -H \"Authorization: Bearer $TOKEN\" {url}"));
    restart(&mut world, "alice");

    let actions = world.json("alice", "tallow actions --limit 8");
    let summary =
        |it: &Value| format!("{} {}", it["by"], it["request"].as_str().unwrap().rsplit('/').next().unwrap());
    let summary = actions.as_array().unwrap().iter().map(|it| summary(it).replace('"', ""));
    let by_dan = ["dan cancel", "dan payments?wait_s=45", "dan void", "dan invoices"];
    assert_eq!(
        Vec::from_iter(summary),
        [
            &["dan drain", "null settings applied", "null file?dry_run=false&force=false", "null SIGHUP"][..],
            &by_dan
        ]
        .concat()
    );
    assert!(actions[1]["body"].as_str().unwrap().contains("dust"));
}

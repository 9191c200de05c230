//! An operator who serves customers, by the commands of docs/guides/business.md.

mod day;
mod remittances;
mod statements;

use rustix::process::Signal;
use serde_json::Value;
use tallow_money::Total;

use crate::guide::Guide;
use crate::world::{World, eventually};

fn total(amount: &Value) -> Total {
    amount.as_str().unwrap().parse().unwrap()
}

fn balance(world: &World, operator: &str, account: &str) -> Value {
    world.json(operator, &format!("tallow balance --account {account}"))["balances"][0]["balance"].take()
}

pub fn restart(world: &mut World, operator: &str) {
    world.stop_node(operator, Signal::KILL);
    world.start(operator, "tallow node");
}

/// The operator's sheets, once the node has caught up with its hubs. They must add up.
fn sheets(world: &World, operator: &str) -> Vec<Value> {
    let mut sheets = Vec::new();
    eventually("the books are reconciled", || {
        sheets = serde_json::from_value(world.json(operator, "tallow books")).unwrap();
        sheets.iter().all(|sheet: &Value| sheet["reconciled"] == true)
    });
    for sheet in &sheets {
        let sum = |fields: &[&str]| fields.iter().map(|field| total(&sheet[field])).sum::<Total>();
        assert_eq!(
            sum(&["owed_to_customers", "owed_in_payouts", "owed_to_peers", "equity"]),
            sum(&["at_hub", "in_holds", "uncaptured", "unbacked"])
        );
    }
    sheets
}

fn books(world: &World, operator: &str) -> Value {
    sheets(world, operator).remove(0)
}

/// All that has come into the hub and not left it is some node's equity, or is owed to its customers.
fn assert_books_match(world: &World, (hub, method): (&str, &str), nodes: &[&str]) {
    eventually("the books agree with the hub's ledger", || {
        let rows = world.json(hub, "tallow ledger balances");
        let sum = |field| rows.as_array().unwrap().iter().map(|row| total(&row[1][field])).sum::<Total>();
        let sheets = nodes.iter().flat_map(|node| sheets(world, node)).filter(|it| it["method"] == method);
        let claims = sheets.map(|sheet| total(&sheet["owed_to_customers"]) + total(&sheet["equity"]));
        claims.sum::<Total>() == sum("deposited") - sum("withdrawn")
    });
}

pub fn after_opening() -> World {
    let mut world = World::after_the_guide();
    Guide::open("business").follow_until(&mut world, "## Read the books");
    eventually("the deposits show", || books(&world, "alice")["owed_to_customers"] == "5772.50");
    world
}

#[test]
fn the_operator_can_withdraw_all_of_the_equity_and_none_of_the_backing() {
    let mut world = after_opening();
    assert!(world.fail("alice", "tallow withdraw 2000.01 KES", 3).contains("2000.00"));

    // What the payee sends back is equity again, and nobody's balance.
    world.signal_node("bob", Signal::STOP);
    world.run("alice", "tallow withdraw 70 KES --to $BOB_KEY --memo nobody --key slip");
    assert_eq!(books(&world, "alice")["equity"], "1930.00");
    world.signal_node("bob", Signal::CONT);
    eventually("it comes back", || books(&world, "alice")["equity"] == "2000.00");

    // The node dies with the withdrawal accepted and unanswered.
    let withdraw = "tallow withdraw 2000 KES --key all";
    world.signal("hub", "tallow hub", Signal::STOP);
    world.start("alice", withdraw);
    eventually("it is accepted", || world.json("alice", "tallow books")[0]["owed_in_payouts"] == "2000.00");
    world.kill("alice", withdraw);
    restart(&mut world, "alice");
    assert_eq!(world.json("alice", "tallow books")[0]["equity"], Value::Null);
    world.fail("alice", "tallow withdraw 1 KES", 4);
    world.signal("hub", "tallow hub", Signal::CONT);
    books(&world, "alice");
    world.run("alice", withdraw);

    world.fail("alice", "tallow withdraw 5 KES --key all", 3);
    world.fail("alice", "tallow withdraw 0.01 KES", 3);
    let sheet = books(&world, "alice");
    assert_eq!(
        [&sheet["equity"], &sheet["unbacked"], &sheet["owed_to_customers"]],
        ["0.00", "0.00", "5772.50"]
    );
    assert_books_match(&world, ("hub", "KES@nairobi"), &["alice", "bob"]);
}

#[test]
fn an_unbacked_credit_shows_in_the_books_until_it_is_reversed_once() {
    let mut world = after_opening();
    world.run("alice", "tallow deposit 1000000000 KES --account amina --key slip");
    assert_eq!(books(&world, "alice")["unbacked"], "999998000.00");
    assert!(world.run("alice", "tallow books").contains("Nothing backs 999998000.00"));
    eventually("there is a notice", || world.log("alice").contains("nothing backs"));
    for _ in 0..2 {
        world.run("alice", "tallow reverse slip --account amina");
        restart(&mut world, "alice");
        let again = world.fail("alice", "tallow deposit 1000000000 KES --account amina --key slip", 3);
        assert!(again.contains("nothing was credited"), "{again}");
        assert_eq!(balance(&world, "alice", "amina"), "800.00");
    }
    assert_eq!(books(&world, "alice")["unbacked"], "0.00");
    assert!(world.run("alice", "tallow payments --account amina").contains("reversal"));

    world.fail("alice", "tallow reverse slip --account main", 3);
    world.run("alice", "tallow deposit 100 KES --account amina --key spent");
    world.run("alice", "tallow payout $BOB_KEY 850 KES --memo main --account amina");
    assert!(world.fail("alice", "tallow reverse spent --account amina", 3).contains("50.00"));
}

#[test]
fn nothing_leaves_a_frozen_account_even_after_a_kill() {
    let mut world = after_opening();
    world.run("alice", "tallow pay $BOB_ADDRESS 10 KES --key before");
    world.run("alice", "tallow account freeze main");
    world.run("alice", "tallow account token main");
    restart(&mut world, "alice");
    for line in ["tallow pay $BOB_ADDRESS 1 KES", "tallow payout $BOB_KEY 1 KES"] {
        assert!(world.fail("alice", line, 3).contains("frozen"));
    }
    world.run("alice", "tallow pay $BOB_ADDRESS 10 KES --key before");
    world.run("bob", "tallow pay $ALICE_ADDRESS 2 KES");
    assert_eq!(world.balance("alice"), "4964.50");
    assert_eq!(world.json("alice", "tallow balance")["frozen"], true);
    world.fail("alice", "tallow account freeze mian", 3);
    world.run("alice", "tallow account unfreeze main");

    // A payment that waits for its route is stopped too.
    let pay = "tallow pay $BOB_ADDRESS 5 KES --key waiting --timeout 600";
    world.stop_node("bob", Signal::KILL);
    eventually("the link is down", || world.json("alice", "tallow peers")[0]["up"] == false);
    world.start("alice", pay);
    eventually("it is pending", || world.json("alice", "tallow status")["pending_payments"] == 1);
    world.run("alice", "tallow account freeze main");
    world.start("bob", "tallow node");
    assert_eq!(world.wait_for("alice", pay).code(), Some(3));
    assert_eq!(world.balance("alice"), "4964.50");
}

#[test]
fn a_reference_stays_text_and_a_customers_token_opens_only_its_own_invoices() {
    let mut world = after_opening();
    world.set_variable("TEXT", "=cmd|\x1b[2J<b>");
    let invoice = world.json("alice", "tallow invoice add 5 KES --reference \"$TEXT\"");
    assert_eq!(invoice["reference"], world.variable("TEXT"));
    world.set_variable("ID", invoice["id"].as_str().unwrap());
    let paid =
        world.json("bob", "tallow pay $ALICE_ADDRESS 5 KES --deliver 5 --invoice $ID --memo \"$TEXT\"");
    world.set_variable("PAID", paid["id"].as_str().unwrap());
    for line in ["tallow invoice show $ID", "tallow payments", "tallow export history"] {
        let shown = world.run("alice", line);
        assert!(shown.contains("=cmd") && !shown.contains('\x1b') && !shown.contains(",=cmd"), "{shown}");
    }

    for (line, codes) in [("invoice show $ID", [3, 3]), ("refund $PAID", [3, 4])] {
        for (account, code) in ["amina", "main"].into_iter().zip(codes) {
            world.fail("alice", &format!("tallow {line} --token $TOKEN --account {account}"), code);
        }
    }
    for line in ["books", "account fee amina --unset", "account unfreeze amina", "withdraw 1 KES@nairobi"] {
        world.fail("alice", &format!("tallow {line} --token $TOKEN"), 3);
    }
    assert_eq!(world.json("alice", "tallow balance --token $TOKEN --account amina")["name"], "amina");
    assert_eq!(world.balance("alice"), "4977.50");
}

#[test]
fn a_named_token_signs_its_changes_and_stops_when_it_is_revoked() {
    let mut world = after_opening();
    for (name, flag) in [("carol", ""), ("auditor", "--read-only")] {
        let made = world.json("alice", &format!("tallow token add {name} {flag}"));
        world.set_variable(&name.to_uppercase(), made["token"].as_str().unwrap());
    }
    restart(&mut world, "alice");
    world.run("alice", "tallow deposit 12 KES --account amina --key cash --token $CAROL");
    world.fail("alice", "tallow reverse other --account amina --token $CAROL", 3);
    world.fail("alice", "tallow token add spare --token $CAROL", 3);
    world.fail("alice", "tallow account freeze amina --token $AUDITOR", 3);
    world.fail("alice", "tallow actions --token $TOKEN", 3);
    let replaced = world.json("alice", "tallow account token amina --token $CAROL");
    world.run("alice", "tallow token revoke carol");
    world.fail("alice", "tallow books --token $CAROL", 3);
    restart(&mut world, "alice");
    world.fail("alice", "tallow books --token $CAROL", 3);

    let actions = world.json("alice", "tallow actions --limit 6 --token $AUDITOR");
    let summary = |it: &Value| format!("{} {} {}", it["by"], it["request"], it["error"]).replace('"', "");
    assert_eq!(
        Vec::from_iter(actions.as_array().unwrap().iter().map(summary)),
        [
            "null DELETE /v1/tokens/carol null",
            "carol POST /v1/accounts/amina/token null",
            "auditor PUT /v1/accounts/amina/freeze 403",
            "carol PUT /v1/tokens/spare 403",
            "carol POST /v1/accounts/amina/credits/other/reversal 404",
            "carol POST /v1/accounts/amina/credits null",
        ]
    );
    assert!(actions[5]["body"].as_str().unwrap().contains("12.00"));
    assert!(!actions.to_string().contains(replaced["token"].as_str().unwrap()));
}

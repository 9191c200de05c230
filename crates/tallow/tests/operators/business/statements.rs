//! Statements, searches of the history, and the export of all accounts.

use rustix::process::Signal;
use serde_json::Value;
use tallow_money::Signed;

use crate::business::{after_opening, restart};
use crate::world::{World, eventually};

pub fn signed(amount: &Value) -> Signed {
    amount.as_str().unwrap().parse().unwrap()
}

/// Oldest first, each line as its kind and amount. The balances must run from zero to the account's own.
pub fn statement(world: &World, operator: &str, account: &str, asset: &str) -> Vec<String> {
    let lines = world.json(operator, &format!("tallow statement --account {account} --asset {asset}"));
    let mut balance = Signed::ZERO;
    let mut summary = Vec::new();
    for line in lines.as_array().unwrap().iter().rev() {
        balance += signed(&line["amount"]);
        assert_eq!(signed(&line["balance"]), balance, "{line}");
        summary.push(format!("{} {}", line["kind"].as_str().unwrap(), signed(&line["amount"])));
    }
    let view = world.json(operator, &format!("tallow balance --account {account}"));
    let held = view["balances"]
        .as_array()
        .unwrap()
        .iter()
        .find(|it| it["method"].as_str().unwrap().starts_with(asset));
    assert_eq!(balance, signed(&held.unwrap()["balance"]));
    summary
}

fn keys(world: &World, options: &str) -> Vec<String> {
    let text = world.run("alice", &format!("tallow export history --account amina {options}"));
    text.lines().skip(1).map(|line| line.split(',').nth(8).unwrap().into()).collect()
}

/// A moment between the last command and the next.
fn pause() -> String {
    std::thread::sleep(std::time::Duration::from_millis(5));
    let now = jiff::Timestamp::now().to_string();
    std::thread::sleep(std::time::Duration::from_millis(5));
    now
}

#[test]
fn statements_of_adjoining_periods_join_and_a_search_finds_its_rows() {
    let mut world = after_opening();
    world.run("alice", "tallow account fee amina --fixed '1 KES'");
    world.run("alice", "tallow pay $BOB_ADDRESS 100 KES --account amina --key rent --memo 'Rent & rates'");
    let noon = pause();
    world.fail("alice", "tallow pay $BOB_ADDRESS 70 KES --account amina --key dear --min 90 --timeout 1", 3);
    world.run("alice", "tallow pay $ALICE_ADDRESS 20 KES --account amina --key home");
    restart(&mut world, "alice");
    let evening = pause();
    world.signal_node("bob", Signal::STOP);
    world.run("alice", "tallow payout $BOB_KEY 30 KES --memo nobody --account amina --key slip");
    world.signal_node("bob", Signal::CONT);
    eventually("it comes back", || keys(&world, "--state returned") == ["slip"]);

    let lines = ["credit 800.00", "sent -100.00", "sent -20.00", "payout -30.00", "payout 30.00"];
    assert_eq!(statement(&world, "alice", "amina", "KES"), lines);
    let afternoon =
        world.run("alice", &format!("tallow statement --account amina --since {noon} --until {evening}"));
    assert!(afternoon.contains("Opening balance  700.00") && afternoon.contains("Closing balance  680.00"));
    assert!(afternoon.contains("home") && !afternoon.contains("rent") && !afternoon.contains("slip"));

    assert_eq!(keys(&world, &format!("--since {noon} --until {evening}")), ["home", "dear"]);
    assert_eq!(keys(&world, "--reference 'rent & RATES'"), ["rent"]);
    assert_eq!(keys(&world, "--counterparty $BOB_ADDRESS"), ["dear", "rent"]);
    assert_eq!(keys(&world, "--kind sent --state complete --month 2001-01"), [""; 0]);
    let failed = world.run("alice", "tallow export history --account amina --state failed");
    assert!(failed.lines().count() == 2 && failed.ends_with(",dear,,70.00\n"), "{failed}");

    // The operator's own account pays a fee to itself.
    world.run("alice", "tallow account fee main --fixed '2 KES'");
    world.run("alice", "tallow pay $BOB_ADDRESS 10 KES");
    assert!(statement(&world, "alice", "main", "KES").ends_with(&["fee 2.00".into(), "sent -10.00".into()]));
    world.run("alice", "tallow account remove amina");
    let all = world.run("alice", "tallow export transactions");
    let amounts = all.lines().skip(1).map(|line| line.split(',').nth(4).unwrap().parse::<Signed>().unwrap());
    let owed = signed(&world.json("alice", "tallow books")[0]["owed_to_customers"]);
    assert_eq!(amounts.fold(Signed::ZERO, |sum, amount| sum + amount), owed);
    assert!(!all.contains("packets"), "{all}");
}

#[test]
fn a_statement_runs_on_across_pages_and_shows_its_owner_nothing_else() {
    let world = after_opening();
    let rows = format!("{},0.25 KES\n", world.variable("BOB_ADDRESS")).repeat(2_100);
    std::fs::write(world.path("alice/many.csv"), format!("to,amount\n{rows}")).unwrap();
    world.run("alice", "tallow pay --file many.csv --key april --account amina");
    assert_eq!(statement(&world, "alice", "amina", "KES").len(), 2_101);
    // Her own token gets pages of a thousand.
    let [own, operators] = ["--token $TOKEN", ""]
        .map(|token| world.run("alice", &format!("tallow export statement --account amina {token}")));
    assert_eq!(own, operators);
    assert_eq!(keys(&world, "--reference april --token $TOKEN").len(), 2_100);
    world.fail("alice", "tallow statement --account main --token $TOKEN", 3);
    world.fail("alice", "tallow export transactions --token $TOKEN", 3);
}

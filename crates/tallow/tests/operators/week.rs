//! A week of one-way remittances in a drifting market, with `examples/treasurer.py` as the maker's only staff.
//!
//! The week's flow is twice the maker's shillings, and four times its position limits. A day is only its payments, and
//! a bank that is quicker than half a day is played by waiting until the script has done what was asked.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tallow_money::{Signed, Total};
use tallow_server::config::{Config, NodeConfig};

use crate::guide::Guide;
use crate::world::{World, eventually};

/// It trades at the market's price, and is the hub's operator too.
const BANK: &str = r#"#!/bin/sh
[ "$1" = deposit ] && cd ../hub && exec tallow ledger deposit "$MAYA_INVITE" "$3" KES --key "$2"
[ -f "$2" ] || grep -o '0[.][0-9]*' prices.json > "$2"
cat "$2"
"#;

fn amount(value: &Value) -> Signed {
    value.as_str().unwrap().parse().unwrap()
}

fn sum(list: &Value, field: &str) -> Signed {
    list.as_array().unwrap().iter().fold(Signed::ZERO, |sum, it| sum + amount(&it[field]))
}

fn open_the_corridor() -> World {
    let mut world = World::after_the_guide();
    Guide::open("two-currencies").follow_until(&mut world, "## Pay\n");
    world.edit_settings("maya", |it| it.replace("depth = \"200.00\"", "depth = \"2000\""));
    for (operator, peer, asset) in [
        ("carol", "maya", "USD"),
        ("maya", "carol", "USD"),
        ("maya", "alice", "KES"),
        ("alice", "maya", "KES"),
    ] {
        let hold = if asset == "USD" { 300 } else { 39_000 };
        world.run(operator, &format!("tallow peer limits {peer} {asset} --hold {hold} --cap {hold}"));
    }
    world.run("york", "tallow ledger deposit $CAROL_INVITE 1600 USD --customer main");
    eventually("Carol has the week's money", || world.balance("carol") == "2100.00");
    eventually("she has a route", || {
        world.attempt("carol", "tallow quote $ALICE_ADDRESS 10 USD --auto").is_some()
    });

    fs::write(world.path("maya/bank"), BANK).unwrap();
    world.run("maya", "chmod +x bank");
    let api = NodeConfig::read(&world.path("maya/tallow.toml")).unwrap().api;
    world.set_variable("TALLOW_URL", &format!("http://{}", api.listen));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/treasurer.py");
    world.start("maya", &format!("env TALLOW_TOKEN={} python3 {script} ./bank", api.admin_token.as_str()));
    eventually("the script follows the events", || world.path("maya/treasurer.cursor").exists());
    world.run("maya", "tallow treasury set KES --min 40000 --max 160000");
    world.run("maya", "tallow treasury set USD --min 500 --max 1500");
    world
}

const HUBS: [&str; 2] = ["hub", "york"];

fn close_day(world: &World, day: u32) {
    HUBS.iter().for_each(|folder| _ = world.run(folder, &format!("tallow ledger close 2025-06-0{day}")));
}

/// Each of the maker's signed days begins where the last ended, and the week's last ends with its balance.
fn check_statements(world: &World, folder: &str) {
    let (mut balance, mut member) = (Signed::ZERO, Value::Null);
    for day in 1..=7 {
        let mut statement =
            world.json(folder, &format!("tallow ledger statement $MAYA_INVITE --day 2025-06-0{day}"));
        fs::write(world.path("maya/day.json"), statement.to_string()).unwrap();
        world.run("maya", "tallow verify day.json");
        let [opening, funded, released, captured, closing] =
            ["opening", "funded", "released", "captured", "closing"]
                .map(|it| amount(&statement["assets"][0][it]));
        assert_eq!(opening, balance, "{statement}");
        balance += sum(&statement["lines"], "amount") - funded + released + captured;
        assert_eq!(closing, balance, "{statement}");
        member = statement["member"].take();
    }
    let balances = world.json(folder, "tallow ledger balances");
    let own = balances.as_array().unwrap().iter().find(|row| row[0][0] == member).unwrap();
    assert_eq!(amount(&own[1]["available"]), balance);
}

#[test]
fn a_script_that_acts_on_events_keeps_a_one_way_corridor_open_for_a_week() {
    let mut world = open_the_corridor();
    for day in 1..=7 {
        let reading = format!(r#"{{"prices": {{"KES": "0.00{}"}}}}"#, 775 + day);
        fs::write(world.path("maya/new.json"), reading).unwrap();
        fs::rename(world.path("maya/new.json"), world.path("maya/prices.json")).unwrap();
        for half in ["morning", "evening"] {
            world.run(
                "carol",
                &format!("tallow pay $ALICE_ADDRESS 150 USD --atomic --min 18900 --key {half}-{day}"),
            );
            if (day, half) == (3, "evening") {
                world.run("maya", "tallow treasury");
                world.stop_node("maya", Signal::KILL);
                world.start("maya", "tallow node");
            }
            eventually("nothing is due", || {
                let view = world.attempt("maya", "tallow treasury --json").unwrap_or_default();
                view.matches("\"due\": null").count() == 4
            });
        }
        if day < 7 {
            close_day(&world, day);
        }
    }
    assert_eq!(world.balance("carol"), "0.00");
    assert!(!world.log("maya").contains("a person must look"), "{}", world.log("maya"));

    let (trades, income) =
        (world.json("maya", "tallow maker trades --after 0"), world.json("maya", "tallow income"));
    let [shillings, dollars] = [0, 1].map(|index| &income["methods"][index]);
    for (field, method) in [("bought", dollars), ("sold", shillings), ("spread", shillings)] {
        assert_eq!(sum(&trades, field), amount(&method[field]), "{field}");
    }
    assert!(sum(&trades, "bought") > Total::whole(2_099).into());
    assert!(sum(&world.json("maya", "tallow maker hedges"), "total") > Total::whole(400).into());
    let profit = world.json("maya", "tallow maker profit");
    let number = |value: &Value| value.as_str().unwrap().parse::<f64>().unwrap();
    let is_wide = |it: &Value| number(&it["spread"]) > 0.000_999 * number(&it["sold"]);
    assert!(trades.as_array().unwrap().iter().all(is_wide), "a position has turned round: {trades}");
    assert!(amount(&profit["spread"]) > Total::whole(2).into(), "{profit}");
    let price = number(&profit["spread"]) / number(&shillings["spread"]);
    assert!(
        (0.00775..0.00783).contains(&price),
        "the spread is valued at the week's prices: {profit} {income}"
    );
    assert!(amount(&profit["revaluation"]) < Signed::ZERO, "{profit}");

    // So that no capture follows the last closing.
    ["carol", "maya", "alice"].iter().for_each(|node| _ = world.stop_node(node, Signal::KILL));
    close_day(&world, 7);
    HUBS.iter().for_each(|folder| check_statements(&world, folder));
}

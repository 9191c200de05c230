//! Each guide ends where it says that it does. `running-a-node.md` begins nearly every test, and `business.rs` has its own.

use std::fs;
use std::io::Read;
use std::net::TcpListener;

use rustix::process::Signal;
use tallow_money::Total;

use crate::guide::Guide;
use crate::world::{World, eventually, four_free_ports};

fn balances(world: &World) -> [serde_json::Value; 2] {
    ["alice", "bob"].map(|operator| world.balance(operator))
}

pub fn await_output(world: &World, operator: &str, line: &str, words: &str) {
    eventually(&format!("`{line}` says {words:?}"), || {
        world.attempt(operator, line).is_some_and(|printed| printed.contains(words))
    });
}

fn api_setting(world: &World, operator: &str, key: &str) -> String {
    let config: toml::Table =
        fs::read_to_string(world.path(operator).join("tallow.toml")).unwrap().parse().unwrap();
    config["api"][key].as_str().unwrap().into()
}

#[test]
fn two_currencies() {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("two-currencies"));
    guide.follow_until(&mut world, "After a few seconds");
    await_output(&world, "carol", "tallow quote $ALICE_ADDRESS 10 USD --auto", "would deliver");
    assert!(guide.follow_until(&mut world, "Without `--min`").contains("delivered 1288.9"));
    assert!(world.fail("carol", "tallow pay $ALICE_ADDRESS 1 USD --timeout 2", 3).contains("minimum"));
    guide.follow_until(&mut world, "## Rebalance");
    assert_eq!(world.balance("carol"), "485.00");

    let largest_position = |world: &World| {
        let risk = world.json("maya", "tallow prices")["risk"].take();
        let sides = risk["positions"].as_array().unwrap().iter().flat_map(|it| [&it["long"], &it["short"]]);
        sides.map(|side| side.as_str().unwrap().parse::<Total>().unwrap()).max().unwrap()
    };
    assert!(largest_position(&world) > Total::whole(1900));
    guide.follow_until(&mut world, "## Hedge");
    eventually("the positions are worked off", || largest_position(&world) < Total::whole(2));
    guide.finish(&mut world);
    assert_eq!(world.json("maya", "tallow maker profit --unit usd")["hedging"], "-0.05");
    assert_eq!(world.json("maya", "tallow maker hedges")[0]["total"], "38.80");
    let trades = world.run("maya", "tallow export trades");
    let bought = trades.lines().skip(1).map(|line| line.split(',').nth(3).unwrap().parse::<Total>().unwrap());
    assert_eq!(
        world.json("maya", "tallow income")["methods"][1]["bought"],
        bought.sum::<Total>().to_string()
    );
}

#[test]
fn limits_and_capital() {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("limits-and-capital"));
    let printed = guide.follow_until(&mut world, "## Carry larger payments");
    assert!(printed.contains("3000.00") && printed.contains("1500.00"), "{printed}");
    assert!(world.fail("alice", "tallow pay $BOB_ADDRESS 438 KES", 3).contains("F08"));
    world.run("alice", "tallow pay $BOB_ADDRESS 437 KES");
    guide.follow_until(&mut world, "Within a few seconds");
    await_output(&world, "alice", "tallow quote $BOB_ADDRESS 600 KES", "would deliver");
    guide.finish(&mut world);
    assert_eq!(balances(&world), ["3935.50", "6064.50"]);
}

#[test]
fn going_live() {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("going-live"));
    world.set_variable("STORE", world.path("store").to_str().unwrap());
    guide.follow_until(&mut world, "## Move or replace a mirror");
    world.run("hub", "tallow ledger deposit $DANA_INVITE 70 KES --customer main");
    eventually("the deposit shows", || world.balance("dana") == "70.00");
    await_output(&world, "dana", "tallow status", "so a takeover is possible");
    world.kill("dana", "tallow mirror -c mirror-3/tallow.toml");
    guide.finish(&mut world);
    let new_key = world.variable("MIRROR").split('@').next().unwrap().to_owned();
    await_output(&world, "dana", "tallow status --json", &new_key);
    await_output(&world, "dana", "tallow status", "3 of 3 caught up");
    assert!(fs::read_to_string(world.path("dana/standby/tallow.toml")).unwrap().contains(&new_key));

    world.kill("dana", "tallow node -c standby/tallow.toml");
    world.stop_node("dana", Signal::KILL);
    fs::remove_dir_all(world.path("dana/data")).unwrap();
    world.start("dana", "tallow node");
    assert_eq!(world.balance("dana"), "70.00");
}

#[test]
fn running_a_hub() {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("running-a-hub"));
    guide.follow_until(&mut world, "## Pay members' withdrawals");
    await_output(&world, "alice", "tallow books --json", r#""equity": "1500.00""#);
    guide.finish(&mut world);
    let (signed, live) =
        (world.run("alice", "tallow verify day.json"), world.run("alice", "tallow hub-statement nairobi"));
    for words in ["wire-7731", "wire-7732", "wire-7733", "2 failed: the bank account is closed"] {
        assert!(signed.contains(words) && live.contains(words), "{words}: {signed}\n{live}");
    }
    assert!(signed.contains("(alice)") && live.contains("paid: wire-7735"), "{signed}\n{live}");
    world.edit("alice/day.json", |text| text.replace("wire-7731", "wire-7739"));
    assert!(world.fail("alice", "tallow verify day.json", 3).contains("forged"));
    eventually("the customer has its deposit", || world.balance("alice") == "5772.50");
    eventually("the rest is the node's own", || {
        let sheets = world.json("alice", "tallow books");
        let equity = |method| {
            sheets.as_array().unwrap().iter().find(|it| it["method"] == method).map(|it| &it["equity"])
        };
        equity("KES@nairobi").is_some_and(|it| it == "1200.00")
    });
    assert!(world.run("hub", "tallow ledger balances $ALICE_INVITE").contains("150000"));
}

#[test]
fn payroll() {
    let mut world = World::after_the_guide();
    Guide::open("payroll").finish(&mut world);
    assert_eq!(balances(&world), ["4721.75", "5228.00"]);
    assert_eq!(world.json("bob", "tallow balance --account juma")["balances"][0]["balance"], "50.25");
}

#[test]
fn failed_payments() {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("failed-payments"));
    let printed = guide.follow_until(&mut world, "## Settle a payment");
    assert!(printed.contains("under the minimum (F04)"), "{printed}");
    // The node sends money only to a receiver that it has heard from lately.
    world.run("alice", "tallow pay $BOB_ADDRESS 1 KES");
    world.signal_node("bob", Signal::STOP);
    world.fail("alice", "tallow pay $BOB_ADDRESS 10 KES --key stuck --timeout 1", 4);
    let printed = guide.finish(&mut world);
    assert!(printed.contains("10.00 KES@nairobi in doubt") && printed.contains("written off"), "{printed}");
    let balance = world.json("alice", "tallow balance")["balances"][0].take();
    assert_eq!([&balance["balance"], &balance["reserved"]], ["4971.50", "0.00"]);
}

fn await_standby(world: &World) {
    await_output(world, "alice", "tallow status", "so a takeover is possible");
}

fn primary(world: &World) -> serde_json::Value {
    world.json("alice", "tallow status")["journal"]["standby"]["instance"].take()
}

#[test]
fn failing_over() {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("failing-over"));
    guide.follow_until(&mut world, "Wait until");
    await_standby(&world);
    let before = primary(&world);
    guide.follow_until(&mut world, "## Add a spare mirror");
    assert_ne!(primary(&world), before);
    await_standby(&world);
    // The page has the first instance as the primary.
    if primary(&world) != 1 {
        world.run("alice", "tallow handover");
    }
    guide.finish(&mut world);
    await_output(&world, "alice", "tallow status", "1 of 1 connected");
    assert_eq!(balances(&world), ["4967.50", "5032.50"]);
}

#[test]
fn upgrading() {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("upgrading"));
    Guide::open("failing-over").follow_until(&mut world, "Wait until");
    await_standby(&world);
    // The page has the first instance as the primary.
    if primary(&world) != 1 {
        world.run("alice", "tallow handover");
        await_standby(&world);
    }
    guide.follow_until(&mut world, "Wait until `tallow status` says that a takeover");
    await_standby(&world);
    guide.finish(&mut world);
    assert_eq!(primary(&world), 2);
    world.run("alice", "tallow pay $BOB_ADDRESS 2.50 KES");
    assert_eq!(balances(&world), ["4970.00", "5030.00"]);
}

#[test]
fn rotating_keys() {
    let mut world = World::after_the_guide();
    let deposit = "tallow ledger deposit $ALICE_INVITE 10 KES --customer main --key once";
    world.run("hub", deposit);
    fs::copy(world.path("hub/operator.key"), world.path("hub/old.key")).unwrap();
    let old_tokens = [
        api_setting(&world, "alice", "admin_token"),
        api_setting(&world, "alice", "read_token"),
        world.json("alice", "tallow account token main")["token"].as_str().unwrap().into(),
        world.json("alice", "tallow token add carol")["token"].as_str().unwrap().into(),
    ];
    world.set_variable("NEW_ADMIN_TOKEN", "a-new-token-for-the-admin");
    Guide::open("rotating-keys").finish(&mut world);

    await_output(&world, "alice", "tallow status", "Peers");
    for token in old_tokens {
        world.fail("alice", &format!("tallow balance --token {token}"), 3);
    }
    await_output(&world, "hub", deposit, "");
    assert!(
        world.attempt("hub", "tallow ledger deposit $ALICE_INVITE 1 KES --operator-key old.key").is_none()
    );
    eventually("the deposit shows, once", || world.balance("alice") == "4982.50");
    assert!(world.fail("hub", "tallow keygen operator.key", 1).contains("already holds another key"));
}

#[test]
fn retiring() {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("retiring"));
    world.run("hub", "tallow ledger deposit $BOB_INVITE 300 KES");
    guide.follow_until(&mut world, "6. Check that the books");
    await_output(&world, "bob", "tallow status", "0 payments, 0 payouts");
    guide.follow_until(&mut world, "## Give up a hub");
    assert!(world.wait_for("bob", "tallow node").success());
    eventually("Bob has nothing left at the hub, and Alice's customer has the rest", || {
        let bob = world.json("hub", "tallow ledger balances $BOB_INVITE")[0][1].take();
        bob["available"] == "0.00" && world.balance("alice") == "10000.00"
    });
    assert!(fs::read_to_string(world.path("bob/main.csv")).unwrap().contains("first payment"));

    world.run_and_note(
        "york",
        &format!("tallow init-hub york --asset USD:2 --address 127.0.0.1:{}", four_free_ports()),
    );
    world.run("alice", "tallow join $YORK_INVITE");
    assert!(guide.finish(&mut world).contains("Retired york"));
}

#[test]
fn recovery() {
    let mut world = World::after_the_guide();
    world.stop_node("alice", Signal::KILL);
    fs::rename(world.path("alice"), world.path("lost")).unwrap();
    fs::create_dir(world.path("alice")).unwrap();
    for file in ["secret.key", "tallow.toml"] {
        fs::copy(world.path("lost").join(file), world.path("alice").join(file)).unwrap();
    }
    assert!(Guide::open("recovery").finish(&mut world).contains("4972.50"));
    world.run("alice", "tallow pay $BOB_ADDRESS 1 KES");
}

#[test]
fn monitoring() {
    let (mut world, shop) = (World::after_the_guide(), TcpListener::bind("127.0.0.1:0").unwrap());
    world.set_variable("API", &format!("http://{}", api_setting(&world, "alice", "listen")));
    world.set_variable("READ_TOKEN", &api_setting(&world, "alice", "read_token"));
    world.set_variable("MONITOR_ADDRESS", &format!("127.0.0.1:{}", four_free_ports()));
    world.set_variable("MONITOR_TOKEN", "a-token-for-the-metrics");
    world.set_variable("WEBHOOK_SECRET", "a-secret-for-the-shop");
    world.set_variable("WEBHOOK_URL", &format!("http://{}/events", shop.local_addr().unwrap()));
    let printed = Guide::open("monitoring").finish(&mut world);
    assert!(printed.contains("tallow_lane_bound") && printed.contains("payment_received"), "{printed}");
    await_output(&world, "hub", "curl --fail http://$MONITOR_ADDRESS/ready", "");

    let mut request = [0; 12];
    shop.set_nonblocking(true).unwrap();
    eventually("events are posted", || {
        shop.accept().is_ok_and(|(mut call, _)| call.read_exact(&mut request).is_ok())
    });
    assert_eq!(&request, b"POST /events");
}

#[test]
fn open_payments() {
    let mut world = World::after_the_guide();
    // Both nodes are on loopback.
    for operator in ["alice", "bob"] {
        world.edit(&format!("{operator}/tallow.toml"), |it| {
            it.replace("[api]", "[api]\nprivate_pointers = true")
        });
        world.stop_node(operator, Signal::TERM);
        world.start(operator, "tallow node");
    }
    world.set_variable("WALLET", &format!("http://{}/pay/shop", api_setting(&world, "bob", "listen")));
    Guide::open("open-payments").finish(&mut world);
    assert_eq!(world.json("bob", "tallow balance --account shop")["balances"][0]["balance"], "125.00");
    assert_eq!(world.json("bob", "tallow invoice show $INVOICE --account shop")["state"], "paid");
}

#[cfg(feature = "lab")]
#[test]
fn test_networks() {
    let (mut world, mut guide) = (World::empty(), Guide::open("test-networks"));
    guide.follow_until(&mut world, "When the network is ready");
    eventually("the network is ready", || world.path("you/net/net.json").exists());
    guide.finish(&mut world);
    let report: serde_json::Value =
        serde_json::from_slice(&fs::read(world.path("you/report.json")).unwrap()).unwrap();
    assert!(
        report["fulfilled"].as_u64().unwrap() > 0 && report["audit"]["violations"] == serde_json::json!([])
    );
}

//! `approvals.md`, and the ways round a policy that only the API and the commands could open.

use std::fs;

use serde_json::{Value, json};
use tallow_server::config::{Config, NodeConfig};

use crate::guide::{Guide, type_in};
use crate::standbys::Pair;
use crate::world::{World, eventually};

fn with_a_policy() -> (World, Guide) {
    let (mut world, mut guide) = (World::after_the_guide(), Guide::open("approvals"));
    guide.follow_until(&mut world, "## Approve");
    eventually("the approved payment is made", || world.balance("alice") == "4852.50");
    (world, guide)
}

/// With the admin token.
fn curl(world: &World, options: &str, path: &str) -> String {
    let api = NodeConfig::read(&world.path("alice/tallow.toml")).unwrap().api;
    let line = format!(
        "curl -s --oauth2-bearer {} {options} 'http://{}/v1{path}'",
        api.admin_token.as_str(),
        api.listen
    );
    String::from_utf8(world.output_of("alice", &line).stdout).unwrap()
}

fn error(world: &World, verb: &str, path: &str, body: Value) -> Value {
    let answer = curl(world, &format!("-X {verb} -d '{body}'"), path);
    serde_json::from_str::<Value>(&answer).unwrap_or_else(|_| panic!("{path}: {answer:?}"))["error"].take()
}

#[test]
fn a_hub_books_a_deposit_once_it_is_approved() {
    let (mut world, guide) = with_a_policy();
    let deposited =
        |world: &World| world.json("hub", "tallow ledger balances $ALICE_INVITE")[0][1]["deposited"].take();
    assert_eq!(deposited(&world), "5000.00");
    guide.finish(&mut world);
    world.run("hub", "tallow ledger deposit $ALICE_INVITE 2000 KES --key wire-7740");
    world.fail("hub", "tallow ledger deposit $ALICE_INVITE 1001 KES --customer main", 7);
    world.fail("hub", "tallow ledger withdraw $ALICE_INVITE 1 KES", 7);
    assert!(
        world.fail("hub", "tallow ledger deposit $ALICE_INVITE 1 KES --token $ANN_TOKEN", 3).contains("role")
    );
    assert!(world.fail("hub", "tallow ledger approvals --token $TOM_TOKEN", 3).contains("no such token"));
    assert_eq!(deposited(&world), "7000.00");

    world.run("hub", "tallow ledger policy reset");
    assert!(world.run("hub", "tallow ledger approvals --ended").contains("policy reset"));
    world.run("hub", "tallow ledger withdraw $ALICE_INVITE 1 KES");
}

#[test]
fn no_route_lets_the_admin_token_act_alone_and_a_reset_raises_an_event() {
    let (world, _) = with_a_policy();
    let payment =
        |more: &str| json!({"key": "k", "to": world.variable("BOB_ADDRESS"), "amount": "41", more: null});
    let mut checked = payment("repeat_check");
    checked["repeat_check"] = json!({});
    for (path, body, code) in [
        ("/accounts/main/payments", payment("minimum"), "awaits_approval"),
        ("/accounts/main/payments", checked, "awaits_approval"),
        ("/accounts/main/batches", payment("minimum"), "awaits_approval"),
        ("/accounts/main/withdrawals", json!({"key": "k", "amount": "41"}), "awaits_approval"),
        ("/accounts/main/ilp", json!({}), "forbidden"),
        ("/feed", json!({"prices": {"KES": "1"}, "read_at": 1_799_148_000_000u64}), "forbidden"),
    ] {
        assert_eq!(error(&world, "POST", path, body)["code"], code, "{path}");
    }

    // An account whose token is the admin's own.
    let admin = NodeConfig::read(&world.path("alice/tallow.toml")).unwrap().api.admin_token;
    let asked = error(&world, "PUT", "/accounts/twin", json!({"method": "KES@nairobi", "token": admin}));
    world.run("alice", &format!("tallow approve {} --token $ANN_TOKEN", asked["approval"]["id"]));
    let credit = json!({"key": "k", "amount": "21"});
    assert_eq!(error(&world, "POST", "/accounts/twin/credits", credit)["code"], "awaits_approval");

    let asked = error(&world, "POST", "/accounts/main/token", json!({}))["approval"].take();
    let pay = format!("tallow pay $BOB_ADDRESS 50 KES --token {}", asked["token"]);
    assert!(world.attempt("alice", &pay).is_none());
    assert_eq!(world.balance("alice"), "4852.50");
    world.run("alice", &format!("tallow approve {} --token $ANN_TOKEN", asked["id"]));
    world.run("alice", &pay);

    world.run("alice", "tallow policy reset");
    eventually("the events tell of it all", || {
        let events = curl(&world, "-m 1", "/events?after=start");
        ["\"waiting\"", "\"approved\"", "\"cancelled\"", "secret_key_used", "policy reset"]
            .iter()
            .all(|it| events.contains(it))
    });
}

#[test]
fn what_waits_and_what_was_spent_outlast_a_takeover() {
    let (mut world, _) = with_a_policy();
    let pair = Pair::set_up(&mut world, "alice", "node");
    let settings =
        world.run("alice", "tallow settings export").replace("hold = \"1000.00\"", "hold = \"1500\"");
    fs::write(world.path("alice/settings.toml"), settings).unwrap();
    type_in(&mut world, "alice", "tallow settings apply settings.toml # exits 7");

    world.kill("alice", &pair.lines[pair.primary(&world)]);
    eventually("the standby serves", || world.attempt("alice", "tallow approvals").is_some());
    assert!(!world.run("alice", "tallow settings export").contains("1500.00"));
    world.fail("alice", "tallow pay $BOB_ADDRESS 41 KES", 7);
    assert!(
        world.run("alice", "tallow approve $APPROVAL --token $ANN_TOKEN").contains("hold: 1000.00 → 1500.00")
    );
    assert!(world.run("alice", "tallow settings export").contains("hold = \"1500.00\""));
}

#[test]
fn a_customer_brings_its_own_token_and_a_payroll_is_approved_as_one() {
    let (mut world, _) = with_a_policy();
    world.run_and_note("acme", "tallow token new");
    type_in(&mut world, "alice", "tallow account add acme KES --hash $ACME_HASH # exits 7");
    assert!(world.attempt("alice", "tallow balance -a acme --token $ACME_TOKEN").is_none());
    world.run("alice", "tallow approve $APPROVAL --token $ANN_TOKEN");
    world.run("alice", "tallow balance -a acme --token $ACME_TOKEN");

    let rows = (0..30).map(|row| format!("r{row},{},50,KES\n", world.variable("BOB_ADDRESS")));
    fs::write(
        world.path("alice/may.csv"),
        rows.fold("key,to,amount,asset\n".to_string(), |all, row| all + &row),
    )
    .unwrap();
    world.fail("alice", "tallow pay --file may.csv --key may", 7);
    let listed = world.json("alice", "tallow approvals");
    let [file] = &listed.as_array().unwrap()[..] else { panic!("{listed}") };
    assert_eq!(file["summary"], "Make 30 payments from main under the key \"may\": 1500.00 KES in all");
    assert_eq!(
        world.json("alice", &format!("tallow approvals {}", file["id"])).as_array().unwrap().len(),
        30
    );
    world.run("alice", &format!("tallow approve {} --token $ANN_TOKEN", file["id"]));
    eventually("every row is paid", || world.balance("alice") == "3352.50");
    world.run("alice", "tallow pay --file may.csv --key may");
}

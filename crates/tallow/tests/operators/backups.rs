//! Backups, and restores by the guides after every machine is destroyed.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::Value;
use tallow_money::Total;
use tallow_server::config::{Config, NodeConfig};
use tallow_server::wall_time;

use crate::guide::Guide;
use crate::guides::await_output;
use crate::s3;
use crate::world::{World, eventually};

const MOST_LOST_MS: u64 = 15_000;

const PAGES: [&str; 3] = ["backups", "restoring", "restoring-a-hub"];

fn with_folder() -> World {
    let mut world = World::after_the_guide();
    world.set_variable("STORE", world.path("store").to_str().unwrap());
    world
}

fn set_up(world: &mut World) -> Guide {
    let mut guide = Guide::open_in_turn(&PAGES);
    for (operator, example) in [("alice", "alice.example:7700"), ("hub", "hub.example:7700")] {
        let config = fs::read_to_string(world.path(operator).join("tallow.toml")).unwrap();
        guide.place(example, config.parse::<toml::Table>().unwrap()["process"]["listen"].as_str().unwrap());
    }
    assert!(guide.follow_until(world, "# Restoring a node").contains("add up"));
    guide
}

/// Only the keys are left.
fn destroy(world: &mut World, operator: &str) {
    world.kill_all(operator);
    let (folder, key) = (world.path(operator), world.variable(&format!("{operator}_key").to_uppercase()));
    for mirror in [1, 2] {
        fs::remove_dir_all(world.path(&format!("state/tallow/{key}-mirror-{mirror}"))).unwrap();
    }
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_none_or(|extension| extension != "key") {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
    }
}

fn total(value: &Value) -> Total {
    value.as_str().unwrap().parse().unwrap()
}

fn journal(world: &World, operator: &str) -> Value {
    world.json(operator, "tallow status")["journal"].take()
}

fn await_point(world: &World, operator: &str) {
    let now = wall_time().0;
    eventually("a new point is stored", || {
        journal(world, operator)["backup"]["stored_at"].as_u64() > Some(now)
    });
}

fn metrics(world: &World) -> String {
    let api = NodeConfig::read(&world.path("alice/tallow.toml")).unwrap().api;
    let (token, address) = (api.admin_token.as_str(), api.listen);
    world.run("alice", &format!("curl --fail -H 'Authorization: Bearer {token}' http://{address}/metrics"))
}

fn objects(world: &World, kind: &str) -> Vec<PathBuf> {
    let folder = world.path(&format!("store/{}/v1/{kind}", world.variable("ALICE_KEY")));
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// The command that pays Bob 50 KES in 200 payments.
fn payroll(world: &World, number: usize) -> String {
    let rows = format!("{},0.25 KES,{}\n", world.variable("BOB_ADDRESS"), "m".repeat(200)).repeat(200);
    fs::write(world.path("payroll.csv"), format!("to,amount,memo\n{rows}")).unwrap();
    format!("tallow pay --file ../payroll.csv --key payroll-{number}")
}

/// Destroys the operator's machines amid payments, some seconds after a point. Returns when each payroll was confirmed.
/// One more was under way.
fn destroy_under_load(world: &mut World, operator: &str, after_point: impl FnOnce(&World)) -> Vec<u64> {
    let mut confirmed = Vec::new();
    let mut pay = |world: &World| {
        world.run("alice", &payroll(world, confirmed.len()));
        confirmed.push(wall_time().0);
    };
    (0..10).for_each(|_| pay(world));
    await_point(world, operator);
    after_point(world);
    let began = Instant::now();
    (0..30)
        .take_while(|count| *count == 0 || began.elapsed() < Duration::from_secs(2))
        .for_each(|_| pay(world));
    let before = world.balance("bob");
    world.start("alice", &payroll(world, confirmed.len()));
    while world.balance("bob") == before && began.elapsed() < Duration::from_secs(4) {}
    destroy(world, operator);
    confirmed
}

fn lost_window(world: &World, operator: &str, destroyed_at: u64) -> u64 {
    let window = journal(world, operator)["restore"].take();
    let [from, until] = ["from", "until"].map(|end| window[end].as_u64().unwrap());
    assert!(destroyed_at - from <= MOST_LOST_MS && until >= destroyed_at, "{window} for {destroyed_at}");
    println!(
        "{operator} lost {} ms, and served {} ms later",
        destroyed_at - from,
        wall_time().0 - destroyed_at
    );
    from
}

fn a_destroyed_node_comes_back(mut world: World) {
    let mut guide = set_up(&mut world);
    world.run("hub", "tallow ledger deposit $ALICE_INVITE 100 KES");
    let confirmed = destroy_under_load(&mut world, "alice", |_| ());
    let destroyed_at = wall_time().0;

    assert!(guide.follow_until(&mut world, "## 2. Start").contains("The loss runs from"));
    // Bob's payment pointer, on loopback, stands for a receiver outside Tallow.
    world.edit("alice/tallow.toml", |it| it.replace("[api]", "[api]\nprivate_pointers = true"));
    assert!(guide.follow_until(&mut world, "Look again").contains("what was confirmed from"));
    let from = lost_window(&world, "alice", destroyed_at);
    let paid = |payrolls: usize| Total::whole(50 * payrolls as u64);
    let charged = total(&"4972.50".into()) - total(&world.balance("alice"));
    assert!(charged >= paid(confirmed.iter().filter(|at| **at < from).count()));

    world.run("bob", "tallow account add shop KES --public");
    let wallet = NodeConfig::read(&world.path("bob/tallow.toml")).unwrap().api.listen;
    let outside = format!("tallow pay http://{wallet}/pay/shop 2 KES --auto --key outside");
    let waiting = [&format!("{outside} --timeout 600"), "tallow withdraw 100 KES --key capital"];
    world.start("alice", waiting[0]);
    eventually("the outside payment waits", || {
        let shown = world.output_of("alice", "tallow payment outside --json").stdout;
        String::from_utf8_lossy(&shown).contains("tallow restore --undecided")
    });
    assert!(world.fail("alice", waiting[1], 4).contains("tallow restore --finish"));

    let lane = |world: &World, operator| world.json(operator, "tallow peers")[0]["lanes"][0].take();
    eventually("Bob has taken all his money", || {
        total(&lane(&world, "alice")["counters"]["hold_out"]["captured"])
            == total(&lane(&world, "bob")["counters"]["earned"])
    });
    world.set_variable("LOSS", lane(&world, "alice")["loss"].as_str().unwrap());
    world.set_variable("OWED", lane(&world, "bob")["counters"]["owed"].as_str().unwrap());
    println!("the lane lost {} KES", world.variable("LOSS"));
    guide.follow_until(&mut world, "## 5. Finish");
    let (arrived, interrupted) = (total(&world.balance("bob")), payroll(&world, confirmed.len()));
    (0..confirmed.len()).for_each(|number| drop(world.run("alice", &payroll(&world, number))));
    let exit = match arrived - total(&"5027.50".into()) - paid(confirmed.len()) {
        Total::ZERO => 3,
        part if part < paid(1) => 5,
        _ => 0,
    };
    assert_eq!(world.output_of("alice", &interrupted).status.code(), Some(exit));
    assert_eq!(total(&world.balance("bob")), arrived);
    assert_eq!(total(&world.balance("alice")), Total::whole(10_000) - arrived);
    eventually("Alice has lost nothing", || world.json("alice", "tallow books")[0]["equity"] == "100.00");

    assert_eq!(world.json("bob", "tallow balance --account shop")["balances"], serde_json::json!([]));
    assert!(guide.follow_until(&mut world, "# Restoring a hub").contains("The restore is finished"));
    world.run("alice", &format!("{interrupted} --retry-failed"));
    assert_eq!(total(&world.balance("bob")), total(&"5027.50".into()) + paid(confirmed.len() + 1));
    assert_eq!(total(&world.balance("alice")), total(&"4972.50".into()) - paid(confirmed.len() + 1));
    eventually("Alice has lost nothing", || world.json("alice", "tallow books")[0]["equity"] == "100.00");
    fs::write(world.path("new"), world.run("alice", "tallow restore --undecided")).unwrap();
    assert!(
        world
            .fail("alice", "tallow restore --send tallow.toml", 1)
            .contains("line 1 does not begin with an id")
    );
    assert!(world.run("alice", "tallow restore --send ../new").contains("Sending 1."));
    waiting.iter().for_each(|line| drop(world.run("alice", line)));
    await_point(&world, "alice");
    world.run("alice", "tallow backup verify");
    assert_eq!(world.json("alice", "tallow status")["problems"], serde_json::json!([]));
}

#[test]
fn a_destroyed_node_comes_back_from_a_folder() {
    a_destroyed_node_comes_back(with_folder());
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn a_destroyed_node_comes_back_from_s3() {
    let mut world = World::after_the_guide();
    s3::start(&mut world);
    a_destroyed_node_comes_back(world);
}

#[test]
fn a_destroyed_hub_comes_back() {
    restore_hub(false);
}

#[test]
fn a_destroyed_hub_books_a_lost_withdrawal_once() {
    restore_hub(true);
}

fn restore_hub(loses_withdrawal: bool) {
    let mut world = with_folder();
    let mut guide = set_up(&mut world);
    let deposit = |key| format!("tallow ledger deposit $BOB_INVITE 7 KES --customer main --key {key}");
    world.run("hub", &deposit("kept"));
    world.run("hub", "tallow ledger deposit $ALICE_INVITE 120 KES");
    let lost = "tallow ledger withdraw $ALICE_INVITE 20 KES --key wire";
    let confirmed = destroy_under_load(&mut world, "hub", |world| {
        // Otherwise the withdrawal is confirmed only once the backup has it.
        if loses_withdrawal {
            world.run("hub", "tallow backup off");
            world.run("hub", lost);
        }
        world.run("hub", &deposit("lost"));
    });
    let destroyed_at = wall_time().0;

    guide.skip_to("# Restoring a hub");
    assert!(guide.follow_until(&mut world, "Its nodes make").contains("what was confirmed from"));
    lost_window(&world, "hub", destroyed_at);
    let withdraw = "tallow ledger withdraw $ALICE_INVITE 30 KES --key cash";
    assert!(world.fail("hub", withdraw, 3).contains("tallow restore --finish"));
    eventually("Alice's withdrawal waits", || {
        world.output_of("alice", "timeout 1 tallow withdraw 70 KES --key capital");
        world.json("alice", "tallow status")["pending_payouts"] == 1
    });
    ["kept", "lost"].into_iter().for_each(|key| await_output(&world, "hub", &deposit(key), ""));
    (0..=confirmed.len() + 1).for_each(|number| drop(world.run("alice", &payroll(&world, number))));
    let paid = Total::whole(50 * (confirmed.len() as u64 + 2));
    assert_eq!(total(&world.balance("bob")), total(&"5041.50".into()) + paid);
    let withdrawn =
        |world: &World| world.json("hub", "tallow ledger balances $ALICE_INVITE")[0][1]["withdrawn"].take();
    assert_eq!(withdrawn(&world), "0.00");
    for _ in 0..2 {
        let said = world.output("hub", &format!("{lost} --again"), 0).stderr;
        assert!(String::from_utf8_lossy(&said).contains("may have been paid"));
        assert_eq!(withdrawn(&world), "20.00");
    }

    guide.finish(&mut world);
    world.run("hub", withdraw);
    eventually("all withdrawals are made", || withdrawn(&world) == "120.00");
    for node in ["alice", "bob"] {
        eventually("the nodes have lost nothing", || {
            world.json(node, "tallow books")[0]["equity"] == "0.00"
                && world.json(node, "tallow status")["problems"] == serde_json::json!([])
        });
    }
    world.run("hub", "tallow backup verify");
}

#[test]
fn what_left_tallow_just_before_both_ends_were_destroyed_does_not_leave_again() {
    let mut world = with_folder();
    let mut guide = set_up(&mut world);
    let allow_pointers = |world: &World| {
        world.edit("alice/tallow.toml", |it| it.replace("[api]", "[api]\nprivate_pointers = true"));
    };
    allow_pointers(&world);
    world.stop_node("alice", Signal::TERM);
    world.start("alice", "tallow node");
    world.run("bob", "tallow account add shop KES --public");
    let wallet = NodeConfig::read(&world.path("bob/tallow.toml")).unwrap().api.listen;
    let outside = format!("tallow pay http://{wallet}/pay/shop 2 KES --auto --key outside");
    let withdrawal = "tallow withdraw 30 KES --key cash";
    let handed_out = |world: &World| {
        let lines = world.json("hub", "tallow ledger statement $ALICE_INVITE");
        Vec::from_iter(lines.as_array().unwrap().iter().filter(|it| it["posting"]["to"].is_null()).cloned())
    };
    world.run("hub", "tallow ledger deposit $ALICE_INVITE 100 KES");
    ["hub", "alice"].into_iter().for_each(|operator| await_point(&world, operator));
    world.run("alice", &outside);
    world.run("alice", withdrawal);
    eventually("the hub's operator sees it", || handed_out(&world).len() == 1);
    let seen = handed_out(&world);
    ["alice", "hub"].into_iter().for_each(|operator| destroy(&mut world, operator));

    let mut hubs_guide = guide.clone();
    hubs_guide.skip_to("# Restoring a hub");
    hubs_guide.follow_until(&mut world, "Its nodes make");
    guide.follow_until(&mut world, "## 2. Start");
    allow_pointers(&world);
    guide.follow_until(&mut world, "## 3. Settle");
    ["alice", "hub"].into_iter().for_each(|operator| drop(world.run(operator, "tallow restore --finish")));
    world.output_of("alice", &outside);
    await_output(&world, "alice", &format!("{withdrawal} --json"), "paid");
    assert_eq!(handed_out(&world), seen);
    assert_eq!(world.json("bob", "tallow balance --account shop")["balances"][0]["balance"], "2.00");
}

#[test]
fn a_takeover_goes_on_with_the_backup() {
    let mut world = with_folder();
    Guide::open("failing-over").follow_until(&mut world, "Wait until");
    await_output(&world, "alice", "tallow status", "so a takeover is possible");
    let mut instances = ["", " -c standby/tallow.toml"];
    if journal(&world, "alice")["standby"]["instance"] != 1 {
        instances.reverse();
    }
    let [primary, standby] = instances;
    world.run("alice", &format!("tallow backup set $STORE{primary}"));
    eventually("the standby misses the backup", || {
        let reload = world.output_of("alice", &format!("tallow reload{standby}"));
        String::from_utf8_lossy(&reload.stderr).contains("this config names none")
    });
    assert!(world.run("alice", &format!("tallow backup set $STORE{standby}")).contains("if it takes over"));

    (0..10).for_each(|number| drop(world.run("alice", &payroll(&world, number))));
    world.kill("alice", &format!("tallow node{primary}"));
    (10..20).for_each(|number| drop(world.run("alice", &payroll(&world, number))));
    await_point(&world, "alice");
    assert_eq!(journal(&world, "alice")["backup"]["objects_lost"], 0);
    let mut guide = Guide::open_in_turn(&PAGES);
    guide.skip_to("# Restoring a node");
    destroy(&mut world, "alice");
    guide.follow_until(&mut world, "## 3. Settle");
    assert_eq!(world.balance("alice"), "3972.50");
}

#[test]
fn a_store_that_is_gone_or_damaged_raises_alerts_and_stops_no_payment() {
    let mut world = with_folder();
    (0..10).for_each(|number| drop(world.run("alice", &payroll(&world, number))));
    set_up(&mut world);
    fs::rename(world.path("store"), world.path("unmounted")).unwrap();
    await_output(&world, "alice", "tallow status", "Problem: the backup fails");
    await_output(&world, "hub", "tallow status", "the backup fails");
    assert!(metrics(&world).contains("tallow_backup_up 0"));
    world.stop_node("alice", Signal::KILL);
    world.start("alice", "tallow node");
    world.run("alice", &payroll(&world, 10));
    assert!(!world.path("store").exists());

    world.signal_node("alice", Signal::STOP);
    fs::rename(world.path("unmounted"), world.path("store")).unwrap();
    let damaged = objects(&world, "history");
    damaged.iter().for_each(|object| fs::write(object, "rot").unwrap());
    assert!(world.fail("alice", "tallow backup verify", 3).contains("is damaged in the store"));
    world.signal_node("alice", Signal::CONT);
    await_output(&world, "alice", "tallow status", "has lost or damaged");
    await_output(&world, "alice", "tallow backup verify", "add up");
    let metrics = metrics(&world);
    assert!(
        metrics.contains(&format!("tallow_backup_objects_lost_total {}.0\n", damaged.len()))
            && metrics.contains("\ntallow_disk_days_left")
    );

    world.run("alice", "tallow backup off");
    assert_eq!(world.json("alice", "tallow status")["problems"], serde_json::json!([]));
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn an_s3_that_hangs_raises_alerts_and_stops_no_payment() {
    let mut world = World::after_the_guide();
    let server = s3::start(&mut world);
    let refusal = world.fail("alice", "env AWS_SECRET_ACCESS_KEY=wrong tallow backup set $STORE", 1);
    assert!(refusal.contains("cannot write to the store"), "{refusal}");
    set_up(&mut world);
    world.signal("s3", &server, Signal::STOP);
    eventually("the backup shows as behind", || {
        world.run("alice", "tallow pay $BOB_ADDRESS 1 KES");
        world.run("alice", "tallow status").contains("s behind")
    });
    world.signal("s3", &server, Signal::CONT);
    await_point(&world, "alice");
    world.run("alice", "tallow backup verify");
}

/// A start stores its first point at once, so each kill comes a little later in that.
#[test]
fn kills_while_a_point_is_stored_lose_nothing() {
    let mut world = with_folder();
    let mut guide = set_up(&mut world);
    let mut latest = 0;
    for number in 0..16 {
        world.run("alice", &payroll(&world, number));
        world.stop_node("alice", Signal::KILL);
        let changed = |world: &World| {
            let folder = world.path(&format!("store/{}/v1", world.variable("ALICE_KEY")));
            ["history", "log"].map(|kind| folder.join(kind).metadata().and_then(|it| it.modified()).ok())
        };
        let (before, began) = (changed(&world), Instant::now());
        world.start("alice", "tallow node");
        while changed(&world) == before {
            assert!(began.elapsed() < Duration::from_secs(60));
            thread::sleep(Duration::from_micros(50));
        }
        thread::sleep(Duration::from_micros(40 * (number * number) as u64));
        world.stop_node("alice", Signal::KILL);
        let at = world.json("alice", "tallow backup verify")["at"].as_u64().unwrap();
        assert!(at >= std::mem::replace(&mut latest, at));
        world.start("alice", "tallow node");
    }
    await_point(&world, "alice");
    destroy(&mut world, "alice");
    guide.follow_until(&mut world, "## 3. Settle");
    assert_eq!(world.balance("alice"), "4172.50");
}

#[test]
fn old_or_empty_books_do_not_start_beside_a_later_backup() {
    let mut world = with_folder();
    let mut guide = set_up(&mut world);
    let lines = world.kill_all("hub");
    world.run("", "cp -a hub hub-then");
    world.run("", "mkdir mirrors-then");
    world.run("", "cp -a state/tallow/$HUB_KEY-mirror-1 state/tallow/$HUB_KEY-mirror-2 mirrors-then");
    lines.iter().for_each(|line| world.start("hub", line));
    await_output(&world, "hub", "tallow ledger deposit $HUB_KEY 10 KES --key later", "");
    await_point(&world, "hub");
    assert!(world.fail("hub", "tallow restore", 1).contains("needs the process to be stopped"));

    destroy(&mut world, "hub");
    world.run("", "cp -a hub-then/. hub");
    world.run("", "cp -a mirrors-then/. state/tallow");
    lines.iter().filter(|line| line.contains("mirror")).for_each(|line| world.start("hub", line));
    assert!(world.fail("hub", "tallow hub", 1).contains("the backup holds confirmed records"));
    assert!(world.run("hub", "tallow restore").contains("before-restore-"));
    assert!(world.run("hub", "tallow restore").contains("is left as it is"));
    world.start("hub", "tallow hub");
    assert_eq!(world.json("hub", "tallow ledger balances $HUB_KEY")[0][1]["available"], "10.00");

    // Alice leaves the restore out.
    destroy(&mut world, "alice");
    guide.follow_until(&mut world, "## 2. Start");
    fs::remove_dir_all(world.path("alice/data")).unwrap();
    lines.iter().filter(|line| line.contains("mirror")).for_each(|line| world.start("alice", line));
    assert!(world.fail("alice", "tallow node", 1).contains("the backup holds confirmed records"));
    world.edit("alice/tallow.toml", |it| it.replace("[process]", "[process]\naccept_loss = true"));
    assert!(world.fail("alice", "tallow node", 1).contains("run `tallow restore`"));
}

//! Settings do what they say: after SIGHUP, after a recovery, and when a command is run again.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tallow_server::config::{Config, NodeConfig, random_bytes, read_key, write_key};
use tallow_wire::SecretKey;

use crate::world::{World, eventually, four_free_ports};

const SHOP: &str = r#"
[node.accounts.shop]
method = "KES@nairobi"
token_sha256 = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
"#;
const MAKER: &str = r#"
[node.maker]
unit = "KES"
methods = ["KES@nairobi", "USD@mombasa"]
depth = "100"
loss_budget = "10"
position_limits = { KES = "10000", USD = "100" }
"#;

fn config(world: &World) -> NodeConfig {
    NodeConfig::read(&world.path("alice/tallow.toml")).unwrap()
}

fn settings(world: &World) -> Value {
    world.run("alice", "tallow balance");
    let api = config(world).api;
    let client = tallow_server::api::Client::new(&format!("http://{}", api.listen), api.admin_token.as_str());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(client.unwrap().get("/v1/settings")).unwrap()
}

fn reload(world: &World, edit: impl FnOnce(String) -> String) {
    let reloads = || world.log("alice").matches("under [node] are in force").count();
    let before = reloads();
    world.edit("alice/tallow.toml", edit);
    world.signal_node("alice", Signal::HUP);
    eventually("the edit applies", || {
        let log = world.log("alice");
        assert!(!log.contains("ERROR"), "{log}");
        reloads() > before
    });
}

/// Gives Alice's file more than `init` wrote, and returns the settings that are then in force.
fn grow_the_file(world: &mut World) -> Value {
    let init = format!("tallow init-hub mombasa --asset USD:2 --address 127.0.0.1:{}", four_free_ports());
    world.run_and_note("mombasa", &init);
    world.run("alice", "tallow join $MOMBASA_INVITE");
    reload(world, |config| config.replace("fee_ppm = 100", "fee_ppm = 250") + SHOP + MAKER);
    let settings = settings(world);
    assert!(settings["accounts"]["shop"].is_object() && settings["maker"].is_object());
    settings
}

#[test]
fn a_fresh_file_deletes_nothing() {
    for lost in
        [&["tallow.toml", "data", "mirror-1", "mirror-2"][..], &["tallow.toml", "mirror-1", "mirror-2"]]
    {
        let mut world = World::after_the_guide();
        let before = grow_the_file(&mut world);
        let address = config(&world).process.listen;
        let lines = world.kill_all("alice");
        for name in lost {
            fs::rename(world.path(&format!("alice/{name}")), world.path(&format!("lost-{name}"))).unwrap();
        }
        world.run("alice", &format!("tallow init alice --address {address} --hub $HUB_INVITE"));
        lines.iter().for_each(|line| world.start("alice", line));
        assert_eq!(settings(&world), before);

        // The new file's edits count, and they too undo nothing else.
        world.stop_node("alice", Signal::KILL);
        world.edit("alice/tallow.toml", |config| config.replace("fee_ppm = 100", "fee_ppm = 300"));
        world.start("alice", "tallow node");
        let mut after = settings(&world);
        assert_eq!(std::mem::replace(&mut after["fee_ppm"], 250.into()), 300);
        assert_eq!(after, before);
    }
}

#[test]
fn a_file_from_a_backup_undoes_nothing() {
    let mut world = World::after_the_guide();
    let lines = world.kill_all("alice");
    let copy = |world: &World, from, to| {
        assert!(
            Command::new("cp")
                .arg("-a")
                .args([from, to].map(|it| world.path(it)))
                .status()
                .unwrap()
                .success()
        );
    };
    copy(&world, "alice", "backup");
    lines.iter().for_each(|line| world.start("alice", line));
    let before = grow_the_file(&mut world);

    for has_data in [true, false] {
        world.kill_all("alice");
        fs::remove_dir_all(world.path("alice")).unwrap();
        copy(&world, "backup", "alice");
        if !has_data {
            fs::remove_dir_all(world.path("alice/data")).unwrap();
        }
        lines.iter().for_each(|line| world.start("alice", line));
        assert_eq!(settings(&world), before);
        reload(&world, |config| config.replace("fee_ppm = 100", "fee_ppm = 250") + SHOP + MAKER);
    }

    // What is deleted from a file that the node has read is deleted.
    world.stop_node("alice", Signal::KILL);
    world.edit("alice/tallow.toml", |config| config.replace(SHOP, ""));
    world.start("alice", "tallow node");
    assert!(settings(&world)["accounts"]["shop"].is_null());
}

#[test]
fn sighup_replaces_the_tokens_adds_a_webhook_and_names_what_needs_a_restart() {
    let world = World::after_the_guide();
    let api = config(&world).api;
    let old = [api.admin_token, api.read_token.unwrap()];
    let shop = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let hook = format!(
        "[webhooks.shop]\nurl = \"http://{}\"\nsecret = \"0123456789abcdef\"\n",
        shop.local_addr().unwrap()
    );
    reload(&world, |config| {
        let config = old
            .iter()
            .fold(config, |config, old| config.replace(old.as_str(), &format!("new-{}", old.as_str())));
        config.replace("[process]", "[process]\nlongest_round_ms = 3") + &hook
    });

    for token in old.iter().map(|token| token.as_str()) {
        world.fail("alice", &format!("tallow peers --token {token}"), 3);
        world.run("alice", &format!("tallow peers --token new-{token}"));
    }
    assert!(world.log("alice").contains("need a restart: process.longest_round_ms\n"));
    shop.set_nonblocking(true).unwrap();
    eventually("the webhook is called", || shop.accept().is_ok());
}

#[test]
fn sighup_replaces_a_hubs_operator_key() {
    let world = World::after_the_guide();
    let (file, deposit) =
        (world.path("hub/operator.key"), "tallow ledger deposit $ALICE_INVITE 20 KES --customer main");
    world.run("hub", &format!("{deposit} --key before"));
    let (old, new) = (read_key(&file).unwrap().public(), SecretKey::from_seed(random_bytes()));
    fs::copy(world.path("hub/tallow.toml"), world.path("hub/old.toml")).unwrap();
    world.edit("hub/tallow.toml", |config| config.replace(&old.to_string(), &new.public().to_string()));
    world.signal("hub", "tallow hub", Signal::HUP);
    eventually("the edit applies", || world.log("hub").contains("the operator's key is in force"));
    world.fail("hub", &format!("{deposit} --key stolen -c old.toml"), 3);

    fs::remove_file(&file).unwrap();
    write_key(&file, &new).unwrap();
    for key in ["before", "after", "after"] {
        world.run("hub", &format!("{deposit} --key {key}"));
    }
    eventually("each deposit is credited once", || world.balance("alice") == "5012.50");
}

#[test]
fn adding_a_peer_again_changes_only_what_is_named() {
    let world = World::after_the_guide();
    world.run("alice", "tallow peer add $BOB_INVITE --weight 3");
    world.run("alice", "tallow peer limits bob KES --cap 50 --count 7");
    let before = settings(&world);
    world.run("alice", "tallow peer add $BOB_INVITE --hold '1000 KES'");
    assert_eq!(settings(&world), before);

    world.run("alice", "tallow peer add $BOB_INVITE --hold '2000 KES'");
    let bob = settings(&world)["peers"]["bob"].take();
    let lane = &bob["lanes"]["KES@nairobi"];
    assert_eq!([&lane["hold"], &lane["cap"]], ["2000.00", "50.00"]);
    assert_eq!([&lane["count"], &bob["weight"]], [7, 3]);
}

#[test]
fn a_closed_account_stays_in_the_lists_and_its_payment_can_be_found() {
    let world = World::after_the_guide();
    world.run("alice", "tallow pay $BOB_ADDRESS 2.50 KES --key rent");
    assert!(world.run("alice", "tallow account remove main").contains("4970.00"));
    assert!(world.run("alice", "tallow export accounts").contains("main,KES@nairobi,4970.00,0.00,0.00,true"));
    assert!(world.run("alice", "tallow export history").contains("rent"));
    assert_eq!(world.json("alice", "tallow payment rent")["state"], "complete");
    world.fail("alice", "tallow pay $BOB_ADDRESS 1 KES", 3);
}

#[test]
fn status_and_metrics_say_that_both_mirrors_are_down() {
    let mut world = World::after_the_guide();
    let api = config(&world).api;
    let mirrors = [1, 2].map(|number| format!("tallow mirror -c mirror-{number}/tallow.toml"));
    mirrors.iter().for_each(|mirror| world.kill("alice", mirror));

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let url = format!("http://{}", api.listen);
    let client = tallow_server::api::Client::new(&url, api.admin_token.as_str()).unwrap();
    // A change that cannot commit, behind which every reply would wait.
    let change = client.put::<()>("/v1/fee", &tallow_server::api::Fee { fee_ppm: tallow_money::Ppm(7) });
    runtime
        .block_on(async { tokio::time::timeout(std::time::Duration::from_secs(1), change).await })
        .unwrap_err();

    let cause = "2 of the node's 2 mirrors are down";
    assert!(world.run("alice", "tallow status").contains(cause));
    for path in ["/ready", "/v1/peers", "/v1/accounts/main"] {
        assert!(
            runtime.block_on(client.get::<Value>(path)).unwrap_err().to_string().contains(cause),
            "{path}"
        );
    }
    let mut socket = std::net::TcpStream::connect(api.listen).unwrap();
    let request =
        format!("GET /metrics HTTP/1.0\r\nauthorization: Bearer {}\r\n\r\n", api.admin_token.as_str());
    std::io::Write::write_all(&mut socket, request.as_bytes()).unwrap();
    let metrics = std::io::read_to_string(socket).unwrap();
    assert!(metrics.contains("tallow_ready 0") && metrics.matches("\"} 0.0").count() == 2, "{metrics}");

    mirrors.iter().for_each(|mirror| world.start("alice", mirror));
    eventually("all is well again", || {
        world.json("alice", "tallow status")["problems"] == serde_json::json!([])
    });
    assert_eq!(settings(&world)["fee_ppm"], 7);
}

#[test]
fn a_start_finishes_a_large_reload_that_a_crash_cut_short() {
    const ADDED: usize = 20_000;
    let mut world = World::after_the_guide();
    let count = |world: &World| settings(world)["accounts"].as_object().unwrap().len();
    let (before, api) = (count(&world), config(&world).api);
    let shops = (0..ADDED).map(|number| SHOP.replace("shop", &format!("shop-{number:05}")));
    world.edit("alice/tallow.toml", |config| config + &String::from_iter(shops));
    world.signal_node("alice", Signal::HUP);
    let first = format!(
        "tallow balance --account shop-00000 --api http://{} --token {}",
        api.listen,
        api.admin_token.as_str()
    );
    eventually("the first edits are durable", || world.attempt("", &first).is_some());

    world.kill_all("alice").iter().for_each(|line| world.start("alice", line));
    assert_eq!(count(&world), before + ADDED);
}

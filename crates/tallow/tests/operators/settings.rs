//! Settings do what they say: in a file, after a recovery, and when a command is run again.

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

/// Gives Alice more settings than `init` wrote, and returns them.
fn grow_the_file(world: &mut World) -> Value {
    let init = format!("tallow init-hub mombasa --asset USD:2 --address 127.0.0.1:{}", four_free_ports());
    world.run_and_note("mombasa", &init);
    world.run("alice", "tallow join $MOMBASA_INVITE");
    world.edit_settings("alice", |config| config.replace("fee_ppm = 100", "fee_ppm = 250") + SHOP + MAKER);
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

        // An edit undoes nothing else.
        world.edit_settings("alice", |settings| settings.replace("fee_ppm = 250", "fee_ppm = 300"));
        world.stop_node("alice", Signal::KILL);
        world.start("alice", "tallow node");
        let mut after = settings(&world);
        assert_eq!(std::mem::replace(&mut after["fee_ppm"], 250.into()), 300);
        assert_eq!(after, before);
    }
}

#[test]
fn a_file_from_a_backup_undoes_nothing() {
    let mut world = World::after_the_guide();
    let exported = world.run("alice", "tallow settings export");
    world.edit("alice/tallow.toml", |config| config + &exported[exported.find("[node]").unwrap()..]);
    fs::write(world.path("alice/old.toml"), exported).unwrap();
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
        assert!(world.fail("alice", "tallow reload", 3).contains("fee_ppm"));
        assert!(world.fail("alice", "tallow settings apply old.toml", 3).contains("accounts.shop"));
        assert_eq!(settings(&world), before);
    }

    // What is deleted from a file that is up to date is deleted.
    world.edit_settings("alice", |text| {
        let mut file: toml_edit::DocumentMut = text.parse().unwrap();
        file["node"]["accounts"].as_table_mut().unwrap().remove("shop");
        file.to_string()
    });
    assert!(settings(&world)["accounts"]["shop"].is_null());
}

#[test]
fn a_file_that_is_kept_shows_its_difference_and_can_be_applied_again_and_again() {
    let world = World::after_the_guide();
    world.run("alice", "tallow settings export --no-accounts > kept.toml");
    let (before, apply) = (settings(&world), "tallow settings apply kept.toml");
    world.edit("alice/kept.toml", |text| text.replace("hold = \"1000.00\"", "hold = \"900\" # Ticket 7"));
    let shown = world.run("alice", &format!("{apply} --dry-run"));
    assert!(shown.contains(r#"~ peers.bob.lanes.KES@nairobi.hold: "1000.00" -> "900.00""#), "{shown}");
    assert_eq!(settings(&world), before);
    assert!(world.run("alice", apply).contains("Changed 1 entry"));
    assert!(world.run("alice", apply).contains("No difference"));

    world.run("alice", "tallow account add juma KES");
    world.edit("alice/kept.toml", |text| text.replace("\"900\" # Ticket 7", "\"800\""));
    world.run("alice", apply);
    let lane = |world: &World| settings(world)["peers"]["bob"]["lanes"]["KES@nairobi"]["hold"].take();
    assert!(lane(&world) == "800.00" && settings(&world)["accounts"]["juma"].is_object());

    world.run("alice", "tallow peer limits bob KES --hold 10");
    assert!(world.fail("alice", apply, 3).contains("peers.bob.lanes.KES@nairobi"));
    assert!(
        world.fail("bob", "tallow settings apply ../alice/kept.toml --force", 3).contains("another node")
    );
    assert_eq!(lane(&world), "10.00");
    world.run("alice", &format!("{apply} --force"));
    assert_eq!(lane(&world), "800.00");
}

#[test]
fn a_token_that_is_replaced_in_the_config_is_reported_until_a_command_revokes_it() {
    let world = World::after_the_guide();
    let api = config(&world).api;
    let old = [api.admin_token, api.read_token.unwrap()];
    let [admin, read] = old.each_ref().map(|token| token.as_str());
    world.edit("alice/tallow.toml", |config| {
        let config =
            [admin, read].iter().fold(config, |config, old| config.replace(old, &format!("new-{old}")));
        config.replace("[process]", "[process]\nlongest_round_ms = 3")
    });
    let (mend, metrics) = (
        "tallow token reset --from-config",
        format!("curl -H 'Authorization: Bearer {read}' http://{}/metrics", api.listen),
    );
    for line in ["tallow reload", "tallow status", "tallow peers"] {
        assert!(world.fail("alice", line, 3).contains(mend), "{line}");
    }
    assert!(world.run("alice", &format!("tallow status --token {admin}")).contains(mend));
    assert!(world.run("alice", &metrics).contains("tallow_config_problems 2"));
    let restart = "need a restart: process.longest_round_ms\n";
    eventually("the log says so too", || [mend, restart].iter().all(|it| world.log("alice").contains(it)));

    world.run("alice", mend);
    for token in [admin, read] {
        world.fail("alice", &format!("tallow peers --token {token}"), 3);
        world.run("alice", &format!("tallow peers --token new-{token}"));
    }
    assert!(world.fail("alice", "tallow reload", 3).contains(restart.trim_end()));
    world.edit("alice/tallow.toml", |config| config.replace("\nlongest_round_ms = 3", ""));
    assert_eq!(world.json("alice", "tallow status")["problems"], serde_json::json!([]));

    world.edit("alice/tallow.toml", |config| config.replace(&format!("new-{admin}"), admin));
    assert!(world.fail("alice", mend, 3).contains("never works again"));
    world.run("alice", "tallow token reset");
    world.run("alice", "tallow reload");
    world.fail("alice", &format!("tallow peers --token new-{admin}"), 3);
}

#[test]
fn a_webhook_is_added_by_a_file_whose_export_keeps_its_secret_hidden() {
    let world = World::after_the_guide();
    let shop = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let hook = format!(
        "[webhooks.shop]\nurl = 'http://{}'\nsecret = '0123456789abcdef'\n",
        shop.local_addr().unwrap()
    );
    world.edit_settings("alice", |settings| settings + &hook);
    shop.set_nonblocking(true).unwrap();
    eventually("the webhook is called", || shop.accept().is_ok());

    let exported = world.run("alice", "tallow settings export");
    assert!(exported.contains("[webhooks.shop]") && !exported.contains("0123456789abcdef"));
    assert!(!world.run("alice", "tallow actions").contains("0123456789abcdef"));
    fs::write(world.path("alice/settings.toml"), exported).unwrap();
    assert!(world.run("alice", "tallow settings apply settings.toml").contains("No difference"));
    let read_token = config(&world).api.read_token.unwrap();
    world.fail("alice", &format!("tallow settings export --token {}", read_token.as_str()), 3);
}

#[test]
fn only_a_command_replaces_a_hubs_operator_key() {
    let world = World::after_the_guide();
    let (file, deposit) =
        (world.path("hub/operator.key"), "tallow ledger deposit $ALICE_INVITE 20 KES --customer main");
    world.run("hub", &format!("{deposit} --key before"));
    let (old, new) = (read_key(&file).unwrap().public(), SecretKey::from_seed(random_bytes()));
    world.edit("hub/tallow.toml", |config| config.replace(&old.to_string(), &new.public().to_string()));
    let mend = format!("tallow ledger operator {}", new.public());
    assert!(world.fail("hub", "tallow reload", 3).contains(&mend));
    assert!(world.run("hub", "tallow status").contains(&mend));
    world.run("hub", &mend);
    world.run("hub", "tallow reload");
    world.fail("hub", &format!("{deposit} --key stolen"), 3);
    assert!(world.fail("hub", &format!("tallow ledger operator {old}"), 3).contains("--reinstate"));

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
fn a_repeat_finishes_a_large_file_that_a_crash_cut_short() {
    const ADDED: usize = 20_000;
    let mut world = World::after_the_guide();
    let count = |world: &World| settings(world)["accounts"].as_object().unwrap().len();
    let (before, api) = (count(&world), config(&world).api);
    let shops = (0..ADDED).map(|number| SHOP.replace("shop", &format!("shop-{number:05}")));
    let file = world.run("alice", "tallow settings export") + &String::from_iter(shops);
    fs::write(world.path("alice/settings.toml"), file).unwrap();
    world.start("alice", "tallow settings apply settings.toml");
    let first = format!(
        "tallow balance --account shop-00000 --api http://{} --token {}",
        api.listen,
        api.admin_token.as_str()
    );
    eventually("the first edits are durable", || world.attempt("", &first).is_some());

    world
        .kill_all("alice")
        .iter()
        .filter(|line| !line.contains("apply"))
        .for_each(|line| world.start("alice", line));
    eventually("the node is back", || world.attempt("alice", "tallow status").is_some());
    world.run("alice", "tallow settings apply settings.toml");
    assert_eq!(count(&world), before + ADDED);
}

//! What `init` sets up by default survives the loss of the folder that it wrote.

use std::fs;
use std::process::Command;

use crate::world::{World, eventually, four_free_ports};

fn hub_with_a_deposit() -> (World, String) {
    let mut world = World::empty();
    let init = format!("tallow init-hub nairobi --asset KES:2 --address 127.0.0.1:{}", four_free_ports());
    world.run_and_note("hub", &init);
    for line in
        ["tallow mirror -c mirror-1/tallow.toml", "tallow mirror -c mirror-2/tallow.toml", "tallow hub"]
    {
        world.start("hub", line);
    }
    world.run("hub", "tallow ledger deposit $HUB_KEY 10 KES");
    (world, init)
}

fn deposited(world: &World) -> serde_json::Value {
    world.json("hub", "tallow ledger balances")[0][1]["available"].take()
}

#[test]
fn p7_a_folder_restored_from_a_backup_loses_no_deposit() {
    let (mut world, _) = hub_with_a_deposit();
    let lines = world.kill_all("hub");
    let copied = Command::new("cp").arg("-a").args(["hub", "backup"].map(|it| world.path(it))).status();
    assert!(copied.unwrap().success());
    lines.iter().for_each(|line| world.start("hub", line));
    world.run("hub", "tallow ledger deposit $HUB_KEY 90 KES");

    world.kill_all("hub");
    fs::remove_dir_all(world.path("hub")).unwrap();
    fs::rename(world.path("backup"), world.path("hub")).unwrap();
    lines.iter().for_each(|line| world.start("hub", line));
    assert_eq!(deposited(&world), "100.00");
}

#[test]
fn p7_the_key_alone_brings_back_a_lost_folder() {
    let (mut world, init) = hub_with_a_deposit();
    let lines = world.kill_all("hub");
    fs::rename(world.path("hub"), world.path("lost")).unwrap();
    fs::create_dir(world.path("hub")).unwrap();
    fs::copy(world.path("lost/secret.key"), world.path("hub/secret.key")).unwrap();

    world.run("hub", &init);
    lines.iter().for_each(|line| world.start("hub", line));
    // `init-hub` has made another operator's key, and the ledger's own is lost with the folder.
    let refusal = world.fail("hub", "tallow ledger balances", 1);
    let mend = refusal.split('`').find(|part| part.starts_with("tallow ledger operator ")).expect(&refusal);
    world.run("hub", mend);
    assert_eq!(deposited(&world), "10.00");
}

#[test]
fn init_refuses_a_folder_that_would_hold_its_own_mirrors() {
    let world = World::empty();
    let error =
        world.fail("hub", "tallow init-hub nairobi --asset KES:2 --address 127.0.0.1:7700 --dir ..", 1);
    assert!(error.contains("inside this folder"), "{error}");
    assert!(!world.path("secret.key").exists());
}

#[test]
fn a_hubs_status_shows_when_an_emptied_mirror_has_caught_up() {
    let (mut world, _) = hub_with_a_deposit();
    let (key, mirror) = (world.variable("HUB_KEY").to_owned(), "tallow mirror -c mirror-1/tallow.toml");
    world.kill("hub", mirror);
    eventually("the mirror shows as down", || world.run("hub", "tallow status").contains("1 of 2 caught up"));

    fs::remove_dir_all(world.path(&format!("state/tallow/{key}-mirror-1"))).unwrap();
    world.start("hub", mirror);
    eventually("it is refilled", || world.run("hub", "tallow status").contains("2 of 2 caught up"));
}

#[test]
fn a_fenced_hub_exits_with_the_code_that_its_unit_does_not_restart() {
    let (mut world, _) = hub_with_a_deposit();
    let config = fs::read_to_string(world.path("hub/tallow.toml")).unwrap();
    let listen = config.lines().find(|line| line.starts_with("listen")).unwrap();
    let twin = config.replace(listen, "listen = \"127.0.0.1:0\"").replace("\"data\"", "\"twin\"");
    fs::write(world.path("hub/twin.toml"), twin).unwrap();
    world.start("hub", "tallow hub -c twin.toml");

    let code = world.wait_for("hub", "tallow hub").code().unwrap();
    let unit = include_str!("../../../../deploy/tallow@.service");
    assert!(unit.contains(&format!("RestartPreventExitStatus={code}\n")), "{code}");
}

#[test]
fn a_node_whose_config_cannot_be_applied_stops_before_it_fences_the_one_that_runs() {
    let world = World::after_the_guide();
    let epoch = || world.json("alice", "tallow status")["journal"]["epoch"].take();
    let (before, config) = (epoch(), fs::read_to_string(world.path("alice/tallow.toml")).unwrap());
    let is_listen = |line: &str| line.starts_with("listen");
    let lines = config.lines().map(|line| if is_listen(line) { "listen = \"127.0.0.1:0\"" } else { line });
    let twin = lines.collect::<Vec<_>>().join("\n").replace("\"data\"", "\"twin\"");
    // A fault in what a config still has stops the start. Its settings are inert, and cannot.
    fs::write(world.path("alice/twin.toml"), twin + "\n[hub_addresses]\nnairobi = 'no port'\n").unwrap();

    let error = world.fail("alice", "tallow node -c twin.toml", 1);
    assert!(error.contains("host:port"), "{error}");
    world.run("alice", "tallow pay $BOB_ADDRESS 1 KES");
    assert_eq!(epoch(), before);
}

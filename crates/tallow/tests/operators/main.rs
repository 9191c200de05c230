//! The installed binary, used as its operators use it.

mod advice;
mod approvals;
mod backups;
mod business;
mod crowds;
mod guide;
mod guides;
mod holds;
mod hubs;
mod monitoring;
mod payroll;
mod pending;
mod restoring;
mod s3;
mod settings;
mod standbys;
mod upgrading;
mod vitals;
mod week;
mod world;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use world::{World, become_a_maker, eventually, four_free_ports};

#[test]
fn two_operators_who_follow_the_guide_pay_each_other_in_six_commands() {
    let world = World::after_the_guide();
    assert!(world.commands_typed.values().all(|count| *count <= 6), "{:?}", world.commands_typed);
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4972.50", "5027.50"]);
    eventually("the hub settles both payments", || {
        let holds = world.json("hub", "tallow ledger holds");
        let captured = |amount| holds.as_array().unwrap().iter().any(|hold| hold[1]["captured"] == amount);
        captured("12.50") && captured("40.00")
    });
    for secret in ["alice/secret.key", "alice/tallow.toml", "hub/operator.key"] {
        assert_eq!(fs::metadata(world.path(secret)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert_eq!(fs::metadata(world.path("alice/data")).unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn a_file_of_payments_is_safe_to_run_twice_across_a_crash() {
    let mut world = World::after_the_guide();
    let bob = world.variable("BOB_ADDRESS");
    let file = format!(
        "\u{feff}To;Amount;Asset;Memo\r\n{bob};10;KES;=1+1\r\n\r\n{bob};10;KES;\r\n{bob};2.50;KES;\r\n"
    );
    fs::write(world.path("alice/bad.csv"), format!("{file}{bob};ten;KES;\r\n")).unwrap();
    fs::write(world.path("alice/good.csv"), file).unwrap();

    assert!(world.fail("alice", "tallow pay --file bad.csv --key march", 1).contains("line 6"));
    assert!(world.fail("alice", "tallow pay --file good.csv", 1).contains("--key"));
    assert_eq!(world.balance("alice"), "4972.50");

    world.run("alice", "tallow pay --file good.csv --key march");
    world.stop_node("alice", Signal::KILL);
    world.start("alice", "tallow node");
    world.run("alice", "tallow pay --file good.csv --key march");
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4950.00", "5050.00"]);
    assert!(world.run("bob", "tallow export history").contains(",'=1+1"));
}

#[test]
fn a_node_stopped_in_the_middle_of_a_file_pays_each_row_once() {
    let mut world = World::after_the_guide();
    let rows = format!("{},0.25 KES\n", world.variable("BOB_ADDRESS")).repeat(2000);
    fs::write(world.path("alice/many.csv"), format!("to,amount\n{rows}")).unwrap();
    let pay = "tallow pay --file many.csv --key april";
    world.start("alice", pay);
    eventually("payments flow", || world.balance("bob") != "5027.50");
    assert!(world.stop_node("alice", Signal::TERM).success());
    world.kill("alice", pay);

    world.start("alice", "tallow node");
    world.run("alice", pay);
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4472.50", "5527.50"]);
    let counters = |operator| world.json(operator, "tallow peers")[0]["lanes"][0]["counters"].take();
    assert_eq!(counters("alice")["owed"], counters("bob")["earned"]);
}

#[test]
fn exit_codes_say_whether_money_moved() {
    let world = World::after_the_guide();
    world.fail("alice", "tallow pay $BOB_ADDRESS", 2);
    assert!(world.fail("alice", "tallow pay $BOB_ADDRESS 0.0000000001 KES", 1).contains("never rounded"));
    assert!(world.fail("alice", "tallow pay $BOB_ADDRESS 9000 KES", 3).contains("available"));
    world.fail("alice", "tallow pay $BOB_ADDRESS 10 KES --min 11 --timeout 1", 3);
    world.fail("alice", "tallow pay $BOB_ADDRESS 10 KES --token not-the-right-token", 3);
    assert!(world.fail("hub", "tallow ledger deposit $BOB_INVITE 0.001 KES", 3).contains("2 decimals"));
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4972.50", "5027.50"]);

    let unwritten = world.fail("alice", "tallow pay $BOB_ADDRESS 10 KES > /dev/full", 4);
    assert_eq!(world.balance("alice"), "4962.50");
    let option = &unwritten[unwritten.find("--key").expect("a key to repeat it under")..].trim_end();
    world.fail("alice", &format!("tallow pay $BOB_ADDRESS 10 KES {option} > /dev/full"), 4);
    assert_eq!(world.balance("alice"), "4962.50");
}

#[test]
fn a_slip_in_a_name_does_not_pass_for_a_removal() {
    let world = World::after_the_guide();
    for slip in ["peer remove bbo", "peer close bbo KES", "account remove mian", "route remove g.acme"] {
        assert!(world.fail("alice", &format!("tallow {slip}"), 3).contains("the node has no"));
    }
    assert!(world.fail("alice", "tallow maker reset-loss", 3).contains("not a maker"));
    for removal in ["peer close bob KES", "peer remove bob", "account remove main"] {
        world.run("alice", &format!("tallow {removal}"));
    }
    assert!(world.fail("alice", "tallow account add main KES@nairobi", 3).contains("reopen"));
    world.run("alice", "tallow account add main KES@nairobi --reopen");
    assert_eq!(world.balance("alice"), "4972.50");
}

#[test]
fn limits_change_without_a_restart_and_outlive_one() {
    let mut world = World::after_the_guide();
    world.run("alice", "tallow peer limits bob KES --hold 100");
    world.run("alice", "tallow peer freeze bob");
    world.fail("alice", "tallow pay $BOB_ADDRESS 1 KES --timeout 1", 3);

    let config = fs::read_to_string(world.path("alice/tallow.toml")).unwrap();
    fs::write(world.path("alice/tallow.toml"), "[process").unwrap();
    world.signal_node("alice", Signal::HUP);
    eventually("the bad file is refused", || world.log("alice").contains("the config stays as it was"));
    assert!(world.fail("alice", "tallow reload", 1).contains("line 1"));
    fs::write(world.path("alice/tallow.toml"), config).unwrap();
    world.edit_settings("alice", |settings| settings.replace("accounts.main", "accounts.shop"));
    assert_eq!(world.json("alice", "tallow accounts")[1]["name"], "shop");

    assert!(world.stop_node("alice", Signal::TERM).success());
    world.start("alice", "tallow node");
    let bob = &world.json("alice", "tallow peers")[0];
    assert_eq!(bob["frozen"], true);
    assert_eq!(bob["lanes"][0]["limits"]["hold"], "100.00");
}

#[test]
fn a_replaced_mirror_brings_back_a_node_that_lost_its_disk() {
    let mut world = World::after_the_guide();
    world.kill("alice", "tallow mirror -c mirror-1/tallow.toml");
    let init =
        format!("tallow init-mirror --dir new --client $ALICE_KEY --address 127.0.0.1:{}", four_free_ports());
    let printed = world.run("alice", &init);
    let entry = printed.lines().last().unwrap();
    world.start("alice", "tallow mirror -c new/tallow.toml");
    world.edit("alice/tallow.toml", |config| {
        config.replace(config.lines().find(|line| line.contains("{ key =")).unwrap(), &format!("{entry},"))
    });
    world.signal_node("alice", Signal::HUP);
    guides::await_output(&world, "alice", "tallow status", "tallow mirrors apply");
    world.run("alice", "tallow mirrors apply");
    eventually("the new mirror catches up", || {
        let status = world.json("alice", "tallow status");
        let mut mirrors = status["journal"]["mirrors"].as_array().unwrap().iter();
        mirrors.any(|mirror| entry.contains(mirror["key"].as_str().unwrap()) && mirror["caught_up"] == true)
    });
    world.run("alice", "tallow pay $BOB_ADDRESS 2.50 KES");

    world.stop_node("alice", Signal::KILL);
    fs::remove_dir_all(world.path("alice/data")).unwrap();
    world.start("alice", "tallow node");
    assert_eq!(world.balance("alice"), "4970.00");
}

#[test]
fn a_swap_goes_through_a_peer_that_has_become_a_maker() {
    let mut world = World::after_the_guide();
    let init =
        format!("tallow init-hub york --asset USD:2 --no-mirrors --address 127.0.0.1:{}", four_free_ports());
    world.run_and_note("york", &init);
    world.start("york", "tallow hub");
    for (operator, peer) in [("alice", "bob"), ("bob", "alice")] {
        world.run(operator, "tallow join $YORK_INVITE");
        world.run("york", &format!("tallow ledger deposit ${}_INVITE 500 USD", operator.to_uppercase()));
        world.run(operator, &format!("tallow peer limits {peer} USD@york --hold 100"));
    }
    become_a_maker(&world, "bob", 60_000);
    fs::write(world.path("bob/prices.json"), r#"{"prices": {"KES": "0.01"}}"#).unwrap();
    world.stop_node("bob", Signal::TERM);
    world.start("bob", "tallow node");

    let swap = world.json("alice", "tallow swap 100 KES --into USD --min '0.99 USD'");
    assert!(swap["delivered"].as_str().unwrap().starts_with("0.99"), "{swap}");
    world.fail("alice", "tallow swap 100 KES --into USD --min 1 --timeout 1", 3);
    assert!(world.run("alice", "tallow quote USD 100 KES").contains("would deliver 0.99"));
    assert!(world.run("bob", "tallow prices").contains("KES@nairobi"));

    let long_in_kes = || world.json("bob", "tallow prices")["risk"]["positions"][0]["long"].take();
    assert_ne!(long_in_kes(), "0.00");
    world.run("bob", "tallow maker clear-position KES");
    assert_eq!(long_in_kes(), "0.00");
    world.run("bob", "tallow maker reset-loss");
}

#[test]
fn a_payment_whose_node_is_paused_ends_with_an_unknown_outcome() {
    let world = World::after_the_guide();
    world.signal_node("bob", Signal::STOP);
    std::thread::scope(|scope| {
        let paying =
            scope.spawn(|| world.fail("alice", "tallow pay $BOB_ADDRESS 1 KES --timeout 3 --key k", 4));
        eventually("the payment is under way", || {
            world.json("alice", "tallow status")["pending_payments"] == 1
        });
        world.signal_node("alice", Signal::STOP);
        let error = paying.join().unwrap();
        assert!(error.contains("no answer") && error.contains("--key"), "{error}");
    });
}

#[test]
fn a_config_reads_the_same_from_windows_and_its_errors_show_the_line() {
    let mut world = World::empty();
    world.run_and_note("hub", "tallow init-hub nairobi --address hub.example:7700 --asset KES:2");
    assert!(
        world
            .fail("hub", "tallow init-hub lagos --address hub.example:7700 --asset NGN:2", 1)
            .contains("exists")
    );
    let (path, invite) = (world.path("hub/tallow.toml"), world.variable("HUB_INVITE"));
    let config = fs::read_to_string(&path).unwrap();

    fs::write(&path, format!("\u{feff}{}", config.replace('\n', "\r\n"))).unwrap();
    assert_eq!(world.run("hub", "tallow invite").trim(), invite);

    let (before, mirrors) = config.split_once("mirrors = [").unwrap();
    fs::write(&path, format!("{before}{}", mirrors.split_once(']').unwrap().1)).unwrap();
    assert!(world.fail("hub", "tallow hub", 1).contains("missing field `mirrors`"));

    fs::write(&path, config.replace("listen =", "lissen =")).unwrap();
    let line = config.lines().position(|line| line.starts_with("listen")).unwrap() + 1;
    let error = world.fail("hub", "tallow hub", 1);
    assert!(error.contains(&format!("line {line}")) && error.contains("lissen"), "{error}");
}

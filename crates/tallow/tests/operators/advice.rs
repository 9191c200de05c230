//! Messages that must tell a newcomer what has happened, and what to do next.

use rustix::process::Signal;
use tallow_server::config::{Config, NodeConfig};

use crate::guides::await_output;
use crate::standbys::Pair;
use crate::world::{World, eventually, four_free_ports};

#[test]
fn a_command_that_reaches_only_a_standby_says_why_and_where_to_run_it() {
    let mut world = World::after_the_guide();
    let standby = 1 - Pair::set_up(&mut world, "alice", "node").primary(&world);
    let config = ["tallow.toml", "standby/tallow.toml"][standby];
    world.edit(&format!("alice/{config}"), |text| text.replace("other_urls", "# other_urls"));
    let error = world.fail("alice", &format!("tallow balance -c {config}"), 1);
    assert!(error.contains("is a standby") && error.contains("`api.other_urls`"), "{error}");

    let wrong = format!("other_urls = ['http://127.0.0.1:{}'] #", four_free_ports());
    world.edit(&format!("alice/{config}"), |text| text.replace("# other_urls", &wrong));
    let error = world.fail("alice", &format!("tallow balance -c {config}"), 1);
    assert!(error.contains("Connection refused"), "{error}");
}

#[test]
fn money_that_a_hubs_operator_still_owes_does_not_pass_for_settled() {
    let world = World::after_the_guide();
    let slip = world.fail("hub", "tallow ledger deposit $ALICE_INVITE 70 KES --customer mian", 3);
    assert!(slip.contains("tallow ledger withdrawals"), "{slip}");
    assert!(world.run("hub", "tallow ledger withdrawals").contains("70.00"));

    world.run("hub", "tallow ledger deposit $ALICE_INVITE 50 KES");
    await_output(&world, "alice", "tallow books", " 50.00");
    assert!(world.run("alice", "tallow withdraw 50 KES 2>&1").contains("up to the hub's operator"));
    assert!(world.run("alice", "tallow hub-statement nairobi").contains("withdrawal 2, pending"));
}

#[test]
fn a_hubs_assets_and_a_remittance_go_by_their_names() {
    let mut world = World::after_the_guide();
    assert!(world.run("alice", "tallow join $HUB_INVITE").contains("which keeps KES."));
    world.run("alice", "tallow account pays-out main");
    world.run_and_note("bob", "tallow pay $ALICE_ADDRESS 5 KES --payee-name Bruno");
    assert!(world.run("alice", "tallow remittance take $PAYMENT --key counter").starts_with("Remittance "));
}

#[test]
fn a_call_with_no_body_or_the_wrong_method_is_told_where_to_look() {
    let world = World::after_the_guide();
    let api = NodeConfig::read(&world.path("alice/tallow.toml")).unwrap().api;
    let post = |route: &str| {
        let url = format!("http://{}/v1/accounts/main/{route}", api.listen);
        world.run(
            "alice",
            &format!("curl -siX POST -H 'Authorization: Bearer {}' {url}", api.admin_token.as_str()),
        )
    };
    assert!(post("checks").contains("needs a JSON body"));
    let refusal = post("quote");
    assert!(refusal.contains("the header Allow") && refusal.contains("allow: GET"), "{refusal}");
}

#[test]
fn a_clerk_hears_that_a_remittance_waits_for_the_restore() {
    let mut world = World::after_the_guide();
    world.run("alice", "tallow account pays-out main");
    world.run_and_note("bob", "tallow pay $ALICE_ADDRESS 5 KES --payee-name Bruno");
    world.stop_node("alice", Signal::TERM);
    world.run("alice", "tallow restore --without-backup");
    world.start("alice", "tallow node");
    let take = "tallow remittance take $PAYMENT --key counter";
    eventually("the refusal names the command", || {
        String::from_utf8_lossy(&world.output_of("alice", take).stderr).contains("tallow restore --finish")
    });
    world.run("alice", "tallow restore --finish");
    // With no backup, nothing shows that the lost books had not sent it back.
    assert!(!world.output_of("alice", take).status.success());
    world.run("alice", "tallow review release $PAYMENT");
    await_output(&world, "alice", take, "taken");
}

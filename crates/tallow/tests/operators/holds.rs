//! Where a node's money lies, and how it comes back.

use rustix::process::Signal;

use crate::world::{World, eventually};

/// What lies in the hub's holds, beyond what their payees have taken or given back.
fn in_holds(world: &World) -> f64 {
    let holds = world.json("hub", "tallow ledger holds");
    let number =
        |hold: &serde_json::Value, field: &str| hold[1][field].as_str().unwrap().parse::<f64>().unwrap();
    let left = |hold| number(hold, "funded") - number(hold, "captured") - number(hold, "released");
    holds.as_array().unwrap().iter().map(left).sum()
}

#[test]
fn both_holds_are_back_when_closing_a_lane_or_removing_a_peer_ends() {
    for command in ["tallow peer close bob KES", "tallow peer remove bob"] {
        let mut world = World::after_the_guide();
        assert!(!world.run("alice", command).contains("left"));
        world.stop_node("alice", Signal::KILL);
        eventually("Bob has captured what he earned", || in_holds(&world) == 0.0);
    }
}

#[test]
fn removing_a_peer_that_is_down_says_what_is_left_and_gets_it_back_later() {
    let mut world = World::after_the_guide();
    world.stop_node("bob", Signal::KILL);
    eventually("Alice sees that Bob is down", || world.json("alice", "tallow peers")[0]["up"] == false);
    let said = world.run("alice", "tallow peer remove bob");
    assert!(said.contains("KES@nairobi of yours is left"), "{said}");
    world.start("bob", "tallow node");
    eventually("Bob has released it", || in_holds(&world) == 0.0);
}

#[test]
fn a_capital_set_by_command_takes_credit_back_and_outlasts_a_restart() {
    let mut world = World::after_the_guide();
    assert!(world.fail("alice", "tallow capital USD@nairobi --set 300", 3).contains("does not keep USD"));
    world.run("alice", "tallow capital KES --set 300");
    eventually("the hold shrinks", || world.json("alice", "tallow capital")[0]["committed"] == "300.00");
    world.stop_node("alice", Signal::KILL);
    world.start("alice", "tallow node");
    world.run("alice", "tallow pay $BOB_ADDRESS 900 KES --auto");
    assert_eq!(world.json("alice", "tallow capital")[0]["capital"], "300.00");
    world.run("alice", "tallow capital KES --unset");
    eventually("the hold grows", || world.json("alice", "tallow capital")[0]["committed"] == "1000.00");
}

//! A payment whose receiver is paused can be found without its key, and settled.

use rustix::process::Signal;

use crate::world::{World, eventually};

#[test]
fn a_pending_payment_is_listed_and_stays_in_doubt_until_its_receiver_answers() {
    let mut world = World::after_the_guide();
    world.signal_node("bob", Signal::STOP);
    let pay = "tallow pay $BOB_ADDRESS 7 KES --key lost --timeout 1";
    world.start("alice", pay);
    let newest = |world: &World| world.json("alice", "tallow payments")[0]["sent"].clone();
    eventually("it is listed", || newest(&world)["order"]["key"] == "lost");
    assert_eq!(newest(&world)["state"], "pending");
    // Bob has been sent a bundle or a probe, and has answered neither.
    eventually("it shows what it waits for", || {
        let shown = String::from_utf8(world.output("alice", "tallow payment lost", 4).stdout).unwrap();
        shown.contains("answers to its tries") || shown.contains("a probe of its route")
    });

    world.fail("alice", "tallow payment lost --abandon", 4);
    let abandoned = newest(&world);
    assert_eq!([&abandoned["state"], &abandoned["in_doubt"]], ["abandoned", "7.00"]);
    assert_eq!(world.run("alice", "tallow payments").matches("lost").count(), 1);

    world.signal_node("bob", Signal::CONT);
    eventually("it is settled", || newest(&world)["in_doubt"] == "0.00");
    let balances =
        if newest(&world)["state"] == "complete" { ["4965.50", "5034.50"] } else { ["4972.50", "5027.50"] };
    assert_eq!([world.balance("alice"), world.balance("bob")], balances);
}

//! A file of payments that is run again after an edit.

use std::fs;

use crate::world::World;

#[test]
fn a_paid_row_is_shown_as_paid_before_when_only_its_memo_or_terms_have_changed() {
    let world = World::after_the_guide();
    let file = format!("key,to,amount,memo\nrent/1,{},10 KES,March\n", world.variable("BOB_ADDRESS"));
    fs::write(world.path("alice/rent.csv"), file).unwrap();
    let pay = "tallow pay --file rent.csv --key flat";
    world.run("alice", pay);

    assert!(world.run("alice", &format!("{pay} --slippage 2%")).contains("paid before"));
    world.edit("alice/rent.csv", |text| text.replace("March", "April"));
    assert!(world.run("alice", pay).contains("paid before"));
    assert!(world.run("alice", "tallow pay $BOB_ADDRESS 10 KES --key flat/rent/1").starts_with("Complete"));

    let error = world.fail("alice", "tallow pay $BOB_ADDRESS 11 KES --key flat/rent/1", 3);
    assert!(error.contains("already used for 10.00 KES@nairobi"), "{error}");
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4962.50", "5037.50"]);
}

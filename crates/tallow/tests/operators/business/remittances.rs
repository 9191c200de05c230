//! The guide to a remittance, and then a file of them.

use super::assert_books_match;
use super::statements::statement;
use crate::guide::Guide;
use crate::guides::await_output;
use crate::world::{World, eventually};

#[test]
fn remittances_are_checked_paid_out_returned_and_cancelled_as_the_guide_says() {
    let (mut world, mut currencies) = (World::after_the_guide(), Guide::open("two-currencies"));
    currencies.follow_until(&mut world, "After a few seconds");
    await_output(&world, "carol", "tallow quote $ALICE_ADDRESS 10 USD --auto", "would deliver");
    currencies.finish(&mut world);
    let mut guide = Guide::open("remittances");
    guide.after_each = |world, operator, _| {
        if operator == "york" {
            await_output(world, "carol", "tallow hub-statement york", " 50.00");
        }
    };
    let printed = guide.finish(&mut world);
    for words in
        ["close: the name on record is Bruno Otieno", "check says match", "paid_out: slip 1042", "Signed by"]
    {
        assert!(printed.contains(words), "{words:?} is not in {printed}");
    }
    for (key, words) in [("books", "returned: not collected"), ("mistake", "cancelled")] {
        eventually(&format!("{key} says {words:?}, and does not exit as paid"), || {
            let shown = world.output_of("carol", &format!("tallow payment {key}"));
            shown.status.code() == Some(3) && String::from_utf8_lossy(&shown.stdout).contains(words)
        });
    }
    assert_eq!(world.balance("carol"), "475.00");
    let delivered = world.json("carol", "tallow payment school")["delivered"].take();
    assert_eq!(
        statement(&world, "alice", "bruno", "KES"),
        [format!("received {}", delivered.as_str().unwrap())]
    );
    assert!(world.run("alice", "tallow statement --account bruno").contains("Amina Otieno for Bruno Otieno"));
    for operator in ["alice", "carol"] {
        assert!(!world.run(operator, "tallow actions").contains("Otieno"), "no name is among the actions");
    }

    pay_a_file(&world);
    keep_off_the_maker(&world);
    for hub in [("hub", "KES@nairobi"), ("york", "USD@york")] {
        assert_books_match(&world, hub, &["alice", "bob", "carol", "maya"]);
    }
}

/// What it pays is left waiting.
fn pay_a_file(world: &World) {
    let write = |second: &str| {
        let rows = format!(
            "key,to,amount,asset,payee_name,payee_account\na,$ADDRESS,1,USD,Juma,+2547\nb,$ADDRESS,1,USD,{second}\n"
        );
        std::fs::write(world.path("carol/may.csv"), world.expand(&rows)).unwrap();
    };
    let pay = "tallow pay --file may.csv --key may --atomic";
    write("Dora,2.547E+11");
    world.fail("carol", pay, 1);
    write("=cmd\x1b[2J,+2548");
    world.run("carol", pay);
    eventually("a later run shows both statuses", || world.run("carol", pay).matches("waiting").count() == 2);
    for (operator, line) in [
        ("alice", "remittance list --account bruno"),
        ("carol", "payment may/b"),
        ("carol", "export history"),
    ] {
        let shown = world.run(operator, &format!("tallow {line}"));
        assert!(shown.contains("=cmd") && !shown.contains('\x1b') && !shown.contains(",=cmd"), "{shown}");
    }
    write("Dora,+2549");
    world.fail("carol", pay, 5);
    assert_eq!(world.json("alice", "tallow remittance list --account bruno").as_array().unwrap().len(), 2);
}

fn keep_off_the_maker(world: &World) {
    assert!(world.run("carol", "tallow nodes").contains(&world.expand("$MAYA_NODE")));
    world.run("carol", "tallow relays --never $MAYA_NODE");
    world.fail("carol", "tallow quote $ADDRESS 1 USD", 3);
    world.run("carol", "tallow relays --any");
    world.run("carol", "tallow quote $ADDRESS 1 USD");
}

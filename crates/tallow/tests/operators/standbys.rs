//! A node or a hub with a standby, through kills, pauses and handovers.

use rustix::process::Signal;
use serde_json::Value;
use tallow_server::config::{Config, HubConfig};

use crate::world::{World, eventually, four_free_ports};

const CONFIGS: [&str; 2] = ["", " -c standby/tallow.toml"];

/// Instances 1 and 2 of one operator's process. Its peers were told only the first one's address.
pub struct Pair {
    operator: &'static str,
    pub lines: [String; 2],
}

impl Pair {
    pub fn set_up(world: &mut World, operator: &'static str, command: &str) -> Self {
        let pair = Self { operator, lines: CONFIGS.map(|config| format!("tallow {command}{config}")) };
        world.run(operator, &format!("tallow init-standby --address 127.0.0.1:{}", four_free_ports()));
        world.start(operator, "tallow mirror -c mirror-3/tallow.toml");
        world.kill(operator, &pair.lines[0]);
        world.start(operator, &pair.lines[0]);
        assert_eq!(pair.journal(world)["standby"]["can_take_over"], false);
        world.fail(operator, "tallow handover", 3);
        world.start(operator, &pair.lines[1]);
        pair.await_standby(world);
        pair
    }

    fn journal(&self, world: &World) -> Value {
        world.json(self.operator, "tallow status")["journal"].take()
    }

    /// Its place in `lines`.
    pub fn primary(&self, world: &World) -> usize {
        self.journal(world)["standby"]["instance"].as_u64().unwrap() as usize - 1
    }

    fn await_standby(&self, world: &World) {
        eventually("a takeover is possible", || self.journal(world)["standby"]["can_take_over"] == true);
    }

    /// Each way of losing the primary, with a payment each way during the loss and after the return.
    fn lose_the_primary_in_each_way(&self, world: &mut World) {
        pay_both_ways(world, "first");
        for way in ["kill", "pause", "handover", "pause-again"] {
            let old = self.primary(world);
            match way {
                "kill" => world.kill(self.operator, &self.lines[old]),
                "handover" => drop(world.run(self.operator, "tallow handover")),
                _ => world.signal(self.operator, &self.lines[old], Signal::STOP),
            }
            pay_both_ways(world, way);
            assert_eq!(self.primary(world), 1 - old, "{way}");
            let epoch = self.journal(world)["epoch"].take();
            match way {
                "kill" => world.start(self.operator, &self.lines[old]),
                _ => world.signal(self.operator, &self.lines[old], Signal::CONT),
            }
            self.await_standby(world);
            pay_both_ways(world, &format!("after-{way}"));
            assert_eq!(self.journal(world)["epoch"], epoch, "{way}: the old primary took the journal back");
        }
    }
}

/// The deposit needs the hub, and the payments need the link.
fn pay_both_ways(world: &World, key: &str) {
    let before: f64 = world.balance("alice").as_str().unwrap().parse().unwrap();
    world.run("hub", "tallow ledger deposit $ALICE_INVITE 1 KES --customer main");
    eventually("the deposit shows", || world.balance("alice") == format!("{:.2}", before + 1.0));
    world.run("alice", &format!("tallow pay $BOB_ADDRESS 3 KES --key {key}"));
    world.run("bob", &format!("tallow pay $ALICE_ADDRESS 2 KES --key {key}"));
}

#[test]
fn p7_a_nodes_standby_takes_over_and_the_old_primary_comes_back_as_the_standby() {
    let mut world = World::after_the_guide();
    let pair = Pair::set_up(&mut world, "alice", "node");
    pair.lose_the_primary_in_each_way(&mut world);

    // The keys came along: this pays nothing more.
    world.run("alice", "tallow pay $BOB_ADDRESS 3 KES --key first");
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4972.50", "5036.50"]);
    assert!(world.run("alice", "tallow status").contains("1 ready, so a takeover is possible"));
}

#[test]
fn p7_a_hubs_standby_takes_over_and_its_nodes_follow() {
    let mut world = World::after_the_guide();
    let pair = Pair::set_up(&mut world, "hub", "hub");
    pair.lose_the_primary_in_each_way(&mut world);
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4972.50", "5036.50"]);
}

#[test]
fn a_standby_whose_config_opens_a_closed_account_says_so_and_fences_nothing() {
    let mut world = World::after_the_guide();
    let pair = Pair::set_up(&mut world, "alice", "node");
    world.run("alice", "tallow account add shop KES");
    world.run("alice", "tallow deposit 5 KES --account shop");
    world.run("alice", "tallow pay $BOB_ADDRESS 5 KES --account shop");
    world.run("alice", "tallow account remove shop");
    let epoch = pair.journal(&world)["epoch"].take();
    world.kill("alice", &pair.lines[1]);
    let account = format!(
        "method = 'KES@nairobi'\nlargest_packet = '10'\ntoken_sha256 = '{}'",
        tallow_wire::TokenHash::of("secret")
    );
    world.edit("alice/standby/tallow.toml", |text| format!("{text}\n[node.accounts.shop]\n{account}\n"));
    world.start("alice", &pair.lines[1]);
    eventually("the standby says that its edit is not in force", || {
        let reload = world.output_of("alice", "tallow reload -c standby/tallow.toml");
        String::from_utf8_lossy(&reload.stderr).contains("tallow upgrade-config")
    });
    assert_eq!(pair.journal(&world)["epoch"], epoch);
}

#[test]
fn a_standby_is_refused_where_it_could_not_follow() {
    let world = World::empty();
    let init = "tallow init-hub nairobi --asset KES:2 --address 127.0.0.1:7700";
    world.run("alone", &format!("{init} --no-mirrors"));
    assert!(world.fail("alone", "tallow init-standby --address 127.0.0.1:7710", 1).contains("mirrors"));
    world.run("hub", init);
    assert!(world.fail("hub", "tallow init-standby --address two.example:7700", 1).contains("loopback"));
    assert!(world.fail("hub", "tallow init-standby --address 127.0.0.1:7700", 1).contains("already"));
    assert!(!world.path("hub/standby").exists());

    // The second instance's config knows nothing of the third, whose number it would give again.
    world.run("hub", "tallow init-standby --address 127.0.0.1:7710");
    world.run("hub", "tallow init-standby --address 127.0.0.1:7720 --dir third");
    let again = "tallow init-standby --address 127.0.0.1:7730 --dir fourth -c standby/tallow.toml";
    assert!(world.fail("hub", again, 1).contains("first instance"));
}

#[test]
fn a_first_standby_brings_a_mirror_unless_the_primarys_machine_has_one_of_three() {
    let world = World::empty();
    for (name, mirrors, added) in [
        ("two", "a.example:7700 b.example:7700", Some("one.example:7702")),
        ("three", "a.example:7700 b.example:7700 c.example:7700", Some("one.example:7702")),
        ("one-here", "one.example:7710 b.example:7700", Some("two.example:7702")),
        ("enough", "one.example:7710 b.example:7700 c.example:7700", None),
    ] {
        let options = mirrors.replace(' ', " --mirror ");
        world.run(
            name,
            &format!("tallow init-hub york --asset USD:2 --address one.example:7700 --mirror {options}"),
        );
        world.run(name, "tallow init-standby --address two.example:7700");
        for file in ["tallow.toml", "standby/tallow.toml"] {
            let config = HubConfig::read(&world.path(name).join(file)).unwrap();
            let listed = config.process.mirrors.into_iter().map(|mirror| mirror.address);
            assert!(listed.eq(mirrors.split(' ').chain(added)), "{name}");
        }
    }
}

#[test]
fn one_command_writes_three_machines_for_a_hub_that_outlives_any_one() {
    let mut world = World::empty();
    let [one, two, three] = [(); 3].map(|()| format!("127.0.0.1:{}", four_free_ports()));
    let init = format!("tallow init-hub york --asset USD:2 --address {one} --standby {two}");
    assert!(world.fail("hub", &init, 2).contains("--mirror"));
    assert!(world.fail("hub", &format!("{init} --mirror {two}"), 1).contains("two processes"));
    assert!(!world.path("hub/secret.key").exists());
    let made = world.json("hub", &format!("{init} --mirror {three}"));
    let lines = Vec::from_iter(made["start"].as_array().unwrap().iter().map(|line| line.as_str().unwrap()));
    lines.iter().for_each(|line| world.start("hub", line));
    let deposit = format!("tallow ledger deposit {} 10 USD", made["key"].as_str().unwrap());
    for machine in [&[0, 3][..], &[1, 4], &[2]] {
        eventually("all is well", || {
            let status = world.attempt("hub", "tallow status").unwrap_or_default();
            status.contains("3 of 3 caught up") && status.contains("a takeover is possible")
        });
        machine.iter().for_each(|line| world.kill("hub", lines[*line]));
        world.run("hub", &deposit);
        machine.iter().for_each(|line| world.start("hub", lines[*line]));
    }
    assert_eq!(world.json("hub", "tallow ledger balances")[0][1]["available"], "30.00");
}

#[test]
fn p7_a_spare_replaces_a_lost_mirror_so_that_a_takeover_is_possible_again() {
    let mut world = World::after_the_guide();
    let init = format!(
        "tallow init-mirror --address 127.0.0.1:{} --client $ALICE_KEY --dir spare",
        four_free_ports()
    );
    world.run_and_note("alice", &init);
    world.start("alice", "tallow mirror -c spare/tallow.toml");
    world.run("alice", "tallow mirrors add $MIRROR --spare");
    let pair = Pair::set_up(&mut world, "alice", "node");
    assert!(world.run("alice", "tallow status").contains("1 of 1 connected"));

    world.kill("alice", "tallow mirror -c mirror-1/tallow.toml");
    pay_both_ways(&world, "one-mirror");
    eventually("the spare is a mirror", || world.run("alice", "tallow status").contains("0 of 1 connected"));
    pair.await_standby(&world);
    world.kill("alice", &pair.lines[0]);
    pay_both_ways(&world, "taken-over");
    assert_eq!([world.balance("alice"), world.balance("bob")], ["4972.50", "5029.50"]);
}

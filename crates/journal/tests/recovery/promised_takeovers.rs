//! Mirrors are added, removed, replaced and moved, while some are down or cut off. Whenever the primary's status promises
//! a takeover, its machine is destroyed, and the standby must serve with no operator.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tallow_journal::{Eager, MirrorChange, MirrorLists};
use tallow_wire::Endpoint;

use crate::SECOND;
use crate::random::seeds;
use crate::spares::members;
use crate::standbys::{can_take_over, heal, restart_fenced, time_until_ready};
use crate::world::World;

const MACHINES: usize = 5;

/// Host `n` is on machine `n`.
struct Site {
    world: World,
    /// Each mirror's machine.
    machines: Vec<usize>,
}

#[test]
fn a_takeover_that_status_promises_happens_after_random_changes_of_mirrors() {
    let mut takeovers = 0;
    for seed in seeds() {
        let outcome = std::panic::catch_unwind(|| {
            let mut site = Site::new(seed);
            (0..8).filter(|_| site.play_round()).count()
        });
        takeovers += outcome.unwrap_or_else(|_| panic!("seed {seed}"));
    }
    assert!(takeovers >= seeds().count(), "only {takeovers} were promised");
}

impl Site {
    fn new(seed: u64) -> Self {
        let mirrors = 3 + seed as usize % 3;
        let world = World::new(seed, 1, mirrors, Eager::Mirrors);
        let mut site = Self { world, machines: Vec::from_iter(0..mirrors) };
        site.world.journals[0].settings.mirrors = (0..mirrors).map(|mirror| site.endpoint(mirror)).collect();
        let world = &mut site.world;
        world.kill(0);
        world.add_host(0);
        (world.instances, world.addresses) = ([(0, 1), (1, 2)].into(), "machine-0:1,machine-1:1");
        world.expects_closing = true;
        (0..2).for_each(|host| world.boot(host));
        heal(world);
        site
    }

    fn endpoint(&self, mirror: usize) -> Endpoint {
        let address = format!("machine-{}:{}", self.machines[mirror], 100 + mirror);
        Endpoint { key: self.world.mirrors[mirror].key, address }
    }

    fn primary(&self) -> Option<usize> {
        (0..2).filter(|host| self.world.is_ready(*host)).max_by_key(|host| self.world.status(*host).epoch)
    }

    fn members(&self, host: usize) -> Vec<Endpoint> {
        members(&self.world, host).into_iter().map(|mirror| self.endpoint(mirror)).collect()
    }

    /// Returns whether a takeover was promised.
    fn play_round(&mut self) -> bool {
        self.strike();
        if let Some(primary) = self.primary() {
            self.change_mirrors(primary);
        }
        let longest = *[20, 200, 2_000, 8_000].choose(&mut self.world.random).unwrap();
        let span = Duration::from_millis(self.world.random.random_range(0..longest));
        self.world.run(span);
        let promiser = self.primary().filter(|primary| can_take_over(&self.world, *primary));
        promiser.inspect(|primary| self.destroy(*primary));
        self.mend();
        promiser.is_some()
    }

    /// The faults last, and the status has time to notice them.
    fn strike(&mut self) {
        let (voters, world) = (members(&self.world, self.primary().unwrap()), &mut self.world);
        for _ in 0..world.random.random_range(0..3) {
            let mirror = *voters.choose(&mut world.random).unwrap();
            match world.random.random_range(0..4) {
                host @ 0..2 => world.cut(host, mirror),
                2 => world.kill_mirror(mirror),
                _ => (world.kill_mirror(mirror), world.boot_mirror(mirror)).1,
            }
        }
        world.run(6 * SECOND);
    }

    /// The primary may refuse.
    fn change_mirrors(&mut self, primary: usize) {
        let old = *members(&self.world, primary).choose(&mut self.world.random).unwrap();
        let (key, machine) = (self.world.mirrors[old].key, self.world.random.random_range(0..MACHINES));
        let change = match self.world.random.random_range(0..4) {
            0 => MirrorChange::Remove(key),
            1 => return self.move_mirror(primary, old, machine),
            kind => {
                self.world.add_mirror();
                self.machines.push(machine);
                let mirror = self.endpoint(self.machines.len() - 1);
                MirrorChange::Add { mirror, is_spare: false, instead_of: (kind == 2).then_some(key) }
            }
        };
        self.order(primary, change);
    }

    fn move_mirror(&mut self, primary: usize, mirror: usize, machine: usize) {
        let before = std::mem::replace(&mut self.machines[mirror], machine);
        let lists = MirrorLists { mirrors: self.members(primary), spares: Vec::new() };
        if self.order(primary, MirrorChange::Set(lists)) {
            self.world.kill_mirror(mirror);
            self.world.run(SECOND / 10);
            self.world.boot_mirror(mirror);
        } else {
            self.machines[mirror] = before;
        }
    }

    fn order(&mut self, primary: usize, change: MirrorChange) -> bool {
        let World { hosts, now, .. } = &mut self.world;
        hosts[primary].with(*now, |process, io| process.change_mirrors(io, Some(change))).unwrap().is_ok()
    }

    fn destroy(&mut self, primary: usize) {
        let (world, standby) = (&mut self.world, 1 - primary);
        let promise = world.status(primary);
        println!("machines {:?}, cuts {:?}: {promise:?}", self.machines, world.cuts);
        world.kill(primary);
        world.hosts[primary].disk.files.clear();
        for (mirror, _) in self.machines.iter().enumerate().filter(|(_, machine)| **machine == primary) {
            world.kill_mirror(mirror);
            world.mirrors[mirror].disk.files.clear();
        }
        time_until_ready(world, standby);
        let confirmed = world.confirmed();
        world.run(3 * SECOND);
        assert!(world.confirmed() > confirmed, "{:?}", world.status(standby));
    }

    /// Everything comes back, and the config is saved once the mirrors have caught up.
    fn mend(&mut self) {
        let world = &mut self.world;
        world.cuts.clear();
        for mirror in 0..world.mirrors.len() {
            if world.mirrors[mirror].service.is_none() {
                world.boot_mirror(mirror);
            }
        }
        for _ in 0..20 {
            self.world.run(3 * SECOND);
            restart_fenced(&mut self.world);
            let Some(primary) = self.primary() else { continue };
            let status = self.world.status(primary);
            if !status.is_changing && status.mirrors.iter().all(|mirror| mirror.caught_up) {
                self.world.journals[0].settings.mirrors = self.members(primary);
                if self.world.hosts[1 - primary].service.is_none() {
                    self.world.boot(1 - primary);
                }
                return self.world.run(3 * SECOND);
            }
        }
        panic!("no progress: {:?}", [self.world.status(0), self.world.status(1)]);
    }
}

//! What follows a start with `accept_loss`, when other copies hold the history that it abandoned.

use tallow_journal::{Eager, FileId};

use crate::spares::configure;
use crate::world::{Index, World};
use crate::{SECOND, busy, restart_empty, wipe_mirror};

/// Only mirror 1, which is down meanwhile, lacks the last seconds. The process is stopped.
fn with_a_stale_mirror(world: &mut World) {
    world.run(3 * SECOND);
    world.kill_mirror(1);
    let confirmed = world.confirmed();
    world.run(5 * SECOND);
    world.kill(0);
    world.boot_mirror(1);
    // What was confirmed just before the mirror went may not have reached it either.
    world.journals[0].confirmed.truncate(confirmed - 20);
}

fn accept_loss(world: &mut World) {
    world.journals[0].settings.accept_loss = true;
    world.boot(0);
    world.journals[0].settings.accept_loss = false;
    world.expect_progress();
}

#[test]
fn an_index_and_an_archive_that_outlived_their_log_do_not_stand_in_the_way() {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.journals[0].kept_index = Some(Index::default());
    restart_empty(&mut world);
    with_a_stale_mirror(&mut world);
    world.hosts[0].disk.files.retain(|file, _| matches!(file, FileId::Archive(_)));
    wipe_mirror(&mut world, 0);
    accept_loss(&mut world);
}

#[test]
fn a_mirror_that_returns_gives_up_the_abandoned_history() {
    for seconds in [0, 10] {
        let mut world = busy(2, Eager::Mirrors);
        with_a_stale_mirror(&mut world);
        let mirrors = world.journals[0].settings.mirrors.clone();
        world.hosts[0].disk.files.clear();
        world.journals[0].settings.mirrors[0] = world.add_mirror();
        accept_loss(&mut world);
        world.run(seconds * SECOND);

        world.journals[0].settings.mirrors = mirrors;
        configure(&mut world, 0);
        world.expect_progress();
        let file = FileId::Archive(world.hosts[0].key);
        let length =
            world.mirrors[1].disk.files[&file].len().min(world.mirrors[0].disk.files[&file].len()) * 9 / 10;
        assert!(world.mirrors[0].disk.files[&file][..length] == world.mirrors[1].disk.files[&file][..length]);
        restart_empty(&mut world);
        world.expect_progress();
    }
}

#[test]
fn a_former_mirrors_log_is_not_taken_while_a_spare_has_a_later_one() {
    let mut world = busy(2, Eager::Mirrors);
    world.journals[0].settings.spares = vec![world.add_mirror()];
    configure(&mut world, 0);
    world.kill_mirror(0);
    world.run(8 * SECOND);
    world.boot_mirror(0);
    world.kill(0);
    wipe_mirror(&mut world, 1);
    world.mirrors[2].paused_until = world.now.time + SECOND;
    world.journals[0].settings.accept_loss = true;
    restart_empty(&mut world);
    world.run(3 * SECOND);
    assert!(world.status(0).waiting_for.is_some_and(|what| what.contains("to be listed among the mirrors")));
}

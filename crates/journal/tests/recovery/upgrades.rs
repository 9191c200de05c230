//! Programs of different ages on one journal.

use tallow_journal::{Eager, Service};
use tallow_wire::NetEvent;

use crate::{SECOND, busy};

#[test]
fn a_program_that_cannot_read_the_log_stops_without_fencing_the_one_that_runs() {
    for has_disk in [false, true] {
        let mut world = busy(2, Eager::Mirrors);
        let (epoch, older) = (world.status(0).epoch, world.add_host(0));
        if has_disk {
            world.hosts[older].disk.files = world.hosts[0].disk.files.clone();
        }
        let files = world.hosts[older].disk.files.clone();
        world.boots_older_program = true;
        world.boot(older);
        world.run(10 * SECOND);
        assert!(world.hosts[older].halted.as_ref().is_some_and(|why| why.contains("cannot be replayed")));
        assert!(world.hosts[older].disk.files == files);
        world.expect_progress();
        assert_eq!(world.status(0).epoch, epoch);
    }
}

#[test]
fn a_process_ignores_the_messages_of_a_newer_mirror() {
    let mut world = busy(2, Eager::Mirrors);
    while world.hosts[0].inbox.is_empty() {
        world.step();
    }
    let Some(crate::host::Event::Frame(conn, _)) = world.hosts[0].inbox.front() else { panic!("no frame") };
    let event = NetEvent::Frame(*conn, &[2, 0, 99, 1, 2, 3]);
    world.hosts[0].with(world.now, |process, io| process.on_net(io, event));
    assert!(world.hosts[0].net.closed.is_empty());
    world.expect_progress();
}

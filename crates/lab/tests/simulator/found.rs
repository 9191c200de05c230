//! One test for each bug that a simulation found. `journal/simulator.md` says how.

use std::time::Duration;

use tallow_engine::PaymentState;
use tallow_lab::plan::{Condition, Process};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Amount;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_link_that_opens_just_before_a_cut_does_not_keep_its_delayed_clock_reading() {
    for moment in 0..10 {
        let mut rig = Rig::line(2).start(moment.into());
        rig.kill(Process::Node(1), Disk::Kept);
        rig.heal(Process::Node(1));
        rig.run_until(|rig| rig.mesh.is_ready(Process::Node(1)));
        rig.run(Duration::from_micros(100) * moment);
        rig.mesh.set_condition(Process::Node(1), Condition { mute: true, ..Condition::default() });
        rig.run(SECOND * 9 / 2);
        rig.heal(Process::Node(1));

        let healed = rig.mesh.now();
        assert_eq!(rig.pay(0, 1, Amount::whole(1)).state, PaymentState::Complete);
        assert!(rig.mesh.now() < healed + SECOND * 2, "at moment {moment}");
    }
}

#[test]
fn a_link_that_is_never_idle_still_works_after_three_hours() {
    let mut rig = Rig::line(2).start(1);
    for payment in 0..1080 {
        assert_eq!(rig.pay(0, 1, Amount::whole(1)).attempts, 1, "payment {payment}");
        rig.run(SECOND * 10);
    }
}

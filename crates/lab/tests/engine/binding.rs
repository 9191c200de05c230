//! `status` names a limit that holds traffic back, and a value that would do.

use tallow_engine::books::{BindingLimit, LimitName};
use tallow_engine::{Change, Limits, Request};
use tallow_lab::plan::Process;
use tallow_lab::sim::Rig;
use tallow_money::Total;

use crate::support::*;

/// 100 a second for 6 s, through a relay. Gives how many payments were still open a second later.
fn offer(rig: &mut Rig) -> usize {
    let tickets = Vec::from_iter((0..600).map(|_| {
        let order = rig.order(2, units(1));
        rig.run(SECOND / 100);
        rig.begin(0, order)
    }));
    rig.run(SECOND);
    tickets.into_iter().filter(|ticket| !matches!(rig.reply(*ticket), Some(Ok(_)))).count()
}

#[test]
fn status_names_the_limit_that_binds_and_its_value_does() {
    let ample = Limits { largest_packet: units(1), ..Limits::for_hold(Rig::HOLD) };
    let (peer, method) = (|node: usize| Process::Node(1 - node).name(), Rig::method());
    for (node, limit) in [
        (0, LimitName::Cap),
        (0, LimitName::Hold),
        (0, LimitName::Count),
        (0, LimitName::Capital),
        (1, LimitName::CapIn),
    ] {
        let set = |rig: &mut Rig, value: Total| {
            let lane = |limits| Change::Lane(peer(node), method, Some(limits));
            let change = match limit {
                LimitName::Cap => lane(Limits { cap: value, ..ample }),
                LimitName::Hold => lane(Limits { hold: value, ..ample }),
                LimitName::Count => lane(Limits { count: value.to_f64() as u32, ..ample }),
                LimitName::CapIn => lane(Limits { cap_in: Some(value), ..ample }),
                LimitName::Capital => Change::Capital(method, Some(value)),
            };
            rig.ask(node, Request::Change(change)).unwrap();
            rig.run(SECOND * 60);
        };
        let mut layout = Rig::line(3);
        layout.hardware.delay = SECOND / 40;
        let mut rig = layout.start(1);
        set(&mut rig, Total::whole(5));
        assert!(offer(&mut rig) > 0, "{limit:?}");
        let named = status(&mut rig, node).binding_limits;
        let [BindingLimit { limit: name, value, would_do, .. }] = named[..] else {
            panic!("{limit:?}: {named:?}")
        };
        assert_eq!((name, value), (limit, Total::whole(5)));
        assert!(would_do <= Total::whole(200), "{named:?}");

        set(&mut rig, would_do);
        assert_eq!((offer(&mut rig), status(&mut rig, node).binding_limits), (0, Vec::new()), "{named:?}");
    }
}

#[test]
fn a_far_sender_can_have_its_hold_in_flight_with_no_higher_bound() {
    let usual = Limits::for_hold(Rig::HOLD);
    for (cap, flying) in [(usual.cap, 400), (usual.hold, 800)] {
        let mut layout = Rig::line(2);
        layout.hardware.delay = SECOND / 40;
        *limits(&mut layout, 0, 1) = Limits { cap, cap_in: Some(usual.cap), ..usual };
        let mut rig = layout.start(1);
        rig.pay(0, 1, units(1));
        for _ in 0..8 {
            let order = rig.order(1, units(100));
            rig.begin(0, order);
        }
        let lane = rig.lane(0, 1);
        assert_eq!((lane.flying_out.value, lane.bound), (Total::whole(flying), Total::whole(1_500)));
        rig.run(SECOND * 2);
        assert_eq!(gain(&mut rig, 1), units(801).0.into());
    }
}

//! A late piece gets a second copy on another route, while the account has the money for both.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::frame::Frame;
use tallow_engine::{BalanceView, Change, Minimum, Mode, Order, PaymentState, Request};
use tallow_lab::hostile::{Denier, Part};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Commits, Layout, Rig};
use tallow_money::{Amount, Ppm, Total};
use tallow_wire::Time;

use crate::overdue::{balance, mute, reserved, restart, with_only};
use crate::support::*;

/// Node 1 is node 0's cheaper way to node 3.
fn start(mut layout: Layout) -> Rig {
    layout.settings[2].fee_ppm = Ppm(1_000);
    layout.start(1)
}

fn whole(rig: &mut Rig) -> Order {
    Order { mode: Mode::Whole, ..rig.order(3, units(100)) }
}

/// Node 1 passes the piece on, and is then not heard. Gives whether the payment is complete a second later.
fn pay_past_mute_relay(rig: &mut Rig, order: Order) -> bool {
    let passed = |rig: &Rig| rig.tally(3, 1).answered + rig.tally(3, 1).unanswered;
    let (before, ticket) = (passed(rig), rig.begin(0, order));
    // A receiver that lies waits for no disk, so its answer can pass the relay within a millisecond.
    let has_passed = (0..100_000).any(|_| {
        rig.run(SECOND / 100_000);
        passed(rig) > before
    });
    assert!(has_passed);
    mute(rig, 1);
    rig.run(SECOND);
    rig.reply(ticket).is_some() && rig.payment(ticket).state == PaymentState::Complete
}

fn assert_at_rest(rig: &mut Rig) {
    assert_eq!(reserved(rig), [0; 3]);
    for relay in [1, 2] {
        assert_eq!([drift(rig, 0, relay), rig.lane(relay, 3).loss], [Total::ZERO; 2]);
    }
    assert_eq!(rig.halts, []);
}

#[test]
fn a_relay_that_stalls_only_money_holds_one_payment_up_for_under_a_second_and_no_other() {
    let stalls = || Tamper(|frame| !matches!(frame, Frame::Prepare(it) if it.value() != Ok(Amount::ZERO)));
    let mut rig = start(Rig::diamond().layer(1, stalls));
    let began = rig.mesh.now();
    let attempts = [0; 3].map(|_| rig.pay(0, 3, units(100)).attempts);
    assert!(rig.mesh.now().since(began) < SECOND);
    assert_eq!((attempts, reserved(&mut rig)), ([2, 1, 1], [100, 100, 0]));
    rig.run(SECOND * 10);
    assert_eq!(gain(&mut rig, 0), -i128::from(units(300).0));
    assert_at_rest(&mut rig);
}

#[test]
fn a_copy_needs_the_balance_for_both() {
    for (funds, allowance, is_copied) in [(199, 0, false), (100, 100, false), (200, 0, true)] {
        let mut rig = with_only(funds, Total::whole(allowance));
        pause(&mut rig, 1);
        let order = whole(&mut rig);
        let ticket = rig.begin(0, order);
        rig.run(SECOND * 3);
        assert_eq!(rig.reply(ticket).is_some(), is_copied, "{funds}, {allowance}");
    }
}

#[test]
fn a_first_copy_that_did_arrive_is_paid_for_once_and_costs_no_lane_anything() {
    for restarts in [false, true] {
        let mut rig = start(Rig::diamond());
        let order = whole(&mut rig);
        assert!(pay_past_mute_relay(&mut rig, order));
        if restarts {
            restart(&mut rig, 0);
        }
        rig.heal(Process::Node(1));
        rig.run(SECOND * 10);
        restart(&mut rig, 0);
        assert_eq!(
            (gain(&mut rig, 0), rig.lane(0, 1).counters.owed),
            (-i128::from(units(100).0), Total::whole(100))
        );
        assert!(gain(&mut rig, 3) <= units(100).0.into());
        assert_at_rest(&mut rig);
    }
}

fn set_limit(rig: &mut Rig, whole: u64) {
    let limits = [(Rig::method().asset(), Total::whole(whole))];
    rig.ask(0, Request::Change(Change::CopyLimits(limits.into()))).unwrap();
}

#[test]
fn copies_that_are_under_way_together_stay_within_the_limit() {
    for (limit, copied) in [(99, 0), (199, 1), (200, 2)] {
        let mut rig = start(Rig::diamond());
        set_limit(&mut rig, limit);
        pause(&mut rig, 1);
        let tickets = [0; 2].map(|_| {
            let order = whole(&mut rig);
            rig.begin(0, order)
        });
        rig.run(SECOND * 2);
        assert_eq!(tickets.iter().filter(|it| rig.reply(**it).is_some()).count(), copied, "{limit}");
        restart(&mut rig, 0);
        let at_risk: Total = status(&mut rig, 0).copy_limits.iter().map(|it| it.at_risk).sum();
        assert_eq!(at_risk, Total::whole(100 * copied as u64));
    }
}

fn taking_both(commits: Commits, layout: Layout, node: usize) -> Layout {
    let (key, settings) = (Rig::secret_key(Process::Node(node)), layout.settings[node].clone());
    layout.layer_with(commits, node, move || {
        let (brief, notes) = Default::default();
        Denier::new(&Part { key: &key, settings: &settings, brief: &brief, cue: Arc::new(|_| true), notes })
    })
}

#[test]
fn a_receiver_that_fulfils_both_costs_the_customer_nothing_and_gets_no_copy_again() {
    for commits in Commits::BOTH {
        for amount in [100, 41].map(Total::whole) {
            let mut rig = start(taking_both(commits, Rig::diamond(), 3));
            let mut twice = Total::ZERO;
            for is_copied in [true, false] {
                let order = Order { amount, minimum: Minimum::Exact(Total::whole(40)), ..whole(&mut rig) };
                let before = rig.balance(0);
                assert_eq!(pay_past_mute_relay(&mut rig, order.clone()), is_copied);
                rig.heal(Process::Node(1));
                rig.run(SECOND * 10);
                restart(&mut rig, 0);
                rig.run(SECOND * 60);
                let ticket = rig.begin(0, order);
                let payment = rig.payment(ticket);
                assert!(before - rig.balance(0) == payment.sent && payment.sent <= Total::whole(41));
                assert_eq!(payment.taken_twice.is_some(), is_copied);
                twice += *payment.taken_twice.unwrap_or_default();
                let owed = rig.lane(0, 1).counters.owed + rig.lane(0, 2).counters.owed;
                assert_eq!(Rig::FUNDS - rig.balance(0) + twice, owed);
                let shown = status(&mut rig, 0).copy_limits[0];
                assert_eq!((shown.lost, shown.at_risk), (twice, Total::ZERO));
                assert_at_rest(&mut rig);
            }
        }
    }
}

#[test]
fn a_copy_that_finds_no_room_waits_for_it_and_keeps_off_the_relay_that_stalled() {
    let stalls = || Tamper(|frame| !matches!(frame, Frame::Prepare(it) if it.value() != Ok(Amount::ZERO)));
    let mut layout = Rig::diamond().layer(1, stalls);
    let lanes = layout.settings[2].peers.get_mut(&Process::Node(3).name()).map(|peer| &mut peer.lanes);
    lanes
        .unwrap()
        .values_mut()
        .for_each(|limits| (limits.cap, limits.largest_packet) = (Total::whole(2), units(1)));
    let mut rig = start(layout);
    let tickets = [0; 4].map(|_| {
        let order = Order { amount: units(1).total(), ..whole(&mut rig) };
        rig.begin(0, order)
    });
    rig.run(SECOND);
    assert!(tickets.iter().all(|it| rig.reply(*it).is_some()));
    assert_eq!(reserved(&mut rig), [4, 4, 0]);
}

/// The customer runs the cheaper relay too, and draws copies by falling silent there.
fn taken_by_league(commits: Commits, seed: u64, limit: u64) -> Total {
    const RECEIVERS: std::ops::Range<usize> = 3..9;
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let links = Vec::from_iter(RECEIVERS.chain([0]).flat_map(|end| [(end, 1), (end, 2)]));
    let mut rig = start(RECEIVERS.fold(Layout::new(&links), |it, node| taking_both(commits, it, node)));
    set_limit(&mut rig, limit);
    if seed % 2 == 1 {
        rig.kill(Process::Hub(0), Disk::Kept);
    }
    for turn in 0..12 {
        for _ in 0..dice.random_range(1..5) {
            let (to, sum) =
                (RECEIVERS.start + (turn + dice.random_range(0..2)) % 6, dice.random_range(5..45));
            let order = rig.order(to, units(sum + 1));
            let minimum = Minimum::Exact(units(sum).total());
            rig.begin(0, Order { mode: Mode::Whole, minimum, ..order });
        }
        rig.run(SECOND / 2_000 * dice.random_range(0..12));
        mute(&mut rig, 1);
        for _ in 0..3 {
            rig.run(SECOND / 100 * *[1, 16, 20, 100].choose(&mut dice).unwrap());
            let node = *[0, 0, 2].choose(&mut dice).unwrap();
            match dice.random_range(0..6) {
                0 => restart(&mut rig, node),
                1 => pause(&mut rig, node),
                2 => rig.heal(Process::Node(1)),
                _ => {}
            }
        }
        rig.heal(Process::Node(1));
        rig.run(SECOND * dice.random_range(0..9));
        [0, 2].into_iter().for_each(|node| rig.heal(Process::Node(node)));
        rig.run(SECOND * 40);
        // So it forgets which relay was slow.
        restart(&mut rig, 0);
    }
    let paid_out = rig.lane(1, 0).counters.earned + rig.lane(2, 0).counters.earned;
    let BalanceView { balance, reserved, .. } = balance(&mut rig);
    let taken = (paid_out + balance - reserved).saturating_sub(Rig::FUNDS);
    assert_eq!(taken, status(&mut rig, 0).copy_limits.iter().map(|it| it.lost).sum(), "seed {seed}");
    assert_eq!(rig.halts, []);
    taken
}

#[test]
fn a_customer_with_many_receivers_takes_at_most_the_limit_through_crashes_pauses_and_a_hubs_outage() {
    for commits in Commits::BOTH {
        for seed in 0..12 {
            let taken = taken_by_league(commits, seed, 100);
            assert!(taken <= Total::whole(100), "seed {seed}: {taken}");
        }
        assert!(
            (0..12).any(|seed| taken_by_league(commits, seed, 10_000) > Total::whole(150)),
            "it must be the limit that stops it"
        );
    }
}

#[test]
fn a_copy_keeps_off_that_relay_only_until_it_has_answered() {
    for commits in Commits::BOTH {
        let spoils = || {
            Tamper(|frame| {
                if let Frame::Prepare(bundle) = frame
                    && bundle.value() != Ok(Amount::ZERO)
                {
                    bundle.deadline = Time(0);
                }
                true
            })
        };
        let mut rig = start(Rig::diamond().layer_with(commits, 2, spoils));
        pause(&mut rig, 1);
        let order = whole(&mut rig);
        let ticket = rig.begin(0, order);
        rig.run(SECOND);
        assert_eq!(status(&mut rig, 0).copy_limits[0].at_risk, Total::whole(100));
        rig.kill(Process::Node(1), Disk::Kept);
        rig.heal(Process::Node(1));
        rig.run(SECOND * 2);
        assert!(rig.reply(ticket).is_some() && rig.payment(ticket).state == PaymentState::Complete);
        assert_at_rest(&mut rig);
    }
}

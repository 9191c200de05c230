use super::*;

const DELIVERED: Outcome = Outcome::Delivered { shortfall: Ppm(0), took: Duration::from_millis(10) };

struct Sender {
    map: Map,
    routes: Routes,
}

impl Sender {
    fn new(map: Map) -> Self {
        Self { routes: map.informed(0), map }
    }

    fn path(&mut self, millis: u64, to: usize) -> Path {
        self.routes.find(after(millis), &self.map.want(USD, to, USD), &mut |_| true).unwrap()
    }

    fn route(&mut self, millis: u64, to: usize) -> Vec<usize> {
        let path = self.path(millis, to);
        self.map.nodes_of(&path)
    }

    /// Tries the first choice, and returns its nodes.
    fn pay(&mut self, millis: u64, to: usize, outcome: Outcome) -> Vec<usize> {
        let path = self.path(millis, to);
        self.routes.report(after(millis), &path, outcome);
        self.map.nodes_of(&path)
    }
}

/// Node 1 is our peer and node 2 is a hub beyond it. Each destination, 3 to 5, has a longer way round.
fn fork() -> Sender {
    let chains: [&[usize]; 6] = [&[0, 1, 2, 3], &[2, 4], &[1, 5], &[1, 6, 7, 3], &[7, 4], &[0, 8, 9, 5]];
    Sender::new(Map::of_chains(&chains))
}

#[test]
fn a_dead_hub_is_left_after_one_refusal_and_used_again_within_seconds() {
    let mut sender = fork();
    assert_eq!(sender.pay(0, 3, Outcome::Refused { by: 1, kind: Refusal::Unreachable }), [1, 2, 3]);
    assert_eq!(sender.route(1, 4), [1, 6, 7, 4], "every destination goes round it");
    assert_eq!(sender.route(3_000, 3), [1, 2, 3]);
}

#[test]
fn a_trusted_hub_that_starts_to_stall_is_left_before_the_first_bundle_expires_and_takes_the_blame() {
    let mut sender = fork();
    (0..40).for_each(|_| _ = sender.pay(0, 4, DELIVERED));
    let stalled = sender.path(0, 3);
    for millis in (500..=4_500).step_by(500) {
        sender.pay(millis, 5, DELIVERED);
        sender.routes.report(after(millis), &stalled, Outcome::Overdue);
        assert_eq!(sender.route(millis + 499, 4), [1, 6, 7, 4]);
    }
    sender.routes.report(after(5_000), &stalled, Outcome::TimedOut { by: Some(1) });
    assert_eq!((sender.route(10_000, 4), sender.route(10_000, 5)), (vec![1, 6, 7, 4], vec![1, 5]));
}

#[test]
fn a_long_outage_does_not_delay_the_return() {
    let mut sender = fork();
    for millis in (0..60_000).step_by(100) {
        let dead = sender.route(millis, 3).contains(&2);
        sender.pay(
            millis,
            3,
            if dead { Outcome::Refused { by: 1, kind: Refusal::Unreachable } } else { DELIVERED },
        );
    }
    assert_eq!(sender.route(63_000, 3), [1, 2, 3]);
}

#[test]
fn a_full_lane_diverts_its_own_traffic_and_no_other() {
    let mut sender = fork();
    (0..8).for_each(|_| _ = sender.pay(0, 5, DELIVERED));
    sender.pay(0, 3, Outcome::Refused { by: 2, kind: Refusal::Full });
    assert_eq!((sender.route(1, 3), sender.route(1, 5)), (vec![1, 6, 7, 3], vec![1, 5]));
    assert_eq!(sender.route(2_000, 3), [1, 2, 3]);
}

#[test]
fn a_node_that_passed_a_failure_on_keeps_its_traffic() {
    let skimmed = Outcome::Delivered { shortfall: Ppm(5_000), took: Duration::ZERO };
    let framed = Outcome::TimedOut { by: Some(0) };
    for failure in [Outcome::TimedOut { by: Some(1) }, framed, Outcome::Short, skimmed] {
        let (mut sender, mut failures) = (fork(), 0);
        (0..40).for_each(|_| _ = sender.pay(0, 5, DELIVERED));
        for millis in (0..60_000).step_by(100) {
            let hostile = sender.route(millis, 3).contains(&2);
            failures += usize::from(hostile);
            sender.pay(millis, 3, if hostile { failure } else { DELIVERED });
            assert_eq!(sender.pay(millis, 5, DELIVERED), [1, 5], "{failure:?} at {millis} ms");
        }
        assert!((1..=5).contains(&failures), "{failure:?}: {failures} of 600 payments met the culprit");
    }
}

#[test]
fn a_crash_that_times_out_all_in_flight_is_soon_forgiven() {
    let mut sender = fork();
    let path = sender.path(0, 3);
    (0..1_000).for_each(|_| sender.routes.report(after(0), &path, Outcome::TimedOut { by: Some(1) }));
    assert_eq!(sender.route(1_000, 3), [1, 6, 7, 3]);
    assert_eq!(sender.route(20_000, 3), [1, 2, 3]);
}

#[test]
fn a_place_beyond_the_path_is_survived_and_still_counts_against_it() {
    for lie in
        [Outcome::TimedOut { by: Some(usize::MAX) }, Outcome::Refused { by: usize::MAX, kind: Refusal::Full }]
    {
        let mut sender = fork();
        assert!((0..20).any(|millis| sender.pay(millis, 3, lie) != [1, 2, 3]));
    }
}

#[test]
fn what_was_learnt_outlasts_a_change_to_the_table() {
    let mut sender = fork();
    sender.pay(0, 3, Outcome::TimedOut { by: Some(1) });
    let strangers = Map::new(30);
    (10..30).for_each(|node| _ = sender.routes.table.admit(strangers.announcement(node, 1)));
    assert!(!sender.route(1, 3).contains(&2));
}

#[test]
fn nineteen_in_twenty_payments_arrive_within_three_tries_when_a_tenth_of_the_nodes_lie() {
    let mut map = Map::random(300, 4, 1);
    let hostile = |node: usize| node % 10 == 5;
    (0..300).filter(|node| !hostile(*node)).for_each(|node| map.profiles[node].fee = Ppm(100));
    let (mut rng, mut delivered) = (ChaCha8Rng::seed_from_u64(1), 0);
    let mut routes = map.informed(0);
    for payment in 0..1_000 {
        let (now, to, mut tried) = (after(payment * 20), rng.random_range(1..150) * 2, Vec::new());
        while tried.len() < 3 {
            let path =
                routes.find(now, &Want { avoid: &tried, ..map.want(USD, to, USD) }, &mut |_| true).unwrap();
            let framed = rng.random_range(1..=path.steps.len());
            let lies = [
                Outcome::TimedOut { by: Some(framed) },
                Outcome::Refused { by: framed, kind: Refusal::Busy },
            ];
            if !map.nodes_of(&path).into_iter().any(hostile) {
                routes.report(now, &path, DELIVERED);
                delivered += 1;
                break;
            }
            routes.report(now, &path, lies[rng.random_range(0..2)]);
            tried.push(path);
        }
    }
    assert!(delivered >= 950, "{delivered} of 1000");
}

impl Sender {
    fn doubts(&self, millis: u64, path: &Path) -> bool {
        self.routes.is_doubtful(after(millis), path)
    }
}

#[test]
fn a_staller_is_in_doubt_until_it_delivers_however_long_that_takes() {
    let mut sender = fork();
    let (stalled, beside) = (sender.path(0, 3), sender.path(0, 5));
    assert!(!sender.doubts(0, &stalled));
    sender.routes.report(after(500), &stalled, Outcome::Overdue);
    assert!(sender.doubts(500, &beside), "it shares a relay");
    sender.routes.report(after(600), &beside, DELIVERED);
    assert!(!sender.doubts(600, &beside) && sender.doubts(3_600_000, &stalled));
    let late = Outcome::Delivered { shortfall: Ppm(0), took: Duration::from_secs(2) };
    sender.routes.report(after(3_600_000), &stalled, late);
    assert!(!sender.doubts(3_600_000, &stalled));
}

#[test]
fn a_silent_receiver_does_not_keep_its_relays_in_doubt() {
    let mut sender = fork();
    let (silent, beside) = (sender.path(0, 3), sender.path(0, 4));
    sender.routes.report(after(500), &silent, Outcome::Overdue);
    sender.routes.report(after(600), &beside, DELIVERED);
    sender.routes.report(after(900), &silent, Outcome::Overdue);
    assert!(sender.doubts(900, &silent) && !sender.doubts(900, &beside));
}

#[test]
fn after_a_stall_other_relays_need_a_recent_delivery_for_a_while() {
    let mut sender = Sender::new(Map::of_chains(&[&[0, 1, 2], &[0, 3, 4]]));
    let other = sender.path(0, 4);
    sender.pay(0, 2, Outcome::TimedOut { by: Some(0) });
    assert!(sender.doubts(0, &other));
    sender.routes.report(after(100), &other, DELIVERED);
    assert_eq!([600, 5_000, 40_000].map(|millis| sender.doubts(millis, &other)), [false, true, false]);
}

#[test]
fn late_deliveries_stretch_the_patience_and_prompt_ones_bring_it_back() {
    let mut sender = fork();
    let mut deliver = |count, millis| {
        let outcome = Outcome::Delivered { shortfall: Ppm(0), took: Duration::from_millis(millis) };
        (0..count).for_each(|_| _ = sender.pay(0, 5, outcome));
        sender.routes.patience(&Path::default()).as_millis()
    };
    assert_eq!([deliver(50, 20), deliver(1, 250), deliver(50, 20)], [150, 375, 150]);
}

#[test]
fn a_clients_packets_keep_off_a_dry_lane_whatever_the_other_route_costs_and_soon_come_back() {
    let mut map = Map::of_chains(&[&[0, 1, 3], &[0, 2, 3]]);
    map.profiles[2].fee = Ppm(100_000);
    let mut sender = Sender::new(map);
    let mut is_refused = |millis: &u64| {
        let is_dry = sender.route(*millis, 3).contains(&1);
        let outcome = if is_dry { Outcome::Refused { by: 1, kind: Refusal::Full } } else { DELIVERED };
        sender.pay(*millis, 3, outcome);
        is_dry
    };
    let refused = (0..10_000).step_by(100).filter(&mut is_refused).count();
    assert!(refused < 10, "{refused} of 100");
    assert_eq!(sender.route(12_000, 3), [1, 3]);
}

#[test]
fn a_far_or_unknown_path_is_not_overdue_by_the_time_of_near_ones() {
    let map = Map::of_chains(&[&[0, 1], &[0, 2], &[0, 3]]);
    let (mut routes, now) = (map.informed(0), after(0));
    let paths = [1, 2, 3].map(|to| routes.find(now, &map.want(USD, to, USD), &mut |_| true).unwrap());
    for (path, millis) in [(1, 160)].into_iter().chain([(0, 10); 200]) {
        let took = Duration::from_millis(millis);
        routes.report(now, &paths[path], Outcome::Delivered { shortfall: Ppm(0), took });
    }
    assert_eq!(paths.map(|path| routes.patience(&path).as_millis()), [150, 480, 500]);
}

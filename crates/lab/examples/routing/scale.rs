//! What the size of the network costs one node: memory, gossip and the time to find a path.

use std::hint::black_box;
use std::time::{Duration, Instant};

use tallow_engine::routes::{Outcome, Path, Planner, Refusal, Routes};
use tallow_lab::plan::Plan;
use tallow_money::Ppm;

use crate::heap_bytes;
use crate::world::{World, at};

const NODES_MEASURED: u32 = 16;
const NEW_RECEIVERS: u32 = 32;
const CROWD: usize = 100;
const CHANGES: usize = 400;
const FINDS: u32 = 60_000;
/// The busiest node's pace at the target load.
const FINDS_PER_SECOND: u32 = 15_000;

pub fn run(plan: &Plan) {
    let world = World::new(plan);
    let mut library = world.library();
    let (mut nodes, mut bytes, mut fetching, mut building) = (Vec::new(), 0, Duration::ZERO, Duration::ZERO);
    let heap = heap_bytes();
    for count in 0..NODES_MEASURED {
        let node = plan.nodes.len() - 1 - count as usize;
        let started = Instant::now();
        let (mut routes, fetched) = world.informed(node, &mut library);
        let informed = Instant::now();
        for receiver in
            (0..NEW_RECEIVERS).map(|count| (node + 7_919 * count as usize) % (plan.nodes.len() - 1))
        {
            _ = black_box(routes.find(at(Duration::ZERO), &world.want(node, receiver, &[]), &mut |_| true));
        }
        (bytes, fetching, building) =
            (fetched, fetching + (informed - started), building + informed.elapsed());
        nodes.push(routes);
    }
    println!("memory of a node          {} KiB", (heap_bytes() - heap) / 1024 / NODES_MEASURED as isize);
    println!("table, as fetched         {} KiB", bytes / 1024);
    println!("fetching it, both ends    {:.1?}", fetching / NODES_MEASURED);
    let edges =
        nodes.iter().map(Routes::edges_searched).sum::<u64>() / u64::from(NODES_MEASURED * NEW_RECEIVERS);
    println!("find for a new receiver   {:.1?}, {edges} edges", building / NODES_MEASURED / NEW_RECEIVERS);
    if plan.nodes.len() > CROWD {
        time_changes(&world, &mut nodes[0]);
    }

    let sends = &plan.demand.sends;
    let sender = (0..sends.len()).max_by(|a, b| sends[*a].total_cmp(&sends[*b])).expect("a plan has nodes");
    let mut rng = plan.rng("routing", sender);
    let (routes, _) = world.informed(sender, &mut library);
    // A grown network has a few pairs with no path that passes each node once.
    let planner = Planner::new(plan.nodes.iter().map(|node| node.id).zip(&world.profiles));
    let mut choices = planner.from(plan.nodes[sender].id, plan.home(sender).name).expect("it has lanes");
    let has_path = |to: usize| choices.path(plan.nodes[to].id, plan.home(to).name, &[]).is_some();
    let has_path = Vec::from_iter((0..plan.nodes.len()).map(has_path));
    println!("nodes without a path      {}", has_path.iter().filter(|it| !**it).count());
    let drawn = std::iter::repeat_with(|| plan.demand.draw_receiver(sender, &mut rng));
    let receivers = drawn.filter(|to| has_path[*to]).take(FINDS as usize).collect();
    let mut busiest = Busiest { world: &world, sender, receivers, routes, clock: Duration::ZERO };
    busiest.show("find, the first time", |it| it.time(|_, _| None));
    busiest.show("find", |it| it.time(|_, _| None));
    busiest.show("find and report", |it| it.time(|_, _| Some(DELIVERED)));
    busiest.show("first and second choice", Busiest::time_second_choices);
    let refused = |by| Outcome::Refused { by, kind: Refusal::Full };
    let one_in_twenty = |count: usize, path: &Path| {
        Some(if count.is_multiple_of(20) { refused(count / 20 % path.steps.len()) } else { DELIVERED })
    };
    busiest.show("find and report, 5% fail", |it| it.time(one_in_twenty));
    busiest.show("the same again", |it| it.time(one_in_twenty));
    busiest.show("every offer refused", Busiest::time_overload);
}

/// Other nodes change a fee or close a lane, and the last node pays after each change.
fn time_changes(world: &World<'_>, routes: &mut Routes) {
    let (home, mut times) = (world.profiles.len() - 1, Vec::new());
    // In a table as small as its own, a node would wait to be pulled from.
    let crowd = Vec::from_iter((0..CROWD).map(|node| world.start(node).routes));
    for (count, node) in (0..home).step_by(home.div_ceil(CHANGES)).enumerate() {
        let (now, mut changed) = (at(Duration::from_secs(count as u64)), world.start(node).routes);
        let mut profile = world.profiles[node].clone();
        match count % 2 {
            0 => _ = profile.lanes.pop(),
            _ => profile.fee.0 /= 2,
        }
        let (source, mut sent) = (world.plan.nodes[node].id, Vec::new());
        crowd.iter().for_each(|other| changed.adopt(now, other));
        changed.link_up(now, world.plan.nodes[home].id);
        changed.poll(now, &mut |_, _| {});
        changed.announce(now, 2, profile);
        changed.poll(now, &mut |_, bytes| sent.push(bytes.to_vec()));
        routes.link_up(now, source);
        let started = Instant::now();
        for bytes in sent.iter().take(1) {
            routes.receive(now, source, bytes).expect("honest gossip is well formed");
        }
        routes.poll(now, &mut |_, _| {});
        let taken_in = started.elapsed();
        _ = black_box(routes.find(now, &world.want(home, home / 2, &[]), &mut |_| true));
        times.push((started.elapsed(), taken_in));
        assert_eq!(routes.node(source).map(|it| it.sequence), Some(2));
        if !world.plan.nodes[home].peers.contains(&node) {
            routes.link_down(source);
        }
    }
    let mean = |part: fn(&(Duration, Duration)) -> Duration| {
        times.iter().map(part).sum::<Duration>() / times.len() as u32
    };
    println!("one change                {:.1?}", mean(|it| it.1));
    println!(
        "with the next find        {:.1?}; at most {:.1?}",
        mean(|it| it.0),
        times.iter().max().unwrap_or(&Default::default()).0
    );
}

const DELIVERED: Outcome = Outcome::Delivered { shortfall: Ppm(0), took: Duration::from_millis(20) };

struct Busiest<'a> {
    world: &'a World<'a>,
    sender: usize,
    receivers: Vec<usize>,
    routes: Routes,
    clock: Duration,
}

impl Busiest<'_> {
    fn show(&mut self, title: &str, time: impl FnOnce(&mut Self) -> Duration) {
        let (before, took) = (self.routes.edges_searched(), time(self));
        println!(
            "{title:26}{took:.2?}, {} edges",
            (self.routes.edges_searched() - before) / u64::from(FINDS)
        );
    }

    /// A search that is over its budget may find nothing.
    fn find(&mut self, count: usize, avoid: &[Path]) -> Option<Path> {
        self.clock += Duration::from_secs(1) / FINDS_PER_SECOND;
        let want = self.world.want(self.sender, self.receivers[count], avoid);
        self.routes.find(at(self.clock), &want, &mut |_| true).ok()
    }

    fn time(&mut self, outcome: impl Fn(usize, &Path) -> Option<Outcome>) -> Duration {
        let started = Instant::now();
        for count in 0..self.receivers.len() {
            let path = self.find(count, &[]).expect("a first choice is always found");
            if let Some(outcome) = outcome(count, black_box(&path)) {
                self.routes.report(at(self.clock), &path, outcome);
            }
        }
        started.elapsed() / FINDS
    }

    fn time_overload(&mut self) -> Duration {
        let started = Instant::now();
        for &receiver in &self.receivers {
            self.clock += Duration::from_secs(1) / FINDS_PER_SECOND;
            let want = self.world.want(self.sender, receiver, &[]);
            black_box(self.routes.find(at(self.clock), &want, &mut |_| false)).ok();
        }
        started.elapsed() / FINDS
    }

    fn time_second_choices(&mut self) -> Duration {
        let started = Instant::now();
        for count in 0..self.receivers.len() {
            let first = self.find(count, &[]);
            black_box(self.find(count, first.as_slice()));
        }
        started.elapsed() / FINDS
    }
}

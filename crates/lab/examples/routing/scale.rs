//! What the size of the network costs one node: memory, gossip and the time to find a path.

use std::hint::black_box;
use std::time::{Duration, Instant};

use tallow_engine::routes::{NoRoute, Outcome, Path, Refusal, Routes};
use tallow_lab::plan::Plan;
use tallow_money::Ppm;

use crate::world::{World, at};

const NODES_MEASURED: u32 = 16;
const FINDS: u32 = 60_000;
/// The busiest node's pace at the target load.
const FINDS_PER_SECOND: u32 = 15_000;

pub fn run(plan: &Plan) {
    let world = World::new(plan);
    let mut library = world.library();
    let (mut nodes, mut bytes, mut fetching, mut building) = (Vec::new(), 0, Duration::ZERO, Duration::ZERO);
    let (mut resident, mut pause) = (0, Duration::ZERO);
    // The first half soaks up the memory that building the library left free.
    for count in 0..2 * NODES_MEASURED {
        if count == NODES_MEASURED {
            resident = resident_kib();
        }
        let node = plan.nodes.len() - 1 - count as usize;
        let started = Instant::now();
        let (mut routes, fetched) = world.informed(node, &mut library);
        let informed = Instant::now();
        pause += first_find(&world, node, &mut routes);
        (bytes, fetching, building) =
            (fetched, fetching + (informed - started), building + informed.elapsed());
        nodes.push(routes);
    }
    println!("memory of a node          {} KiB", (resident_kib() - resident) / u64::from(NODES_MEASURED));
    println!("table, as fetched         {} KiB", bytes / 1024);
    println!("fetching it, both ends    {:.1?}", fetching / (2 * NODES_MEASURED));
    println!("first find                {:.1?}", building / (2 * NODES_MEASURED));
    println!("its longest step          {:.1?}", pause / (2 * NODES_MEASURED));

    let sends = &plan.demand.sends;
    let sender = (0..sends.len()).max_by(|a, b| sends[*a].total_cmp(&sends[*b])).expect("a plan has nodes");
    let mut rng = plan.rng("routing", sender);
    let receivers = (0..FINDS).map(|_| plan.demand.draw_receiver(sender, &mut rng)).collect();
    let (mut routes, _) = world.informed(sender, &mut library);
    first_find(&world, sender, &mut routes);
    let mut busiest = Busiest { world: &world, sender, receivers, routes, clock: Duration::ZERO };
    println!("find, checking signatures {:.2?}", busiest.time(|_, _| None));
    println!("find                      {:.2?}", busiest.time(|_, _| None));
    println!("find and report           {:.2?}", busiest.time(|_, _| Some(DELIVERED)));
    println!("first and second choice   {:.2?}", busiest.time_second_choices());
    let refused = |by| Outcome::Refused { by, kind: Refusal::Full };
    let one_in_twenty = |count: usize, path: &Path| {
        Some(if count.is_multiple_of(20) { refused(count / 20 % path.steps.len()) } else { DELIVERED })
    };
    println!("find and report, 5% fail  {:.2?}", busiest.time(one_in_twenty));
    println!("every offer refused       {:.2?}", busiest.time_overload());
}

/// Takes rounds until the graph is built and a path is found, and returns the longest.
fn first_find(world: &World<'_>, node: usize, routes: &mut Routes) -> Duration {
    let (now, want, mut longest) = (at(Duration::ZERO), world.want(node, 0, &[]), Duration::ZERO);
    loop {
        let started = Instant::now();
        routes.poll(now, &mut |_, _| {});
        let found = routes.find(now, &want, &mut |_| true);
        longest = longest.max(started.elapsed());
        if black_box(found) != Err(NoRoute::Refused) {
            return longest;
        }
    }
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
    fn find(&mut self, count: usize, avoid: &[Path]) -> Path {
        self.clock += Duration::from_secs(1) / FINDS_PER_SECOND;
        let want = self.world.want(self.sender, self.receivers[count], avoid);
        self.routes.find(at(self.clock), &want, &mut |_| true).expect("a plan's network is in one piece")
    }

    fn time(&mut self, outcome: impl Fn(usize, &Path) -> Option<Outcome>) -> Duration {
        let started = Instant::now();
        for count in 0..self.receivers.len() {
            let path = self.find(count, &[]);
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
            black_box(self.find(count, &[first]));
        }
        started.elapsed() / FINDS
    }
}

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("memory is measured on Linux");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    line.and_then(|line| line.split_whitespace().next()?.parse().ok()).expect("the status gives VmRSS")
}

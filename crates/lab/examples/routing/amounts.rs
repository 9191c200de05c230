//! What the search by amount costs a busy sender and a quiet one, and how many payments it fits into one bundle.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tallow_engine::prices::{Board, Ladder, Price, Shape, Sides};
use tallow_engine::routes::{Demand, Offer, Outcome, Path};
use tallow_lab::plan::Plan;
use tallow_lab::traffic::Payment;
use tallow_money::{Amount, Method, Ppm};
use tallow_wire::NodeId;

use crate::world::{World, at};

const SECONDS: f64 = 5.0;
const MIN_PAYMENTS: u32 = 1_000;
const IN_FLIGHT: Duration = Duration::from_millis(60);
/// A sender fetches each maker that it uses about this often.
const REFETCH: Duration = Duration::from_secs(2);

pub fn run(plan: &Plan) {
    let mut world = World::new(plan);
    (0..plan.nodes.len()).for_each(|node| world.profiles[node].lanes = offers(plan, node));
    let boards: Vec<_> = (0..plan.nodes.len()).filter_map(|node| board(plan, node)).collect();
    let mut senders = Vec::from_iter(0..plan.nodes.len());
    senders.sort_by(|a, b| plan.demand.sends[*b].total_cmp(&plan.demand.sends[*a]));
    for rank in [0, 9, 99, senders.len() / 2].into_iter().filter(|rank| *rank < senders.len()) {
        print!("sender of rank {:<5}", rank + 1);
        measure(&world, &boards, senders[rank]);
    }
}

fn measure(world: &World<'_>, boards: &[(NodeId, Board)], sender: usize) {
    let plan = world.plan;
    let per_s = tallow_lab::traffic::payments_per_s(&plan.scenario.traffic) * plan.demand.sends[sender];
    let (count, mut rng) = (MIN_PAYMENTS.max((per_s * SECONDS) as u32), plan.rng("routing", sender));
    let payments: Vec<_> = (0..2 * count).map(|_| Payment::draw(plan, sender, &mut rng)).collect();
    // A quiet sender holds the prices of few makers.
    let boards = &boards[..boards.len().min(5 + (per_s * REFETCH.as_secs_f64()) as usize)];
    let (mut routes, _) = world.informed(sender, &mut world.library());
    let (mut flying, mut started, mut fitted) =
        (VecDeque::<(Duration, Path, Vec<Amount>)>::new(), Instant::now(), 0);
    for (number, payment) in (0..).zip(&payments) {
        // The first half checks the signatures.
        if number == count {
            (started, fitted) = (Instant::now(), 0);
        }
        let clock = Duration::from_secs_f64(f64::from(number) / per_s);
        while let Some((_, path, amounts)) = flying.pop_front_if(|(sent, ..)| *sent + IN_FLIGHT <= clock) {
            routes.vacate(&path, &amounts);
            routes.report(at(clock), &path, Outcome::Delivered { shortfall: Ppm(0), took: IN_FLIGHT });
        }
        let fetches = clock.div_duration_f64(REFETCH) * boards.len() as f64;
        routes.rank_makers(at(clock), fetches as u64, boards.iter().map(|(maker, board)| (*maker, board)));
        let (want, amount) = (world.want(sender, payment.receiver, &[]), payment.amount());
        let path = routes.find_for(
            at(clock),
            &want,
            Demand { amount, divisible: true, is_wide: false },
            &mut |_| true,
        );
        let path = path.expect("a plan's network is in one piece");
        let usd = plan.home(sender).in_usd(amount);
        let worth = |name: Method| plan.methods.iter().find(|it| it.name == name).map(|it| it.worth(usd));
        let amounts: Vec<_> =
            path.steps.iter().filter_map(|step| Some(worth(step.method)?.saturating_amount())).collect();
        fitted +=
            u32::from(path.steps.iter().zip(&amounts).all(|(step, amount)| *amount <= step.largest_bundle));
        routes.occupy(&path, &amounts);
        flying.push_back((clock, path, amounts));
    }
    let (each, share) = (started.elapsed() / count, 100.0 * f64::from(fitted) / f64::from(count));
    println!("{per_s:>8.0} payments/s {each:>9.2?} each, {share:.2}% in one bundle");
}

/// As the node would announce them.
fn offers(plan: &Plan, node: usize) -> Vec<Offer> {
    let settings = plan.node_settings(node, &|process| process.to_string(), "");
    let offers = settings
        .peers
        .values()
        .flat_map(|peer| peer.lanes.iter().map(|(method, limits)| limits.offer(peer.key.node_id(), *method)));
    offers.collect()
}

fn board(plan: &Plan, node: usize) -> Option<(NodeId, Board)> {
    let terms = plan.maker_settings(node)?;
    let mut ladders = Vec::from_iter(plan.traded(node).into_iter().map(|method| Ladder {
        limited_by: Default::default(),
        leaning: None,
        spreads: None,
        method: plan.methods[method].name,
        mid: Price::from_steps((plan.methods[method].usd * Price::STEPS as f64) as u128),
        room: Sides { bid: terms.depth, ask: terms.depth },
    }));
    ladders.sort_by_key(|ladder| ladder.method);
    let shape = Shape { spread: terms.spread_ppm, step: terms.step_ppm, rung: Amount(terms.depth.0 / 4) };
    Some((plan.nodes[node].id, Board { unit: terms.unit, shape, ladders, others: Vec::new() }))
}

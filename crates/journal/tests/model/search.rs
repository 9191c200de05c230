//! Visits every state, breadth first. States are told apart by 64-bit hashes.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::state::{Case, DISKS, Log, Run, Stage, TWIN, World};

pub enum Outcome {
    /// With whether the last run ever confirmed everything after every fault, without which the search shows little.
    Safe(bool),
    Loss(String),
}

/// The same for worlds that differ only in the names of mirrors which are alike.
fn fingerprint(case: &Case, world: &World) -> u64 {
    let hash = |words: &[u64]| BuildHasherDefault::<DefaultHasher>::default().hash_one(words);
    let word = |bytes: [u8; 4], log: Log| {
        let [low, high] = log.records.to_le_bytes();
        u64::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3], log.epoch, log.length, low, high])
    };
    let of_disk = |at: usize| {
        let is_special = case.is_lone && at.is_multiple_of(TWIN) || case.has_swap && at.is_multiple_of(3);
        let (disk, name) = (world.disks[at], if is_special { at as u8 + 1 } else { 0 });
        let [one, two, three] = world.runs.map(|Run { open, poll, acked, .. }| {
            let bits = [open, poll.asked, poll.heard, poll.witnesses].map(|set| set >> at & 1);
            word(bits, Log { length: acked[at], ..Log::default() })
        });
        hash(&[
            word([name, disk.promised, disk.is_witness.into(), disk.is_bad.into()], disk.log),
            one,
            two,
            three,
        ])
    };
    let [one, two, three] = world
        .runs
        .map(|run| word([run.stage as u8, run.home, run.adopted, run.poll.is_vouched.into()], run.log));
    let rest = word([world.payments, world.spoils, world.has_lost.into(), 0], world.confirmed);
    hash(&[(0..DISKS).map(of_disk).fold(0, u64::wrapping_add), one, two, three, rest])
}

pub fn explore(case: &Case) -> (usize, Outcome) {
    let hash = |world: &World| fingerprint(case, world);
    let first = World::first(case);
    let (mut seen, mut queue) = (HashSet::from([hash(&first)]), VecDeque::from([(first, 0)]));
    // For each state, its parent and which of the parent's steps led to it.
    let (mut trail, mut steps, mut has_ended) = (vec![(0u32, 0u16)], Vec::new(), false);
    let records = case.payments + 2 * u8::from(case.has_swap);
    while let Some((world, number)) = queue.pop_front() {
        if world.has_lost {
            return (seen.len(), Outcome::Loss(path(case, &trail, number)));
        }
        has_ended |= world.spoils == case.spoils
            && world.runs[..case.runs].iter().all(|run| run.stage >= Stage::Serving)
            && (world.confirmed.epoch, world.confirmed.length) == (case.runs as u8, records);
        world.steps(case, &mut steps);
        for (choice, (_, next)) in
            steps.drain(..).enumerate().filter(|(_, (_, next))| seen.insert(hash(next)))
        {
            queue.push_back((next, trail.len() as u32));
            trail.push((number, choice as u16));
        }
    }
    (seen.len(), Outcome::Safe(has_ended))
}

fn path(case: &Case, trail: &[(u32, u16)], mut number: u32) -> String {
    let (mut choices, mut world, mut words) = (Vec::new(), World::first(case), Vec::new());
    while number > 0 {
        choices.push(trail[number as usize].1);
        number = trail[number as usize].0;
    }
    for choice in choices.into_iter().rev() {
        let mut steps = Vec::new();
        world.steps(case, &mut steps);
        let ((what, epoch, disk), next) = steps[choice as usize];
        let run = if epoch > 0 { format!("R{epoch} ") } else { String::new() };
        words.push(format!("{run}{what}{}", disk.map(|disk| format!(" V{disk}")).unwrap_or_default()));
        world = next;
    }
    words.join(", ")
}

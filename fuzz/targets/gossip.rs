//! Four nodes announce what they like and gossip over links that damage it, then look for paths.
#![no_main]

use std::collections::VecDeque;
use std::time::Duration;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use tallow_engine::routes::{Conversions, MAX_PATH_STEPS, Offer, Outcome, Profile, Refusal, Routes, Want};
use tallow_fuzz::{Damage, Number, key, method};
use tallow_money::Ppm;
use tallow_wire::{NodeId, Now};

const NODES: usize = 4;

#[derive(Arbitrary, Debug)]
enum Step {
    Announce { by: u8, sequence: Number, fee: Number, spread: Option<Number>, lanes: u8, limit: Number },
    Wait { tenths: u8 },
    Deliver(u8),
    Damage(Damage),
    Find { from: u8, to: u8, euros: [bool; 2], refused_by: Option<u8> },
}

fn profile(ids: &[NodeId], fee: Number, spread: Option<Number>, lanes: u8, limit: Number) -> Profile {
    let offer = |bit: usize| Offer {
        peer: ids[bit / 2],
        method: method(bit % 2 == 1),
        largest_packet: limit.amount(),
        largest_bundle: limit.amount(),
        largest_bundle_in: limit.amount(),
    };
    let converts = |spread: Number| Conversions {
        methods: vec![method(true), method(false)],
        spread: Ppm(spread.small()),
    };
    Profile {
        fee: Ppm(fee.small()),
        lanes: (0..2 * NODES).filter(|bit| lanes >> bit & 1 == 1).map(offer).collect(),
        converts: spread.map(converts),
    }
}

fuzz_target!(|steps: Vec<Step>| {
    let ids: Vec<_> = (0..NODES).map(|node| key(node).public().node_id()).collect();
    let mut nodes: Vec<_> = (0..NODES).map(|node| Routes::new(&key(node))).collect();
    let (mut now, mut wire) = (Now::default(), VecDeque::<(NodeId, NodeId, Vec<u8>)>::new());
    for (routes, own) in nodes.iter_mut().zip(&ids) {
        ids.iter().filter(|peer| *peer != own).for_each(|peer| routes.link_up(now, *peer));
    }
    for step in steps {
        match step {
            Step::Announce { by, sequence, fee, spread, lanes, limit } => {
                let profile = profile(&ids, fee, spread, lanes, limit);
                nodes[usize::from(by) % NODES].announce(now, sequence.amount().0, profile);
            }
            Step::Wait { tenths } => now.time = now.time + Duration::from_millis(100) * tenths.into(),
            Step::Damage(damage) => wire.front_mut().into_iter().for_each(|(.., bytes)| damage.apply(bytes)),
            Step::Deliver(count) => {
                for (from, to, bytes) in wire.drain(..wire.len().min(count.into())) {
                    let to = ids.iter().position(|id| *id == to).expect("gossip goes only to peers");
                    _ = nodes[to].receive(now, from, &bytes);
                }
            }
            Step::Find { from, to, euros, refused_by } => {
                let (routes, to) = (&mut nodes[usize::from(from) % NODES], ids[usize::from(to) % NODES]);
                let want = Want { from: method(euros[0]), to, to_method: method(euros[1]), avoid: &[] };
                routes.nearest_makers(now, 2, &[], &[].into());
                let Ok(path) = routes.find(now, &want, &mut |_| true) else { continue };
                assert!(
                    path.steps.len() <= MAX_PATH_STEPS
                        && path.steps.last().is_none_or(|last| last.node == to)
                );
                let refused = |by: u8| Outcome::Refused { by: by.into(), kind: Refusal::Full };
                routes.report(now, &path, refused_by.map_or(Outcome::Short, refused));
            }
        }
        for (routes, own) in nodes.iter_mut().zip(&ids) {
            routes.poll(now, &mut |peer, bytes| wire.push_back((*own, peer, bytes.into())));
        }
    }
});

//! Running nodes under damaged link and hub frames, odd requests, changes of settings and crashes.
//!
//! No node may panic, which includes the assertions of the books, and replay must give the books that were live.
#![no_main]

mod world;

use std::time::Duration;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use tallow_engine::prices::{MakerSettings, Price, Reading};
use tallow_engine::{Account, Address, Change, Invitations, Limits, Minimum, Mode, Order, Payee, Request};
use tallow_fuzz::{Damage, Number, key, method};
use tallow_ilp::{Code, Fulfill, Prepare, Reject, condition_of};
use tallow_ledger::Movement;
use tallow_money::{Ppm, Round};
use tallow_wire::WallTime;

use self::world::{NODES, World, customer, maker, peer, peer_name};

const PREIMAGE: [u8; 32] = [7; 32];

#[derive(Arbitrary, Debug)]
enum Step {
    Run { tenths: u8, frames: u8 },
    Deliver,
    Damage(Damage),
    Repeat,
    Lose,
    Reconnect(u8),
    Restart { at: Place, commit: bool },
    Checkpoint(Place),
    Inspect(Place),
    Withdraw(Place, Number),
    Answer { code: Option<[u8; 3]>, data: Vec<u8> },
    Ask(Place, Ask),
}

/// A node, and one of the two methods.
#[derive(Arbitrary, Clone, Copy, Debug)]
struct Place(u8);

#[derive(Arbitrary, Debug)]
enum Ask {
    Pay { key: u8, to: Place, amount: Number, minimum: Option<Number>, packet: Option<Number>, way: Way },
    Quote(Place, Number),
    Send { to: Place, amount: Number, seconds: u8, data_bytes: u16 },
    Abandon { key: u8 },
    Credit { key: u8, amount: Number },
    Payout { key: u8, amount: Number, to: Option<Place> },
    Feed(Number),
    Fee(Number),
    Lane(Place, Option<[Number; 4]>),
    Peer(Place, bool),
    Account(Option<[Number; 3]>),
    Maker(Option<[Number; 4]>),
    Freeze(Place, bool),
    WriteOff(Place, Number),
    Drain,
}

#[derive(Arbitrary, Debug, PartialEq)]
enum Way {
    Whole,
    Streamed,
    Outside,
}

impl Place {
    fn node(self) -> usize {
        NODES[usize::from(self.0 / 2) % NODES.len()]
    }

    fn address(self) -> Address {
        Address {
            node: key(self.node()).public().node_id(),
            method: method(self.0 % 2 == 1),
            account: customer(),
        }
    }
}

fn request(at: Place, ask: Ask, wall: WallTime) -> Request {
    let (account, own, wait) = (customer(), at.address().method, Duration::from_secs(1));
    match ask {
        Ask::Pay { key: name, to, amount, minimum, packet, way } => {
            let mut order = Order::new(account, name.to_string(), own, to.address(), amount.amount());
            order.minimum = minimum.map_or(order.minimum, |minimum| Minimum::Amount(minimum.total()));
            order.packet = packet.map(Number::amount);
            order.mode = if way == Way::Whole { Mode::Whole } else { Mode::Streamed };
            if way != Way::Outside {
                return Request::Pay { order, wait };
            }
            let details = Invitations::new(&key(to.node())).invite(&to.address(), [name; 16]).into();
            Request::PayOutside { order: Order { to: Payee::Outside("shop".into()), ..order }, details, wait }
        }
        Ask::Quote(to, amount) => {
            Request::Quote { from: own, to: to.address(), amount: amount.total(), mode: Mode::Streamed }
        }
        Ask::Send { to, amount, seconds, data_bytes } => {
            let prepare = Prepare {
                amount: amount.amount().0,
                expires_at_ms: (wall + Duration::from_secs(seconds.into())).0,
                condition: condition_of(&PREIMAGE),
                destination: format!("{}.client", to.address()),
                data: vec![0; data_bytes.into()],
            };
            Request::Send { account, prepare }
        }
        Ask::Abandon { key } => Request::Abandon { account, key: key.to_string(), doubt: Default::default() },
        Ask::Credit { key, amount } => {
            Request::Credit { account, key: key.to_string(), method: own, amount: amount.total() }
        }
        Ask::Payout { key: name, amount, to } => {
            let (amount, to) =
                (amount.total().round_to(2, Round::Down), to.map(|to| key(to.node()).public()));
            Request::Payout { account, key: name.to_string(), method: own, amount, to, memo: None }
        }
        Ask::Feed(price) => {
            let price = Price::from_steps(price.amount().0.into()).unwrap_or(Price::ONE);
            Request::Feed(Reading::new([(method(true).asset(), price)].into(), wall))
        }
        Ask::Fee(fee) => Request::Change(Change::Fee(Ppm(fee.small()))),
        Ask::Lane(with, limits) => {
            let limits = limits.map(|[hold, cap, count, packet]| Limits {
                hold: hold.total(),
                cap: cap.total(),
                cap_in: None,
                count: count.small(),
                largest_packet: packet.amount(),
            });
            Request::Change(Change::Lane(peer_name(with.node()), own, limits))
        }
        Ask::Peer(with, wanted) => {
            Request::Change(Change::Peer(peer_name(with.node()), wanted.then(|| peer(with.node()))))
        }
        Ask::Account(limits) => {
            let settings = limits.map(|[overdraft, count, packet]| Account {
                overdraft: overdraft.total(),
                count: count.small(),
                largest_packet: packet.amount(),
                ..Account::new(own, "token")
            });
            Request::Change(Change::Account(account, settings))
        }
        Ask::Maker(limits) => {
            Request::Change(Change::Maker(limits.map(|[depth, loss, position, spread]| MakerSettings {
                depth: depth.amount(),
                loss_budget: loss.total(),
                position_limits: [false, true].map(|euros| (method(euros).asset(), position.total())).into(),
                spread_ppm: Ppm(spread.small()),
                unit: own.asset(),
                ..maker()
            })))
        }
        Ask::Freeze(with, frozen) => Request::Freeze { peer: peer_name(with.node()), frozen },
        Ask::WriteOff(with, amount) => {
            Request::WriteOff { key: None, peer: peer_name(with.node()), method: own, amount: amount.total() }
        }
        Ask::Drain => Request::Drain,
    }
}

fn take(world: &mut World, step: Step) {
    match step {
        Step::Run { tenths, frames } => world.run(Duration::from_millis(100) * tenths.into(), frames.into()),
        Step::Deliver => world.run(Duration::ZERO, 1),
        Step::Damage(damage) => {
            world.wire.front_mut().into_iter().for_each(|(.., frame)| damage.apply(frame))
        }
        Step::Repeat => world.wire.extend(world.wire.front().cloned()),
        Step::Lose => drop(world.wire.pop_front()),
        Step::Reconnect(pair) => world.reconnect(pair.into()),
        Step::Restart { at, commit } => world.restart(at.node(), commit),
        Step::Checkpoint(at) => {
            world.node(at.node()).end_round();
            world.node(at.node()).checkpoint();
        }
        Step::Inspect(at) => world.inspect(at.node()),
        Step::Withdraw(at, most) => {
            let (account, asset) = (key(at.node()).public(), at.address().method.asset());
            world.operate(Movement::Sweep { account, asset, most: most.total(), leave: Default::default() });
        }
        Step::Answer { code, data } => {
            let Some((node, id)) = world.deliveries.pop() else { return };
            let answer = match code {
                Some(code) => Err(Reject { data, ..Reject::new(Code(code), "", "") }),
                None => Ok(Fulfill { preimage: PREIMAGE, data }),
            };
            world.request(node, Request::Answer { id, answer });
        }
        Step::Ask(at, ask) => {
            let wall = world.node(at.node()).now.wall;
            world.request(at.node(), request(at, ask, wall));
        }
    }
}

fuzz_target!(|steps: Vec<Step>| {
    let mut world = World::new();
    steps.into_iter().take(48).for_each(|step| take(&mut world, step));
    world.run(Duration::ZERO, 32);
    NODES.into_iter().for_each(|node| world.restart(node, true));
});

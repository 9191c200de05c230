//! One seed's network, its traffic and its faults.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::frame::BundleId;
use tallow_engine::{
    Account, Address, Change, Gateway, Invitations, Minimum, Mode, Order, Output, Payee, Request,
    StreamDetails, Ticket,
};
use tallow_ilp::{Answer, Code, Prepare, Reject, condition_of};
use tallow_lab::plan::{Condition, Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Amount, Name, Ppm};
use tallow_wire::Time;

use super::outsiders::{Counting, Receiver, secret_of, take_plain};

const PREFIX: &str = "g.out";
pub const PLAIN: &str = "g.out.plain";
pub const CONNECTORS: [&str; 2] = ["acme", "zeta"];
/// At node 0. It sends plain packets.
pub const CLIENT: &str = "client";
const STEP: Duration = Duration::from_millis(5);
const OUTAGES_MS: [u64; 12] =
    [1, 100, 1_000, 3_000, 6_000, 9_000, 13_500, 14_500, 17_000, 45_000, 70_000, 120_000];

/// A packet with money that a connector was given.
#[derive(Debug)]
pub struct Given {
    pub account: Name,
    pub prepare: Prepare,
    pub is_taken: bool,
    /// The node had its Fulfill in time, as far as the connector knows.
    pub is_answered: bool,
}

pub struct Bought {
    pub order: Order,
    pub details: StreamDetails,
    /// The account that takes it, if its receiver is the last node's own.
    pub shop: Option<Name>,
}

enum Deed {
    Pay(usize),
    Send,
    Strike,
    Heal(Process),
    Carry(Carried),
    Answer(Carried, Answer),
}

struct Carried {
    id: BundleId,
    account: Name,
    prepare: Prepare,
    /// Of the last node, when it gave the packet.
    starts: usize,
    /// Its place in [`World::given`].
    place: Option<usize>,
}

pub struct World {
    pub rig: Rig,
    pub exit: usize,
    pub links: Vec<(usize, usize)>,
    pub bought: Vec<Bought>,
    pub receivers: BTreeMap<String, Receiver>,
    pub given: Vec<Given>,
    pub sent: Vec<(Ticket, Prepare)>,
    dice: ChaCha8Rng,
    agenda: BTreeMap<(Time, u64), Deed>,
    issued: u64,
    /// Faults that are still to be aimed at a packet in flight, and answers that are still to be spoilt.
    strikes: u32,
    mishaps: u32,
    tells: bool,
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

impl World {
    pub fn new(seed: u64, tells: bool) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let shapes: [&[_]; 4] =
            [&[(0, 1)], &[(0, 1), (1, 2)], &[(0, 1), (1, 2), (2, 3)], &[(0, 1), (0, 2), (1, 3), (2, 3)]];
        let links = shapes.choose(&mut dice).unwrap().to_vec();
        let mut layout = tallow_lab::sim::Layout::new(&links);
        let exit = if dice.random_ratio(1, 6) { 0 } else { layout.settings.len() - 1 };
        let fee = Ppm(dice.random_range(0..2) * 100);
        layout.settings.iter_mut().for_each(|settings| settings.fee_ppm = fee);
        layout.hardware.delay = Duration::from_micros(*[200, 2_000, 10_000].choose(&mut dice).unwrap());
        layout.hardware.sync = Duration::from_micros(*[500, 5_000, 20_000].choose(&mut dice).unwrap());
        layout.hardware.commits_early = dice.random();

        let mut world = Self {
            rig: layout.start(seed),
            exit,
            links,
            bought: Vec::new(),
            receivers: BTreeMap::new(),
            given: Vec::new(),
            sent: Vec::new(),
            agenda: BTreeMap::new(),
            issued: 1 << 32,
            strikes: dice.random_range(0..5),
            mishaps: dice.random_range(0..8),
            dice,
            tells,
        };
        world.open_accounts();
        // A node's first seconds differ, since it expects bundles from before its start.
        let age = world.millis(&[0, 16_000]);
        world.rig.run(age);
        (0..world.dice.random_range(1..5)).for_each(|number| world.plan_payment(number));
        (0..world.dice.random_range(0..6)).for_each(|_| world.plan(&[0, 20, 500, 8_000, 16_000], Deed::Send));
        world
    }

    fn open_account(&mut self, node: usize, account: Name) {
        let terms = Account::new(Rig::method(), account.as_str());
        self.rig.ask(node, Request::Change(Change::Account(account, Some(terms)))).unwrap();
    }

    fn open_accounts(&mut self) {
        CONNECTORS.into_iter().for_each(|connector| self.open_account(self.exit, name(connector)));
        self.open_account(0, name(CLIENT));
        let (account, key, method) = (name(CLIENT), "opening".into(), Rig::method());
        self.rig.ask(0, Request::Credit { account, key, method, amount: Rig::FUNDS }).unwrap();
        let way_out = Gateway::Node { id: Rig::address(self.exit).node, method };
        for (node, to) in BTreeMap::from([(0, way_out), (self.exit, Gateway::Account(name(CONNECTORS[0])))]) {
            self.rig.ask(node, Request::Change(Change::Route(PREFIX.into(), Some(to)))).unwrap();
        }
    }

    fn plan_payment(&mut self, number: usize) {
        let counting =
            self.one_of(&[Some(Counting::Always), Some(Counting::WhenAsked), Some(Counting::Never), None]);
        let (details, shop) = if let Some(counting) = counting {
            let destination = format!("{PREFIX}.r{number}");
            self.receivers.insert(destination.clone(), Receiver { counting, total: 0 });
            (StreamDetails::new(destination.clone(), secret_of(&destination)), None)
        } else {
            let account = name(&format!("shop{number}"));
            self.open_account(self.exit, account);
            let invitations = Invitations::new(&Rig::secret_key(Process::Node(self.exit)));
            (invitations.invite(&Address { account, ..Rig::address(self.exit) }, [0; 16]), Some(account))
        };
        let (amount, to) = (self.amount(), Payee::Outside(details.destination.clone()));
        let usual = Order::new(customer(), number.to_string(), Rig::method(), to, amount);
        let order = Order {
            mode: Mode::Streamed,
            packet: Some(Amount(amount.0.div_ceil(self.one_of(&[1, 1, 3, 8])))),
            minimum: self.one_of(&[
                usual.minimum,
                usual.minimum,
                Minimum::Exact(Amount(amount.0 / 2).total()),
            ]),
            timeout_s: self.one_of(&[5, 60, 600]),
            ..usual
        };
        self.bought.push(Bought { order, details, shop });
        self.plan(&[0, 0, 20, 500, 8_000], Deed::Pay(number));
    }

    /// Every amount differs in its billionths, so no two mistakes cancel in a balance.
    fn amount(&mut self) -> Amount {
        Amount(self.dice.random_range(Amount::whole(1).0..Amount::whole(60).0))
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).unwrap()
    }

    fn millis(&mut self, choices: &[u64]) -> Duration {
        Duration::from_millis(self.one_of(choices))
    }

    fn plan(&mut self, delays_ms: &[u64], deed: Deed) {
        let at = self.rig.mesh.now() + self.millis(delays_ms);
        self.issued += 1;
        self.agenda.insert((at, self.issued), deed);
    }

    fn tell(&self, what: std::fmt::Arguments<'_>) {
        if self.tells {
            println!("{:9.3} {what}", self.rig.mesh.now().since(Time(0)).as_secs_f64());
        }
    }

    /// `None` if the node is down.
    fn request(&mut self, node: usize, request: Request) -> Option<Ticket> {
        self.issued += 1;
        self.rig.mesh.request(node, Ticket(self.issued), request).then_some(Ticket(self.issued))
    }

    fn starts(&self) -> usize {
        self.rig.mesh.starts.iter().filter(|(_, it)| it.process == Process::Node(self.exit)).count()
    }

    /// Until nothing has gone wrong for longer than a packet lives.
    pub fn run(mut self) -> Self {
        self.tell(format_args!("links {:?}, exit {}, {:?}", self.links, self.exit, self.receivers));
        let mut busy_at = self.rig.mesh.now();
        while self.rig.mesh.now() < busy_at + Duration::from_secs(20) {
            self.step();
            if self.agenda.values().any(|deed| !matches!(deed, Deed::Carry(_) | Deed::Answer(..))) {
                busy_at = self.rig.mesh.now();
            }
        }
        (self.strikes, self.mishaps) = (0, 0);
        self
    }

    pub fn is_idle(&self) -> bool {
        self.agenda.is_empty()
    }

    pub fn step(&mut self) {
        self.rig.run(STEP);
        for (_, output) in std::mem::take(&mut self.rig.outputs) {
            if let Output::Deliver { id, account, prepare } = output {
                self.receive(id, account, prepare);
            }
        }
        while let Some(due) = self.agenda.first_entry().filter(|it| it.key().0 <= self.rig.mesh.now()) {
            let deed = due.remove();
            self.perform(deed);
        }
    }

    fn receive(&mut self, id: BundleId, account: Name, prepare: Prepare) {
        self.tell(format_args!("{account} is given {} for {}", prepare.amount, prepare.destination));
        let place = (prepare.amount > 0).then_some(self.given.len());
        if place.is_some() {
            self.given.push(Given { account, prepare: prepare.clone(), is_taken: false, is_answered: false });
        }
        // Faults that strike together, and near a packet, find the most.
        while self.strikes > 0 && self.dice.random_ratio(if place.is_some() { 3 } else { 1 }, 8) {
            self.strikes -= 1;
            self.plan(&[0, 0, 5, 10, 25, 60, 1_000, 15_000], Deed::Strike);
        }
        let carried = Carried { id, account, prepare, starts: self.starts(), place };
        let refusal = |code| Err(Reject::new(code, "", ""));
        match self.mishap(8) {
            Some(0) => {}
            Some(1) => self.plan(&[0], Deed::Answer(carried, refusal(Code::T00_INTERNAL_ERROR))),
            Some(2) => self.plan(&[0, 3_000], Deed::Answer(carried, refusal(Code::T01_PEER_UNREACHABLE))),
            Some(_) => self.plan(&[2_000, 10_000, 13_000, 14_000], Deed::Carry(carried)),
            None => self.plan(&[0, 0, 10, 200], Deed::Carry(carried)),
        }
    }

    /// One of four, about once in `chances`.
    fn mishap(&mut self, chances: u32) -> Option<u32> {
        (self.mishaps > 0 && self.dice.random_ratio(1, chances)).then(|| {
            self.mishaps -= 1;
            self.dice.random_range(0..4)
        })
    }

    fn perform(&mut self, deed: Deed) {
        match deed {
            Deed::Pay(number) => _ = self.request(0, self.bought[number].request()),
            Deed::Send => self.send(),
            Deed::Strike => self.strike(),
            Deed::Heal(process) => {
                self.tell(format_args!("{process} is healed"));
                self.rig.heal(process);
            }
            Deed::Carry(carried) => self.carry(carried),
            Deed::Answer(Carried { id, account, prepare, starts, place }, answer) => {
                let is_in_time =
                    answer.is_ok() && self.rig.mesh.wall(Process::Node(self.exit)).0 < prepare.expires_at_ms;
                self.tell(format_args!(
                    "{account} answers {} with {:?}",
                    prepare.amount,
                    answer.as_ref().map(drop).map_err(|it| it.code.to_string())
                ));
                let request = match answer {
                    Ok(fulfill) if starts < self.starts() => Request::LateFulfill { account, fulfill },
                    Err(reject) if reject.code == Code::T00_INTERNAL_ERROR => {
                        Request::BrokenAnswer { id, reject }
                    }
                    answer => Request::Answer { id, answer },
                };
                let is_heard = self.request(self.exit, request).is_some();
                place.inspect(|place| self.given[*place].is_answered = is_heard && is_in_time);
            }
        }
    }

    fn send(&mut self) {
        let preimage: [u8; 32] = self.dice.random();
        let prepare = Prepare {
            amount: self.amount().0,
            expires_at_ms: (self.rig.mesh.wall(Process::Node(0)) + self.millis(&[5_000, 30_000])).0,
            condition: condition_of(&preimage),
            destination: PLAIN.into(),
            data: preimage.into(),
        };
        let ticket = self.request(0, Request::Send { account: name(CLIENT), prepare: prepare.clone() });
        self.sent.extend(ticket.map(|ticket| (ticket, prepare)));
    }

    /// A connector honours the expiry, and never says that it has not delivered what it has.
    fn carry(&mut self, carried: Carried) {
        let prepare = &carried.prepare;
        let answer = match self.receivers.get_mut(&prepare.destination) {
            _ if self.rig.mesh.wall(Process::Node(self.exit)).0 >= prepare.expires_at_ms => {
                Err(Reject::new(Code::R00_TRANSFER_TIMED_OUT, "", ""))
            }
            Some(receiver) => receiver.take(prepare),
            None => take_plain(prepare),
        };
        self.tell(format_args!(
            "{} for {} is taken: {}",
            prepare.amount,
            prepare.destination,
            answer.is_ok()
        ));
        carried.place.inspect(|place| self.given[*place].is_taken = answer.is_ok());
        match self.mishap(if carried.place.is_some() { 3 } else { 12 }) {
            Some(0) => {}
            Some(1) => {
                let broken = Err(Reject::new(Code::T00_INTERNAL_ERROR, "", ""));
                self.plan(&[0, 1_000], Deed::Answer(carried, broken));
            }
            Some(_) => self.plan(&[1_500, 4_000, 13_000, 14_000, 20_000], Deed::Answer(carried, answer)),
            None => self.plan(&[0, 0, 10, 200], Deed::Answer(carried, answer)),
        }
    }

    fn strike(&mut self) {
        let last = self.links.last().unwrap().1;
        let anywhere = self.dice.random_range(0..=last);
        let (process, usual) =
            (Process::Node(self.one_of(&[0, self.exit, anywhere, anywhere])), Condition::default());
        let condition = match self.dice.random_range(0..10) {
            _ if *self.rig.mesh.condition(process) != usual => return,
            0..5 => Condition { dead: Some(self.one_of(&[Disk::Kept, Disk::UnsyncedLost])), ..usual },
            5 | 6 => Condition { paused: true, ..usual },
            7 => Condition { mute: true, deaf: self.dice.random(), ..usual },
            8 => return (0..4).for_each(|_| self.rig.mesh.reset_a_connection(process)),
            _ => {
                let to = Gateway::Account(name(self.one_of(&CONNECTORS)));
                self.request(self.exit, Request::Change(Change::Route(PREFIX.into(), Some(to))));
                return;
            }
        };
        self.tell(format_args!("{process} is struck: {condition:?}"));
        self.rig.mesh.set_condition(process, condition);
        self.plan(&OUTAGES_MS, Deed::Heal(process));
    }
}

impl Bought {
    pub fn request(&self) -> Request {
        Request::PayOutside {
            order: self.order.clone(),
            details: self.details.clone().into(),
            wait: Duration::ZERO,
        }
    }
}

//! Settles what is open as an operator who knows the truth would, and holds every balance to the billionth.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use data_encoding::HEXLOWER;
use tallow_engine::books::UnpaidPacket;
use tallow_engine::{Doubt, Payment, PaymentState, Reply, Request};
use tallow_ilp::Code;
use tallow_lab::plan::customer;
use tallow_lab::sim::Rig;
use tallow_money::{Amount, Name, Total};

use super::outsiders::Counting;
use super::world::{CLIENT, CONNECTORS, Given, PLAIN, World, name};

pub type Counts = BTreeMap<&'static str, usize>;

pub const MUST_HAPPEN: [&str; 7] =
    ["complete", "charged", "written off", "reimbursed", "paid by the operator", "dismissed", "fulfilled"];
/// A reimbursement in pieces is rounded down at each fee.
const CRUMB: Amount = Amount(100);
const PATIENCE: Duration = Duration::from_secs(120);

struct Check {
    world: World,
    counts: Counts,
    violations: Vec<String>,
}

macro_rules! demand {
    ($check:expr, $holds:expr, $($what:tt)*) => {
        if !$holds {
            $check.violations.push(format!($($what)*));
        }
    };
}

impl World {
    pub fn check(self) -> (Counts, Vec<String>) {
        let mut check = Check { world: self, counts: Counts::new(), violations: Vec::new() };
        check.payments();
        check.wait(|check| check.world.is_idle());
        let quiet_at = check.world.rig.mesh.now() + tallow_engine::LONGEST_EXPIRY;
        check.wait(|check| check.world.rig.mesh.now() > quiet_at);
        check.client();
        check.connectors();
        check.lanes();
        (check.counts, check.violations)
    }
}

impl Check {
    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn wait(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let limit = self.world.rig.mesh.now() + PATIENCE;
        while !done(self) && self.world.rig.mesh.now() < limit {
            (0..100).for_each(|_| self.world.step());
        }
    }

    /// And what is reserved.
    fn balance(&mut self, node: usize, account: Name) -> (Total, Total) {
        let Ok(Reply::Account(view)) = self.world.rig.ask(node, Request::Account(account)) else {
            panic!("no account")
        };
        view.balances.first().map_or_else(Default::default, |held| (held.balance, held.reserved))
    }

    /// Orders it again, as a customer would who had no answer.
    fn payment(&mut self, number: usize) -> Option<Payment> {
        let request = self.world.bought[number].request();
        let Ok(Reply::Payment(payment)) = self.world.rig.ask(0, request) else { return None };
        Some(*payment)
    }

    fn received(&mut self, number: usize) -> Total {
        let bought = &self.world.bought[number];
        match bought.shop {
            Some(shop) => self.balance(self.world.exit, shop).0,
            None => Amount(self.world.receivers[&bought.details.destination].total).total(),
        }
    }

    fn payments(&mut self) {
        let mut spent = Total::ZERO;
        for number in 0..self.world.bought.len() {
            let receiver = self.world.receivers.get(&self.world.bought[number].details.destination);
            // Tallow's own receiver needs no operator. Nor does one whose total shows that the packet has arrived.
            let counting = receiver.map(|it| it.counting);
            let shows_it = |it: &Payment, received| {
                counting.is_none_or(|counting| counting == Counting::Always && received > it.delivered)
            };
            self.wait(|check| {
                let received = check.received(number);
                let is_open = |it: &Payment| {
                    it.state == PaymentState::Pending || (it.in_doubt > Total::ZERO && shows_it(it, received))
                };
                check.payment(number).is_some_and(|it| !is_open(&it))
            });
            let (before, received) =
                (self.payment(number).expect("it is taken in the end"), self.received(number));
            let is_known = before.in_doubt == Total::ZERO;
            demand!(self, is_known || !shows_it(&before, received), "a total settled no doubt: {before:?}");
            let payment = if is_known { before } else { self.settle_doubt(number, before) };
            let received = if is_known { received } else { self.received(number) };
            let Payment { state, sent, delivered, in_doubt, ref order, .. } = payment;
            spent += sent;

            let is_told = delivered == received || (state == PaymentState::Abandoned && delivered < received);
            // Each relay takes a ten-thousandth at most.
            let is_charged =
                received <= sent && sent.0 - received.0 <= sent.0 / 4_000 && sent <= order.amount;
            let has_ended = match state {
                PaymentState::Complete => order
                    .exact()
                    .map_or(sent == order.amount, |exact| exact <= received && received <= exact + CRUMB),
                PaymentState::Failed => sent == Total::ZERO,
                _ => state != PaymentState::Pending && in_doubt == Total::ZERO,
            };
            demand!(self, is_told && is_charged && has_ended, "{received} was received of {payment:?}");
            if state == PaymentState::Complete {
                self.count("complete");
            }
        }
        let balance = self.balance(0, customer());
        demand!(
            self,
            balance == (Rig::FUNDS - spent, Total::ZERO),
            "the payer has {balance:?}, and sent {spent}"
        );
    }

    fn settle_doubt(&mut self, number: usize, payment: Payment) -> Payment {
        // Its packet may still be on its way.
        let expired_at = self.world.rig.mesh.now() + tallow_engine::LONGEST_EXPIRY;
        self.wait(|check| check.world.rig.mesh.now() > expired_at);
        let has_arrived = self.received(number) > self.payment(number).unwrap().delivered;
        self.count(if has_arrived { "charged" } else { "written off" });
        let doubt = if has_arrived { Doubt::Charge } else { Doubt::WriteOff };
        self.wait(|check| {
            let key = payment.order.key.clone();
            _ = check.world.rig.ask(0, Request::Abandon { account: customer(), key, doubt });
            check.payment(number).is_some_and(|it| it.in_doubt == Total::ZERO)
        });
        self.payment(number).unwrap()
    }

    /// A Fulfill is charged and a Reject is not. After silence, only a packet that was taken may be.
    fn client(&mut self) {
        let mut charges = BTreeSet::from([0]);
        for (ticket, prepare) in self.world.sent.clone() {
            let is_taken =
                self.world.given.iter().any(|it| it.is_taken && it.prepare.condition == prepare.condition);
            let with =
                |charges: &BTreeSet<u64>| BTreeSet::from_iter(charges.iter().map(|sum| sum + prepare.amount));
            match self.world.rig.reply(ticket).cloned() {
                Some(Ok(Reply::Packet(Ok(_)))) => {
                    self.count("fulfilled");
                    demand!(self, is_taken, "a packet was fulfilled and not taken");
                    charges = with(&charges);
                }
                Some(Ok(Reply::Packet(Err(reject)))) => {
                    let is_open =
                        matches!(reject.code, Code::R00_TRANSFER_TIMED_OUT | Code::T00_INTERNAL_ERROR);
                    demand!(self, is_open || !is_taken, "a packet was taken, and got {reject:?}");
                }
                _ if is_taken => charges.extend(with(&charges)),
                _ => {}
            }
        }
        let charged = (Rig::FUNDS - self.balance(0, name(CLIENT)).0).saturating_amount().0;
        demand!(
            self,
            charges.contains(&charged),
            "the client was charged {charged}, and not one of {charges:?}"
        );
    }

    fn unpaid(&mut self) -> Vec<UnpaidPacket> {
        let request = Request::UnpaidPackets { after: None, limit: 1_000 };
        let Ok(Reply::UnpaidPackets(listed)) = self.world.rig.ask(self.world.exit, request) else {
            panic!("no list")
        };
        listed
    }

    fn connectors(&mut self) {
        let mut given = BTreeMap::<String, Given>::new();
        for packet in std::mem::take(&mut self.world.given) {
            let earlier = given.insert(HEXLOWER.encode(&packet.prepare.condition), packet);
            // Only a plain packet that its connector has rejected may come again.
            let may_repeat = |it: &Given| !it.is_taken && it.prepare.destination == PLAIN;
            demand!(self, earlier.as_ref().is_none_or(may_repeat), "a packet was given again: {earlier:?}");
        }
        let was_reimbursed = |it: &&Given| it.is_taken && !it.is_answered && it.prepare.destination != PLAIN;
        self.counts.insert("reimbursed", given.values().filter(was_reimbursed).count());

        for listed in self.unpaid() {
            // A node may have died between a packet's record and its giving.
            let taken = given.get(&listed.condition).filter(|it| it.is_taken);
            if let Some(Given { account, prepare, .. }) = taken {
                let is_right = if prepare.destination == PLAIN {
                    listed.amount.0 == prepare.amount
                } else {
                    listed.amount <= CRUMB
                };
                demand!(self, is_right && listed.account == *account, "{listed:?} is listed for {prepare:?}");
            }
            self.count(if taken.is_some() { "paid by the operator" } else { "dismissed" });
            self.world
                .rig
                .ask(self.world.exit, Request::SettlePacket { id: listed.id, pays: taken.is_some() })
                .unwrap();
        }
        demand!(self, self.unpaid().is_empty(), "settled packets are still listed");
        for connector in CONNECTORS.map(name) {
            let carried = given.values().filter(|it| it.is_taken && it.account == connector);
            let carried: Total = carried.map(|it| Amount(it.prepare.amount)).sum();
            let paid = self.balance(self.world.exit, connector).0;
            demand!(self, paid == carried, "{connector} carried {carried}, and was paid {paid}");
        }
    }

    fn lanes(&mut self) {
        for (payer, payee) in self.world.links.clone() {
            let rig = &mut self.world.rig;
            let (owed, earned) =
                (rig.lane(payer, payee).counters.owed, rig.lane(payee, payer).counters.earned);
            demand!(self, owed <= earned, "node {payer} owes {owed}, and node {payee} has earned {earned}");
        }
        demand!(self, self.world.rig.halts.is_empty(), "{:?}", self.world.rig.halts);
    }
}

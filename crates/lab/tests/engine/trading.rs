//! Random days of two businesses: accounts, invoices, screening, refunds, fees, freezes and closings, with crashes
//! and repeats. Every answer and balance is held to a [`Model`], and each day ends by getting all money out.
//!
//! `TALLOW_SEEDS=0..500` runs other days.

mod model;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tallow_engine::business::{self, FeeSchedule, InvoiceState, WayBack};
use tallow_engine::{
    Account, Address, Change, Minimum, Mode, Order, Payment, PaymentState, PayoutState, Refusal, Reply,
    Request,
};
use tallow_lab::plan::customer;
use tallow_lab::sim::Rig;
use tallow_money::{Ppm, Total};

use self::model::{Arrival, Bill, Model, Outcome, Who};
use crate::screening::open_reviews;
use crate::selling::{crash, till};
use crate::support::*;

const STEPS: usize = 250;
const CENT: u128 = Total::whole(1).0 / 100;

struct Day {
    rig: Rig,
    rng: ChaCha8Rng,
    model: Model,
    people: Vec<Who>,
    /// Requests that moved money, each with the answer that a repeat must get for ever.
    answered: Vec<(usize, Request, String)>,
    /// Only a request that is taken uses one up, so the key of a refusal goes to the next.
    keys: u32,
}

fn address((node, account): Who) -> Address {
    Address { account, ..Rig::address(node) }
}

fn terms(who: Who) -> Account {
    Account::new(Rig::method(), who.1.as_str())
}

impl Day {
    fn begin(seed: u64) -> Self {
        let (mut layout, mut model, mut people) = (Rig::line(2), Model::default(), Vec::new());
        // The operators' own money bears what crashes cost.
        layout.funds = Rig::FUNDS + Rig::FUNDS;
        for node in 0..2 {
            let named = ["amina", "bruno", "chen"].map(|name| (node, name.parse().unwrap()));
            for who in named.into_iter().chain([(node, till())]) {
                layout.settings[node].accounts.insert(who.1, terms(who));
                model.of(who);
            }
            model.of((node, customer())).balance = Rig::FUNDS;
            people.extend(named);
        }
        let (rig, rng) = (layout.start(seed), ChaCha8Rng::seed_from_u64(seed));
        Self { rig, rng, model, people, answered: Vec::new(), keys: 0 }
    }

    /// As a careful client asks: again after a crash, and for as long as it is told to wait.
    fn ask(&mut self, node: usize, request: impl Into<Request>) -> Result<Reply, Refusal> {
        let request = request.into();
        if self.rng.random_ratio(1, 12) {
            self.rig.send(node, request.clone());
            crash(&mut self.rig, self.rng.random_range(0..2), self.rng.random_range(0..30));
        }
        for _ in 0..90 {
            match self.rig.ask(node, request.clone()) {
                Err(Refusal::Busy(_)) => {}
                Err(Refusal::Invalid(cause)) if cause.contains("still arriving") => {}
                answer => return answer,
            }
            self.rig.run(SECOND);
        }
        panic!("{request:?} is put off for ever");
    }

    fn remember(&mut self, node: usize, request: Request, reply: &Reply) {
        self.answered.push((node, request, format!("{reply:?}")));
    }

    fn anyone(&mut self) -> Who {
        *self.people.choose(&mut self.rng).unwrap()
    }

    fn anyone_but(&mut self, other: Who) -> Who {
        std::iter::repeat_with(|| self.anyone()).find(|who| *who != other).unwrap()
    }

    fn any_of(&mut self, count: usize) -> Option<usize> {
        (count > 0).then(|| self.rng.random_range(0..count))
    }

    /// Some are under a fee, and some over the lane's hold.
    fn any_amount(&mut self) -> Total {
        let most = *[300, 5_000, 5_000, 250_000].choose(&mut self.rng).unwrap();
        Total(self.rng.random_range(1..most) * CENT)
    }

    fn step(&mut self) {
        let who = self.anyone();
        match self.rng.random_range(0..24) {
            0..2 => self.credit(who),
            2..7 => self.pay(who, None),
            7..9 => self.open_invoice(who),
            9..12 => _ = self.any_of(self.model.bills.len()).map(|index| self.pay(who, Some(index))),
            12 => _ = self.any_of(self.model.bills.len()).map(|index| self.void(index)),
            13..15 => _ = self.any_of(self.model.receipts.len()).map(|index| self.refund(index)),
            15 => _ = self.any_of(self.model.reviews.len()).map(|index| self.release(index)),
            16 => _ = self.any_of(self.model.reviews.len()).map(|index| self.send_back(index)),
            17..19 => {
                let closed = self.rng.random_ratio(1, 4);
                self.set_closed(who, closed);
            }
            19..22 => {
                let (frozen, screened) = (self.rng.random_ratio(1, 5), self.rng.random_ratio(2, 5));
                let fee = self.rng.random::<bool>().then(|| Total::whole(self.rng.random_range(0..3)));
                self.set_policy(who, frozen, screened, fee);
            }
            _ => _ = self.any_of(self.answered.len()).map(|index| self.repeat(index)),
        }
    }

    fn set_closed(&mut self, who: Who, closed: bool) {
        if std::mem::replace(&mut self.model.of(who).closed, closed) != closed {
            let close = Request::Change(Change::Account(who.1, None));
            self.rig.ask(who.0, if closed { close } else { Request::Reopen(who.1, terms(who)) }).unwrap();
        }
    }

    fn set_policy(&mut self, who @ (node, account): Who, frozen: bool, screened: bool, fee: Option<Total>) {
        let it = self.model.of(who);
        if it.closed {
            return;
        }
        (it.frozen, it.screened, it.fee) = (frozen, screened, fee);
        let fee = fee.map(|fixed| FeeSchedule {
            fixed: [(Rig::method(), fixed)].into(),
            share_ppm: Ppm(10_000),
            credit_to: till(),
        });
        self.ask(node, business::Request::Freeze { account, frozen }).unwrap();
        self.ask(node, business::Request::Screen { account, screened }).unwrap();
        self.ask(node, business::Request::SetFee { account, fee }).unwrap();
    }

    fn credit(&mut self, who @ (node, account): Who) {
        let (key, amount) = (self.keys.to_string(), self.any_amount() + Total::whole(1_000));
        let request = Request::Credit { account, key, method: Rig::method(), amount };
        let answer = self.ask(node, request.clone());
        assert_eq!(answer.is_err(), self.model.of(who).closed, "{answer:?}");
        if let Ok(reply) = answer {
            self.keys += 1;
            self.model.of(who).balance += amount;
            self.remember(node, request, &reply);
        }
    }

    fn open_invoice(&mut self, owner @ (node, account): Who) {
        let (key, method, reference) = (self.keys.to_string(), Rig::method(), String::new());
        let amount = self.any_amount().min(Total::whole(300));
        let request =
            business::Request::OpenInvoice { account, key, method, amount, reference, expires_in_s: 86_400 };
        let answer = self.ask(node, request);
        assert_eq!(answer.is_err(), self.model.of(owner).closed, "{answer:?}");
        if let Ok(Reply::Invoice(invoice)) = answer {
            self.keys += 1;
            self.model.bills.push(Bill { id: invoice.id, owner, amount, state: InvoiceState::Open });
        }
    }

    fn void(&mut self, index: usize) {
        let Bill { id, owner: (node, account), state, .. } = self.model.bills[index];
        let answer = self.ask(node, business::Request::VoidInvoice { account, id });
        assert_eq!(answer.is_ok(), matches!(state, InvoiceState::Open | InvoiceState::Void), "{answer:?}");
        self.model.mark(answer.is_ok().then_some(index), InvoiceState::Void);
    }

    /// Makes a request that pays, and gives the payment if it is complete.
    fn expect(&mut self, node: usize, request: Request, expected: Outcome) -> Option<Box<Payment>> {
        let answer = self.ask(node, request.clone());
        let outcome = match &answer {
            Err(_) => Outcome::Refused,
            Ok(Reply::Payment(it)) if it.state == PaymentState::Failed => Outcome::Failed,
            Ok(Reply::Payment(it)) if it.state == PaymentState::Complete => {
                assert_eq!(it.sent, it.delivered + it.fee);
                Outcome::Paid { delivered: it.delivered, fee: it.fee }
            }
            other => panic!("{request:?} got {other:?}"),
        };
        assert_eq!(outcome, expected, "{request:?} got {answer:?}");
        let reply = answer.ok()?;
        self.keys += 1;
        // A refund or a return that has failed is tried again by its repeat.
        if outcome != Outcome::Failed || matches!(request, Request::Pay { .. }) {
            self.remember(node, request, &reply);
        }
        if let Reply::Payment(it) = reply { (outcome != Outcome::Failed).then_some(it) } else { None }
    }

    fn book(&mut self, from: Who, to: Who, payment: &Payment, invoice: Option<usize>) {
        self.model.of(from).balance -= payment.sent;
        self.model.of((from.0, till())).balance += payment.fee;
        let (id, amount) = (payment.id.unwrap(), payment.delivered);
        self.model.arrive(Arrival { id, from, to, amount, invoice, returning: false });
    }

    fn pay(&mut self, from: Who, invoice: Option<usize>) {
        let bill = invoice.map(|index| self.model.bills[index]);
        let (to, amount) = match bill {
            Some(bill) if bill.owner == from => return,
            Some(bill) => (bill.owner, bill.amount + Total::whole(10)),
            None => (self.anyone_but(from), self.any_amount()),
        };
        let order = Order::new(from.1, self.keys.to_string(), Rig::method(), address(to), amount);
        let order = match bill {
            Some(bill) => Order { minimum: Minimum::Exact(bill.amount), invoice: Some(bill.id), ..order },
            None => Order { mode: Mode::Auto, ..order },
        };
        let request = Request::Pay { order: Order { refundable: true, ..order }, wait: SECOND * 100 };
        if let Some(payment) = self.expect(from.0, request, self.model.outcome(from, to, amount, invoice)) {
            self.book(from, to, &payment, invoice);
        }
    }

    /// Mostly to the payer.
    fn any_way_back(&mut self, arrival: Arrival) -> (Who, WayBack) {
        let to = if self.rng.random_ratio(1, 4) { self.anyone_but(arrival.to) } else { arrival.from };
        (to, WayBack { to: Some(address(to)), minimum: None })
    }

    fn refund(&mut self, index: usize) {
        let receipt @ Arrival { id, to: from, amount, .. } = self.model.receipts[index];
        let (to, way) = self.any_way_back(receipt);
        let request = business::Request::Refund { account: from.1, id, way, wait: SECOND * 100 };
        if let Some(payment) = self.expect(from.0, request.into(), self.model.outcome(from, to, amount, None))
        {
            self.model.receipts.remove(index);
            self.book(from, to, &payment, None);
        }
    }

    fn release(&mut self, index: usize) {
        let review @ Arrival { id, to: (node, account), amount, .. } = self.model.reviews[index];
        let request = business::Request::Release { account, id, amount: Some(amount) };
        let answer = self.ask(node, request.clone());
        assert_eq!(answer.is_err(), review.returning || self.model.of(review.to).closed, "{answer:?}");
        if let Ok(reply) = answer {
            self.model.reviews.remove(index);
            self.model.credit(review);
            self.remember(node, request.into(), &reply);
        }
    }

    fn send_back(&mut self, index: usize) {
        let review @ Arrival { id, to: from, amount, .. } = self.model.reviews[index];
        let ((to, way), wait) = (self.any_way_back(review), SECOND * 100);
        let request = business::Request::Return { account: from.1, id, amount: Some(amount), way, wait };
        let paid = Outcome::Paid { delivered: amount, fee: Total::ZERO };
        let expected = if self.model.of(to).closed { Outcome::Failed } else { paid };
        self.model.mark(review.invoice, InvoiceState::Open);
        self.model.reviews[index] = Arrival { returning: true, invoice: None, ..review };
        if let Some(payment) = self.expect(from.0, request.into(), expected) {
            self.model.reviews.remove(index);
            let id = payment.id.unwrap();
            self.model.arrive(Arrival { id, from, to, amount, invoice: None, returning: false });
        }
    }

    fn repeat(&mut self, index: usize) {
        let (node, mut request, first) = self.answered[index].clone();
        let again = self.ask(node, request.clone()).map(|reply| format!("{reply:?}"));
        assert_eq!(again, Ok(first), "{request:?}");
        if let Request::Pay { order: Order { amount, .. }, .. } | Request::Credit { amount, .. } =
            &mut request
        {
            *amount += Total(CENT);
            assert!(matches!(self.ask(node, request), Err(Refusal::KeyReused(_))));
        }
    }

    fn check_balances(&mut self) {
        for (who, expected) in &self.model.customers {
            let balances = match self.rig.ask(who.0, Request::Account(who.1)) {
                Ok(Reply::Account(view)) => view.balances,
                Err(Refusal::NotFound(_)) if expected.closed => Vec::new(),
                other => panic!("{other:?}"),
            };
            let shown = balances.first().map_or([Total::ZERO; 3], |it| [it.balance, it.held, it.reserved]);
            assert_eq!(shown, [expected.balance, self.model.held_for(*who), Total::ZERO], "{who:?}");
        }
    }

    fn check_books(&mut self) {
        self.rig.run(SECOND * 5);
        for node in 0..2 {
            let Ok(Reply::Books(sheets)) = self.ask(node, business::Request::Books) else {
                panic!("no books")
            };
            assert_eq!(sheets[0].owed_to_customers, self.model.owed_by(node));
            let expected = self.model.reviews.iter().filter(|it| it.to.0 == node).count();
            assert_eq!(open_reviews(&mut self.rig, node).len(), expected);
        }
        for Bill { id, owner: (node, account), state, .. } in self.model.bills.clone() {
            let answer = self.rig.ask(node, business::Request::Invoice { account, id }.into());
            assert!(
                matches!(&answer, Ok(Reply::Invoice(it)) if it.state == state),
                "{answer:?} is not {state:?}"
            );
        }
    }

    /// Leaves no review, and no more than part of a cent in any account.
    fn get_all_money_out(&mut self) {
        for who in self.people.clone() {
            self.set_closed(who, false);
            self.set_policy(who, false, false, None);
        }
        while let Some(review) = self.model.reviews.first() {
            if review.returning || self.rng.random() { self.send_back(0) } else { self.release(0) }
        }
        for index in (0..self.model.receipts.len()).rev() {
            self.refund(index);
        }
        for (who @ (node, account), it) in self.model.customers.clone() {
            let (key, method, amount) = ("all".into(), Rig::method(), Total(it.balance.0 / CENT * CENT));
            let request = Request::Payout { account, key, method, amount, to: None, memo: None };
            if amount > Total::ZERO {
                self.ask(node, request.clone()).unwrap();
                self.rig.run_until(|rig| {
                    rig.run(SECOND / 10);
                    let answer = rig.ask(node, request.clone());
                    matches!(answer, Ok(Reply::Payout(it)) if it.payout.state == PayoutState::Paid)
                });
            }
            self.model.of(who).balance -= amount;
        }
    }
}

#[test]
fn every_balance_follows_the_model_and_all_money_gets_out() {
    let seeds = std::env::var("TALLOW_SEEDS").unwrap_or("0..64".into());
    let (first, end) = seeds.split_once("..").expect("TALLOW_SEEDS is FIRST..END");
    let fails = |seed: &u64| std::panic::catch_unwind(|| live_through(*seed)).is_err();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed: Vec<_> = seeds.into_par_iter().filter(fails).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

fn live_through(seed: u64) {
    let mut day = Day::begin(seed);
    for _ in 0..STEPS {
        day.step();
        day.check_balances();
    }
    day.check_books();
    day.get_all_money_out();
    (0..day.answered.len()).for_each(|index| day.repeat(index));
    day.check_balances();
    day.check_books();
    assert_eq!(day.rig.halts, []);
}

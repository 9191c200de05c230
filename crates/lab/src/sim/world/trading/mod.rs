//! The day of two businesses: accounts, invoices, screening, refunds, fees, freezes and closings, with crashes and repeats.
//!
//! One request ends before the next begins, so every answer and balance can be held to a [`Model`]. The day ends by
//! getting all money out.

mod closing;
mod model;
mod paying;

use anyhow::{Result, ensure};
use futures_util::future::join;
use tallow_engine::business::{self, FeeSchedule, InvoiceState};
use tallow_engine::{Change, Order, Refusal, Reply, Request};
use tallow_money::{Ppm, Total};

use self::model::{Bill, Model};
use super::desk::{Who, reply};
use super::stage::{Answer, Stage};
use crate::plan::Process;

const MAX_STEPS: usize = 120;

struct Day<'a> {
    stage: &'a Stage,
    nodes: [usize; 2],
    model: Model,
    people: Vec<Who>,
    /// Requests that moved money, each with the answer that a repeat must get for ever.
    answered: Vec<(usize, Request, String)>,
    /// Only a request that is taken uses one up, so the key of a refusal goes to the next.
    keys: u32,
    /// One request in so many meets a crash.
    crashes_in: u32,
}

pub async fn play(stage: Stage) -> Result<()> {
    let Some(first) = stage.any_of(&stage.act.nodes) else { return Ok(()) };
    let others = Vec::from_iter(stage.act.nodes.iter().copied().filter(|node| *node != first));
    let mut day = Day::begin(&stage, [first, stage.any_of(&others).unwrap_or(first)]).await?;
    for _ in (0..MAX_STEPS).take_while(|_| !stage.is_over()) {
        day.step().await?;
        stage.sleep(stage.millis(&[0, 0, 20, 1_000])).await;
    }
    day.close().await
}

impl<'a> Day<'a> {
    async fn begin(stage: &'a Stage, nodes: [usize; 2]) -> Result<Self> {
        let (mut model, mut people) = (Model::default(), Vec::new());
        for node in std::collections::BTreeSet::from(nodes) {
            for word in ["amina", "bruno", "chen"] {
                people.push(stage.open_account(node, word).await?);
            }
            model.of(stage.open_account(node, "till").await?);
        }
        people.iter().for_each(|who| _ = model.of(*who));
        let crashes_in = stage.one_of(&[12, 100, u32::MAX, u32::MAX]);
        Ok(Self { stage, nodes, model, people, answered: Vec::new(), keys: 0, crashes_in })
    }

    async fn ask(&self, node: usize, request: impl Into<Request>) -> Result<Answer> {
        let stage = self.stage;
        let crash = async {
            if stage.once_in(self.crashes_in) {
                stage.sleep(std::time::Duration::from_millis(stage.within(0..30))).await;
                stage.crash(stage.one_of(&self.nodes)).await;
            }
        };
        join(stage.insist(node, request), crash).await.0
    }

    fn remember(&mut self, node: usize, request: Request, reply: &Reply) {
        self.answered.push((node, request, format!("{reply:?}")));
    }

    fn must_pass(&self) -> bool {
        let [one, other] = self.nodes;
        self.stage.must_pass(one, other) && self.stage.must_pass(other, one)
    }

    fn till(&self, node: usize) -> Who {
        (node, self.stage.name("till"))
    }

    fn anyone_but(&self, other: Who) -> Who {
        self.stage.one_of(&Vec::from_iter(self.people.iter().copied().filter(|who| *who != other)))
    }

    /// Some are under a fee, and some over a lane's hold.
    fn any_amount(&self, node: usize) -> Total {
        let most = self.stage.one_of(&[0.003, 0.05, 0.05, 2.5]);
        self.stage.of_hold(node, self.stage.within(0.0005..most))
    }

    async fn step(&mut self) -> Result<()> {
        let stage = self.stage;
        let (who, Model { bills, receipts, reviews, .. }) = (stage.one_of(&self.people), &self.model);
        let [bill, receipt, review, answered] =
            [bills.len(), receipts.len(), reviews.len(), self.answered.len()]
                .map(|count| (count > 0).then(|| stage.within(0..count)));
        let before = self.model.customers.clone();
        match (stage.within(0..24), bill, receipt, review, answered) {
            (0..2, ..) => self.credit(who).await?,
            (2..7, ..) => self.pay(who, None).await?,
            (7..9, ..) => self.open_invoice(who).await?,
            (9..12, Some(bill), ..) => self.pay(who, Some(bill)).await?,
            (12, Some(bill), ..) => self.void(bill).await?,
            (13..15, _, Some(receipt), ..) => {
                // One that has fallen short is tried again first.
                self.refund(
                    receipts
                        .iter()
                        .position(|it| !it.tries.is_empty())
                        .filter(|_| stage.once_in(2))
                        .unwrap_or(receipt),
                )
                .await?
            }
            (15, .., Some(review), _) => self.release(review).await?,
            (16, .., Some(review), _) => self.send_back(review).await?,
            (17..19, ..) => self.set_closed(who, stage.once_in(4)).await?,
            (19..22, ..) => {
                let fee = stage.once_in(2).then(|| stage.of_hold(who.0, stage.one_of(&[0.0, 0.001, 0.002])));
                self.set_policy(who, stage.once_in(5), stage.within(0..5) < 2, fee).await?;
            }
            (22.., .., Some(answered)) => self.repeat(answered).await?,
            _ => self.credit(who).await?,
        }
        // All are read now and then, since a request may have touched one that it should not.
        let is_touched = |it: &Who| *it == who || before[it].balance != self.model.customers[it].balance;
        self.check_balances(|it| is_touched(it) || stage.once_in(8)).await
    }

    async fn set_closed(&mut self, who @ (node, account): Who, closed: bool) -> Result<()> {
        if std::mem::replace(&mut self.model.of(who).closed, closed) == closed {
            return Ok(());
        }
        let (stage, terms) = (self.stage, self.stage.terms(who));
        if !closed {
            let answer =
                stage.insist(node, Request::Change(Change::Account(account, Some(terms.clone())))).await?;
            ensure!(answer.is_err(), "a new account took the name of {who:?}, which was closed");
        }
        let request = if closed {
            Request::Change(Change::Account(account, None))
        } else {
            Request::Reopen(account, terms)
        };
        let starts = stage.starts(Process::Node(node));
        let answer = stage.insist(node, request).await?;
        // These have no key, so a repeat finds them done.
        ensure!(answer.is_ok() || starts < stage.starts(Process::Node(node)), "{who:?}: {answer:?}");
        Ok(())
    }

    async fn set_policy(&mut self, who: Who, frozen: bool, screened: bool, fee: Option<Total>) -> Result<()> {
        let ((node, account), it) = (who, self.model.of(who));
        if it.closed {
            return Ok(());
        }
        (it.frozen, it.screened, it.fee) = (frozen, screened, fee);
        let fee = fee.map(|fixed| FeeSchedule {
            fixed: [(self.stage.address(who).method, fixed)].into(),
            share_ppm: Ppm(10_000),
            credit_to: self.till(node).1,
        });
        self.ask(node, business::Request::Freeze { account, frozen }).await??;
        self.ask(node, business::Request::Screen { account, screened }).await??;
        self.ask(node, business::Request::SetFee { account, fee }).await??;
        Ok(())
    }

    async fn credit(&mut self, who @ (node, account): Who) -> Result<()> {
        let (key, amount) = (self.keys.to_string(), self.any_amount(node) + self.stage.of_hold(node, 1.0));
        let request = Request::Credit { account, key, method: self.stage.address(who).method, amount };
        let answer = self.ask(node, request.clone()).await?;
        ensure!(answer.is_err() == self.model.of(who).closed, "{request:?} got {answer:?}");
        if let Ok(reply) = answer {
            self.keys += 1;
            self.model.of(who).balance += amount;
            self.stage.bank(node, amount);
            self.remember(node, request, &reply);
        }
        Ok(())
    }

    async fn open_invoice(&mut self, owner @ (node, account): Who) -> Result<()> {
        let (key, method, reference) =
            (self.keys.to_string(), self.stage.address(owner).method, String::new());
        let amount = self.any_amount(node).min(self.stage.of_hold(node, 0.3));
        let expires_in_s = self.stage.one_of(&[10, 3_600, 86_400, 86_400]);
        let request =
            business::Request::OpenInvoice { account, key, method, amount, reference, expires_in_s };
        let answer = self.ask(node, request).await?;
        ensure!(answer.is_err() == self.model.of(owner).closed, "an invoice of {owner:?} got {answer:?}");
        if let Ok(answer) = answer {
            let business::Invoice { id, expires_at, .. } = *reply!(Invoice, answer);
            self.keys += 1;
            self.model.bills.push(Bill { id, owner, amount, state: InvoiceState::Open, expires_at });
        }
        Ok(())
    }

    async fn void(&mut self, index: usize) -> Result<()> {
        let bill @ Bill { id, owner: (node, account), state, .. } = self.model.bills[index];
        let answer = self.ask(node, business::Request::VoidInvoice { account, id }).await?;
        let is_right = answer.is_ok() == matches!(state, InvoiceState::Open | InvoiceState::Void);
        ensure!(is_right || self.may_have_expired(&bill), "voiding {bill:?} got {answer:?}");
        if matches!(answer, Ok(Reply::Invoice(it)) if it.state != InvoiceState::Expired) {
            self.model.mark(Some(index), InvoiceState::Void);
        }
        Ok(())
    }

    fn may_have_expired(&self, bill: &Bill) -> bool {
        let node = bill.owner.0;
        bill.state == InvoiceState::Open
            && (self.has_bad_clock(node) || bill.expires_at <= self.stage.wall(node))
    }

    fn has_bad_clock(&self, node: usize) -> bool {
        let episodes = self.stage.plan().schedule.episodes(crate::plan::Target::Process(Process::Node(node)));
        episodes.iter().any(|it| matches!(it.fault, crate::scenario::Fault::ClockSkew { .. }))
    }

    async fn release(&mut self, index: usize) -> Result<()> {
        let review = self.model.reviews[index].clone();
        let (node, account) = review.to;
        let request = business::Request::Release { account, id: review.id, amount: Some(review.amount) };
        let answer = self.ask(node, request.clone()).await?;
        let is_barred = !review.tries.is_empty() || self.model.of(review.to).closed;
        ensure!(answer.is_err() == is_barred, "releasing {review:?} got {answer:?}");
        if let Ok(reply) = answer {
            self.stage.count("reviews released");
            self.model.reviews.remove(index);
            self.model.credit(review);
            self.remember(node, request.into(), &reply);
        }
        Ok(())
    }

    async fn repeat(&mut self, index: usize) -> Result<()> {
        let (node, mut request, first) = self.answered[index].clone();
        let again = self.ask(node, request.clone()).await?.map(|reply| format!("{reply:?}"));
        ensure!(again.as_ref() == Ok(&first), "{request:?} first got {first}, and then {again:?}");
        if let Request::Pay { order: Order { amount, .. }, .. } | Request::Credit { amount, .. } =
            &mut request
        {
            *amount += Total(1);
            let answer = self.ask(node, request.clone()).await?;
            ensure!(
                matches!(answer, Err(Refusal::KeyReused(_))),
                "{request:?} has a used key, and got {answer:?}"
            );
        }
        Ok(())
    }
}

//! A payment to an outside receiver waits while the backup's store is down. It leaves after `backup off`, and the node
//! is destroyed. The repeat must send nothing, whatever the operator leaves undone. Only a receiver at the same
//! node has lost its receipt too, so there the charge must make the payment again.

use std::time::Duration;

use anyhow::{Result, ensure};
use tallow_engine::business::Id;
use tallow_engine::{Invitations, Mode, Order, Paid, Payee, Payment, PaymentState, Reply, Request, Ruling};
use tallow_money::Total;

use super::backups::Vault;
use super::desk::reply;
use super::stage::{SECOND, Stage};
use crate::plan::{Process, customer};

const CHARGE: Ruling = Ruling::Charge(Paid { sent: None, delivered: None });

pub struct LostExit {
    node: usize,
    /// If it goes to the same node.
    receipt: Option<Id>,
    key: String,
    request: Request,
}

/// How things stood when the operator last charged the repeat.
struct Charge {
    at: Duration,
    jumped: Duration,
    starts: u32,
    attempts: u32,
    gave_up: bool,
}

impl Charge {
    /// Whether the payment's timeout has passed with a try that a fault could spoil, or with no chance of one.
    fn has_run_out(&self, stage: &Stage, node: usize, payment: &Payment) -> bool {
        let process = Process::Node(node);
        // That count begins 10 s before the time that it is given.
        let had_fault = stage.starts(process) != self.starts
            || stage.faults_since(process, self.at + 10 * SECOND) > 0
            || stage.had_store_trouble(node, self.at);
        let has_tried = self.gave_up || payment.attempts > self.attempts;
        let (timeout, jumped) = (payment.order.timeout_s * SECOND, stage.jumped() - self.jumped);
        // While its store is down, a payment looks once a second.
        let last_look = self.at + timeout.saturating_sub(jumped + SECOND);
        let had_no_chance = jumped >= timeout || stage.had_store_trouble(node, last_look);
        (had_fault && has_tried || had_no_chance) && stage.now() - self.at + jumped >= timeout
    }
}

pub fn as_outside(stage: &Stage, order: Order, to: usize) -> Request {
    let plan = stage.plan();
    let details =
        Invitations::new(&plan.secret_key(Process::Node(to))).invite(&plan.address(to), stage.bytes());
    let order = Order { to: Payee::Outside("$wallet.example".into()), ..order };
    Request::PayOutside { order, details: details.into(), wait: SECOND }
}

impl LostExit {
    /// It leaves the store down.
    pub async fn make(stage: &Stage, vault: &Vault<'_>) -> Option<Self> {
        let (Process::Node(node), true) = (vault.process, stage.once_in(2)) else { return None };
        vault.is_down.set(true);
        let (plan, key) = (stage.plan(), format!("unbacked {:?}", stage.now()));
        let (to, amount) = (stage.within(0..plan.nodes.len()), stage.of_hold(node, 0.01));
        let order = Order::new(customer(), key.clone(), plan.home(node).name, plan.address(to), amount);
        let minimum = stage.minimum(node, to, amount).unwrap_or(order.minimum);
        let request = as_outside(stage, Order { mode: Mode::Auto, minimum, timeout_s: 5, ..order }, to);
        let has_left = async || match stage.ask_once(node, request.clone()).await? {
            Ok(Reply::Payment(payment)) => Some(payment.sent > Total::ZERO),
            _ => None,
        };
        let primary = stage.mesh().primary(vault.process);
        let must_wait =
            stage.mesh().journal_status(primary).is_some_and(|it| it.is_backed_up && !it.is_changing);
        if has_left().await? && must_wait {
            stage.fail(format_args!("the payment {key:?} left ahead of the backup"));
        }
        stage.mesh().give_up_backup(primary);
        stage.sleep(SECOND).await;
        let Request::PayOutside { details, .. } = &request else { unreachable!("it goes outside") };
        let receipt = (to == node).then(|| Id::of_payment(&plan.address(to), &details.destination));
        has_left().await?.then_some(Self { node, receipt, key, request })
    }

    pub async fn repeat_around(self, stage: &Stage, finish: impl Future<Output = Result<()>>) -> Result<()> {
        let repeat = stage.insist(self.node, self.request);
        let answer = if stage.once_in(2) {
            finish.await?;
            repeat.await?
        } else {
            let answer = repeat.await?;
            finish.await.map(|()| answer)?
        };
        // The restored balance may not cover it.
        let is_taken = answer.is_ok();
        if !is_taken {
            return Ok(());
        }
        stage.sleep(stage.millis(&[1_500, 6_000])).await;
        let payment = stage.read_payment(self.node, customer(), &self.key).await?;
        ensure!(
            (payment.state, payment.attempts) == (PaymentState::Pending, 0),
            "a repeat did not wait: {payment:?}"
        );
        // An answer may be lost, and the second try is then refused.
        let process = Process::Node(self.node);
        let charge = async |before: &Payment| {
            let (at, jumped, starts) = (stage.now(), stage.jumped(), stage.starts(process));
            let id = before.order.decision_id();
            let answer = stage.insist(self.node, Request::Decide { id, ruling: CHARGE }).await?;
            let gave_up = answer.as_ref().is_err_and(has_given_up);
            anyhow::Ok(Charge { at, jumped, starts, attempts: before.attempts, gave_up })
        };
        let mut charged = charge(&payment).await?;
        if self.receipt.is_some() {
            let look = async || {
                let is_listed = undecided(stage, self.node).await?.iter().any(|it| it.order == payment.order);
                let payment = stage.read_payment(self.node, customer(), &self.key).await?;
                if is_listed {
                    ensure!(
                        charged.has_run_out(stage, self.node, &payment),
                        "a charged repeat is still listed: {payment:?}"
                    );
                    charged = charge(&payment).await?;
                }
                Ok(Some(payment).filter(|it| it.state != PaymentState::Pending))
            };
            let payment = stage.until("a charged repeat ended", look).await?;
            let (amount, arrived) =
                (payment.order.amount, stage.arrived((self.node, customer()), self.receipt).await?);
            ensure!(
                (payment.state, payment.sent, payment.delivered + payment.fee, payment.delivered)
                    == (PaymentState::Complete, amount, amount, arrived),
                "a repeat to the same node was not made again: {arrived} has arrived of {payment:?}"
            );
            stage.count("lost outside payments charged");
            return Ok(());
        }
        let payment = stage.read_payment(self.node, customer(), &self.key).await?;
        ensure!(
            (payment.sent, payment.attempts) == (payment.order.amount, 0),
            "a repeat was not charged: {payment:?}"
        );
        stage.count("lost outside payments charged");
        Ok(())
    }
}

fn has_given_up(refusal: &impl ToString) -> bool {
    refusal.to_string().contains("could not be made again")
}

async fn undecided(stage: &Stage, node: usize) -> Result<Vec<Payment>> {
    match stage.must(node, Request::Undecided { after: None }).await? {
        Reply::Pending(payments, _) => Ok(payments),
        _ => unreachable!("it lists payments"),
    }
}

/// Once the lost window has been repeated.
pub async fn end_repeats(stage: &Stage, process: Process) -> Result<()> {
    let Process::Node(node) = process else { return Ok(()) };
    stage.must(node, Request::AllRepeated).await.map(drop)
}

/// Once no more are asked for.
pub async fn decide_last(stage: &Stage, process: Process) -> Result<()> {
    let Process::Node(node) = process else { return Ok(()) };
    decide_all(stage, process).await?;
    let left = reply!(Status, stage.must(node, Request::Status).await?).undecided_payments;
    ensure!(left == 0, "{left} payments are still undecided");
    Ok(())
}

/// Once the restore is finished.
pub async fn decide_all(stage: &Stage, process: Process) -> Result<()> {
    let Process::Node(node) = process else { return Ok(()) };
    let list = async || undecided(stage, node).await;
    let count =
        async || anyhow::Ok(reply!(Status, stage.must(node, Request::Status).await?).undecided_payments);
    let (before, payments, after) = (count().await?, list().await?, count().await?);
    // New ones may come meanwhile, and a crash may take those.
    ensure!(
        payments.len() >= before.min(after),
        "{before} payments are undecided, but the list is {payments:?}"
    );
    let mut refusals = Vec::new();
    for payment in &payments {
        let ruling = if stage.once_in(3) { CHARGE } else { Ruling::Send };
        loop {
            let jumped = stage.jumped();
            let answer =
                stage.insist(node, Request::Decide { id: payment.order.decision_id(), ruling }).await?;
            // A jump can use up the time of one that is made again, which is then rightly listed again.
            if !answer.as_ref().is_err_and(has_given_up)
                || stage.jumped() - jumped < payment.order.timeout_s * SECOND
            {
                refusals.extend(answer.err());
                break;
            }
        }
        stage.count("outside payments decided after a restore");
    }
    let left = list().await?.into_iter().find(|it| payments.iter().any(|old| old.order == it.order));
    ensure!(left.is_none(), "{left:?} is still undecided, after the refusals {refusals:?}");
    Ok(())
}

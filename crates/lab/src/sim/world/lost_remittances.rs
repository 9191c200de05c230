//! A node goes back, and loses remittances to its own bureau: one from another node that has heard no status yet, and one
//! from its own customer, which was then paid out or cancelled. Each must end one way, whatever the order of the repeats.

use anyhow::{Result, bail, ensure};
use tallow_engine::business::{
    Id, PayeeDetails, Remit, RemittanceState, Request as Business, Review, ReviewState, WayBack,
};
use tallow_engine::{
    Change, Mode, Order, Paid, Payment, PaymentState, Purpose, Reply, Request, Ruling, own_account,
};
use tallow_money::Total;

use super::desk::{Who, reply};
use super::stage::{SECOND, Stage};
use crate::plan::{Process, customer};

const TILL: &str = "first till";

/// What the copy of the books has.
#[derive(Clone, Copy)]
pub struct Bureau {
    who: Who,
    customer: Who,
    amount: Total,
}

pub struct LostRemittances {
    bureau: Bureau,
    local: Option<Local>,
    /// With its sender's node.
    far: Option<(usize, Box<Payment>)>,
}

struct Local {
    order: Order,
    id: Id,
    /// Otherwise it was cancelled.
    was_paid_out: bool,
    /// A till asks for it after the restore, since it is listed again.
    is_contested: bool,
}

impl Bureau {
    pub async fn open(stage: &Stage, process: Process) -> Option<Self> {
        let (Process::Node(node), true) = (process, stage.once_in(2)) else { return None };
        let number = stage.now().as_millis();
        let [who, customer] =
            ["bureau", "sender"].map(|word| (node, stage.name(&format!("{word}{number}-"))));
        let (method, amount) = (stage.plan().home(node).name, stage.of_hold(node, 0.005));
        let open = |who: Who| Request::Change(Change::Account(who.1, Some(stage.terms(who))));
        let credit = Request::Credit { account: customer.1, key: "opening".into(), method, amount };
        stage.bank(node, amount);
        for request in [open(who), open(customer), Request::Remit(who.1, Remit::SetPaysOut(true)), credit] {
            stage.ask_once(node, request).await?.ok()?;
        }
        Some(Self { who, customer, amount })
    }

    /// Just before the node goes back.
    pub async fn transact(self, stage: &Stage) -> LostRemittances {
        let local = self.remit_locally(stage).await;
        let far = async {
            let node = stage.any_of(&stage.act.nodes).filter(|_| !stage.has_hostile_nodes())?;
            Some((node, self.remit(stage, (node, customer())).await?))
        };
        LostRemittances { bureau: self, local, far: far.await }
    }

    async fn remit(self, stage: &Stage, (node, account): Who) -> Option<Box<Payment>> {
        let (to, amount) = (stage.address(self.who), stage.worth(self.amount, self.who.0, node));
        let amount = if node == self.who.0 { self.amount } else { amount };
        let order = Order::new(account, self.who.1.as_str(), stage.plan().home(node).name, to, amount);
        let order = Order {
            mode: stage.one_of(&[Mode::Whole, Mode::Atomic]),
            minimum: stage.minimum(node, self.who.0, amount).unwrap_or(order.minimum),
            payee: Some(PayeeDetails { name: "Bruno Otieno".into(), account: String::new() }.into()),
            ..order
        };
        match stage.ask_once(node, Request::Pay { order, wait: SECOND }).await? {
            Ok(Reply::Payment(payment)) if payment.state == PaymentState::Complete => Some(payment),
            _ => None,
        }
    }

    async fn remit_locally(self, stage: &Stage) -> Option<Local> {
        let payment = self.remit(stage, self.customer).await?;
        let was_paid_out = stage.once_in(2);
        let is_contested = !was_paid_out && stage.once_in(2);
        let local = Local { order: payment.order, id: payment.id?, was_paid_out, is_contested };
        for request in self.steps_of(&local) {
            stage.ask_once(self.who.0, request).await?.ok()?;
        }
        Some(local)
    }

    fn steps_of(self, Local { order, id, was_paid_out, .. }: &Local) -> Vec<Request> {
        let paid_out = Request::Remit(self.who.1, Remit::PaidOut { id: *id, reference: TILL.into() });
        let cancel = Business::Cancel {
            account: order.account,
            key: order.key.clone(),
            keeps_cover: false,
            wait: SECOND,
        };
        if *was_paid_out { vec![self.take(*id, TILL), paid_out] } else { vec![cancel.into()] }
    }

    fn take(self, id: Id, till: &str) -> Request {
        Request::Remit(self.who.1, Remit::Take { id, key: till.into(), amount: None })
    }
}

impl LostRemittances {
    /// The operator's steps before and after `finish`.
    pub async fn repeat_around(&self, stage: &Stage, finish: impl Future<Output = Result<()>>) -> Result<()> {
        let (bureau, node) = (self.bureau, self.bureau.who.0);
        // A disk that was copied while its process was away may be older.
        if stage.ask(node, Request::Account(bureau.customer.1)).await.is_err() {
            return finish.await;
        }
        let (mut steps, mut late_steps) = (Vec::new(), Vec::new());
        if let Some(local) = &self.local {
            let pay = Request::Pay { order: local.order.clone(), wait: SECOND }.with_purpose(Purpose::Lost);
            let charge = Ruling::Charge(Paid::default());
            steps = bureau.steps_of(local);
            // The till may not yet have said that it has paid out.
            steps.truncate(stage.within(1..=2));
            let place = if local.was_paid_out { stage.within(0..=steps.len()) } else { 0 };
            steps.insert(place, Request::Decide { id: local.order.decision_id(), ruling: charge });
            steps.extend(local.is_contested.then(|| bureau.take(local.id, TILL)));
            late_steps = steps.split_off(stage.within(place + 1..=steps.len()));
            stage.must(node, pay).await?;
        }
        for step in steps {
            _ = stage.ask(node, step).await;
        }
        finish.await?;
        for step in late_steps {
            _ = stage.ask(node, step).await;
        }
        match &self.local {
            Some(local) => self.decide(stage, local).await,
            None => Ok(()),
        }
    }

    async fn decide(&self, stage: &Stage, local @ &Local { id, .. }: &Local) -> Result<()> {
        let (bureau, (node, account), jumped) = (self.bureau, self.bureau.who, stage.jumped());
        // A fault may have put it on the operator's list again.
        if stage.ask(node, Business::Review { account, id }).await.is_err() {
            return Ok(());
        }
        if local.is_contested {
            let (way, seen) = (WayBack::default(), Some(RemittanceState::Taken));
            let plain = Business::Return { account, id, amount: None, way, wait: SECOND };
            if stage.insist(node, plain).await?.is_err() {
                let as_taken = Remit::Return { id, reason: "cancelled".into(), way, seen, wait: SECOND };
                stage.must(node, Request::Remit(account, as_taken)).await?;
            }
        } else {
            // The second time it would free the remittance for any till.
            let Some(Ok(_)) = stage.ask_once(node, Business::Release { account, id, amount: None }).await
            else {
                return Ok(());
            };
        }
        let other = stage.insist(node, bureau.take(id, "second till")).await?;
        ensure!(other.is_err(), "a second till has taken {:?}, which was paid out or cancelled", local.order);
        if local.was_paid_out {
            for step in bureau.steps_of(local) {
                stage.must(node, step).await?;
            }
        }
        stage
            .eventually(async |stage| {
                let paid_out = stage.balance(bureau.who).await?.balance;
                let left = stage.balance(bureau.customer).await?.balance;
                // A return that a jump of time has made too late waits whole for the operator.
                let is_held = left == Total::ZERO
                    && stage.jumped() > jumped
                    && matches!(
                        stage.ask(node, Business::Review { account: own_account(), id }).await,
                        Ok(Reply::Review(it)) if (it.state, it.amount) == (ReviewState::Held, local.order.amount)
                    );
                let has_ended = (paid_out > Total::ZERO, left > Total::ZERO || is_held);
                ensure!(
                    has_ended == (local.was_paid_out, !local.was_paid_out),
                    "{:?} has not ended",
                    local.order
                );
                Ok(())
            })
            .await?;
        stage.count("lost local remittances ended");
        Ok(())
    }

    /// Once the node goes back no more. The sender asks until the receiver's operator has a review to decide on.
    pub async fn follow(self, stage: &Stage) -> Result<()> {
        let (Some((node, payment)), to) = (&self.far, self.bureau.who) else { return Ok(()) };
        let (Some(id), Order { account, key, .. }) = (payment.id, &payment.order) else { return Ok(()) };
        let look = async || {
            stage.must(*node, Request::Remit(*account, Remit::Refresh(key.clone()))).await?;
            for account in [own_account(), to.1] {
                if let Ok(review) = stage.ask(to.0, Business::Review { account, id }).await {
                    return Ok(Some(reply!(Review, review)));
                }
            }
            Ok(None)
        };
        let review: Box<Review> = match stage.until("a lost remittance became a review", look).await {
            Err(error) => bail!("{error}: {:?}", stage.read_payment(*node, *account, key).await?),
            Ok(review) => review,
        };
        ensure!(review.amount == payment.delivered, "{review:?} is of {payment:?}");
        stage.count("lost remittances reviewed");
        Ok(())
    }
}

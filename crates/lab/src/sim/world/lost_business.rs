//! All that one customer does falls in a lost window, and is repeated in order, as the guide says. Its balance and its
//! payee's must then show each credit, payment, refund, payout and withdrawal once, and nothing that had failed.

use anyhow::{Result, bail, ensure};
use tallow_engine::business::{Request as Business, WayBack};
use tallow_engine::{
    Change, Minimum, Mode, Order, Payment, PaymentState, PayoutState, Proviso, Refusal, Reply, Request,
};
use tallow_money::{Round, Total};
use tallow_wire::TokenHash;

use super::desk::Who;
use super::stage::{SECOND, Stage};
use crate::plan::customer;

pub struct LostBusiness {
    payer: Who,
    payee: Who,
    amount: Total,
    /// What the backup has of the payer's balance.
    opening: Total,
    requests: Vec<Request>,
    /// The answers that are lost, in the same order.
    answers: Vec<Option<Reply>>,
    revoked: Option<TokenHash>,
}

impl LostBusiness {
    /// The backup must have all of this before the window begins.
    pub async fn open(stage: &Stage, node: usize) -> Option<Self> {
        let (to, number) = (stage.any_of(&stage.act.nodes)?, stage.now().as_millis());
        let [payer, payee] =
            [(node, "payer"), (to, "payee")].map(|(at, word)| (at, stage.name(&format!("{word}{number}-"))));
        for who in [payer, payee] {
            stage
                .ask_once(who.0, Request::Change(Change::Account(who.1, Some(stage.terms(who)))))
                .await?
                .ok()?;
        }
        let (account, home) = (payer.1, stage.plan().home(node));
        let (method, amount) = (home.name, stage.of_hold(node, 0.005).round_to(home.decimals, Round::Up));
        let credit = |key: &str, amount| Request::Credit { account, key: key.into(), method, amount };
        let payout =
            |key: &str, to| Request::Payout { account, key: key.into(), method, amount, to, memo: None };
        let opening = Total(8 * amount.0);
        stage.bank(node, opening + amount);
        stage.ask_once(node, credit("opening", opening)).await?.ok()?;

        let requests = vec![
            credit("cash", amount),
            payout("wallet", Some(stage.plan().wallet(node))),
            payout("bank", None),
        ];
        let mut business =
            Self { payer, payee, amount, opening, requests, answers: Vec::new(), revoked: None };
        let order = business.order(stage, "rent", (payer, payee));
        let minimum = Minimum::Amount(Total::whole(1_000_000_000));
        let greedy = Order { key: "greedy".into(), minimum, ..order.clone() };
        business.requests.extend([greedy, order].map(|order| Request::Pay { order, wait: SECOND }));

        let order = business.order(stage, account.as_str(), ((to, customer()), payer));
        let Ok(Reply::Payment(sale)) = stage.ask_once(to, Request::Pay { order, wait: SECOND }).await? else {
            return Some(business);
        };
        if let (PaymentState::Complete, Some(id)) = (sale.state, sale.id) {
            let way =
                WayBack { to: Some(stage.address(payee)), minimum: stage.minimum(node, to, sale.delivered) };
            business.opening += stage.arrived(payer, sale.id).await.ok()?;
            business.requests.push(Business::Refund { account, id, way, wait: SECOND }.into());
        }
        matches!(sale.state, PaymentState::Complete | PaymentState::Failed).then_some(business)
    }

    fn order(&self, stage: &Stage, key: &str, (from, to): (Who, Who)) -> Order {
        let amount = stage.worth(self.amount, self.payer.0, from.0);
        let order = Order::new(from.1, key, stage.plan().home(from.0).name, stage.address(to), amount);
        let minimum = stage.minimum(from.0, to.0, amount).unwrap_or(order.minimum);
        Order { mode: stage.one_of(&[Mode::Auto, Mode::Whole]), minimum, timeout_s: 3, ..order }
    }

    /// While the store is slow or down.
    pub async fn transact(&mut self, stage: &Stage) {
        let node = self.payer.0;
        for request in std::mem::take(&mut self.requests) {
            if let Ok(answer) = stage.ask_once(node, request.clone()).await.transpose() {
                self.requests.push(request);
                self.answers.push(answer);
            }
        }
    }

    pub async fn replace_token(&mut self, stage: &Stage) {
        let (node, account) = self.payer;
        if self.revoked.is_none() {
            let (old, token_sha256) = (stage.terms(self.payer), TokenHash(stage.bytes()));
            let new = tallow_engine::Account { token_sha256, ..old.clone() };
            let answer = stage.ask_once(node, Request::Change(Change::Account(account, Some(new)))).await;
            self.revoked = matches!(answer, Some(Ok(_))).then_some(old.token_sha256);
        }
    }

    /// What succeeded or got no answer.
    fn to_repeat(&self) -> impl Iterator<Item = (&Request, &Option<Reply>)> {
        self.requests.iter().zip(&self.answers).filter(|(_, answer)| match answer {
            Some(Reply::Payment(payment)) => payment.state != PaymentState::Failed,
            Some(Reply::Payout(view)) => !matches!(view.payout.state, PayoutState::Returned(_)),
            _ => true,
        })
    }

    pub async fn repeat(&self, stage: &Stage) -> Result<()> {
        let (node, account) = self.payer;
        if let Some(token) = self.revoked {
            let answer =
                stage.ask(node, Request::Account(account).provided(Proviso::Token(account, token))).await;
            ensure!(matches!(answer, Err(Refusal::Unauthorized)), "a replaced token got {answer:?}");
            stage.count("revocations that outlasted a restore");
        }
        for (request, _) in self.to_repeat() {
            _ = stage.ask(node, request.clone()).await;
        }
        Ok(())
    }

    /// Once the restore is finished, it asks for everything a third time.
    pub async fn check(&self, stage: &Stage) -> Result<()> {
        let (mut credited, mut debited, mut arrived) = (self.opening, Total::ZERO, Total::ZERO);
        let mut is_at_rest = true;
        for (request, first) in self.to_repeat() {
            match (stage.must(self.payer.0, request.clone()).await?, request) {
                (Reply::Payment(again), _) => {
                    let again = self.compare(stage, first, *again).await?;
                    // A refund that fell short has made other tries.
                    is_at_rest &= again.state == PaymentState::Complete
                        && (matches!(request, Request::Pay { .. }) || again.order.key.ends_with(":1"));
                    debited += again.sent;
                    arrived += stage.arrived(self.payee, again.id).await?;
                }
                (_, Request::Credit { amount, .. }) => credited += *amount,
                (Reply::Payout(_), _) => {}
                (other, _) => bail!("{request:?} was answered with {other:?}"),
            }
        }
        for answer in self.answers.iter().flatten() {
            if let Reply::Payment(first) = answer
                && first.state == PaymentState::Failed
            {
                ensure!(stage.arrived(self.payee, first.id).await? == Total::ZERO, "{first:?} has arrived");
            }
        }
        if is_at_rest {
            stage
                .eventually(async |stage| self.check_balances(stage, credited - debited, arrived).await)
                .await?;
            stage.count("whole windows repeated");
        }
        Ok(())
    }

    async fn compare(&self, stage: &Stage, first: &Option<Reply>, again: Payment) -> Result<Payment> {
        let Some(Reply::Payment(first)) = first else { return Ok(again) };
        if first.state != PaymentState::Complete {
            return Ok(again);
        }
        let again = stage.await_end(self.payer.0, again).await?;
        let figures = |it: &Payment| (it.state, it.id, it.sent);
        ensure!(figures(&again) == figures(first), "{first:?} was repeated as {again:?}");
        Ok(again)
    }

    /// A payout may come back at any time.
    async fn check_balances(&self, stage: &Stage, mut left: Total, arrived: Total) -> Result<()> {
        for (request, _) in self.to_repeat().filter(|(request, _)| matches!(request, Request::Payout { .. }))
        {
            if let Reply::Payout(view) = stage.must(self.payer.0, request.clone()).await?
                && !matches!(view.payout.state, PayoutState::Returned(_))
            {
                left -= view.payout.amount;
            }
        }
        let has = (stage.balance(self.payer).await?.balance, stage.balance(self.payee).await?.balance);
        ensure!(
            has == (left, arrived),
            "{:?} and its payee have {has:?}, not {left} and {arrived}",
            self.payer
        );
        Ok(())
    }
}

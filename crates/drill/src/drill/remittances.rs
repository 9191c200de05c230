//! Each node's customer as a remittance firm: it checks payees, pays firm quotes, and pays out what it receives.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use tallow_engine::business::{Budget, Id};
use tallow_lab::firm::{CLERK, QUOTE_S, budget, holder, reference};
use tallow_lab::plan::{Plan, customer};
use tallow_lab::traffic::Payment;
use tallow_money::Total;
use tallow_server::api::{
    AccountHolder, CheckedQuote, Client, ClientError, Destination, NewBudget, NewFirmQuote, PaidOut,
    PayingOut, PayoutStep, ReviewPage, Taking,
};

use super::closing::on_each;
use super::pipe::Pipe;
use crate::mesh::Mesh;

fn path(rest: &str) -> String {
    format!("/v1/accounts/{}/{rest}", customer())
}

/// A node that has just started on a full machine may be slow to answer, or have yet to hear from its hub.
pub async fn open_firms(mesh: &Mesh) -> anyhow::Result<()> {
    let open = async |node| tokio::try_join!(set_budget(mesh, node), set_paying_out(mesh, node, true));
    let (_, errors) = on_each(mesh.nodes().collect(), open).await;
    errors.into_values().next().map_or(Ok(()), Err)
}

pub async fn set_budget(mesh: &Mesh, node: usize) -> anyhow::Result<()> {
    let budget = NewBudget { amount: budget(&mesh.plan, node), cover_ppm: None, margin_ppm: None };
    let path = format!("/v1/budgets/{}", mesh.plan.home(node).name);
    mesh.ask(node, |api| api.put::<Budget>(&path, &budget))
        .await
        .with_context(|| format!("node{node} has no budget"))?;
    Ok(())
}

pub async fn set_paying_out(mesh: &Mesh, node: usize, pays_out: bool) -> anyhow::Result<()> {
    mesh.ask(node, |api| async {
        api.put::<()>(&path("holder"), &AccountHolder { holder: Some(holder(node)) }).await?;
        api.put(&path("paying-out"), &PayingOut { pays_out }).await
    })
    .await
}

pub fn payout_steps(id: Id) -> [PayoutStep; 2] {
    let (take, paid_out) = (Taking { key: CLERK.into(), amount: None }, PaidOut { reference: reference(id) });
    [
        PayoutStep { id, take: Some(take), paid_out: None },
        PayoutStep { id, take: None, paid_out: Some(paid_out) },
    ]
}

/// The batches that a firm keeps open at its node.
pub struct Firm {
    pub api: Client,
    quotes: Pipe<NewFirmQuote>,
    pub steps: Pipe<PayoutStep>,
}

impl Firm {
    pub fn new(api: &Client) -> Self {
        let quotes = Pipe::new(api.clone(), path("batches/quotes"));
        Self { quotes, steps: Pipe::new(api.clone(), path("batches/remittances")), api: api.clone() }
    }

    pub async fn quote(&self, plan: &Plan, payment: &Payment) -> Result<CheckedQuote, ClientError> {
        let new = NewFirmQuote {
            key: payment.key(),
            from: None,
            to: Destination::Address(plan.address(payment.receiver)),
            amount: Some(payment.amount().total()),
            deliver: None,
            expires_in_s: Some(QUOTE_S),
            unfunded: false,
            payee: Some(payment.payee()),
        };
        Ok(*self.quotes.ask(new).await?.quote.expect("a line that is not refused has its quote"))
    }

    pub async fn hand_over(&self, id: Id) -> Result<(), ClientError> {
        for step in payout_steps(id) {
            self.steps.ask(step).await?;
        }
        Ok(())
    }

    /// Says whether anything was waiting.
    async fn hand_over_all(&self) -> Result<bool, ClientError> {
        let ReviewPage { reviews, .. } = self.api.get(&path("remittances?limit=1000")).await?;
        try_join_all(reviews.iter().map(|it| self.hand_over(it.id))).await?;
        Ok(!reviews.is_empty())
    }
}

pub async fn are_settled(mesh: &Mesh, node: usize, quotes_end: Duration) -> anyhow::Result<()> {
    let were_waiting = mesh.ask(node, |api| async { Firm::new(api).hand_over_all().await }).await?;
    ensure!(!were_waiting, "remittances still wait to be paid out");
    let reserved = mesh.balance(node).await?.map_or(Total::ZERO, |it| it.reserved);
    let quotes_are_over = mesh.clock.now() > quotes_end;
    ensure!(reserved == Total::ZERO || quotes_are_over, "the quotes of payments that failed are still open");
    // A cover lasts until its sender has heard of the payout. After a fault, one may stay for a return.
    let budgets: Vec<Budget> = mesh.ask(node, |api| api.get("/v1/budgets")).await?;
    let has_heard = budgets.iter().all(|it| it.reserved == Total::ZERO);
    ensure!(
        has_heard || !mesh.plan.scenario.events.is_empty(),
        "it has not heard of every remittance's payout"
    );
    Ok(())
}

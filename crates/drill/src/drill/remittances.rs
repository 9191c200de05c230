//! Each node's customer as a remittance firm: it checks payees, pays firm quotes, and pays out what it receives.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::{TryStreamExt, stream};
use tallow_engine::business::{Budget, FirmQuote, Id, PayeeDetails, Review};
use tallow_engine::{Minimum, Mode, Order};
use tallow_lab::plan::{Plan, customer};
use tallow_lab::traffic::Payment;
use tallow_money::Total;
use tallow_server::api::{
    AccountHolder, CheckedQuote, Client, ClientError, Destination, NewBudget, NewFirmQuote, PaidOut,
    PayingOut, ReviewPage, Taking,
};
use tokio::time::sleep;

use crate::mesh::Mesh;

const HOLDER: &str = "Bruno Otieno";
/// The budget is this part of the customer's float.
const BUDGET_PART: u128 = 10;
const QUOTE_S: u32 = 20;
/// Between a backend's looks at its list.
const POLL: Duration = Duration::from_millis(250);
const AT_ONCE: usize = 32;

fn path(rest: &str) -> String {
    format!("/v1/accounts/{}/{rest}", customer())
}

fn payee() -> PayeeDetails {
    PayeeDetails { name: HOLDER.into(), account: String::new() }
}

pub async fn set_budget(mesh: &Mesh, node: usize) -> anyhow::Result<()> {
    let budget =
        NewBudget { amount: Total(mesh.plan.float(node).0 / BUDGET_PART), cover_ppm: None, margin_ppm: None };
    let path = format!("/v1/budgets/{}", mesh.plan.home(node).name);
    mesh.ask(node, |api| api.put::<Budget>(&path, &budget))
        .await
        .with_context(|| format!("node{node} has no budget"))?;
    Ok(())
}

pub async fn set_paying_out(mesh: &Mesh, node: usize, pays_out: bool) -> anyhow::Result<()> {
    mesh.ask(node, |api| async {
        api.put::<()>(&path("holder"), &AccountHolder { holder: Some(HOLDER.into()) }).await?;
        api.put(&path("paying-out"), &PayingOut { pays_out }).await
    })
    .await
}

pub async fn quote(api: &Client, plan: &Plan, payment: &Payment) -> Result<CheckedQuote, ClientError> {
    let new = NewFirmQuote {
        key: payment.key(),
        from: None,
        to: Destination::Address(plan.address(payment.receiver)),
        amount: Some(payment.amount().total()),
        deliver: None,
        expires_in_s: Some(QUOTE_S),
        unfunded: false,
        payee: Some(payee()),
    };
    api.post(&path("quotes"), &new).await
}

pub fn order(plan: &Plan, payment: &Payment, quote: &FirmQuote) -> Order {
    let (minimum, quote) = (Minimum::Exact(quote.delivered), Some(quote.id.clone().into()));
    Order { mode: Mode::Atomic, minimum, quote, payee: Some(payee().into()), ..payment.order(plan) }
}

pub async fn hand_over(api: &Client, id: Id) -> Result<(), ClientError> {
    let taking = Taking { key: "lab".into(), amount: None };
    api.post::<Review>(&path(&format!("remittances/{id}/take")), &taking).await?;
    let paid_out = PaidOut { reference: format!("MP-{:.8}", id.to_string()) };
    api.post::<Review>(&path(&format!("remittances/{id}/paid-out")), &paid_out).await.map(drop)
}

/// Says whether anything was waiting.
pub async fn hand_over_all(api: &Client) -> Result<bool, ClientError> {
    let ReviewPage { reviews, .. } = api.get(&path("remittances?limit=1000")).await?;
    stream::iter(reviews.iter().map(Ok)).try_for_each_concurrent(AT_ONCE, |it| hand_over(api, it.id)).await?;
    Ok(!reviews.is_empty())
}

pub async fn run_backend(mesh: Arc<Mesh>, node: usize, api: Client) {
    sleep(POLL.mul_f64(node as f64 / mesh.plan.nodes.len() as f64)).await;
    loop {
        // What a failure leaves is still listed next time.
        _ = tokio::join!(hand_over_all(&api), sleep(POLL));
    }
}

pub async fn are_settled(mesh: &Mesh, node: usize) -> anyhow::Result<()> {
    ensure!(!mesh.ask(node, hand_over_all).await?, "remittances still wait to be paid out");
    let reserved = mesh.balance(node).await?.map_or(Total::ZERO, |it| it.reserved);
    let quotes_are_over = mesh.clock.now() > mesh.plan.end() + Duration::from_secs(QUOTE_S.into());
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

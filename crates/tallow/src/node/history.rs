//! An account's payments, receipts, credits and payouts.

use std::collections::HashSet;

use anyhow::ensure;
use clap::Args;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tallow_engine::{Activity, Credit, Order, Payment, Payout, PayoutState, Receipt};
use tallow_money::Total;
use tallow_server::api::HistoryPage;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::pay;
use super::remote::{Node, explain};
use crate::output::{row, timestamp};

pub const HEADER: [&str; 10] =
    ["time", "kind", "state", "amount", "method", "to", "delivered", "in", "key", "memo"];
const MAX_PAGE: usize = 10_000;
const PAGES_AHEAD: usize = 6;

#[derive(Args)]
pub struct Payments {
    /// How many to show: pending payments, and then the rest, newest first
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

#[derive(Args)]
pub struct OnePayment {
    key: String,
    /// Stop it, if its receiver will not say what arrived. What is in doubt stays reserved until the receiver does
    #[arg(long)]
    abandon: bool,
    /// Give the account back what is in doubt, at the operator's cost
    #[arg(long, requires = "abandon")]
    write_off: bool,
    /// Charge the account for what is in doubt, since it is known to have arrived
    #[arg(long, requires = "abandon", conflicts_with = "write_off")]
    charge: bool,
}

impl Payments {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let mut pending = node.client.pending(node.account, self.limit).await.map_err(explain)?;
        let (mut listing, wanted) = (node.format.listing(HEADER), self.limit - pending.len());
        let print = move |pages: Pages<Vec<Activity>>| {
            let mut pages = pages.peekable();
            // A payment may have ended between the two requests. It is shown once.
            let first = pages.peek().into_iter().flatten().flatten();
            let ended: HashSet<_> = first.filter_map(payment_key).collect();
            pending.retain(|payment| !ended.contains(&payment.order.key));
            let shown: HashSet<_> = pending.iter().map(|payment| payment.order.key.clone()).collect();
            let mut left = self.limit - pending.len();
            for entry in pending.into_iter().rev().map(|payment| Activity::Sent(payment.into())) {
                listing.add(&entry, || [cells(&entry)])?;
            }
            while left > 0
                && listing.has_reader()
                && let Some(page) = pages.next()
            {
                let is_new = |entry: &&Activity| payment_key(entry).is_none_or(|key| !shown.contains(key));
                for entry in page?.iter().filter(is_new).take(left) {
                    listing.add(entry, || [cells(entry)])?;
                    left -= 1;
                }
            }
            listing.finish([])
        };
        read(node, wanted, Ok, print).await
    }
}

fn payment_key(entry: &Activity) -> Option<&String> {
    if let Activity::Sent(payment) = entry { Some(&payment.order.key) } else { None }
}

impl OnePayment {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let payment = if self.abandon {
            let key = utf8_percent_encode(&self.key, NON_ALPHANUMERIC);
            let doubt = if self.write_off {
                "write_off"
            } else if self.charge {
                "charge"
            } else {
                "reserve"
            };
            node.client.post(&node.account_path(&format!("/payments/{key}/abandon?doubt={doubt}")), &()).await
        } else {
            node.client.payment(node.account, &self.key).await
        };
        pay::report(node, &payment.map_err(explain)?)
    }
}

pub type Pages<T> = Box<dyn Iterator<Item = anyhow::Result<T>>>;

/// Gives `take` the history, newest first, for as long as it asks. Each page goes through `convert` on the way.
///
/// Both run on threads of their own, so that several pages are under way at once, and a slow reader times none out.
pub async fn read<T: Send + 'static>(
    node: &Node,
    page_size: usize,
    convert: fn(Vec<Activity>) -> anyhow::Result<T>,
    take: impl FnOnce(Pages<T>) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let (queue, mut queued) = mpsc::channel::<JoinHandle<anyhow::Result<T>>>(PAGES_AHEAD);
    let runtime = Handle::current();
    let next = move || Some(runtime.block_on(queued.blocking_recv()?).map_err(Into::into).flatten());
    let taking = spawn_blocking(move || take(Box::new(std::iter::from_fn(next))));
    let mut query = Some(format!("?limit={}", page_size.clamp(1, MAX_PAGE)));
    while let Some(asked) = query.take()
        && let Ok(place) = queue.reserve().await
    {
        let page = node.client.get_page(&node.account_path(&format!("/history{asked}"))).await;
        let body = page.map_err(explain).map(|(next, body)| {
            query = next;
            body
        });
        let is_linked = query.is_some();
        place.send(tokio::spawn(async move {
            let body = body?.await.map_err(|error| explain(error.into()))?;
            let read = move || {
                let HistoryPage { entries, next } = serde_json::from_slice(&body)?;
                ensure!(
                    next.is_some() == is_linked,
                    "a page has no Link header: upgrade the node, or have its proxy pass that on"
                );
                convert(entries)
            };
            spawn_blocking(read).await?
        }));
    }
    drop(queue);
    taking.await?
}

/// One row under [`HEADER`]. `amount` is what left or entered the account.
pub fn cells(activity: &Activity) -> [String; 10] {
    match activity {
        Activity::Sent(payment) => payment_cells(payment),
        Activity::Received(Receipt { at, closed, delivered, method, memo, id, .. }) => {
            let state = if *closed { "complete" } else { "open" };
            row![
                timestamp(*at),
                "received",
                state,
                delivered,
                method,
                "",
                "",
                "",
                id.map(String::from).unwrap_or_default(),
                memo
            ]
        }
        Activity::Credit(Credit { at, amount, method, key, .. }) => {
            row![timestamp(*at), "deposit", "complete", amount, method, "", "", "", key, ""]
        }
        Activity::Reversal(Credit { at, amount, method, key, .. }) => {
            row![timestamp(*at), "reversal", "complete", amount, method, "", "", "", key, ""]
        }
        Activity::Fee(Credit { at, amount, method, key, .. }) => {
            row![timestamp(*at), "fee", "complete", amount, method, "", "", "", key, ""]
        }
        // The money is in its receipt's row, so a sum of the amounts counts it once.
        Activity::Invoice(it) => {
            let (state, method) = (format!("{:?}", it.state).to_lowercase(), it.address.method);
            row![
                timestamp(it.at),
                "invoice",
                state,
                Total::ZERO,
                method,
                "",
                it.amount.unwrap_or(it.received),
                method,
                it.id,
                it.reference
            ]
        }
        Activity::Action(it) => row![timestamp(it.at), "action", "", "", "", "", "", "", "", it.request],
        Activity::Payout(payout) => payout_cells(payout),
    }
}

fn payment_cells(payment: &Payment) -> [String; 10] {
    let Payment { order: Order { from, to, key, memo, .. }, at, state, sent, delivered, .. } = payment;
    let state = format!("{state:?}").to_lowercase();
    row![timestamp(*at), "sent", state, sent, from, to, delivered, payment.delivered_in(), key, memo]
}

fn payout_cells(Payout { at, state, amount, method, to, key, .. }: &Payout) -> [String; 10] {
    let (state, cause) = match state {
        PayoutState::Pending => ("pending", ""),
        PayoutState::Paid => ("complete", ""),
        PayoutState::Returned(cause) => ("returned", cause.as_str()),
    };
    let to = to.map_or_else(|| "outside the hub".into(), |to| to.to_string());
    row![timestamp(*at), "payout", state, amount, method, to, "", "", key, cause]
}

//! An account's payments, receipts, credits and payouts.

use std::collections::HashSet;

use anyhow::{Context, ensure};
use clap::Args;
use tallow_engine::statement::{Kind, State};
use tallow_engine::{Activity, Order, Payment, PaymentState, WaitingPayment};
use tallow_money::Total;
use tallow_server::api::{HistoryPage, key_query};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::batch::{current_key, is_cancelled, is_left_to_retry};
use super::filter::Filter;
use super::remote::{Node, explain};
use super::sent;
use crate::exit::Exit;
use crate::output::{or_dash, print, printable, remark, row, timestamp, word};
use crate::sum::typed;

pub const HEADER: [&str; 11] =
    ["time", "kind", "state", "amount", "method", "to", "delivered", "in", "key", "memo", "tried"];
const MAX_PAGE: usize = 10_000;
const PAGES_AHEAD: usize = 6;
const STOPPED: &str = "Stopped: nothing arrived, and nothing was charged";
/// The node advises a new key, after which a retry of the file would pay it again.
const IF_A_ROW: &str = "If it is a row of a file, run that with --retry-failed instead, or --cancel the row before you pay it another way.";
const TAKEN_BACK: &str =
    "Taken back: nothing was sent. If it is a row of a file, --retry-failed asks for approval anew";
const UNMARKED: &str = "the payee gets nothing of this payment, but the node has not recorded the cancel. If it is a row of a file, --retry-failed would pay it, so run this again";

#[derive(Args)]
pub struct Payments {
    /// How many to show: pending payments, and then the rest, newest first
    #[arg(long, default_value_t = 20)]
    limit: usize,
    #[command(flatten)]
    filter: Filter,
}

#[derive(Args)]
pub struct OnePayment {
    key: String,
    /// Let its return bring as little as this, at the account's cost
    #[arg(long, value_name = "AMOUNT", value_parser = typed::<Total>, conflicts_with_all = ["cancel", "abandon", "refresh"])]
    accept: Option<Total>,
    /// Stop it, if nothing has arrived, or if it names a payee and its receiver has not taken it
    #[arg(long, conflicts_with = "abandon")]
    cancel: bool,
    /// Have the operator's budget bear the cost of the return, and not the account
    #[arg(long, requires = "cancel")]
    cover: bool,
    /// Ask the receiver what became of it, if it names a payee
    #[arg(long, conflicts_with_all = ["abandon", "cancel"])]
    refresh: bool,
    /// Print only the receiver's signed status, for `tallow verify`
    #[arg(long, conflicts_with_all = ["abandon", "cancel"])]
    receipt: bool,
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
        if self.filter.query().is_empty() {
            for WaitingPayment { approval, order, .. } in
                node.client.waiting(node.account, self.limit).await.map_err(explain)?
            {
                let Order { key, amount, from, to, .. } = order;
                remark(printable(&format!(
                    "Waits as approval {approval}: {amount} {from} to {to} (key {key})"
                )));
            }
        }
        let (mut pending, query) = (self.filter.pending(node, self.limit).await?, self.filter.query());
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
        read(node, wanted, &query, Ok, print).await
    }
}

fn payment_key(entry: &Activity) -> Option<&String> {
    if let Activity::Sent(payment) = entry { Some(&payment.order.key) } else { None }
}

impl OnePayment {
    pub async fn run(mut self, node: &Node) -> anyhow::Result<()> {
        self.key = current_key(node, &self.key).await.map_err(explain)?;
        let key = key_query(&self.key);
        if self.cancel {
            let cover = if self.cover { "&cover=true" } else { "" };
            let payment =
                node.client.post(&node.account_path(&format!("/payments/cancel?{key}{cover}")), &()).await;
            return match payment {
                Err(error) if error.is_rejected() => node.say(TAKEN_BACK.into()),
                payment => report_cancelling(node, &payment.map_err(explain)?),
            };
        }
        let payment = if let Some(minimum) = self.accept {
            node.client
                .post(&node.account_path(&format!("/payments/accept?{key}&minimum={minimum}")), &())
                .await
        } else if self.abandon {
            let doubt = if self.write_off {
                "write_off"
            } else if self.charge {
                "charge"
            } else {
                "reserve"
            };
            node.client.post(&node.account_path(&format!("/payments/abandon?{key}&doubt={doubt}")), &()).await
        } else if self.refresh {
            node.client.post(&node.account_path(&format!("/payments/refresh?{key}")), &()).await
        } else {
            node.client.payment(node.account, &self.key).await
        };
        let payment = payment.map_err(explain)?;
        if self.receipt {
            let status = payment.status.context("the receiver has signed no status for this payment")?;
            return print(serde_json::to_string_pretty(&status.receipt)?);
        }
        sent::report_in_full(node, &payment, is_left_to_retry(&payment).then_some(IF_A_ROW)).await
    }
}

fn report_cancelling(node: &Node, payment: &Payment) -> anyhow::Result<()> {
    let is_unpaid =
        payment.state == PaymentState::Failed && !(payment.is_superseded() || payment.is_paid_otherwise());
    match payment {
        _ if payment.is_taken_back() => node.format.show(payment, |_| TAKEN_BACK),
        _ if (is_unpaid || payment.goes_back()) && !is_cancelled(payment) => {
            Err(Exit::Unknown.because(UNMARKED))
        }
        _ if is_unpaid => node.format.show(payment, |_| STOPPED),
        _ if payment.goes_back() => sent::describe(node, payment, String::new()),
        _ if payment.may_await_payee() => {
            sent::describe(node, payment, String::new())?;
            Err(Exit::Unknown.because("the receiver has not said that it is cancelled: run this again"))
        }
        _ => {
            sent::report(node, payment)?;
            Err(Exit::Refused.because("it was too late to cancel: ask the receiver for a refund"))
        }
    }
}

pub type Pages<T> = Box<dyn Iterator<Item = anyhow::Result<T>>>;

/// Gives `take` the history, newest first, for as long as it asks. Each page goes through `convert` on the way.
///
/// Both run on threads of their own, so that several pages are under way at once, and a slow reader times none out.
pub async fn read<T: Send + 'static>(
    node: &Node,
    page_size: usize,
    filters: &str,
    convert: fn(Vec<Activity>) -> anyhow::Result<T>,
    take: impl FnOnce(Pages<T>) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let (queue, mut queued) = mpsc::channel::<JoinHandle<anyhow::Result<T>>>(PAGES_AHEAD);
    let runtime = Handle::current();
    let next = move || Some(runtime.block_on(queued.blocking_recv()?).map_err(Into::into).flatten());
    let taking = spawn_blocking(move || take(Box::new(std::iter::from_fn(next))));
    let mut query = Some(format!("?limit={}{filters}", page_size.clamp(1, MAX_PAGE)));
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

/// One row under [`HEADER`]. `amount` is what left or entered the account, and `tried` what a payment was for.
pub fn cells(activity: &Activity) -> [String; 11] {
    let (mut to, mut delivered, mut asset, mut tried) = <(String, String, String, String)>::default();
    let (amount, method) = match activity {
        Activity::Sent(payment) => {
            (to, asset) = (activity.counterparty(), payment.delivered_in());
            (delivered, tried) = (payment.delivered.to_string(), payment.order.amount.to_string());
            (payment.sent, payment.order.from)
        }
        Activity::Received(receipt) => {
            tried = receipt.intended.map(|it| it.to_string()).unwrap_or_default();
            (receipt.delivered, receipt.method)
        }
        Activity::Credit(it) | Activity::Reversal(it) | Activity::Fee(it) | Activity::Return(it) => {
            (it.amount, it.method)
        }
        // The money is in its receipt's row, so a sum of the amounts counts it once.
        Activity::Invoice(invoice) => {
            (delivered, asset) =
                (invoice.amount.unwrap_or(invoice.received).to_string(), invoice.address.method.to_string());
            (Total::ZERO, invoice.address.method)
        }
        Activity::Review(review) => {
            (delivered, asset) = (review.amount.to_string(), review.method.to_string());
            tried = review.intended.map(|it| it.to_string()).unwrap_or_default();
            (Total::ZERO, review.method)
        }
        Activity::Trade(_) | Activity::Hedge(_) => return Default::default(),
        Activity::Payout(payout) => {
            to = payout.to.map_or_else(|| "outside the hub".into(), |to| to.to_string());
            tried = payout.amount.to_string();
            (if activity.state() == State::Returned { Total::ZERO } else { payout.amount }, payout.method)
        }
        Activity::Action(_) | Activity::Packets(..) | Activity::Oversight(_) => return Default::default(),
    };
    let (kind, state) = match (activity.kind(), activity.state()) {
        (Kind::Credit, state) => ("deposit".into(), word(state)),
        _ if let Activity::Invoice(invoice) = activity => ("invoice".into(), word(invoice.state)),
        (kind, state) => (word(kind), word(state)),
    };
    let (at, key, memo) =
        (or_dash(activity.at().map(timestamp)), activity.reference(), activity.description());
    row![at, kind, state, amount, method, to, delivered, asset, key, memo, tried]
}

//! An account's payments, receipts, credits and payouts.

use clap::Args;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tallow_engine::{Activity, Credit, Order, Payment, Payout, PayoutState, Receipt};
use tallow_server::api::HistoryPage;

use super::pay;
use super::remote::{Node, explain};
use crate::output::{row, table, timestamp};

pub const HEADER: [&str; 10] =
    ["time", "kind", "state", "amount", "method", "to", "delivered", "in", "key", "memo"];
const LARGEST_PAGE: usize = 1000;

#[derive(Args)]
pub struct Payments {
    /// How many to show, newest first
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

#[derive(Args)]
pub struct OnePayment {
    key: String,
    /// End it, if it is pending because its receiver will not say what arrived
    #[arg(long)]
    abandon: bool,
}

impl Payments {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let mut entries = Vec::new();
        read(node, self.limit, |page| {
            entries.extend(page);
            Ok(())
        })
        .await?;
        node.format.show(&entries, |entries| table(HEADER, entries.iter().map(cells)))
    }
}

impl OnePayment {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let payment = if self.abandon {
            let key = utf8_percent_encode(&self.key, NON_ALPHANUMERIC);
            node.client.post(&node.account_path(&format!("/payments/{key}/abandon")), &()).await
        } else {
            node.client.payment(node.account, &self.key).await
        };
        pay::report(node, &payment.map_err(explain)?)
    }
}

/// Hands over the newest `wanted` entries, a page at a time.
pub async fn read(
    node: &Node,
    mut wanted: usize,
    mut take: impl FnMut(Vec<Activity>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut before = Some(String::new());
    while let Some(cursor) = before.filter(|_| wanted > 0) {
        let path = node.account_path(&format!("/history?limit={}{cursor}", wanted.min(LARGEST_PAGE)));
        let HistoryPage { entries, next } = node.get(&path).await?;
        wanted = wanted.saturating_sub(entries.len());
        before = next.map(|next| format!("&before={next}"));
        take(entries)?;
    }
    Ok(())
}

/// One row under [`HEADER`]. `amount` is what left or entered the account.
pub fn cells(activity: &Activity) -> [String; 10] {
    match activity {
        Activity::Sent(payment) => payment_cells(payment),
        Activity::Received(Receipt { at, closed, delivered, method, memo, .. }) => {
            let state = if *closed { "complete" } else { "open" };
            row![timestamp(*at), "received", state, delivered, method, "", "", "", "", memo]
        }
        Activity::Credit(Credit { at, amount, method, key, .. }) => {
            row![timestamp(*at), "deposit", "complete", amount, method, "", "", "", key, ""]
        }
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

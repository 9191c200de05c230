//! What screened accounts have received, and the operator's decision on each.

use clap::Subcommand;
use tallow_engine::business::{Id, Review, ReviewState};
use tallow_engine::{Order, PaymentState};
use tallow_money::Total;
use tallow_server::api::{Return, ReviewPage};

use super::invoices::extent;
use super::remote::{Node, explain};
use super::way_back::{WayBack, count_all_tries};
use super::{payer, sent};
use crate::exit::Exit;
use crate::output::{columns, or_dash, printable, row, spinner, timestamp, word};

#[derive(Subcommand)]
pub enum ReviewAction {
    /// List what is held for any account, and returns that have not arrived, oldest first
    List,
    /// Show one, with its payer
    Show { id: Id },
    /// Let the account have it
    Release {
        id: Id,
        /// Refuse unless exactly this much is held. A payment that is still arriving grows
        #[arg(long)]
        amount: Option<Total>,
    },
    /// Send it back. If that fails, run it again
    Return {
        id: Id,
        #[command(flatten)]
        way: WayBack,
        /// Refuse unless exactly this much is held
        #[arg(long)]
        amount: Option<Total>,
    },
}

impl ReviewAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let path = |id, rest: &str| node.account_path(&format!("/reviews/{id}{rest}"));
        let review: Review = match self {
            Self::List => return list(node, "/v1/reviews").await,
            Self::Show { id } => node.get(&path(id, "")).await?,
            Self::Release { id, amount } => {
                let query = WayBack::default().query(amount);
                node.client.post(&path(id, &format!("/release{query}")), &()).await.map_err(explain)?
            }
            Self::Return { id, way, amount } => {
                let query = way.query(amount);
                let latest = send_back(node, &path(id, &format!("/return{query}"))).await;
                return count_all_tries(node, tallow_engine::own_account(), &returns_of(node, id), latest)
                    .await;
            }
        };
        node.format.show(&review, describe)
    }
}

/// How the keys of a review's returns begin, in the node's own account.
pub fn returns_of(node: &Node, id: Id) -> String {
    format!("return:{}:{id}", node.account)
}

async fn send_back(node: &Node, path: &str) -> anyhow::Result<()> {
    let waiting = spinner("Returning");
    let answer: Return = node.client.post(path, &()).await.map_err(explain)?;
    drop(waiting);
    node.format.show(&answer, |answer| describe(&answer.review))?;
    if answer.review.state != ReviewState::Returning {
        return Ok(());
    }
    let on_its_way = Exit::Unknown.because("it is still on its way: run this again");
    let written_off = Exit::Partial.because(
        "the rest was written off and may have arrived: it goes again only with --to another address",
    );
    let Some(last) = answer.payment else { return Err(on_its_way) };
    Err(match (last.state, sent::exit_for(&last)) {
        (PaymentState::Pending, _) => on_its_way,
        (PaymentState::Abandoned, _) if last.in_doubt > Total::ZERO => {
            let Order { key, account, .. } = last.order;
            let command = format!("tallow payment {key} --account {account} --abandon");
            Exit::Unknown
                .because(format!("it is in doubt: settle it with `{command}`, and --charge or --write-off"))
        }
        (PaymentState::Abandoned, _) if last.sent + last.written_off < last.order.amount => {
            Exit::Partial.because("it was abandoned before all of it had left: run this again to send that")
        }
        (PaymentState::Abandoned, _) | (_, None) => written_off,
        (_, Some(exit)) => {
            let cause = printable(&last.failure.map(|it| it.message).unwrap_or_default());
            exit.because(format!("{cause}: run this again, with --to if it must go elsewhere"))
        }
    })
}

pub async fn list(node: &Node, path: &str) -> anyhow::Result<()> {
    let mut listing = node
        .format
        .listing(["time", "id", "account", "state", "amount", "method", "payer", "memo", "whole", "payee"]);
    let mut after = Some(String::new());
    while let Some(cursor) = after.filter(|_| listing.has_reader()) {
        let ReviewPage { reviews, next } = node.get(&format!("{path}?limit=1000{cursor}")).await?;
        for it in &reviews {
            let cells = row![
                timestamp(it.at),
                it.id,
                it.account,
                state(it),
                it.amount,
                it.method,
                sender(it),
                it.memo,
                extent(it.short, it.is_arriving, it.intended),
                or_dash(it.payee.as_ref())
            ];
            listing.add(it, || [cells])?;
        }
        after = next.map(|next| format!("&after={next}"));
    }
    listing.finish([])
}

fn state(review: &Review) -> String {
    match review.payout.as_ref().filter(|payout| !payout.screened && review.state != ReviewState::Returning) {
        Some(payout) => payout.state.as_str().into(),
        None => word(review.state),
    }
}

pub fn describe(review: &Review) -> String {
    let taker = review.payout.as_ref().and_then(|it| Some(row!["Taken by", it.taken_by.as_ref()?]));
    let rows = [
        row![if review.payout.is_some() { "Remittance" } else { "Review" }, review.id],
        row!["State", state(review)],
        row!["Time", timestamp(review.at)],
        row!["Amount", format!("{} {}", review.amount, review.method)],
        row!["Whole", extent(review.short, review.is_arriving, review.intended)],
        row!["Payer", sender(review)],
        row!["Payee", or_dash(review.payee.as_ref())],
        row!["Return address", or_dash(review.return_address.as_ref())],
        row!["Memo", review.memo],
    ];
    columns(rows.into_iter().chain(taker))
}

fn sender(review: &Review) -> String {
    let at_hub = review.deposit.and_then(|deposit| deposit.from).map(|key| format!("hub account {key}"));
    or_dash(at_hub.or_else(|| review.payer.as_deref().map(payer::describe)))
}

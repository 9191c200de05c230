//! The operator's budgets for firm quotes and returns, and the returns that it waits for.

use clap::Subcommand;
use tallow_engine::business::Budget;
use tallow_money::Ppm;
use tallow_server::api::{NewBudget, PendingPage};

use super::remote::{Node, explain};
use crate::output::{row, table, timestamp};
use crate::percent::{as_percent, percent};
use crate::sum::{Currency, SumWords};

#[derive(Subcommand)]
pub enum BudgetAction {
    /// Show each budget, and what is left of it
    List,
    /// Set the most that you may lose, from your equity. With 0, nothing new is covered
    Set {
        #[command(flatten)]
        sum: SumWords,
        /// The share of each payment that is reserved [default: as it is, or else 3%]
        #[arg(long, value_name = "PERCENT", value_parser = percent)]
        cover: Option<Ppm>,
        /// How far a firm quote lies under the confirmed price [default: as it is, or else 0.5%]
        #[arg(long, value_name = "PERCENT", value_parser = percent)]
        margin: Option<Ppm>,
    },
    /// Forget what has been lost
    Renew {
        /// Such as USD or USD@newyork
        asset: Currency,
    },
}

impl BudgetAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let all: Vec<Budget> = node.get("/v1/budgets").await?;
        let shown = match self {
            Self::List => all,
            Self::Set { sum, cover, margin } => {
                let sum = sum.sum()?;
                let method = node.method(sum.currency).await?;
                let before = all.iter().find(|it| it.method == method).map(|it| it.terms);
                let new = NewBudget {
                    amount: sum.total,
                    cover_ppm: cover.or(before.map(|it| it.cover_ppm)),
                    margin_ppm: margin.or(before.map(|it| it.margin_ppm)),
                };
                vec![node.client.put(&format!("/v1/budgets/{method}"), &new).await.map_err(explain)?]
            }
            Self::Renew { asset } => {
                let path = format!("/v1/budgets/{}/renew", node.method(asset).await?);
                vec![node.client.post(&path, &()).await.map_err(explain)?]
            }
        };
        node.format.show(&shown, |budgets| {
            let cells = |&Budget { method, terms, lost, reserved, free }: &Budget| {
                row![
                    method,
                    terms.amount,
                    lost,
                    reserved,
                    free,
                    as_percent(terms.cover_ppm),
                    as_percent(terms.margin_ppm)
                ]
            };
            table(
                ["method", "budget", "lost", "reserved", "free", "cover", "margin"],
                budgets.iter().map(cells),
            )
        })
    }
}

pub async fn returns(node: &Node) -> anyhow::Result<()> {
    let mut listing = node.format.listing([
        "time",
        "account",
        "key",
        "to",
        "reached",
        "sent",
        "minimum",
        "came back",
        "method",
    ]);
    let mut after = Some(String::new());
    while let Some(cursor) = after.filter(|_| listing.has_reader()) {
        let PendingPage { payments, next } = node.get(&format!("/v1/returns?limit=1000{cursor}")).await?;
        for (it, back) in payments.iter().filter_map(|it| Some((it, it.returned.as_ref()?))) {
            let order = &it.order;
            let cells = row![
                timestamp(it.at),
                order.account,
                order.key,
                order.to,
                back.reached,
                it.sent,
                back.minimum,
                back.came_back,
                order.from
            ];
            listing.add(it, || [cells])?;
        }
        after = next.map(|next| format!("&after={next}"));
    }
    listing.finish([])
}

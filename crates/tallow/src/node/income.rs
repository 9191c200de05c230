//! Income for a period, and the node's statement at a hub.

use clap::Args;
use tallow_engine::business::{Earnings, Income, IncomeStatement};
use tallow_ledger::office::{Date, DayStatement};
use tallow_money::Name;
use tallow_server::api::{HubLine, HubStatement};

use super::period::Period;
use super::remote::Node;
use crate::output::{or_dash, row, table, timestamp};

const HEADER: [&str; 11] = [
    "method",
    "customer fees",
    "forwarding fees",
    "spread",
    "recovered",
    "losses",
    "net income",
    "bought",
    "sold",
    "underwriting",
    "surplus",
];

#[derive(Args)]
pub struct AtHub {
    /// The node's name for the hub, as in KES@nairobi
    hub: Name,
    /// Start after the line with this number
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    after: u64,
    /// Show only what the lines and the holds come to
    #[arg(long, conflicts_with = "after")]
    totals: bool,
    /// Fetch and check the signed statement of a day that the hub has closed, such as 2027-01-31
    #[arg(long, conflicts_with_all = ["after", "totals"])]
    day: Option<Date>,
}

pub async fn show(node: &Node, period: &Period) -> anyhow::Result<()> {
    let statement = node.get(&format!("/v1/income?{}", period.query())).await?;
    node.format.show(&statement, |IncomeStatement { since, until, methods }| {
        let cells = |&Income { method, earnings, net_income }: &Income| {
            let Earnings {
                customer_fees,
                forwarding_fees,
                spread,
                recovered,
                losses,
                bought,
                sold,
                underwriting,
                surplus,
            } = earnings;
            row![
                method,
                customer_fees,
                forwarding_fees,
                spread,
                recovered,
                losses,
                net_income,
                bought,
                sold,
                underwriting,
                surplus
            ]
        };
        format!(
            "From {} to {}\n\n{}",
            timestamp(*since),
            timestamp(*until),
            table(HEADER, methods.iter().map(cells))
        )
    })
}

impl AtHub {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        if let Some(day) = self.day {
            let page = async |page: u64| {
                node.get::<DayStatement>(&format!("/v1/hubs/{}/days/{day}?page={page}", self.hub)).await
            };
            let mut whole = page(0).await?;
            for number in 1..whole.pages() {
                whole.add_page(page(number).await?);
            }
            return node.format.day_statement(&whole);
        }
        let path = |after| format!("/v1/hubs/{}/statement?after={after}", self.hub);
        if self.totals {
            return node.format.hub_totals(node.get::<HubStatement>(&path(u64::MAX)).await?.totals);
        }
        let mut listing =
            node.format.listing(["line", "time", "amount", "asset", "counterparty", "memo", "reference"]);
        let (mut next, mut totals) = (Some(self.after), None);
        while let Some(after) = next.filter(|_| listing.has_reader()) {
            let page: HubStatement = node.get(&path(after)).await?;
            for line @ HubLine { number, at, asset, amount, counterparty, memo, reference } in &page.lines {
                let other = counterparty.map_or_else(|| "outside the hub".into(), |key| key.to_string());
                listing.add(line, || {
                    [row![
                        number,
                        timestamp(*at),
                        amount,
                        asset,
                        other,
                        or_dash(*memo),
                        or_dash(reference.as_ref())
                    ]]
                })?;
            }
            (next, totals) = (page.next, page.totals);
        }
        listing.finish([])?;
        node.format.hub_totals_after_lines(totals)
    }
}

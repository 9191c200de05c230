//! One account's statement, and the transactions of all accounts.

use clap::Args;
use tallow_server::api::{Statement, TransactionPage};
use tallow_server::statements::Transaction;

use super::period::Period;
use super::remote::Node;
use crate::output::{or_dash, print, row, timestamp, word};
use crate::sum::Currency;

pub const HEADER: [&str; 10] = [
    "time",
    "account",
    "method",
    "kind",
    "amount",
    "fee",
    "balance",
    "reference",
    "counterparty",
    "description",
];
const PAGE: usize = 10_000;

#[derive(Args)]
pub struct Balance {
    /// Which of the account's balances [default: that in its home method]
    #[arg(long, value_name = "ASSET")]
    pub asset: Option<Currency>,
    #[command(flatten)]
    pub period: Period,
}

impl Balance {
    pub async fn show(self, node: &Node) -> anyhow::Result<()> {
        let mut listing = node.format.listing(HEADER);
        let add = |lines: &[Transaction]| {
            lines.iter().try_for_each(|line| listing.add(line, || [cells(line)]))?;
            Ok(listing.has_reader())
        };
        let Statement { opening, closing, method, .. } = self.read(node, add).await?;
        listing.finish([])?;
        if node.format.json {
            return Ok(());
        }
        print(format!("\nOpening balance  {opening} {method}\nClosing balance  {closing} {method}"))
    }

    /// Gives `take` each page, newest first, until it says no more. Returns the last.
    pub async fn read(
        &self,
        node: &Node,
        mut take: impl FnMut(&[Transaction]) -> anyhow::Result<bool>,
    ) -> anyhow::Result<Statement> {
        let mut path = node.account_path(&format!("/statement?limit={PAGE}{}", self.period.query()));
        if let Some(asset) = self.asset {
            path += &format!("&method={}", asset.among(&node.account_methods().await?)?);
        }
        let mut page: Statement = node.get(&path).await?;
        while take(&page.lines)?
            && let Some(next) = &page.next
        {
            page = node.get(&format!("{path}&before={next}")).await?;
        }
        Ok(page)
    }
}

/// Gives `take` each page, oldest first.
pub async fn of_all_accounts(
    node: &Node,
    period: &Period,
    take: impl Fn(&[Transaction]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut after = Some(String::new());
    while let Some(cursor) = after {
        let TransactionPage { lines, next } =
            node.get(&format!("/v1/transactions?limit={PAGE}{}{cursor}", period.query())).await?;
        take(&lines)?;
        after = next.map(|next| format!("&after={next}"));
    }
    Ok(())
}

pub fn cells(line: &Transaction) -> [String; 10] {
    let Transaction { at, account, method, kind, reference, description, counterparty, amount, fee, balance } =
        line;
    let kind = word(kind);
    row![
        timestamp(*at),
        account,
        method,
        kind,
        amount,
        fee,
        or_dash(*balance),
        reference,
        counterparty,
        description
    ]
}

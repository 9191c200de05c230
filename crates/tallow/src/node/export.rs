//! The books as CSV, on standard output.

use std::future::ready;
use std::io::{self, Write};

use clap::{Args, ValueEnum};
use futures_util::TryStreamExt;
use tallow_engine::{AccountView, PeerView};
use tallow_server::statements::Transaction;

use super::filter::Filter;
use super::remote::Node;
use super::{accounts, desk, history, statement, views};
use crate::output::{row, spinner, unless_reader_left};
use crate::sum::Currency;

#[derive(Args)]
pub struct Export {
    book: Book,
    /// For a statement: which of the account's balances [default: that in its home method]
    #[arg(long, value_name = "ASSET")]
    asset: Option<Currency>,
    #[command(flatten)]
    filter: Filter,
}

#[derive(Clone, Copy, ValueEnum)]
enum Book {
    /// Each lane's counters, exposure and loss
    Lanes,
    /// Every customer's balances
    Accounts,
    /// One account's history, newest first
    History,
    /// What changed one account's balance, newest first, with the balance after each line
    Statement,
    /// The same for all accounts, oldest first
    Transactions,
    /// A maker's trades, oldest first
    Trades,
}

fn write<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> anyhow::Result<()> {
    Ok(io::stdout().write_all(&to_csv(rows)?)?)
}

fn to_csv<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> anyhow::Result<Vec<u8>> {
    let mut text = csv::Writer::from_writer(Vec::new());
    rows.into_iter().try_for_each(|row| text.write_record(row.map(inert)))?;
    Ok(text.into_inner()?)
}

/// Strangers write memos, and a spreadsheet runs a cell that looks like a formula. One set to split at semicolons
/// or tabs would start a cell after those too.
fn inert(cell: String) -> String {
    let is_plain = |byte| matches!(byte, b' '..=b'~') && byte != b';';
    if cell.bytes().take(1).all(|first| first.is_ascii_alphanumeric()) && cell.bytes().all(is_plain) {
        return cell;
    }
    // A spreadsheet must add up the amounts that are below zero too.
    if cell.parse::<tallow_money::Signed>().is_ok() {
        return cell;
    }
    let mut safe = String::with_capacity(cell.len());
    let mut at_start = true;
    for c in cell.chars() {
        if at_start && "=+-@".contains(c) {
            safe.push('\'');
        }
        at_start = ";\t\r\n".contains(c) || (at_start && (c == '"' || c.is_whitespace()));
        safe.push(if c.is_control() && !c.is_whitespace() { char::REPLACEMENT_CHARACTER } else { c });
    }
    safe
}

impl Export {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        anyhow::ensure!(!node.format.json, "an export is CSV: `peers`, `accounts` and `payments` print JSON");
        let Self { book, asset, filter } = self;
        let takes_options = match book {
            Book::Lanes | Book::Accounts => filter.query().is_empty() && asset.is_none(),
            Book::History => asset.is_none(),
            Book::Statement => !filter.searches(),
            Book::Transactions | Book::Trades => !filter.searches() && asset.is_none(),
        };
        anyhow::ensure!(
            takes_options,
            "only `history` can be searched, only `statement` takes an asset, and `lanes` and `accounts` have no period"
        );
        let lines = |lines: &[Transaction]| write(lines.iter().map(statement::cells));
        let header = || write([statement::HEADER.map(String::from)]);
        let written = match book {
            Book::Statement => {
                header()?;
                statement::Balance { asset, period: filter.period }
                    .read(node, |page| lines(page).map(|()| true))
                    .await
                    .map(drop)
            }
            Book::Transactions => {
                header()?;
                statement::of_all_accounts(node, &filter.period, lines).await
            }
            Book::Trades => {
                write([desk::TRADE_HEADER.map(String::from)])?;
                let print = |trades: &[_]| write(trades.iter().map(desk::trade_cells)).map(|()| true);
                desk::read_trades(node, 0, &filter.period.query(), print).await
            }
            Book::Lanes => lanes(node).await,
            Book::Accounts => balances(node).await,
            Book::History => activities(node, &filter).await,
        };
        written.or_else(unless_reader_left)
    }
}

async fn activities(node: &Node, filter: &Filter) -> anyhow::Result<()> {
    let [since, _] = filter.period.bounds();
    let query = filter.query() + if since.is_some() { "&only_new=true" } else { "" };
    write([history::HEADER.map(String::from)])?;
    let progress = spinner("Exporting");
    let print = move |pages: history::Pages<Vec<u8>>| {
        for text in pages {
            let text = text?;
            progress.suspend(|| io::stdout().write_all(&text))?;
        }
        Ok(())
    };
    history::read(node, usize::MAX, &query, |page| to_csv(page.iter().map(history::cells)), print).await
}

async fn lanes(node: &Node) -> anyhow::Result<()> {
    let peers: Vec<PeerView> = node.get("/v1/peers").await?;
    write([row![
        "peer",
        "method",
        "owed",
        "funded_out",
        "captured_out",
        "released_out",
        "earned",
        "funded_in",
        "captured_in",
        "released_in",
        "written_off",
        "bound",
        "exposure",
        "loss",
    ]])?;
    write(views::lanes(&peers).map(|(peer, lane)| {
        let (counters, out, inward) = (&lane.counters, &lane.counters.hold_out, &lane.counters.hold_in);
        row![
            peer,
            lane.method,
            counters.owed,
            out.funded,
            out.captured,
            out.released,
            counters.earned,
            inward.funded,
            inward.captured,
            inward.released,
            counters.written_off,
            lane.bound,
            lane.exposure,
            lane.loss,
        ]
    }))
}

async fn balances(node: &Node) -> anyhow::Result<()> {
    write([row!["account", "method", "balance", "overdrawn", "reserved", "closed", "held"]])?;
    accounts::pages(node).try_for_each(|page| ready(write_balances(&page))).await
}

fn write_balances(accounts: &[AccountView]) -> anyhow::Result<()> {
    write(accounts.iter().flat_map(|account| {
        account.balances.iter().map(|view| {
            row![
                account.name,
                view.method,
                view.balance,
                view.overdrawn,
                view.reserved,
                account.closed,
                view.held
            ]
        })
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_memo_becomes_a_formula() {
        for (memo, cell) in [
            ("=1+1", "'=1+1"),
            ("-12.50", "-12.50"),
            ("-1+1", "'-1+1"),
            (" \t@SUM(A1)", " \t'@SUM(A1)"),
            ("rent;-2+3", "rent;'-2+3"),
            ("\x1b[2J", "\u{fffd}[2J"),
            ("KES@nairobi, 2027-01-05", "KES@nairobi, 2027-01-05"),
        ] {
            assert_eq!(inert(memo.into()), cell);
        }
    }
}

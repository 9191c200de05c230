//! Pays every row of a file. The whole file is checked before any money moves.
//!
//! Rows are made from the file's text as they are sent, and printed in its order as they end.

mod outcome;
mod pace;
mod sender;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use anyhow::Context;
use clap::Args;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use indicatif::ProgressBar;
use tallow_engine::PaymentState;
use tallow_money::Total;
use tallow_wire::WallTime;
use tokio::sync::mpsc;

use self::outcome::{Outcome, Tally};
use self::pace::{Pace, REQUESTS_AT_ONCE};
use self::sender::Sender;
use super::pay::Terms;
use super::remote::Node;
use super::sheet::{self, Decimal, Row, Sheet};
use crate::output::row;

/// Rows that may wait to be printed, behind one that has not ended or for a slow reader.
const MAX_UNPRINTED: usize = 65_536;

#[derive(Args)]
pub struct FileOptions {
    /// The decimal mark in the file's amounts, where they leave it in doubt
    #[arg(long, requires = "file", conflicts_with = "to")]
    decimal: Option<Decimal>,
    /// Check the file and show what it would pay
    #[arg(long, requires = "file", conflicts_with = "to")]
    dry_run: bool,
}

pub async fn pay(
    node: &Node,
    file: &Path,
    options: &FileOptions,
    batch_key: Option<&str>,
    terms: &Terms,
) -> anyhow::Result<()> {
    let bytes = sheet::load(file).with_context(|| format!("cannot read {}", file.display()))?;
    let methods = node.account_methods().await?;
    let sheet = Sheet::check(&bytes, &methods, batch_key, options.decimal)
        .with_context(|| format!("nothing was paid from {}", file.display()))?;
    if options.dry_run {
        return preview(node, sheet.rows());
    }
    let progress = ProgressBar::new(sheet.count);
    let mut listing = node.format.listing(Outcome::HEADER).above(progress.clone());
    // A thread of its own prints, so that a pager does not keep answers unread until they time out.
    let (printer, mut ended) = mpsc::channel::<Vec<Outcome>>(REQUESTS_AT_ONCE);
    let printing = tokio::task::spawn_blocking(move || {
        let mut tally = Tally::default();
        while let Some(outcomes) = ended.blocking_recv() {
            outcomes.iter().for_each(|outcome| tally.add(outcome));
            progress.inc(outcomes.len() as u64);
            outcomes.iter().try_for_each(|outcome| listing.add(outcome, || [outcome.cells()]))?;
        }
        progress.finish_and_clear();
        listing.finish([])?;
        tally.verdict()
    });
    send_all(&Sender::new(node, terms), sheet.rows(), printer).await;
    printing.await?
}

/// Stops early only if the outcomes cannot be printed.
async fn send_all(sender: &Sender<'_>, rows: impl Iterator<Item = Row>, printer: mpsc::Sender<Vec<Outcome>>) {
    let (mut rows, mut pace, mut running) = (rows.peekable(), Pace::default(), FuturesUnordered::new());
    let began = WallTime(jiff::Timestamp::now().as_millisecond() as u64);
    // By the place in the file of each request's first row.
    let (mut ended, mut sent, mut printed) = (BTreeMap::<usize, Vec<Outcome>>::new(), 0, 0);
    while printed < sent || rows.peek().is_some() {
        while running.len() < REQUESTS_AT_ONCE && sent - printed < MAX_UNPRINTED && rows.peek().is_some() {
            let (place, request) = (sent, pace.take(Instant::now(), &mut rows));
            sent += request.len();
            running.push(async move { (place, sender.send(request).await) });
        }
        tokio::select! {
            Some((place, outcomes)) = running.next() => {
                // What an earlier run paid says nothing of the room that there is now.
                let payments = outcomes.iter().filter_map(|outcome| outcome.payment.as_ref());
                for paid in payments.filter(|payment| payment.state == PaymentState::Complete && payment.at >= began) {
                    pace.note_paid(Instant::now(), paid.order.from, paid.order.amount);
                }
                ended.insert(place, outcomes);
            }
            room = printer.reserve(), if ended.contains_key(&printed) => {
                let (Ok(room), Some(outcomes)) = (room, ended.remove(&printed)) else { return };
                printed += outcomes.len();
                room.send(outcomes);
            }
        }
    }
}

fn preview(node: &Node, rows: impl Iterator<Item = Row>) -> anyhow::Result<()> {
    let mut listing = node.format.listing(["line", "to", "amount", "method", "memo"]);
    let mut totals = BTreeMap::<_, Total>::new();
    for Row { line, from, payment } in rows {
        *totals.entry(from).or_default() += payment.amount;
        listing.add(&payment, || [row![line, payment.to, payment.amount, from, payment.memo]])?;
    }
    listing.finish(totals.iter().map(|(method, total)| row!["", "in all", total, method, ""]))
}

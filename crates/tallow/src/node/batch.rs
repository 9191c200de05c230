//! Pays every row of a file. The whole file is checked before any money moves.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::Context;
use clap::Args;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use tallow_engine::{Payment, PaymentState};
use tallow_money::Total;
use tallow_server::api::ClientError;

use super::pay::{EARLIER, Sent, Terms, exit_for, failure};
use super::remote::{Node, is_refusal};
use super::sheet::{self, Decimal, Row};
use crate::exit::Exit;
use crate::output::{row, table};

/// Few enough that a file does not fill the node's lanes and time itself out.
const AT_ONCE: usize = 32;

#[derive(Args)]
pub struct FileOptions {
    /// The decimal mark in the file's amounts, where they leave it in doubt
    #[arg(long, requires = "file", conflicts_with = "to")]
    decimal: Option<Decimal>,
    /// Check the file and show what it would pay
    #[arg(long, requires = "file", conflicts_with = "to")]
    dry_run: bool,
}

#[derive(Serialize)]
struct Outcome {
    line: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    payment: Option<Payment>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    /// The payment is an earlier run's, whose memo or terms differ from the row's.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    earlier: bool,
    #[serde(skip)]
    exit: Option<Exit>,
}

pub async fn pay(
    node: &Node,
    file: &Path,
    options: &FileOptions,
    batch_key: Option<&str>,
    terms: &Terms,
) -> anyhow::Result<()> {
    let bytes = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let rows = sheet::read(&bytes, &node.account_methods().await?, batch_key, options.decimal)
        .with_context(|| format!("nothing was paid from {}", file.display()))?;
    if options.dry_run {
        let payments: Vec<_> = rows.iter().map(|row| &row.payment).collect();
        return node.format.show(&payments, |_| preview(&rows));
    }
    let progress = ProgressBar::new(rows.len() as u64);
    // A paused node would otherwise cost a whole timeout for every few rows.
    let is_silent = Cell::new(false);
    let send = async |row: Row| {
        if is_silent.get() {
            return Outcome::unanswered(row.line, Exit::Unknown, "not tried: the node stopped answering");
        }
        let result = terms.send(node, row.payment).await;
        if matches!(&result, Err(ClientError::Network(error)) if error.is_timeout()) {
            is_silent.set(true);
        }
        Outcome::new(row.line, result)
    };
    let sending = stream::iter(rows).map(send).buffer_unordered(AT_ONCE);
    let mut outcomes: Vec<_> = sending.inspect(|_| progress.inc(1)).collect().await;
    progress.finish_and_clear();
    outcomes.sort_by_key(|outcome| outcome.line);
    node.format.show(&outcomes, |outcomes| {
        table(["line", "state", "sent", "delivered", "cause"], outcomes.iter().map(Outcome::cells))
    })?;
    verdict(&outcomes)
}

fn preview(rows: &[Row]) -> String {
    let mut totals = BTreeMap::<_, Total>::new();
    rows.iter().for_each(|row| *totals.entry(row.from).or_default() += row.payment.amount);
    let cells = rows
        .iter()
        .map(|Row { line, from, payment }| row![line, payment.to, payment.amount, from, payment.memo]);
    let totals = totals.iter().map(|(method, total)| row!["", "in all", total, method, ""]);
    table(["line", "to", "amount", "method", "memo"], cells.chain(totals))
}

impl Outcome {
    fn new(line: u64, result: Result<Sent, ClientError>) -> Self {
        match result {
            Ok(Sent { payment, is_earlier: earlier }) => {
                Self { line, earlier, exit: exit_for(payment.state), payment: Some(payment), error: None }
            }
            Err(error) => {
                let exit = if is_refusal(&error) { Exit::Refused } else { Exit::Unknown };
                Self::unanswered(line, exit, error)
            }
        }
    }

    fn unanswered(line: u64, exit: Exit, cause: impl ToString) -> Self {
        Self { line, exit: Some(exit), payment: None, earlier: false, error: Some(cause.to_string()) }
    }

    fn cells(&self) -> [String; 5] {
        let Some(payment) = &self.payment else {
            let state = if self.exit == Some(Exit::Refused) { "Refused" } else { "Unknown" };
            return row![self.line, state, "-", "-", self.error.as_deref().unwrap_or_default()];
        };
        let sent = format!("{} {}", payment.sent, payment.order.from);
        let delivered = format!("{} {}", payment.delivered, payment.delivered_in());
        let cause = match (self.earlier, payment.state) {
            (true, PaymentState::Complete) => "paid before, with another memo or other terms".into(),
            (true, _) => format!("{EARLIER}. {}", failure(payment)),
            (false, _) => failure(payment),
        };
        row![self.line, format!("{:?}", payment.state), sent, delivered, cause]
    }
}

fn verdict(outcomes: &[Outcome]) -> anyhow::Result<()> {
    let count = |exit| outcomes.iter().filter(|outcome| outcome.exit == exit).count();
    let (exit, advice) = match outcomes.len() {
        all if count(None) == all => return Ok(()),
        _ if count(Some(Exit::Unknown)) > 0 => {
            (Exit::Unknown, "run the same command again to learn the rest")
        }
        all if count(Some(Exit::Refused)) == all => (Exit::Refused, RETRY),
        _ => (Exit::Partial, RETRY),
    };
    Err(exit.because(format!("{} of {} payments are complete: {advice}", count(None), outcomes.len())))
}

const RETRY: &str = "running it again retries the refused rows, and a row that failed needs a new key";

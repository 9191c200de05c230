//! Pays every row of a file. The whole file is checked before any money moves.
//!
//! Rows are made from the file's text as they are sent, and printed in its order as they end.

mod corrections;
mod outcome;
mod pace;
mod payees;
mod sender;
mod tries;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, ensure};
use clap::Args;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use tallow_engine::{Mode, PaymentState};
use tallow_money::Total;
use tallow_server::api::{Cause, ClientError, NewPayment, Problem};
use tallow_wire::WallTime;
use tokio::sync::mpsc;

use self::corrections::Run;
use self::outcome::{Outcome, Tally};
use self::pace::{Pace, REQUESTS_AT_ONCE};
use self::sender::Sender;
use self::tries::{Tries, may_be_tried_again};
pub use self::tries::{current_key, is_cancelled, is_left_to_retry};
use super::remote::{Node, explain};
use super::sent::{compare, compare_waiting};
use super::sheet::{self, Decimal, Keys, Row, Sheet};
use super::terms::Terms;
use crate::output::row;

/// Rows that may wait to be printed, behind one that has not ended or for a slow reader.
const MAX_UNPRINTED: usize = 65_536;
const LOOKUPS_AT_ONCE: usize = 16;

#[derive(Args)]
pub struct FileOptions {
    /// The decimal mark in the file's amounts, where they leave it in doubt
    #[arg(long, requires = "file", conflicts_with = "to")]
    decimal: Option<Decimal>,
    /// Check the file and show what it would pay and what is already paid
    #[arg(long, requires = "file", conflicts_with = "to")]
    dry_run: bool,
    /// Pay again the rows that failed in an earlier run
    #[arg(long, requires = "file", conflicts_with = "to")]
    retry_failed: bool,
    /// Accept keys that a spreadsheet would change, such as 0017, since none will ever save this file
    #[arg(long, requires = "file", conflicts_with = "to")]
    verbatim_keys: bool,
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
    let unpaid = || format!("nothing was paid from {}", file.display());
    let keys = Keys::new(batch_key, options.verbatim_keys);
    let sheet = Sheet::check(&bytes, &methods, keys, options.decimal).with_context(unpaid)?;
    check_mode(&sheet, terms.mode()).with_context(unpaid)?;
    let (mut edition, mut may_be_rerun) = (None, true);
    if let Some(batch) = batch_key {
        let prefix = format!("{batch}/");
        let ask = async |offered| {
            node.client.file_fingerprint(node.account, &prefix, offered).await.map_err(explain)
        };
        let earlier_run = ask(None).await?;
        may_be_rerun = earlier_run.is_some();
        // The node keeps the first run's, before any row is paid.
        let first_run = if options.dry_run || may_be_rerun {
            earlier_run
        } else {
            ask(Some(sheet.fingerprint.id())).await?
        };
        first_run
            .map_or(Ok(()), |first_run| sheet.fingerprint.check_against(first_run))
            .with_context(unpaid)?;
        if !sheet.fingerprint.has_keys() {
            let run = Run { has_forerunner: earlier_run.is_some(), is_dry: options.dry_run };
            edition = corrections::check(node, batch, &sheet, run).await.with_context(unpaid)?.map(Box::new);
        }
    }
    let name = (batch_key.is_none() && !have_one_start(&sheet)).then(|| sheet.fingerprint.of_all_rows());
    let sender = Sender::new(node, terms, name, options.retry_failed);
    if may_be_rerun && sheet.has_column("payee_account") {
        payees::check(&sender, sheet.rows()).await.with_context(unpaid)?;
    }
    if options.dry_run {
        return preview(node, sheet.rows(), options.retry_failed).await;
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
    let rows = sheet
        .rows()
        .map(|row| Row { payment: NewPayment { edition: edition.clone(), ..row.payment }, ..row });
    send_all(&sender, rows, printer).await;
    printing.await?
}

/// Whether all keys agree up to a slash, by which the node knows the rows of one file.
fn have_one_start(sheet: &Sheet<'_>) -> bool {
    let mut starts =
        sheet.rows().map(|row| row.payment.key.split_once('/').map(|(start, _)| start.to_owned()));
    starts.next().is_none_or(|first| (first.is_some() || sheet.count == 1) && starts.all(|it| it == first))
}

/// Some rows cannot go in a mode that may stop partway.
fn check_mode(sheet: &Sheet<'_>, mode: Mode) -> anyhow::Result<()> {
    if mode == Mode::Streamed
        || (mode == Mode::Auto && ["payee_name", "quote"].iter().any(|it| sheet.has_column(it)))
    {
        for Row { line, payment, .. } in sheet.rows() {
            ensure!(
                payment.payee.is_none(),
                "line {line}: a payment that names a payee must not stop partway: use --atomic"
            );
            ensure!(
                !payment.has_firm_quote(),
                "line {line}: a firm quote is paid in the mode atomic: use --atomic"
            );
            ensure!(
                mode == Mode::Auto || payment.deliver.is_none(),
                "line {line}: a streamed payment cannot deliver an exact amount: use --auto"
            );
        }
    }
    Ok(())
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

#[derive(Serialize)]
struct Preview {
    #[serde(flatten)]
    payment: NewPayment,
    /// Of the row's latest try, if it has had one.
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<PaymentState>,
    /// Why the row will be refused, if its key has paid something else, waits for approval or was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    #[serde(skip)]
    is_due: bool,
}

impl Preview {
    async fn of(node: &Node, payment: NewPayment, retries: bool) -> Result<Self, ClientError> {
        let tries = match Tries::of(node, &payment.key).await {
            Err(waits) if waits.awaits_approval() => {
                let error = Some(compare_waiting(node, &payment, waits).await.to_string());
                return Ok(Self { payment, state: None, error, is_due: false });
            }
            tries => tries?,
        };
        let is_unpaid = tries.latest.as_ref().is_none_or(|it| retries && may_be_tried_again(it));
        let (state, error) = match tries.latest {
            None => (None, (tries.key != payment.key && !retries).then(|| "rejected".into())),
            Some(latest) if latest.standing().is_void() => (Some(latest.standing()), None),
            Some(latest) => match compare(node, &payment, latest).await {
                Ok(sent) => (Some(sent.payment.standing()), None),
                Err(ClientError::Refused(Problem { code: Cause::KeyReused, message, .. })) => {
                    (None, Some(message))
                }
                Err(error) => return Err(error),
            },
        };
        Ok(Self { payment, state, is_due: is_unpaid && error.is_none(), error })
    }
}

async fn preview(node: &Node, rows: impl Iterator<Item = Row>, retries: bool) -> anyhow::Result<()> {
    let mut listing = node.format.listing(["line", "to", "amount", "method", "memo", "so far"]);
    let mut totals = BTreeMap::<_, (Total, Total)>::new();
    let look_up = async |row: Row| (row.line, row.from, Preview::of(node, row.payment, retries).await);
    let mut rows = stream::iter(rows).map(look_up).buffered(LOOKUPS_AT_ONCE);
    while let Some((line, from, preview)) = rows.next().await {
        let preview = preview.map_err(explain)?;
        let Preview { payment, state, error, is_due } = &preview;
        let (all, to_pay) = totals.entry(from).or_default();
        *all += payment.amount;
        if *is_due {
            *to_pay += payment.amount;
        }
        let so_far = state.map(|state| format!("{state:?}").to_lowercase()).or(error.clone());
        let so_far = so_far.unwrap_or_else(|| "not sent".into());
        let to = payment
            .payee
            .as_ref()
            .map_or_else(|| payment.to.to_string(), |payee| format!("{payee} {}", payment.to));
        listing.add(&preview, || [row![line, to, payment.amount, from, payment.memo, so_far]])?;
    }
    listing.finish(totals.iter().flat_map(|(method, (all, to_pay))| {
        [row!["", "in all", all, method, "", ""], row!["", "to pay", to_pay, method, "", ""]]
    }))
}

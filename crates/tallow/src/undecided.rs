//! Lists and decides the payments that may repeat what a restore has lost.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tallow_engine::business::Id;
use tallow_engine::{Paid, Payment, PendingCursor};
use tallow_server::config::ProcessConfig;
use tallow_server::signed::Order;

use crate::exit::Exit;
use crate::output::{Format, or_dash, printable, remark, row, table, timestamp};
use crate::voters::send;

const LINES_PER_ORDER: usize = 64;
/// More than the list of all the payments that can be pending.
const MAX_FILE_BYTES: u64 = 512 << 20;

fn read(process: &ProcessConfig) -> anyhow::Result<Vec<Payment>> {
    let (mut payments, mut after) = (Vec::new(), None);
    loop {
        let (page, next): (Vec<Payment>, Option<PendingCursor>) = send(process, &Order::Undecided(after))?;
        payments.extend(page);
        after = next;
        if after.is_none() {
            return Ok(payments);
        }
    }
}

pub fn list(process: &ProcessConfig, format: &Format) -> anyhow::Result<()> {
    let payments = read(process)?;
    let named =
        Vec::from_iter(payments.iter().map(|it| json!({"id": it.order.decision_id(), "payment": it})));
    let cells = |Payment { order, at, .. }: &Payment| {
        row![
            order.decision_id(),
            timestamp(*at),
            order.account,
            order.key,
            order.amount,
            order.from,
            or_dash(order.exact()),
            order.to
        ]
    };
    format.show(&named, |_| {
        table(
            ["id", "asked", "account", "key", "amount", "method", "deliver", "to"],
            payments.iter().map(cells),
        )
    })
}

/// A hub refuses the question, and so does a node whose API has yet to open. Its `status` tells of them later.
pub fn remind(process: &ProcessConfig) {
    let count = read(process).map_or(0, |payments| payments.len());
    tallow_server::api::undecided_problem(count).into_iter().for_each(remark);
    let lost: Option<String> = send(process, &Order::LostExits).unwrap_or_default();
    lost.into_iter().for_each(remark);
}

pub fn take_all_as_repeated(process: &ProcessConfig, format: &Format) -> anyhow::Result<()> {
    let () = send(process, &Order::AllRepeated)?;
    format.show(&json!({"all_repeated": true}), |_| "New keys count as new from now on.")
}

pub fn decide(process: &ProcessConfig, file: &Path, was_paid: bool, format: &Format) -> anyhow::Result<()> {
    let lines = lines_in(file).with_context(|| format!("cannot read {}", file.display()))?;
    ensure!(
        was_paid || lines.iter().all(|(_, paid)| *paid == Paid::default()),
        "a line says what its payment has sent, so it is for --charge"
    );
    let failing = if was_paid { 0 } else { count_to_own_node(process, &lines)? };
    let (mut decided, mut refused) = (0, 0);
    for lines in lines.chunks(LINES_PER_ORDER) {
        let (count, refusals): (usize, Vec<String>) =
            send(process, &Order::Decide { lines: lines.into(), was_paid })?;
        refusals.iter().for_each(|refusal| remark(printable(refusal)));
        (decided, refused) = (decided + count, refused + refusals.len());
    }
    if refused > 0 {
        return Err(
            Exit::Refused.because(format!("charged {decided}, and {refused} still wait: mend their lines"))
        );
    }
    let (verb, others) = (if was_paid { "Charged" } else { "Sending" }, lines.len() - decided);
    let done = match failing {
        0 => format!("{verb} {decided}."),
        _ => format!("{verb} {}. {failing} to this node failed instead.", decided.saturating_sub(failing)),
    };
    format.show(&json!({"decided": decided, "not_waiting": others}), |_| match others {
        0 => done.clone(),
        _ => format!("{done} {others} waited for no decision, and stay as they are."),
    })
}

/// No other payment to a Tallow address is listed.
fn count_to_own_node(process: &ProcessConfig, lines: &[(Id, Paid)]) -> anyhow::Result<usize> {
    let named = BTreeSet::from_iter(lines.iter().map(|(id, _)| id.to_string()));
    let is_meant = |it: &&Payment| {
        it.order.to.address().is_some() && named.contains(&it.order.decision_id().to_string())
    };
    Ok(read(process)?.iter().filter(is_meant).count())
}

fn lines_in(file: &Path) -> anyhow::Result<Vec<(Id, Paid)>> {
    let source: Box<dyn Read> = if file == "-" { Box::new(io::stdin()) } else { Box::new(File::open(file)?) };
    let text = io::read_to_string(source.take(MAX_FILE_BYTES + 1))?;
    ensure!(text.len() as u64 <= MAX_FILE_BYTES, "it is over {} MiB", MAX_FILE_BYTES >> 20);
    let lines = (1..)
        .zip(text.lines())
        .filter(|(_, line)| line.split_whitespace().next().is_some_and(|it| it != "ID"));
    lines.map(|(number, line)| parse(number, line)).collect()
}

/// The figures come straight after the id, since the rest of a listed line is a customer's text.
fn parse(number: u64, line: &str) -> anyhow::Result<(Id, Paid)> {
    let (mut words, mut paid) = (line.split_whitespace(), Paid::default());
    let id = words.next().and_then(|word| word.parse().ok()).with_context(|| {
        format!("line {number} does not begin with an id from `tallow restore --undecided`")
    })?;
    for (name, value) in words.map_while(|word| word.split_once('=')) {
        let figure = match name {
            "sent" => &mut paid.sent,
            "delivered" => &mut paid.delivered,
            _ => bail!("line {number} has {name:?}, where only sent= and delivered= may follow the id"),
        };
        *figure =
            Some(value.parse().ok().with_context(|| format!("line {number} has no amount after {name}="))?);
    }
    Ok((id, paid))
}

//! Lists and decides the outside payments that may repeat what a restore has lost.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, ensure};
use serde_json::json;
use tallow_engine::business::Id;
use tallow_engine::{Payment, PendingCursor};
use tallow_server::config::ProcessConfig;
use tallow_server::signed::Order;

use crate::output::{Format, remark, row, table, timestamp};
use crate::voters::send;

const IDS_PER_ORDER: usize = 64;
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
            order.to
        ]
    };
    format.show(&named, |_| {
        table(["id", "asked", "account", "key", "amount", "method", "to"], payments.iter().map(cells))
    })
}

/// A hub refuses the question, and so does a node whose API has yet to open. Its `status` tells of them later.
pub fn remind(process: &ProcessConfig) {
    let count = read(process).map_or(0, |payments| payments.len());
    tallow_server::api::undecided_problem(count).into_iter().for_each(remark);
}

pub fn decide(process: &ProcessConfig, file: &Path, was_paid: bool, format: &Format) -> anyhow::Result<()> {
    let ids = ids_in(file).with_context(|| format!("cannot read {}", file.display()))?;
    let mut decided = 0;
    for ids in ids.chunks(IDS_PER_ORDER) {
        decided += send::<usize>(process, &Order::Decide { ids: ids.into(), was_paid })?;
    }
    let (verb, others) = (if was_paid { "Charged" } else { "Sending" }, ids.len() - decided);
    format.show(&json!({"decided": decided, "not_waiting": others}), |_| match others {
        0 => format!("{verb} {decided}."),
        _ => format!("{verb} {decided}. {others} waited for no decision, and stay as they are."),
    })
}

fn ids_in(file: &Path) -> anyhow::Result<Vec<Id>> {
    let source: Box<dyn Read> = if file == "-" { Box::new(io::stdin()) } else { Box::new(File::open(file)?) };
    let text = io::read_to_string(source.take(MAX_FILE_BYTES + 1))?;
    ensure!(text.len() as u64 <= MAX_FILE_BYTES, "it is over {} MiB", MAX_FILE_BYTES >> 20);
    let words =
        (1..).zip(text.lines()).filter_map(|(number, line)| Some((number, line.split_whitespace().next()?)));
    let parse = |(number, word): (u64, &str)| {
        word.parse().ok().with_context(|| {
            format!("line {number} does not begin with an id from `tallow restore --undecided`")
        })
    };
    words.filter(|(_, word)| *word != "ID").map(parse).collect()
}

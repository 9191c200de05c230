//! Times a month's statement in a year's history: `cargo run --release -p tallow-server --example statements -- FOLDER PAYMENTS`.
//!
//! One account makes half of the payments, one a hundredth, and about 10,000 others share the rest.

use std::borrow::Cow;
use std::collections::HashMap;
use std::time::Instant;

use anyhow::ensure;
use serde_json::json;
use tallow_engine::business::Sight;
use tallow_engine::statement::Booking;
use tallow_engine::{Activity, Address, HistoryRow, Order, Payment};
use tallow_journal::{Entry, History};
use tallow_money::{Method, Name, Signed, Total};
use tallow_server::statements::Ledger;
use tallow_server::storage::HistoryIndex;
use tallow_wire::{WallTime, sha256};

const MONTH_MS: u64 = 30 * 86_400_000;
const BATCH: u64 = 300;
const PAGE: usize = 10_000;
const METHOD: &str = "KES@nairobi";

fn account_of(number: u64) -> String {
    match number % 100 {
        1 => "shop".into(),
        even if even.is_multiple_of(2) => "wholesaler".into(),
        _ => format!("customer-{}", number / 2 % 9_973),
    }
}

fn fill(index: &mut HistoryIndex, payments: u64) -> anyhow::Result<()> {
    let to: Address = "g.tallow.aaaaaaaaaaaaaaaaaaaaaaaaaa.KES.nairobi.amina".parse()?;
    let (amount, mut balances) = (Total::whole(25), HashMap::<Name, Signed>::new());
    let order = Order::new(to.account, "", to.method, to, amount);
    let mut payment: Payment = serde_json::from_value(json!({
        "order": order, "at": 0, "state": "complete", "minimum": amount, "sent": amount, "delivered": amount,
        "in_doubt": "0", "written_off": "0", "fee": "0", "packets": 1, "attempts": 1, "hops": 2, "id": "7".repeat(32),
    }))?;
    for first in (0..payments).step_by(BATCH as usize) {
        let (mut entries, end) = (Vec::new(), payments.min(first + BATCH));
        for number in first..end {
            let (owner, at) = (account_of(number), WallTime(number * (12 * MONTH_MS / payments)));
            (payment.order.account, payment.order.key, payment.at) =
                (owner.parse()?, format!("order-{number}"), at);
            let balance = balances.entry(payment.order.account).or_default();
            *balance += -amount;
            let booking = Some(Booking { change: -amount, balance: *balance });
            let value = HistoryRow {
                activity: Cow::Owned(Activity::Sent(payment.clone().into())),
                booking,
                sealed: Vec::new(),
            }
            .to_bytes();
            let key = *sha256(&number.to_le_bytes()).first_chunk().expect("a hash is longer than a key");
            entries.push(Entry { key, owner, at, value });
        }
        index.add(entries, end)?;
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let [_, parent, payments] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("give a folder and a number of payments");
    };
    let scratch = tempfile::tempdir_in(parent)?;
    let folder = scratch.path().join("history");
    fill(&mut HistoryIndex::open(&folder)?, payments.parse()?)?;

    let (index, method) = (HistoryIndex::open(&folder)?, METHOD.parse::<Method>()?);
    let history = &index.reader();
    for (account, month) in
        ["customer-7", "shop", "wholesaler"].into_iter().flat_map(|it| [0, 5, 11].map(|month| (it, month)))
    {
        let (ledger, began) =
            (Ledger { history, account: account.parse()?, method, sight: Sight::Full }, Instant::now());
        let first = ledger.open(WallTime(month * MONTH_MS), WallTime((month + 1) * MONTH_MS))?;
        let (mut next, mut lines, mut sum, mut first_page) = (Some(first), 0, first.opening, None);
        while let Some(mark) = next {
            let (page, after) = ledger.page(mark, PAGE)?;
            std::hint::black_box(serde_json::to_vec(&page)?);
            first_page.get_or_insert(began.elapsed());
            (next, lines, sum) =
                (after, lines + page.len(), page.iter().fold(sum, |sum, line| sum + line.amount));
        }
        ensure!(sum == first.closing, "the statement does not add up");
        let (first_page, all) = (first_page.unwrap_or_default(), began.elapsed());
        println!(
            "{account}, month {}: {lines} lines; the first page in {first_page:.1?}, all in {all:.1?}",
            month + 1
        );
    }
    Ok(())
}

//! A hub's daily work: members' names, the withdrawals to pay, and closing the day.

use std::iter;

use clap::Subcommand;
use tallow_ledger::office::{Date, Day, Member, Request, Withdrawal};
use tallow_money::Name;
use tallow_server::{HubError, office};
use tallow_wire::PublicKey;

use super::listing::list;
use super::movements::Who;
use super::{Operator, explain};
use crate::output::{columns, or_dash, printable, row, table, timestamp, word};

const DAY_HEADER: [&str; 7] =
    ["day", "closed", "asset", "available", "in holds", "pending withdrawals", "owed"];

#[derive(Subcommand)]
pub enum OfficeAction {
    /// List the members, with their names
    Members,
    /// Name a member. Commands then take the name in place of its key
    Name {
        #[arg(value_parser = Who::read)]
        member: Who,
        name: Name,
    },
    /// List the members' withdrawals that you have yet to confirm or fail, or show one
    Withdrawals { number: Option<u64> },
    /// Say that you have paid a withdrawal
    Confirm {
        number: u64,
        /// The bank's reference, which the member sees
        #[arg(long)]
        reference: String,
    },
    /// Give a withdrawal that you cannot pay back to its member
    Fail {
        number: u64,
        /// The member sees it
        #[arg(long)]
        reason: String,
        /// It was confirmed, and the bank has sent the money back since
        #[arg(long)]
        came_back: bool,
    },
    /// End a day now, which gives each member a signed statement, and show all that you owe
    Close {
        /// Such as 2027-01-31. It must follow the last
        day: Date,
    },
    /// List the days that are closed, newest first
    Days,
}

impl Operator {
    pub(super) fn office(&mut self, action: OfficeAction) -> anyhow::Result<()> {
        let request = match action {
            OfficeAction::Members => {
                let page = |after| {
                    office!(self.hub, Request::Members { after } => Members).map(|it| (it.members, it.next))
                };
                return list(
                    &self.format,
                    ["name", "key", "connected", "available"],
                    pages(page),
                    member_cells,
                );
            }
            OfficeAction::Name { member, name } => {
                anyhow::ensure!(
                    matches!(Who::read(name.as_str()), Ok(Who::Name(_))),
                    "that name would be taken for an invite"
                );
                let key = self.find(member)?.key;
                let named =
                    office!(self.hub, Request::SetName(key, Some(name)) => Member).map_err(explain)?;
                return self.format.show(&named, |_| format!("{key} is named {name}"));
            }
            OfficeAction::Withdrawals { number: None } => {
                let page = |after: Option<u64>| {
                    office!(self.hub, Request::withdrawals(after.unwrap_or(0)) => Withdrawals)
                        .map(|it| (it.withdrawals, it.next))
                };
                let cells = |it: &Withdrawal| {
                    let doubt = if it.note.is_empty() { String::new() } else { format!(" ({})", it.note) };
                    row![it.number, timestamp(it.at), it.amount, it.asset, printable(&(owed_to(it) + &doubt))]
                };
                return list(
                    &self.format,
                    ["number", "time", "amount", "asset", "owed to"],
                    pages(page),
                    cells,
                );
            }
            OfficeAction::Close { day } => {
                let closed = office!(self.hub, Request::Close(day) => Day).map_err(explain)?;
                return self.format.show(&closed, |day| table(DAY_HEADER, day_rows(day)));
            }
            OfficeAction::Days => {
                let page = |from| {
                    let days = office!(self.hub, Request::Days { from } => Days)?;
                    let next = days.last().and_then(|oldest| oldest.previous);
                    Ok((days, next))
                };
                let days = pages(page).collect::<Result<Vec<_>, _>>().map_err(explain)?.concat();
                return self.format.show(&days, |days| table(DAY_HEADER, days.iter().flat_map(day_rows)));
            }
            OfficeAction::Withdrawals { number: Some(number) } => Request::withdrawal(number),
            OfficeAction::Confirm { number, reference } => Request::Confirm { number, reference },
            OfficeAction::Fail { number, reason, came_back } => Request::Fail { number, reason, came_back },
        };
        self.format.show(&office!(self.hub, request => Withdrawal).map_err(explain)?, |it| {
            columns([
                row!["Withdrawal", it.number],
                row!["Time", timestamp(it.at)],
                row!["Amount", format!("{} {}", it.amount, it.asset)],
                row!["Owed to", owed_to(it)],
                row!["Key", it.key],
                row!["Fingerprint", it.fingerprint],
                row!["State", word(it.state)],
                row!["Note", or_dash(Some(&it.note).filter(|note| !note.is_empty()))],
            ])
        })
    }

    pub(super) fn day_statement(&mut self, account: PublicKey, day: Date) -> anyhow::Result<()> {
        let mut page = |page| {
            office!(self.hub, Request::DayStatement { account, day, page } => DayStatement).map_err(explain)
        };
        let mut whole = page(0)?;
        for number in 1..whole.pages() {
            whole.add_page(*page(number)?);
        }
        self.format.day_statement(&whole)
    }
}

/// `read` gives a page, and the cursor of the next.
pub fn pages<T, C>(
    mut read: impl FnMut(Option<C>) -> Result<(Vec<T>, Option<C>), HubError>,
) -> impl Iterator<Item = Result<Vec<T>, HubError>> {
    let mut cursor = Some(None);
    iter::from_fn(move || {
        Some(read(cursor.take()?).map(|(rows, next)| {
            cursor = next.map(Some);
            rows
        }))
    })
}

fn member_cells(Member { key, name, connected, available }: &Member) -> [String; 4] {
    let sums = Vec::from_iter(available.iter().map(|(asset, amount)| format!("{amount} {asset}")));
    row![or_dash(*name), key, if *connected { "yes" } else { "no" }, sums.join(", ")]
}

fn owed_to(Withdrawal { member, name, returns, .. }: &Withdrawal) -> String {
    let member = name.map_or(member.to_string(), |name| name.to_string());
    returns.as_ref().map_or(member.clone(), |deposit| {
        format!("the payer of the deposit {deposit:?}, which {member} refused")
    })
}

fn day_rows(Day { day, closed_at, assets, .. }: &Day) -> Vec<[String; 7]> {
    let cells = assets.iter().map(|it| {
        row![day, timestamp(*closed_at), it.asset, it.available, it.in_holds, it.pending_withdrawals, it.owed]
    });
    cells.collect()
}

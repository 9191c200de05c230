//! The command that erases personal details.

use std::path::Path;
use std::thread;
use std::time::Instant;

use anyhow::Context;
use clap::Args;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde_json::json;
use tallow_journal::backup::{HURRIED_PERIOD, MAX_LAG, POLL};
use tallow_server::config::ProcessConfig;
use tallow_server::signed::Order;
use tallow_server::wall_time;
use tallow_wire::WallTime;

use crate::config_edits::journal_of;
use crate::exit::Exit;
use crate::output::{Format, timestamp};
use crate::setup::ConfigFile;
use crate::voters::{await_commit, process_in, send};

#[derive(Args)]
pub struct Erase {
    /// Erase what began before this day in UTC, such as 2027-01-31
    #[arg(long, value_name = "DATE", value_parser = |text: &str| Date::strptime("%F", text.trim()))]
    before: Date,
    /// Do it. It cannot be undone
    #[arg(long)]
    yes: bool,
    /// Do not look for sent remittances that are still open. Their receipts will never verify
    #[arg(long)]
    even_unclaimed: bool,
    #[command(flatten)]
    file: ConfigFile,
    #[command(flatten)]
    format: Format,
}

impl Erase {
    pub fn run(self) -> anyhow::Result<()> {
        let (process, day) = (process_in(&self.file.config)?, self.before);
        let start = day.to_zoned(TimeZone::UTC)?.timestamp().as_millisecond();
        let before = WallTime(start.try_into().context("the date is before 1970")?);
        if !self.yes {
            return Err(Exit::Refused.because(format!(
                "this erases the payers and payees of all that began before {day}, for good: add --yes to do it"
            )));
        }
        if !self.even_unclaimed {
            check_decided(&process, before).context(
                "nothing was erased, as sent remittances may be open (--even-unclaimed overrides that)",
            )?;
        }
        let erased: Option<WallTime> = send(&process, &Order::Erase(before))?;
        await_commit(&process)?;
        await_backup(&self.file.config)?;
        self.format.show(&json!({"erased_before": erased}), |_| match erased {
            Some(at) => format!("Personal details from before {} are erased.", timestamp(at)),
            None => "Nothing that can be erased is that old.".into(),
        })
    }
}

fn check_decided(process: &ProcessConfig, before: WallTime) -> anyhow::Result<()> {
    let (mut place, mut moved_at) = (0, Instant::now());
    while let Some(next) = send(process, &Order::CheckDecided(before, place))? {
        if std::mem::replace(&mut place, next) != next {
            moved_at = Instant::now();
        } else if moved_at.elapsed() < MAX_LAG {
            thread::sleep(POLL);
        } else {
            return Err(Exit::Refused.because("a receiver, or the store of old history, does not answer"));
        }
    }
    Ok(())
}

fn await_backup(config: &Path) -> anyhow::Result<()> {
    let (erased_at, began) = (wall_time(), Instant::now());
    let remedy = loop {
        let journal = journal_of(config)?;
        match journal.backup {
            None if journal.is_backed_up => {
                break "after `tallow backup set`, since this config names no backup";
            }
            Some(_) if journal.names_left_store => {
                break "after `tallow backup set`, since the backup has left the store that this config names";
            }
            Some(backup) if backup.stored_at < Some(erased_at) => {}
            _ => return Ok(()),
        }
        if began.elapsed() >= MAX_LAG {
            break "once the backup has caught up";
        }
        thread::sleep(HURRIED_PERIOD);
    };
    Err(Exit::Unknown.because(format!(
        "the node has erased them, but a restore would bring them back: run this again {remedy}"
    )))
}

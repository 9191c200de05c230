//! What a hub's operator does: brings outside money in, takes it out, and reads the ledger.

mod listing;
mod movements;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::{Args, Subcommand};
use serde_json::json;
use tallow_journal::JournalStatus;
use tallow_ledger::{Line, Posting, Request};
use tallow_money::Name;
use tallow_server::api::HubTotals;
use tallow_server::config::{Config, HubConfig, read_key};
use tallow_server::{HubClient, HubError};
use tallow_wire::{Endpoint, PublicKey};

use self::listing::list;
use self::movements::{MovementArgs, Owner};
use crate::config_edits::{journal_of, problems_in, set_operator};
use crate::exit::Exit;
use crate::output::{Format, columns, or_dash, remark, row, timestamp};
use crate::setup::{ConfigFile, OPERATOR_KEY_FILE};
use crate::standby::{self, HANDOVER_POLL, HANDOVER_TIMEOUT};

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Ledger {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    file: ConfigFile,
    /// The operator's key [default: operator.key, beside the config]
    #[arg(long, value_name = "FILE", global = true)]
    operator_key: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Action {
    /// Show whether the hub's mirrors have caught up
    Status,
    /// Make the hub's standby its primary
    #[command(hide = true)]
    Handover,
    /// Record money that came in from outside. The first deposit, which may be 0, opens the account
    Deposit {
        #[command(flatten)]
        movement: MovementArgs,
        /// The customer account that the node should credit. Without it, the money is the node's own capital
        #[arg(long, value_name = "NAME")]
        customer: Option<Name>,
    },
    /// Record money that left the hub
    Withdraw(MovementArgs),
    /// Put another key in the operator's office. It needs the hub's secret.key, and the machine that serves
    Operator {
        /// The public key that `tallow keygen` printed
        #[arg(value_name = "KEY")]
        new: PublicKey,
        /// Even if it was the operator's before, and has been replaced
        #[arg(long)]
        reinstate: bool,
    },
    /// List the accounts' balances
    Balances {
        #[arg(value_parser = owner)]
        owner: Option<PublicKey>,
    },
    /// List the holds
    Holds {
        #[arg(value_parser = owner)]
        owner: Option<PublicKey>,
    },
    /// List an account's deposits, withdrawals and transfers, and what they come to with its holds
    Statement {
        #[arg(value_parser = owner)]
        owner: PublicKey,
        /// Show only what the lines and the holds come to
        #[arg(long)]
        totals: bool,
    },
}

fn owner(text: &str) -> anyhow::Result<PublicKey> {
    Owner::read(text).map(|owner| owner.key)
}

struct Operator {
    hub: HubClient,
    name: Option<Name>,
    format: Format,
}

impl Ledger {
    pub fn status(file: ConfigFile, format: Format) -> Self {
        Self { action: Action::Status, file, operator_key: None, format }
    }

    pub fn handover(file: ConfigFile, format: Format) -> Self {
        Self { action: Action::Handover, ..Self::status(file, format) }
    }

    pub fn run(self) -> anyhow::Result<()> {
        if let Action::Operator { new, reinstate } = self.action {
            return set_operator(&self.file.config, new, reinstate, &self.format);
        }
        let HubConfig { process, hub, .. } = HubConfig::read(&self.file.config)?;
        let key_file =
            self.operator_key.unwrap_or_else(|| self.file.config.with_file_name(OPERATOR_KEY_FILE));
        let secret = read_key(&key_file)?;
        let others = process.instance.and(process.public_address).map(|all| format!(",{all}"));
        let address = format!("{}{}", crate::local_address(process.listen), others.unwrap_or_default());
        let endpoint = Endpoint { key: read_key(&process.key_file)?.public(), address };
        let client = HubClient::new(&secret, endpoint, TIMEOUT)?;
        let mut operator = Operator { hub: client, name: process.name, format: self.format };
        let done = match self.action {
            Action::Status => operator.status(problems_in(&self.file.config).unwrap_or_default()),
            Action::Operator { .. } => unreachable!("it needs no operator"),
            Action::Handover => operator.hand_over(),
            Action::Deposit { movement, customer: None } => operator.deposit(movement),
            Action::Deposit { movement, customer: Some(customer) } => {
                operator.deposit_for(movement, customer)
            }
            Action::Withdraw(movement) => operator.withdraw(movement),
            Action::Balances { owner } => operator.balances(owner),
            Action::Holds { owner } => operator.holds(owner),
            Action::Statement { owner, totals } => operator.statement(owner, totals),
        };
        // The hub takes any key but the operator's for a stranger's, and says only that.
        done.inspect_err(|_| {
            if secret.public() != hub.operator {
                remark(format!("{} is not the operator's key that the config names", key_file.display()));
            }
            problems_in(&self.file.config).unwrap_or_default().iter().for_each(remark);
            if let Ok(journal) = journal_of(&self.file.config)
                && journal.standby.is_none_or(|it| !it.is_standby || !it.has_primary)
                && let Some(what) = journal.waiting_for.or(journal.poll_awaits)
            {
                remark(format!("The hub waits for {what}"));
            }
        })
    }
}

impl Operator {
    fn status(&mut self, mut problems: Vec<String>) -> anyhow::Result<()> {
        let journal = match self.hub.status() {
            Err(HubError::Refused(refusal)) => return Err(Exit::Refused.because(refusal)),
            status => status.context("the hub is down, or is starting and waits for its mirrors")?,
        };
        problems.extend(journal.config_problem().map(String::from));
        problems.extend(journal.backup_problems());
        let caught_up = journal.mirrors.iter().filter(|mirror| mirror.caught_up).count();
        let totals = [
            row!["Hub", or_dash(self.name)],
            row!["Commits", journal.commits],
            row!["Mirrors", format!("{caught_up} of {} caught up", journal.mirrors.len())],
        ];
        let behind = journal.mirrors.iter().filter(|mirror| !mirror.caught_up);
        let behind = behind.map(|mirror| row![if mirror.connected { "Behind" } else { "Down" }, mirror.key]);
        let stopped = journal.waiting_for.iter().map(|what| row!["Stopped", format!("it waits for {what}")]);
        let awaited = journal.poll_awaits.iter().map(|what| row!["Waits for", what]);
        let config = problems.iter().map(|problem| row!["Problem", problem]);
        let rows = totals
            .into_iter()
            .chain(stopped)
            .chain(standby::rows(&journal))
            .chain(crate::backup::rows(&journal));
        let text = columns(rows.chain(behind).chain(awaited).chain(config));
        self.format.show(&json!({"name": self.name, "journal": journal, "problems": problems}), |_| text)
    }

    fn hand_over(&mut self) -> anyhow::Result<()> {
        let (old, give_up) =
            (standby::check_handover(&self.hub.status()?)?, Instant::now() + HANDOVER_TIMEOUT);
        self.hub.request(Request::HandOver { instance: old })?;
        while Instant::now() < give_up {
            // A hub that answers has taken over, whatever it waits for before it moves money.
            let journal =
                self.hub.status().ok().map(|journal| JournalStatus { waiting_for: None, ..journal });
            if let Some(done) = journal.and_then(|journal| standby::handed_over(old, &journal)) {
                return self.format.show(&json!({"done": done}), |_| done.clone());
            }
            thread::sleep(HANDOVER_POLL);
        }
        Err(standby::handover_timed_out())
    }

    fn balances(&mut self, owner: Option<PublicKey>) -> anyhow::Result<()> {
        let header = ["account", "asset", "available", "deposited", "withdrawn"];
        list(&self.format, header, self.hub.balance_pages(owner), |((account, asset), balance)| {
            row![account, asset, balance.available, balance.deposited, balance.withdrawn]
        })
    }

    fn holds(&mut self, owner: Option<PublicKey>) -> anyhow::Result<()> {
        let header = ["payer", "payee", "asset", "locked", "funded", "captured", "released"];
        list(&self.format, header, self.hub.hold_pages(owner), |(id, hold)| {
            let (payer, payee) = (format!("{:.12}", id.payer), format!("{:.12}", id.payee));
            row![payer, payee, id.asset, hold.locked(), hold.funded, hold.captured, hold.released]
        })
    }

    fn statement(&mut self, owner: PublicKey, only_totals: bool) -> anyhow::Result<()> {
        let summary = self.hub.summary(owner)?;
        let (totals, last) = (summary.as_ref().map(HubTotals::of), summary.map_or(u64::MAX, |it| it.lines));
        if only_totals {
            return self.format.hub_totals(totals);
        }
        let up_to_totals =
            |page: Vec<Line>| Vec::from_iter(page.into_iter().filter(|line| line.number <= last));
        let pages = self.hub.statement_pages(owner, 0).map(|page| page.map(up_to_totals));
        let party = |key: Option<PublicKey>| key.map_or("outside".into(), |key| format!("{key:.12}"));
        let header = ["line", "time", "from", "to", "amount", "asset", "memo"];
        list(&self.format, header, pages, |line| {
            let Posting { from, to, asset, amount } = line.posting;
            row![line.number, timestamp(line.at), party(from), party(to), amount, asset, or_dash(line.memo)]
        })?;
        self.format.hub_totals_after_lines(totals)
    }
}

//! What a hub's operator does: brings outside money in, takes it out, and reads the ledger.

mod listing;
mod movements;
mod office;

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::json;
use tallow_journal::JournalStatus;
use tallow_ledger::office::Date;
use tallow_ledger::{Line, PAGE, Posting, Refusal, Request};
use tallow_money::Name;
use tallow_oversight as oversight;
use tallow_server::api::{HubTotals, TokenTerms, TokenView};
use tallow_server::config::{Config, HubConfig, read_key};
use tallow_server::signed::Order;
use tallow_server::{HubClient, HubError};
use tallow_wire::{Endpoint, PublicKey};

use self::listing::list;
use self::movements::{MovementArgs, Who};
use self::office::{OfficeAction, pages};
use crate::config_edits::{journal_of, problems_in, set_operator};
use crate::exit::Exit;
use crate::node::block_on;
use crate::output::{Format, columns, or_dash, printable, remark, row, timestamp};
use crate::oversight::{
    Approvals, Decision, Overseer, PolicyAction, TokenAction, new_token, reset_policy, waits,
};
use crate::setup::{ConfigFile, Invite, OPERATOR_KEY_FILE};
use crate::standby::{self, HANDOVER_POLL, HANDOVER_TIMEOUT};
use crate::voters::send;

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
    /// A named token of the hub's, in place of that key. Other users cannot see it if it is in the environment
    #[arg(long, env = "TALLOW_HUB_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// The hub's invite, in place of its config, for use from another machine
    #[arg(long, value_name = "INVITE", value_parser = Invite::of_hub, global = true)]
    hub: Option<Invite>,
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
    Withdraw {
        #[command(flatten)]
        movement: MovementArgs,
        /// It repeats one that a restore has lost, so it does not wait for `tallow restore --finish`
        #[arg(long, requires = "key")]
        again: bool,
    },
    /// Put another key in the operator's office. It needs the hub's secret.key, and the machine that serves
    Operator {
        /// The public key that `tallow keygen` printed
        #[arg(value_name = "KEY")]
        new: PublicKey,
        /// Even if it was the operator's before, and has been replaced
        #[arg(long)]
        reinstate: bool,
    },
    /// Stop waiting, at each start, for a member that is gone for good. It needs the hub's secret.key, as `operator` does
    StrikeOff {
        #[arg(value_name = "KEY")]
        member: PublicKey,
    },
    /// List the accounts' balances
    Balances {
        #[arg(value_parser = Who::read)]
        owner: Option<Who>,
    },
    /// List the holds
    Holds {
        #[arg(value_parser = Who::read)]
        owner: Option<Who>,
    },
    /// List an account's deposits, withdrawals and transfers, and what they come to with its holds
    Statement {
        #[arg(value_parser = Who::read)]
        owner: Who,
        /// Show only what the lines and the holds come to
        #[arg(long)]
        totals: bool,
        /// Give the signed statement of this closed day instead
        #[arg(long, conflicts_with = "totals")]
        day: Option<Date>,
    },
    #[command(flatten)]
    Office(OfficeAction),
    /// Make or revoke a token for one person or program
    #[command(subcommand)]
    Token(TokenAction),
    /// Show or set what needs a second person
    #[command(subcommand)]
    Policy(PolicyAction),
    /// List the requests that wait for a second person, or show one
    Approvals(Approvals),
    /// Approve others' requests, which are then carried out
    Approve(Decision),
    /// Turn requests down, or take back your own
    Reject(Decision),
}

#[derive(Serialize)]
struct ShownLine {
    #[serde(flatten)]
    line: Line,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
}

struct Operator {
    hub: HubClient,
    name: Option<Name>,
    format: Format,
}

impl Ledger {
    pub fn status(file: ConfigFile, format: Format) -> Self {
        Self { action: Action::Status, file, operator_key: None, token: None, hub: None, format }
    }

    pub fn handover(file: ConfigFile, format: Format) -> Self {
        Self { action: Action::Handover, ..Self::status(file, format) }
    }

    pub fn run(self) -> anyhow::Result<()> {
        match self.action {
            Action::Operator { .. } | Action::StrikeOff { .. } | Action::Policy(PolicyAction::Reset)
                if self.hub.is_some() =>
            {
                anyhow::bail!("this is signed with secret.key, so name the hub with --config, and not --hub");
            }
            Action::Operator { new, reinstate } => {
                return set_operator(&self.file.config, new, reinstate, &self.format);
            }
            Action::Policy(PolicyAction::Reset) => return reset_policy(&self.file.config, &self.format),
            Action::StrikeOff { member } => {
                send::<()>(&HubConfig::read(&self.file.config)?.process, &Order::StrikeOff(member))?;
                let done = format!("The hub no longer waits for {member}, unless it calls again");
                return self.format.show(&json!({"done": done}), |_| &done);
            }
            Action::Token(TokenAction::New) => return new_token(&self.format),
            _ => {}
        }
        let (endpoint, name, named_key) = match self.hub {
            Some(invite) => (invite.endpoint, Some(invite.name), None),
            None => hub_in(&self.file.config)?,
        };
        let key_file =
            self.operator_key.unwrap_or_else(|| self.file.config.with_file_name(OPERATOR_KEY_FILE));
        let (hub, used_key) = match self.token {
            Some(token) => (HubClient::with_token(token.trim().into(), endpoint, TIMEOUT)?, None),
            None => {
                let secret = read_key(&key_file)?;
                (HubClient::new(&secret, endpoint, TIMEOUT)?, Some(secret.public()))
            }
        };
        let mut operator = Operator { hub, name, format: self.format };
        let done = match self.action {
            Action::Status => operator.status(problems_in(&self.file.config).unwrap_or_default()),
            Action::Operator { .. } | Action::StrikeOff { .. } => unreachable!("it needs no operator"),
            Action::Handover => operator.hand_over(),
            Action::Deposit { movement, customer: None } => operator.deposit(movement),
            Action::Deposit { movement, customer: Some(customer) } => {
                operator.deposit_for(movement, customer)
            }
            Action::Withdraw { movement, again } => operator.withdraw(movement, again),
            Action::Balances { owner } => operator.balances(owner),
            Action::Holds { owner } => operator.holds(owner),
            Action::Statement { owner, totals, day } => operator.find(owner).and_then(|owner| match day {
                Some(day) => operator.day_statement(owner.key, day),
                None => operator.statement(owner.key, totals),
            }),
            Action::Office(action) => operator.office(action),
            Action::Token(action) => block_on(action.run(&mut operator.hub, &operator.format)),
            Action::Policy(action) => block_on(action.run(&mut operator.hub, &operator.format)),
            Action::Approvals(args) => block_on(args.run(&mut operator.hub, &operator.format)),
            Action::Approve(args) => {
                block_on(args.run(oversight::Request::Approve, &mut operator.hub, &operator.format))
            }
            Action::Reject(args) => {
                block_on(args.run(oversight::Request::Reject, &mut operator.hub, &operator.format))
            }
        };
        // The hub takes any key but the operator's for a stranger's, and says only that.
        done.inspect_err(|_| {
            if used_key.zip(named_key).is_some_and(|(used, named)| used != named) {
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

/// Where the hub with this config listens, its name, and the operator that the config names.
fn hub_in(config: &Path) -> anyhow::Result<(Endpoint, Option<Name>, Option<PublicKey>)> {
    let HubConfig { process, hub, .. } = HubConfig::read(config)?;
    Ok((process.local_endpoint(read_key(&process.key_file)?.public()), process.name, Some(hub.operator)))
}

/// For a request that is safe to repeat as it is.
fn explain(error: HubError) -> anyhow::Error {
    match error {
        HubError::Declined(oversight::Refusal::Waits(id)) => waits(error, id),
        HubError::Refused(Refusal::Busy | Refusal::Other { temporary: true, .. })
        | HubError::Unreachable(_)
        | HubError::Malformed(_) => Exit::Unknown.because(error),
        HubError::Refused(_) | HubError::Declined(_) => Exit::Refused.because(error),
        HubError::UnknownToken => Exit::unheard(error.to_string()),
    }
}

impl Overseer for &mut HubClient {
    async fn set_token(&mut self, name: Name, terms: TokenTerms) -> anyhow::Result<TokenView> {
        let (request, view) = terms.into_request(name).map_err(anyhow::Error::msg)?;
        match (self.oversee(request), &view.token) {
            // It is in force, so it must be shown.
            (Err(HubError::Refused(refusal)), Some(token)) if refusal == Refusal::not_backed_up() => {
                let cause = HubError::Refused(refusal);
                Err(Exit::Unknown.because(format!("{cause}. Until then the token is {}", token.as_str())))
            }
            (answer, _) => answer.map(|_| view).map_err(explain),
        }
    }

    async fn ask(&mut self, request: oversight::Request) -> anyhow::Result<oversight::Reply> {
        self.oversee(request).map_err(explain)
    }
}

impl Operator {
    fn status(&mut self, mut problems: Vec<String>) -> anyhow::Result<()> {
        let journal = match self.hub.status() {
            Err(refusal @ (HubError::Refused(_) | HubError::Declined(_) | HubError::UnknownToken)) => {
                return Err(Exit::Refused.because(refusal));
            }
            status => status.context("the hub is down, or is starting and waits for its mirrors")?,
        };
        problems.extend(journal.problems());
        let caught_up = journal.mirrors.iter().filter(|mirror| mirror.caught_up).count();
        let totals = [
            row!["Hub", or_dash(self.name)],
            row!["Version", or_dash(journal.version.as_ref())],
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

    fn balances(&mut self, owner: Option<Who>) -> anyhow::Result<()> {
        let owner = owner.map(|who| self.find(who)).transpose()?.map(|it| it.key);
        let header = ["account", "asset", "available", "deposited", "withdrawn"];
        list(&self.format, header, self.hub.balance_pages(owner), |((account, asset), balance)| {
            row![account, asset, balance.available, balance.deposited, balance.withdrawn]
        })
    }

    fn holds(&mut self, owner: Option<Who>) -> anyhow::Result<()> {
        let owner = owner.map(|who| self.find(who)).transpose()?.map(|it| it.key);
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
        let page = |after: Option<u64>| {
            let lines =
                self.hub.statement_pages(owner, after.unwrap_or(0)).next().transpose()?.unwrap_or_default();
            let mut references = self.hub.references(owner, after.unwrap_or(0))?;
            let next = lines.last().map(|line| line.number).filter(|_| lines.len() >= PAGE);
            let lines = lines.into_iter().filter(|line| line.number <= last);
            Ok((
                lines.map(|line| ShownLine { line, reference: references.remove(&line.number) }).collect(),
                next,
            ))
        };
        let party = |key: Option<PublicKey>| key.map_or("outside".into(), |key| format!("{key:.12}"));
        let header = ["line", "time", "from", "to", "amount", "asset", "memo", "reference"];
        list(&self.format, header, pages(page), |ShownLine { line, reference }| {
            let reference = printable(&or_dash(reference.as_ref()));
            let Posting { from, to, asset, amount } = line.posting;
            row![
                line.number,
                timestamp(line.at),
                party(from),
                party(to),
                amount,
                asset,
                or_dash(line.memo),
                reference
            ]
        })?;
        self.format.hub_totals_after_lines(totals)
    }
}

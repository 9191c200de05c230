//! What a hub's operator does: brings outside money in, takes it out, and reads the ledger.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use tallow_ledger::Movement;
use tallow_money::{Name, Total};
use tallow_server::config::{Config, HubConfig, read_key};
use tallow_server::{HubClient, HubError};
use tallow_wire::{Endpoint, PublicKey, sha256};

use crate::exit::Exit;
use crate::key::Key;
use crate::output::{Format, columns, or_dash, row, spinner_with_key, table, timestamp};
use crate::setup::{ConfigFile, Invite, OPERATOR_KEY_FILE};
use crate::sum::SumWords;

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
    /// List an account's deposits, withdrawals and transfers
    Statement {
        #[arg(value_parser = owner)]
        owner: PublicKey,
    },
}

#[derive(Args)]
struct MovementArgs {
    /// A node's invite, or any public key
    #[arg(value_parser = owner)]
    owner: PublicKey,
    #[command(flatten)]
    sum: SumWords,
    #[command(flatten)]
    key: Key,
}

fn owner(text: &str) -> anyhow::Result<PublicKey> {
    if text.contains('-') { Ok(Invite::of_node(text)?.endpoint.key) } else { Ok(text.parse()?) }
}

struct Operator {
    hub: HubClient,
    name: Option<Name>,
    key: PublicKey,
    format: Format,
}

impl Ledger {
    pub fn status(file: ConfigFile, format: Format) -> Self {
        Self { action: Action::Status, file, operator_key: None, format }
    }

    pub fn run(self) -> anyhow::Result<()> {
        let HubConfig { process, hub } = HubConfig::read(&self.file.config)?;
        let key_file =
            self.operator_key.unwrap_or_else(|| self.file.config.with_file_name(OPERATOR_KEY_FILE));
        let secret = read_key(&key_file)?;
        ensure!(secret.public() == hub.operator, "{} is not this hub's operator key", key_file.display());
        let address = crate::local_address(process.listen).to_string();
        let endpoint = Endpoint { key: read_key(&process.key_file)?.public(), address };
        let client = HubClient::new(&secret, endpoint, TIMEOUT)?;
        let mut operator =
            Operator { hub: client, name: process.name, key: hub.operator, format: self.format };
        match self.action {
            Action::Status => operator.status(),
            Action::Deposit { movement, customer } => operator.deposit(movement, customer),
            Action::Withdraw(movement) => operator.make(movement, "Withdrew", |account, asset, amount| {
                vec![Movement::Withdraw { account, asset, amount }]
            }),
            Action::Balances { owner } => operator.balances(owner),
            Action::Holds { owner } => operator.holds(owner),
            Action::Statement { owner } => operator.statement(owner),
        }
    }
}

impl Operator {
    fn status(&mut self) -> anyhow::Result<()> {
        let journal =
            self.hub.status().context("the hub is down, or is starting and waits for its mirrors")?;
        let caught_up = journal.mirrors.iter().filter(|mirror| mirror.caught_up).count();
        let totals = [
            row!["Hub", or_dash(self.name)],
            row!["Commits", journal.commits],
            row!["Mirrors", format!("{caught_up} of {} caught up", journal.mirrors.len())],
        ];
        let behind = journal.mirrors.iter().filter(|mirror| !mirror.caught_up);
        let behind = behind.map(|mirror| row![if mirror.connected { "Behind" } else { "Down" }, mirror.key]);
        let text = columns(totals.into_iter().chain(behind));
        self.format.show(&json!({"name": self.name, "journal": journal}), |_| text)
    }

    fn deposit(&mut self, movement: MovementArgs, memo: Option<Name>) -> anyhow::Result<()> {
        let own = self.key;
        self.make(movement, "Deposited", |account, asset, amount| match memo {
            None => vec![Movement::Deposit { account, asset, amount }],
            // Only a transfer carries a memo, and only to an account that is open.
            Some(_) => vec![
                Movement::Deposit { account: own, asset, amount },
                Movement::Deposit { account, asset, amount: Total::ZERO },
                Movement::Transfer { to: account, asset, amount, memo },
            ],
        })
    }

    fn make(
        &mut self,
        args: MovementArgs,
        verb: &str,
        steps: impl FnOnce(PublicKey, Name, Total) -> Vec<Movement>,
    ) -> anyhow::Result<()> {
        let (sum, key) = (args.sum.sum()?, args.key.or_new());
        let asset = sum.currency.asset;
        ensure!(sum.currency.hub.is_none() || sum.currency.hub == self.name, "that method is on another hub");
        let waiting = spinner_with_key("Recording", &key);
        for (step, movement) in steps(args.owner, asset, sum.total).into_iter().enumerate() {
            let hash = sha256(format!("{step} {key}").as_bytes());
            self.hub.make(*hash.first_chunk().context("a short hash")?, movement).map_err(
                |error| match error {
                    HubError::Refused(refusal) => Exit::Refused.because(refusal),
                    other => Exit::unknown(other, &key),
                },
            )?;
        }
        drop(waiting);
        let done = json!({"key": key, "account": args.owner, "asset": asset, "amount": sum.total});
        self.format.show(&done, |_| format!("{verb} {} {asset} for {}", sum.total, args.owner))
    }

    fn balances(&mut self, owner: Option<PublicKey>) -> anyhow::Result<()> {
        self.format.show(&self.hub.balances(owner)?, |balances| {
            let rows = balances.iter().map(|((account, asset), balance)| {
                row![account, asset, balance.available, balance.deposited, balance.withdrawn]
            });
            table(["account", "asset", "available", "deposited", "withdrawn"], rows)
        })
    }

    fn holds(&mut self, owner: Option<PublicKey>) -> anyhow::Result<()> {
        self.format.show(&self.hub.holds(owner)?, |holds| {
            let rows = holds.iter().map(|(id, hold)| {
                let (payer, payee) = (format!("{:.12}", id.payer), format!("{:.12}", id.payee));
                row![payer, payee, id.asset, hold.locked(), hold.funded, hold.captured, hold.released]
            });
            table(["payer", "payee", "asset", "locked", "funded", "captured", "released"], rows)
        })
    }

    fn statement(&mut self, owner: PublicKey) -> anyhow::Result<()> {
        let party = |key: Option<PublicKey>| key.map_or("outside".into(), |key| format!("{key:.12}"));
        self.format.show(&self.hub.statement(owner, 0)?, |lines| {
            let rows = lines.iter().map(|line| {
                let (moved, memo) = (line.posting, or_dash(line.memo));
                row![
                    line.number,
                    timestamp(line.at),
                    party(moved.from),
                    party(moved.to),
                    moved.amount,
                    moved.asset,
                    memo
                ]
            });
            table(["line", "time", "from", "to", "amount", "asset", "memo"], rows)
        })
    }
}

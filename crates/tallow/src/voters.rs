//! The commands about a journal's voters. They are signed with its key, and so reach a process that waits.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Context;
use clap::{Args, Subcommand};
use serde::de::DeserializeOwned;
use serde_json::json;
use tallow_engine::Activity;
use tallow_journal::{JournalStatus, MirrorChange, MirrorLists, read_tail};
use tallow_server::config::{Config, HubConfig, NodeConfig, ProcessConfig, read_key};
use tallow_server::signed::{self, Order, Refused};
use tallow_wire::{Endpoint, PublicKey};
use toml_edit::{Array, InlineTable, Value, value};

use crate::config_edits::edit_toml;
use crate::exit::Exit;
use crate::output::{columns, print, remark, row};
use crate::setup::{ConfigFile, describes_hub};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const COMMIT_POLL: Duration = Duration::from_millis(20);

#[derive(Args)]
pub struct Mirrors {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    file: ConfigFile,
}

#[derive(Subcommand)]
enum Action {
    /// Add a mirror or a spare, or give one another address
    Add {
        /// As `init-mirror` printed it
        #[arg(value_name = "KEY@HOST:PORT", value_parser = endpoint)]
        mirror: Endpoint,
        /// It takes the place of a mirror that is lost
        #[arg(long)]
        spare: bool,
        /// The key or the address of the one that it replaces
        #[arg(long, value_name = "MIRROR")]
        instead_of: Option<String>,
    },
    /// Remove a mirror or a spare
    Remove {
        /// Its key or its address
        mirror: String,
    },
    /// Make the journal's mirrors and spares those that the config lists, and show the difference
    Apply {
        /// Only show it
        #[arg(long)]
        dry_run: bool,
        /// Even if that leaves fewer mirrors
        #[arg(long)]
        force: bool,
    },
    /// Write the journal's mirrors and spares to the config, as at a standby after a change
    Save,
}

fn endpoint(text: &str) -> anyhow::Result<Endpoint> {
    let (key, address) = text.trim().split_once('@').context("expected KEY@HOST:PORT")?;
    Endpoint::check_address(address).map_err(anyhow::Error::msg)?;
    Ok(Endpoint { key: key.parse()?, address: address.into() })
}

impl Mirrors {
    pub fn run(self) -> anyhow::Result<()> {
        let path = &self.file.config;
        let process = process_in(path)?;
        let listed = MirrorLists { mirrors: process.mirrors.clone(), spares: process.spares.clone() };
        // `init-standby` may have put a mirror in the config that the journal has yet to hear of.
        if process.instance.is_some() && send::<JournalStatus>(&process, &Order::Journal)?.standby.is_none() {
            return Err(Exit::Refused.because("the config has a new standby: restart this process first"));
        }
        let change = match self.action {
            Action::Add { mirror, spare, instead_of } => {
                // A repeat finds the old one gone, and the new one there.
                let is_repeat = listed.mirrors.iter().chain(&listed.spares).any(|it| *it == mirror);
                let old = instead_of.map(|old| key_in(&listed, &old)).filter(|old| old.is_ok() || !is_repeat);
                Some(MirrorChange::Add { mirror, is_spare: spare, instead_of: old.transpose()? })
            }
            Action::Remove { mirror } => Some(MirrorChange::Remove(key_in(&listed, &mirror)?)),
            Action::Apply { dry_run, force } => {
                let in_force: MirrorLists = send(&process, &Order::MirrorLists)?;
                print(difference(&in_force, &listed))?;
                if listed.mirrors.len() < in_force.mirrors.len() && !force {
                    return Err(Exit::Refused.because(
                        "that would leave fewer mirrors. If the config is old, run `tallow mirrors save`. If not, add --force",
                    ));
                }
                if dry_run {
                    return print("This was a dry run");
                }
                Some(MirrorChange::Set(listed.clone()))
            }
            Action::Save => read_log(&process).map(|_| None)?,
        };
        let is_change = change.is_some();
        let lists: MirrorLists = send(&process, &Order::Mirrors(change))?;
        if lists != listed {
            write_lists(path, &lists)?;
        }
        await_commit(&process)?;
        let spares = lists.spares.iter().map(|it| row!["Spare", it.key, it.address]);
        print(columns(lists.mirrors.iter().map(|it| row!["Mirror", it.key, it.address]).chain(spares)))?;
        if is_change {
            let standbys = process.instance.map_or("", |_| " Run `tallow mirrors save` at each standby.");
            remark(format!(
                "Stop an old mirror only once `tallow status` shows all caught up.{standbys} Renew your backup of the config."
            ));
        }
        Ok(())
    }
}

/// Waits until the process has read all of the log, which a standby does only now and then.
pub fn read_log(process: &ProcessConfig) -> anyhow::Result<MirrorLists> {
    send::<MirrorLists>(process, &Order::MirrorLists)?;
    await_commit(process)?;
    send(process, &Order::MirrorLists)
}

fn difference(old: &MirrorLists, new: &MirrorLists) -> String {
    let only_in = |sign: char, one: &MirrorLists, other: &MirrorLists| {
        let lists = [("Mirror", &one.mirrors, &other.mirrors), ("Spare", &one.spares, &other.spares)];
        Vec::from_iter(lists.into_iter().flat_map(|(kind, one, other)| {
            one.iter().filter(|it| !other.contains(it)).map(move |it| row![sign, kind, it.key, it.address])
        }))
    };
    let mut rows = only_in('-', old, new);
    rows.extend(only_in('+', new, old));
    if rows.is_empty() { "No difference".into() } else { columns(rows) }
}

fn key_in(lists: &MirrorLists, name: &str) -> anyhow::Result<PublicKey> {
    let by_address = lists.mirrors.iter().chain(&lists.spares).find(|it| it.address == name).map(|it| it.key);
    (by_address.or(name.parse().ok()))
        .with_context(|| format!("{name} is not a key, nor the address of a mirror in the config"))
}

fn write_lists(path: &Path, lists: &MirrorLists) -> anyhow::Result<()> {
    edit_toml(path, |config| {
        for (name, list) in [("mirrors", &lists.mirrors), ("spares", &lists.spares)] {
            if !list.is_empty() || config["process"].get(name).is_some() {
                config["process"][name] = value(toml_list(list));
            }
        }
    })
}

pub fn toml_entry(Endpoint { key, address }: &Endpoint) -> Value {
    InlineTable::from_iter([("key", key.to_string()), ("address", address.clone())]).into()
}

/// One on each line, as `init` writes them.
pub fn toml_list(endpoints: &[Endpoint]) -> Array {
    let mut list = Array::new();
    endpoints.iter().for_each(|it| list.push_formatted(toml_entry(it).decorated("\n    ", "")));
    list.set_trailing_comma(true);
    list.set_trailing("\n");
    list
}

pub fn await_commit(process: &ProcessConfig) -> anyhow::Result<()> {
    let deadline = Instant::now() + COMMIT_TIMEOUT;
    while send::<JournalStatus>(process, &Order::Journal)?.is_changing {
        if Instant::now() >= deadline {
            return Err(Exit::Unknown.because("too few mirrors have answered: see `tallow status`"));
        }
        thread::sleep(COMMIT_POLL);
    }
    Ok(())
}

#[derive(Args)]
pub struct Tail {
    /// A file in the data folder that the log has named
    tail: PathBuf,
    #[command(flatten)]
    file: ConfigFile,
}

impl Tail {
    pub fn run(self) -> anyhow::Result<()> {
        let (config, cannot) = (&self.file.config, || format!("cannot read {}", self.tail.display()));
        let (key, is_hub) = (read_key(&process_in(config)?.key_file)?, describes_hub(config));
        let entries = read_tail(&key, &fs::read(&self.tail).with_context(cannot)?).with_context(cannot)?;
        let rows = Vec::from_iter(entries.iter().filter_map(|entry| {
            let row = if is_hub {
                json!(tallow_ledger::line_in(entry)?)
            } else {
                json!(Activity::read(&entry.value).ok()?)
            };
            Some(json!({"account": entry.owner, "at": entry.at, "row": row}))
        }));
        if rows.is_empty() {
            remark("It holds no payment and no movement of money.");
        }
        rows.iter().try_for_each(print)
    }
}

pub fn vouch(config: &Path) -> anyhow::Result<()> {
    send::<()>(&process_in(config)?, &Order::Vouch)?;
    print("The wait is over: the process goes on with the books that it can reach.")
}

pub fn process_in(config: &Path) -> anyhow::Result<ProcessConfig> {
    Ok(if describes_hub(config) {
        HubConfig::read(config)?.process
    } else {
        NodeConfig::read(config)?.process
    })
}

pub fn send<T: DeserializeOwned>(process: &ProcessConfig, order: &Order) -> anyhow::Result<T> {
    signed::send(process, order).map_err(|error| match error.downcast_ref::<Refused>() {
        Some(refused) if refused.is_only_unconfirmed() => Exit::Unknown.because(error),
        Some(_) => Exit::Refused.because(error),
        None => error,
    })
}

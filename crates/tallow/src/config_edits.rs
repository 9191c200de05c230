//! What goes with an edit of a config: a reload that says whether it is in force, and the commands for the two things
//! of which a config has only a copy, which are a node's tokens and a hub's operator.

use std::fs;
use std::path::Path;

use anyhow::Context;
use clap::{Args, ValueEnum};
use serde_json::json;
use tallow_engine::business::Role;
use tallow_journal::JournalStatus;
use tallow_server::config::{
    Config, HubConfig, MirrorConfig, NodeConfig, ProcessConfig, Token, read_text, write_private,
};
use tallow_server::signed::{self, Order};
use tallow_wire::PublicKey;
use toml_edit::{DocumentMut, value};

use crate::exit::Exit;
use crate::output::{Format, columns, print, remark, row};
use crate::setup::has_table;
use crate::voters::{process_in, read_log, send};

#[derive(Args)]
pub struct ResetToken {
    /// The one to replace
    #[arg(value_enum, default_value = "admin")]
    role: Which,
    /// Put both of the config's tokens in force, and make none
    #[arg(long, conflicts_with = "role")]
    from_config: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Which {
    Admin,
    Read,
}

/// Keeps the file's comments, its order and its mode.
pub fn edit_toml(path: &Path, edit: impl FnOnce(&mut DocumentMut)) -> anyhow::Result<()> {
    let path = path.canonicalize()?;
    let (mut document, mode) = (read_text(&path)?.parse()?, path.metadata()?.permissions());
    edit(&mut document);
    write_private(&path, document.to_string())?;
    Ok(fs::set_permissions(&path, mode)?)
}

/// What the config asks for that is not in force, as its process on this machine says.
pub fn problems_in(config: &Path) -> anyhow::Result<Vec<String>> {
    signed::send(&process_in(config)?, &Order::ConfigProblems)
}

pub fn journal_of(config: &Path) -> anyhow::Result<JournalStatus> {
    signed::send(&process_in(config)?, &Order::Journal)
}

pub fn reload(config: &Path) -> anyhow::Result<()> {
    let problems: Vec<String> = if has_table(config, "process") {
        // The first may be what lets a standby reach the log. The second compares the config with all of that.
        let process = process_in(config)?;
        let mut problems: Vec<String> = signed::send(&process, &Order::Reload)?;
        if journal_of(config)?.waiting_for.is_some() {
            read_log(&process).context("the config is reloaded, but cannot be compared with the journal")?;
            problems = signed::send(&process, &Order::Reload)?;
        }
        [problems, problems_in(config)?].concat()
    } else {
        let MirrorConfig { key_file, data, .. } = MirrorConfig::read(config)?;
        signed::send_to(&key_file, &data, &Order::Reload)?
    };
    if problems.is_empty() { print("Reloaded") } else { Err(Exit::Refused.because(problems.join("\nand "))) }
}

impl ResetToken {
    pub fn run(self, path: &Path, format: &Format) -> anyhow::Result<()> {
        let NodeConfig { process, api, .. } = NodeConfig::read(path)?;
        if self.from_config {
            let tokens = vec![(Role::Admin, Some(api.admin_token)), (Role::Read, api.read_token)];
            reset_tokens(&process, tokens)??;
            let done = "The config's tokens are in force, and those that they replace are revoked";
            return format.show(&json!({"done": done}), |_| done);
        }
        let (role, token) =
            (if matches!(self.role, Which::Admin) { Role::Admin } else { Role::Read }, Token::random());
        let confirmed = reset_tokens(&process, vec![(role, Some(token.clone()))])?;
        copy_to(path, &process, ["api", &format!("{role}_token")], token.as_str());
        format.show(&json!({"token": token}), |_| columns([row!["Token", token.as_str()]])).and(confirmed)
    }
}

fn reset_tokens(
    process: &ProcessConfig,
    tokens: Vec<(Role, Option<Token>)>,
) -> anyhow::Result<anyhow::Result<()>> {
    put_in_force(process, &Order::ResetTokens(tokens), tallow_engine::Refusal::NotBackedUp.to_string())
}

/// Once it is in force, gives whether the backup has it too. `unconfirmed` is how the process says that it has not.
fn put_in_force(
    process: &ProcessConfig,
    order: &Order,
    unconfirmed: String,
) -> anyhow::Result<anyhow::Result<()>> {
    match send::<()>(process, order) {
        Err(error) if format!("{error:#}").contains(&unconfirmed) => {
            Ok(Err(Exit::Unknown.because(unconfirmed)))
        }
        sent => sent.map(Ok),
    }
}

pub fn set_operator(path: &Path, key: PublicKey, is_reinstated: bool, format: &Format) -> anyhow::Result<()> {
    let process = HubConfig::read(path)?.process;
    let unconfirmed = tallow_ledger::Refusal::not_backed_up().to_string();
    let confirmed = put_in_force(&process, &Order::SetOperator { key, is_reinstated }, unconfirmed)?;
    copy_to(path, &process, ["hub", "operator"], &key.to_string());
    confirmed?;
    let done = format!("{key} is the operator, and no other key is");
    format.show(&json!({"done": done}), |_| &done)
}

/// The journal has it by now, so a config that cannot be written is no failure.
fn copy_to(path: &Path, process: &ProcessConfig, [table, key]: [&str; 2], text: &str) {
    if let Err(error) = edit_toml(path, |config| config[table][key] = value(text)) {
        remark(format!("Set `{table}.{key}` in the config yourself: {error:#}"));
    }
    if process.instance.is_some() {
        remark(format!("Copy `{table}.{key}` to the other instances' configs."));
    }
}

//! Finds a running node, and says what its errors mean for the exit code.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tallow_engine::{AccountView, Settings};
use tallow_journal::JournalStatus;
use tallow_money::{Method, Name};
use tallow_server::api::{Cause, Client, ClientError, Handover, Health, Problem};
use tallow_server::config::{Config, NodeConfig};

use crate::config_edits::{journal_of, problems_in};
use crate::exit::Exit;
use crate::ledger::Ledger;
use crate::output::{Format, columns, print, printable, spinner};
use crate::oversight::waits;
use crate::setup::{ConfigFile, OWN_ACCOUNT, describes_hub};
use crate::standby::{self, HANDOVER_POLL, HANDOVER_TIMEOUT};
use crate::sum::Currency;

/// A command may follow the node's start at once.
const MAX_START_TIME: Duration = Duration::from_secs(5);
/// For each instance to say why it does not serve.
const OBSTACLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than the node itself waits for anything but a payment.
const SLOWEST_ANSWER: Duration = Duration::from_secs(60);

#[derive(Args)]
#[command(next_help_heading = "Node")]
pub struct Remote {
    // It comes first, since reading an option removes it.
    #[command(flatten)]
    inherited: Inherited,
    #[command(flatten)]
    file: ConfigFile,
    /// The node's API, in place of a config. With standbys, give each one's, with commas between them
    #[arg(long, env = "TALLOW_API", value_name = "URL", requires = "token", global = true)]
    api: Option<String>,
    /// An admin, read-only or customer token. Other users cannot see it if it is in the environment
    #[arg(long, env = "TALLOW_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// The PEM certificate to trust, for an API that no public authority vouches for
    #[arg(long, env = "TALLOW_CA", value_name = "FILE", global = true)]
    ca: Option<PathBuf>,
    /// The customer account to act for
    #[arg(short, long, env = "TALLOW_ACCOUNT", default_value = OWN_ACCOUNT, global = true)]
    account: Name,
    #[command(flatten)]
    format: Format,
}

/// Which options only the environment gave, though the command line names a config.
struct Inherited {
    api: bool,
    token: bool,
    ca: bool,
}

impl FromArgMatches for Inherited {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let names_config = matches.value_source("config") == Some(ValueSource::CommandLine);
        let [api, token, ca] = ["api", "token", "ca"]
            .map(|option| names_config && matches.value_source(option) == Some(ValueSource::EnvVariable));
        Ok(Self { api, token, ca })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}

impl Args for Inherited {
    fn augment_args(command: Command) -> Command {
        command
    }

    fn augment_args_for_update(command: Command) -> Command {
        command
    }
}

pub struct Node {
    pub client: Client,
    pub account: Name,
    pub format: Format,
}

impl Remote {
    pub fn status(self, show: impl AsyncFnOnce(&Node) -> anyhow::Result<()>) -> anyhow::Result<()> {
        if self.is_hub() {
            return Ledger::status(self.file, self.format).run();
        }
        super::block_on(async {
            let config = self.is_local().then(|| self.file.config.clone());
            let (node, url) = self.open()?;
            // A standby whose primary is out of reach has only its own journal to show.
            let Err(error) = node.wait_for(&url).await else {
                return show(&node).await.map_err(|error| with_problems(error, config.as_deref()));
            };
            let signed = config.as_deref().and_then(|config| journal_of(config).ok());
            match if let Some(journal) = signed {
                Ok(journal)
            } else {
                node.client.get::<JournalStatus>("/v1/journal").await
            } {
                Ok(journal) if journal.standby.is_some_and(|it| it.is_standby && !it.has_primary) => {
                    let down = journal.mirrors.iter().filter(|mirror| !mirror.connected);
                    let down: String =
                        down.map(|mirror| format!("; mirror {} is down", mirror.key)).collect();
                    let what = journal.waiting_for.unwrap_or_default();
                    Err(anyhow!("no instance serves: this one is waiting for {what}{down}"))
                }
                Ok(journal) if journal.standby.is_some_and(|it| it.is_standby) => {
                    let mut problems =
                        config.and_then(|config| problems_in(&config).ok()).unwrap_or_default();
                    problems.extend(journal.config_problem().map(String::from));
                    problems.extend(journal.backup_problems());
                    let rows = problems.iter().map(|problem| ["Problem".into(), problem.clone()]);
                    let text = columns(standby::rows(&journal).into_iter().chain(rows));
                    node.format.show(&json!({"journal": journal, "problems": problems}), |_| text)
                }
                _ => Err(error),
            }
        })
    }

    pub fn handover(self) -> anyhow::Result<()> {
        if self.is_hub() {
            return Ledger::handover(self.file, self.format).run();
        }
        self.run(Node::hand_over)
    }

    pub async fn connect(self) -> anyhow::Result<Node> {
        let (node, url) = self.open()?;
        let Err(error) = node.wait_for(&url).await else { return Ok(node) };
        let journal = tokio::time::timeout(OBSTACLE_TIMEOUT, node.client.get::<JournalStatus>("/v1/journal"));
        let hint = match journal.await {
            Ok(Ok(journal)) if journal.standby.is_some_and(|it| it.is_standby && it.has_primary) => {
                "\nIts primary serves: run this on that machine, or name its API in `api.other_urls` or --api"
            }
            _ => "",
        };
        Err(Exit::down(format!("{error:#}{hint}")))
    }

    pub fn config(&self) -> &Path {
        &self.file.config
    }

    /// For an order that is signed with the node's key.
    pub fn own_config(&self) -> anyhow::Result<&Path> {
        anyhow::ensure!(
            self.is_local(),
            "this is signed with secret.key, so name the node with --config, and not --api"
        );
        Ok(self.config())
    }

    pub fn format(&self) -> &Format {
        &self.format
    }

    /// Whether it is found by its config.
    pub fn is_local(&self) -> bool {
        self.api.is_none() || self.inherited.api
    }

    fn is_hub(&self) -> bool {
        self.is_local() && describes_hub(&self.file.config)
    }

    fn open(mut self) -> anyhow::Result<(Node, String)> {
        // The variables describe some other node.
        if self.inherited.api {
            self.api = None;
            self.token.take_if(|_| self.inherited.token);
            self.ca.take_if(|_| self.inherited.ca);
        }
        let trusting = if self.ca.is_some() { Client::trusting } else { Client::also_trusting };
        let (url, token, authority) = match (self.api, self.token) {
            (Some(url), Some(token)) => (url, token, self.ca),
            (_, token) => {
                let api =
                    NodeConfig::read(&self.file.config).context("name the node with --config or --api")?.api;
                let scheme = if api.tls.is_some() { "https" } else { "http" };
                let own = format!("{scheme}://{}", crate::local_address(api.listen));
                let url = [vec![own], api.other_urls].concat().join(",");
                let token = token.unwrap_or_else(|| api.admin_token.as_str().into());
                (url, token, self.ca.or(api.tls.map(|tls| tls.certificate)))
            }
        };
        let client = match authority {
            Some(file) => {
                let pem = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
                trusting(&url, &token, &pem)?
            }
            None => Client::new(&url, &token)?,
        };
        let node =
            Node { client: client.with_timeout(SLOWEST_ANSWER), account: self.account, format: self.format };
        Ok((node, url))
    }
}

impl Node {
    async fn wait_for(&self, url: &str) -> anyhow::Result<()> {
        let _spinner = spinner("Waiting for the node");
        self.wait_until_ready().await.with_context(|| format!("the node at {url} is not ready"))
    }

    async fn hand_over(&self) -> anyhow::Result<()> {
        let instance = standby::check_handover(&self.get("/v1/journal").await?)?;
        self.client.post::<()>("/v1/handover", &Handover { instance }).await.map_err(explain)?;
        let done = async {
            loop {
                let journal = self.client.get("/v1/journal").await.ok();
                if let Some(done) = journal.and_then(|journal| standby::handed_over(instance, &journal)) {
                    return done;
                }
                tokio::time::sleep(HANDOVER_POLL).await;
            }
        };
        self.say(
            tokio::time::timeout(HANDOVER_TIMEOUT, done).await.map_err(|_| standby::handover_timed_out())?,
        )
    }

    async fn wait_until_ready(&self) -> anyhow::Result<()> {
        let give_up = Instant::now() + MAX_START_TIME;
        loop {
            let Ok(answer) = tokio::time::timeout(MAX_START_TIME, self.client.get("/ready")).await else {
                let obstacles = self.client.obstacles(OBSTACLE_TIMEOUT).await;
                let lines = obstacles.into_iter().map(|(url, cause)| match cause {
                    ClientError::Network(_) => {
                        format!("\n  {url}: no answer from the node: {}", anyhow!(cause).root_cause())
                    }
                    _ => format!("\n  {url}: {cause}"),
                });
                return Err(anyhow!("no instance serves{}", lines.collect::<String>()));
            };
            match answer {
                Ok(()) => return Ok(()),
                Err(ClientError::Refused(_)) if self.has_started().await => return Ok(()),
                Err(_) if Instant::now() < give_up => tokio::time::sleep(Duration::from_millis(50)).await,
                Err(ClientError::Refused(problem)) => return Err(anyhow!(problem.message)),
                Err(error) => return Err(anyhow!(anyhow!(error).root_cause().to_string())),
            }
        }
    }

    /// One that has started but cannot commit says so in its own answers, and its status is wanted most then.
    async fn has_started(&self) -> bool {
        self.client.get::<Health>("/v1/status").await.is_ok()
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.client.get(path).await.map_err(explain)
    }

    /// Makes a change, and says `done`.
    pub async fn put(&self, path: &str, body: &impl Serialize, done: String) -> anyhow::Result<()> {
        self.client.put::<()>(path, body).await.map_err(explain)?;
        self.say(done)
    }

    pub async fn remove(
        &self,
        what: String,
        path: &str,
        exists: impl FnOnce(&Settings) -> bool,
    ) -> anyhow::Result<()> {
        self.say(self.try_remove(what, path, exists).await?)
    }

    /// Returns what to tell the operator.
    pub async fn try_remove(
        &self,
        what: String,
        path: &str,
        exists: impl FnOnce(&Settings) -> bool,
    ) -> anyhow::Result<String> {
        self.delete(what, path, exists(&self.settings().await?)).await
    }

    /// The API takes the removal of what is not there for a repeat. Unless it has been asked for before, it is more
    /// likely a slip, which must not pass for done.
    pub async fn delete(&self, what: String, path: &str, exists: bool) -> anyhow::Result<String> {
        if !exists && !self.has_deleted(path).await? {
            return Err(Exit::Refused.because(format!("the node has no {what}")));
        }
        self.client.delete(path).await.map_err(explain)?;
        Ok(format!("Removed the {what}"))
    }

    /// Without the accounts, of which there may be a million.
    pub async fn settings(&self) -> anyhow::Result<Settings> {
        self.get("/v1/settings?accounts=false").await
    }

    pub fn say(&self, done: String) -> anyhow::Result<()> {
        if self.format.json { print(json!({"done": done})) } else { print(done) }
    }

    pub fn account_path(&self, rest: &str) -> String {
        format!("/v1/accounts/{}{rest}", self.account)
    }

    /// The methods in which the account has, or had, a balance.
    pub async fn account_methods(&self) -> anyhow::Result<BTreeSet<Method>> {
        let account: AccountView = self.get(&self.account_path("")).await?;
        Ok(account.balances.iter().map(|balance| balance.method).chain([account.address.method]).collect())
    }

    /// Looks among the node's lanes and accounts, which takes an operator's token, unless the hub is named.
    pub async fn method(&self, currency: Currency) -> anyhow::Result<Method> {
        if currency.hub.is_some() {
            return currency.among(&BTreeSet::new());
        }
        let known = match self.get("/v1/methods").await {
            Ok(methods) => methods,
            Err(_) => self.account_methods().await?,
        };
        currency.among(&known)
    }
}

/// A token that was refused may have been edited in the config.
fn with_problems(error: anyhow::Error, config: Option<&Path>) -> anyhow::Error {
    match config.and_then(|config| problems_in(config).ok()).unwrap_or_default().first() {
        Some(problem) if Exit::is_unheard(&error) => Exit::unheard(problem.clone()),
        _ => error,
    }
}

/// Whether the node has turned the request down. A busy one may not have looked at its key, which an earlier run
/// may have paid under.
pub fn is_refusal(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(problem) if !matches!(problem.code, Cause::Unavailable | Cause::Busy))
}

pub fn explain(error: ClientError) -> anyhow::Error {
    if let ClientError::Refused(Problem { message, approval: Some(approval), .. }) = &error {
        return waits(printable(message), approval.id);
    }
    let exit = if is_refusal(&error) { Exit::Refused } else { Exit::Unknown };
    let (is_unheard, cause) = (error.is_unheard(), printable(&format!("{:#}", anyhow!(error))));
    if is_unheard { Exit::unheard(cause) } else { exit.because(cause) }
}

/// For a request that moves money under `key`.
pub fn explain_with_key(error: ClientError, key: &str) -> anyhow::Error {
    if is_refusal(&error) { explain(error) } else { Exit::unknown(explain(error), key) }
}

/// The same, where this run may have sent the request before.
pub fn explain_repeat(error: ClientError, key: &str) -> anyhow::Error {
    if error.is_unheard() { Exit::unknown(explain(error), key) } else { explain_with_key(error, key) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_node_does_not_say_that_no_money_moved() {
        let exit = |code| {
            let refusal = ClientError::Refused(Problem::new(code, ""));
            Exit::code(&explain_with_key(refusal, "rent"))
        };
        assert_eq!([Cause::Busy, Cause::Unavailable, Cause::InsufficientBalance].map(exit), [4, 4, 3]);
    }

    #[test]
    fn nor_does_a_bad_token_on_a_repeat() {
        let exits = |code| {
            let refusal = || ClientError::Refused(Problem::new(code, ""));
            [explain(refusal()), Exit::of_repeat(explain(refusal())), explain_repeat(refusal(), "rent")]
                .map(|error| Exit::code(&error))
        };
        assert_eq!([Cause::Unauthorized, Cause::InsufficientBalance].map(exits), [[3, 4, 4], [3, 3, 3]]);
    }
}

//! What the config asks for that is not in force, so that no edit there passes unnoticed, and the way back in for an
//! operator whose token is lost.

use std::path::PathBuf;
use std::sync::Arc;

use tallow_engine::business::{ApiTokens, Role};
use tallow_engine::{Request, Settings, name_entries};
use tokio::sync::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_blocking;

use super::settings::acceptor;
use super::{Api, ApiError};
use crate::config::{ApiConfig, Config, Fixed, NodeConfig, Token, modified, random_bytes, read_key};
use crate::signed::{Caller, Order};

pub(super) const MEND_TOKENS: &str = "an edit there revokes nothing. Run `tallow token reset --from-config` at the \
     primary to put the config's tokens in force, or `tallow token reset` for a new one. If another instance's config \
     has those in force, copy them from there";
const MEND_SETTINGS: &str = "settings no longer come from there. Run `tallow upgrade-config`, which keeps \
     those in force. Make any edit in settings.toml, and run `tallow settings apply settings.toml`";

pub(crate) struct OwnConfig {
    path: PathBuf,
    fixed: Fixed,
    last: Mutex<Option<Reading>>,
}

struct Reading {
    modified: Option<(i64, i64)>,
    config: Result<Arc<NodeConfig>, String>,
    /// The entries that differ from this version of the settings.
    compared: Option<(u64, String)>,
}

impl OwnConfig {
    pub fn new(path: PathBuf, fixed: Fixed) -> Self {
        Self { path, fixed, last: Mutex::default() }
    }

    /// The file is read as it is now, reloaded or not. `in_force` is not known at an instance that does not serve.
    async fn problems(&self, tokens: Option<ApiTokens>, in_force: Option<(Settings, u64)>) -> Vec<String> {
        let (mut last, now, path) = (self.last.lock().await, modified(&self.path), self.path.clone());
        last.take_if(|last| last.modified != now);
        if last.is_none() {
            let config = off_thread(move || NodeConfig::read(&path)).await;
            let config = config.map(Arc::new).map_err(stops_start);
            *last = Some(Reading { modified: now, config, compared: None });
        }
        let Reading { config, compared, .. } = last.as_mut().expect("it has just been read");
        let config = match config {
            Ok(config) => config.clone(),
            Err(problem) => return vec![problem.clone()],
        };
        let tokens = tokens.and_then(|tokens| token_problem(&config.api, tokens));
        let fixed = self.fixed.problem_in(&config.fixed());
        let tls = config.api.tls.as_ref().and_then(|files| acceptor(files).err());
        let tls = tls.or(config.api.check_privacy().err());
        let files = tls.into_iter().chain(read_key(&config.process.key_file).err()).map(stops_start);
        let settings = match in_force {
            _ if !config.has_settings() => None,
            None => Some(format!("the config has [node] or [webhooks], and {MEND_SETTINGS}")),
            Some((settings, version)) => {
                if compared.as_ref().is_none_or(|(at, _)| *at != version) {
                    let compare =
                        move || name_entries(&config.settings_beside(&settings).changes_since(&settings));
                    *compared = Some((version, off_thread(compare).await));
                }
                let entries = compared.as_ref().map(|(_, entries)| entries).filter(|it| !it.is_empty());
                entries.map(|entries| {
                    format!("the config differs from what is in force in {entries}: {MEND_SETTINGS}")
                })
            }
        };
        tokens.into_iter().chain(settings).chain(fixed).chain(files).collect()
    }
}

fn stops_start(error: anyhow::Error) -> String {
    format!("the config would stop a start: {error:#}")
}

/// A large file takes seconds, and this thread serves the API.
pub(super) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("a panic ends the process")
}

fn token_problem(config: &ApiConfig, in_force: ApiTokens) -> Option<String> {
    let of_file = ApiTokens::new(config.admin_token.as_str(), config.read_token.as_ref().map(Token::as_str));
    let differing =
        [Role::Admin, Role::Read].into_iter().filter(|role| of_file.of(*role) != in_force.of(*role));
    let keys = Vec::from_iter(differing.map(|role| format!("api.{role}_token"))).join(" and ");
    (!keys.is_empty()).then(|| format!("the config differs from what is in force in {keys}: {MEND_TOKENS}"))
}

impl Api {
    /// It asks the engine nothing unless it `serves`.
    pub(super) async fn config_problems(&self, serves: bool) -> Vec<String> {
        let tokens = self.tokens.borrow().api;
        let problems = self.own_config.problems(tokens, None).await;
        if !serves || !problems.iter().any(|it| it.ends_with(MEND_SETTINGS)) {
            problems
        } else {
            self.own_config.problems(tokens, self.export().await.ok()).await
        }
    }

    /// Says so in the log after the start, and after each reload.
    pub(super) async fn log_config_problems(&self, mut checks: UnboundedReceiver<()>) {
        while checks.recv().await.is_some() {
            for problem in self.config_problems(self.node.ready().is_ok()).await {
                tracing::error!("the config is not all in force: {problem}");
            }
        }
    }

    pub(super) async fn obey(&self, mut orders: UnboundedReceiver<(Order, Caller)>) {
        while let Some((order, caller)) = orders.recv().await {
            match order {
                Order::ConfigProblems => {
                    caller.answer(Ok(self.config_problems(self.node.ready().is_ok()).await))
                }
                Order::ResetTokens(_)
                | Order::ResetPolicy
                | Order::CheckDecided(..)
                | Order::Undecided(_)
                | Order::LostExits
                | Order::AllRepeated
                | Order::Decide { .. }
                    if self.node.ready().is_err() =>
                {
                    caller.answer::<()>(Err(
                        "this instance does not serve: run this at the one that does".into()
                    ))
                }
                Order::ResetTokens(tokens) => answer(caller, self.reset_tokens(tokens).await),
                Order::ResetPolicy => answer(caller, self.ask(Request::ResetPolicy).await.map(drop)),
                Order::CheckDecided(before, place) => answer(caller, self.check_decided(before, place).await),
                Order::Undecided(after) => answer(caller, self.undecided(after).await),
                Order::LostExits => answer(caller, self.lost_exits().await),
                Order::AllRepeated => answer(caller, self.ask(Request::AllRepeated).await.map(drop)),
                Order::Decide { lines, was_paid } => answer(caller, self.decide(lines, was_paid).await),
                _ => caller.answer::<()>(Err("that is no order for a node".into())),
            }
        }
    }

    async fn reset_tokens(&self, tokens: Vec<(Role, Option<Token>)>) -> Result<(), ApiError> {
        let (id, request) = (random_bytes(), "token reset".into());
        let body = Vec::from_iter(tokens.iter().map(|(role, _)| role.to_string())).join(", ");
        let tokens = tokens.into_iter().map(|(role, token)| (role, token.map(|it| it.as_str().into())));
        let confirmed = match self.ask(Request::ResetTokens(tokens.collect())).await {
            Err(error) if !error.is_only_not_backed_up() => return Err(error),
            in_force => in_force,
        };
        let record = tallow_engine::business::Request::Record { id, by: None, request, body, error: None };
        self.ask(record.into()).await.and(confirmed).map(drop)
    }
}

fn answer(caller: Caller, outcome: Result<impl serde::Serialize, ApiError>) {
    match outcome {
        // The caller is left unanswered, since it may yet commit.
        Err(error) if error.error.code == super::Cause::Unavailable && !error.is_only_not_backed_up() => {}
        done => caller.answer(done.map_err(|error| error.error.message)),
    }
}

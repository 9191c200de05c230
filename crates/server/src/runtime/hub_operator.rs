//! A hub's operator: the order that replaces it, and a config that is not in force.

use std::path::{Path, PathBuf};

use tallow_journal::{Context, Process, Service};
use tallow_ledger::{Hub, Refusal, Unconfirmed};

use super::driver::Driver;
use crate::config::{Config, HubConfig, modified};
use crate::signed::Caller;

pub struct HubOperator {
    config: PathBuf,
    /// The config as the start or the takeover read it.
    pub in_force: HubConfig,
    /// When the file was written, and what it says.
    last: Option<(Option<(i64, i64)>, Reading)>,
    waiting: Vec<(Unconfirmed, Caller)>,
}

type Reading = Result<HubConfig, String>;

impl HubOperator {
    pub fn new(config: &Path, in_force: HubConfig) -> Self {
        Self { config: config.into(), in_force, last: None, waiting: Vec::new() }
    }

    pub fn obey(
        &mut self,
        process: &mut Process<Hub>,
        driver: &mut Driver<'_>,
        caller: Caller,
        order: impl FnOnce(&mut Hub, &mut Context<'_>) -> Result<(), &'static str>,
    ) {
        let set = process
            .call(&mut driver.io(), |hub, cx| order(hub, cx).map(|()| Unconfirmed::given_at(cx.now.time)));
        match set.unwrap_or(Err("this instance does not serve: run this at the one that does")) {
            Ok(order) => self.waiting.push((order, caller)),
            Err(cause) => caller.answer::<()>(Err(cause.into())),
        }
    }

    pub fn answer_committed(&mut self, process: &mut Process<Hub>, driver: &mut Driver<'_>) {
        for (mut order, caller) in std::mem::take(&mut self.waiting) {
            match process.call(&mut driver.io(), |hub, cx| hub.confirmation(cx, &mut order)).flatten() {
                None => self.waiting.push((order, caller)),
                Some(Ok(())) => caller.answer(Ok(())),
                Some(Err(Refusal::Busy)) => {
                    caller.leave_unconfirmed("the hub waits for its nodes: see `tallow status`")
                }
                Some(Err(refusal)) => caller.leave_unconfirmed(refusal),
            }
        }
    }

    /// Of the file as it is now, reloaded or not.
    pub fn config_problems(&mut self, process: &Process<Hub>) -> Vec<String> {
        let now = modified(&self.config);
        self.last.take_if(|(then, _)| *then != now);
        let read = || HubConfig::read(&self.config).map_err(|error| format!("{error:#}"));
        let mut config = match &self.last.get_or_insert_with(|| (now, read())).1 {
            Err(cause) => return vec![format!("the config would stop a start: {cause}")],
            Ok(config) => config.clone(),
        };
        // A takeover reads the assets again.
        if !process.is_ready() {
            config.hub.assets.clone_from(&self.in_force.hub.assets);
        }
        let named = config.hub.operator;
        let operator = process.machine().operator().filter(|key| *key != named).map(|in_office| {
            format!(
                "the config differs from what is in force in hub.operator: an edit there revokes nothing. \
                 Run `tallow ledger operator {named}` at the primary to put that key in office, or name {in_office} there"
            )
        });
        let open = config.monitor.as_ref().and_then(|it| it.check_for_hub().err());
        let open = open.map(|cause| format!("the config would stop a start: {cause}"));
        operator.into_iter().chain(open).chain(self.in_force.fixed().problem_in(&config.fixed())).collect()
    }

    pub fn log_config_problems(&mut self, process: &Process<Hub>) {
        for problem in self.config_problems(process) {
            tracing::error!("the config is not all in force: {problem}");
        }
    }
}

//! A hub's operator: the order that replaces it, and a config that names another.

use std::path::{Path, PathBuf};

use tallow_journal::{Position, Process, Service};
use tallow_ledger::Hub;
use tallow_wire::PublicKey;

use super::driver::Driver;
use crate::config::{Config, HubConfig, modified};
use crate::signed::Caller;

pub struct HubOperator {
    config: PathBuf,
    /// When the config was written, and whom it names.
    named: Option<(Option<(i64, i64)>, Named)>,
    /// Each is answered once the journal has committed that far.
    waiting: Vec<(Position, Caller)>,
}

type Named = Result<PublicKey, String>;

impl HubOperator {
    pub fn new(config: &Path) -> Self {
        Self { config: config.into(), named: None, waiting: Vec::new() }
    }

    pub fn set(
        &mut self,
        process: &mut Process<Hub>,
        driver: &mut Driver<'_>,
        order: (PublicKey, bool),
        caller: Caller,
    ) {
        let (key, is_reinstated) = order;
        let set = process.call(&mut driver.io(), |hub, cx| {
            hub.set_operator(cx, key, is_reinstated).map(|()| cx.journal.read_barrier())
        });
        match set.unwrap_or(Err("this instance does not serve: run this at the one that does")) {
            Ok(position) => self.waiting.push((position, caller)),
            Err(cause) => caller.answer::<()>(Err(cause.into())),
        }
    }

    pub fn answer_committed(&mut self, process: &mut Process<Hub>, driver: &mut Driver<'_>) {
        if !self.waiting.is_empty()
            && let Some(committed) = process.call(&mut driver.io(), |_, cx| cx.journal.committed())
        {
            self.waiting
                .extract_if(.., |(at, _)| *at <= committed)
                .for_each(|(_, caller)| caller.answer(Ok(())));
        }
    }

    /// Of the file as it is now, reloaded or not. Only an instance that serves knows who is in office.
    pub fn config_problem(&mut self, process: &Process<Hub>) -> Option<String> {
        let now = modified(&self.config);
        self.named.take_if(|(then, _)| *then != now);
        let read =
            || HubConfig::read(&self.config).map(|it| it.hub.operator).map_err(|error| format!("{error:#}"));
        let in_office = process.machine().operator();
        match &self.named.get_or_insert_with(|| (now, read())).1 {
            Err(cause) => Some(format!("the config would stop a start: {cause}")),
            Ok(named) => (process.is_ready() && *named != in_office).then(|| {
                format!(
                    "the config differs from what is in force in hub.operator: an edit there revokes nothing. \
                     Run `tallow ledger operator {named}` to put that key in office, or name {in_office} there"
                )
            }),
        }
    }

    pub fn log_config_problem(&mut self, process: &Process<Hub>) {
        self.config_problem(process)
            .inspect(|problem| tracing::error!("the config is not all in force: {problem}"));
    }
}

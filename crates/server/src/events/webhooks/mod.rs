//! Posts events to the operator's servers: at least once, and those of one subject in order.
//!
//! A webhook keeps its cursor, and the events before it that its server has not taken, in the node's journal.

mod backlog;
mod endpoint;
mod files;
mod hook;
mod place;
#[cfg(test)]
mod tests;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, anyhow};
use tallow_engine::Webhook;
use tallow_engine::business::Sight;
use tallow_money::Name;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::sleep;

use self::endpoint::{Endpoint, client_for};
use self::files::{load, save};
pub use self::hook::{Hook, WebhookView};
use self::place::Place;
use super::{Events, Notices};
use crate::config::webhook_start;
use crate::runtime::NodeHandle;

/// A crash can forget the notices of this long before it.
const SAVE_NOTICES_EVERY: Duration = Duration::from_millis(250);
const MAX_SHOWN: usize = 100;
const MAX_SHOWN_IN_ALL: usize = 2_048;
const NOTICES: &str = "notices.json";

/// The webhooks in force, for the API to show.
#[derive(Default)]
pub struct Hooks(Mutex<BTreeMap<Name, Arc<Hook>>>);

impl Hooks {
    pub fn all(&self) -> MutexGuard<'_, BTreeMap<Name, Arc<Hook>>> {
        self.0.lock().expect("nothing panics while it holds the webhooks")
    }
}

impl Events {
    pub async fn webhook_views(&self, sight: Sight) -> BTreeMap<Name, WebhookView> {
        let (hooks, mut views) = (self.webhooks.all().clone(), BTreeMap::new());
        let refusing = hooks.values().filter(|hook| hook.health().1 > 0).count();
        for (name, hook) in hooks {
            views.insert(
                name,
                hook.view(self, MAX_SHOWN.min(MAX_SHOWN_IN_ALL / refusing.max(1)), sight).await,
            );
        }
        views
    }
}

/// Starts and stops webhooks as the settings change. Any thread may use it.
#[derive(Clone)]
pub struct Webhooks(Arc<Mutex<Supervisor>>);

struct Supervisor {
    folder: PathBuf,
    events: Events,
    node: NodeHandle,
    /// Known once the node has its whole history.
    runtime: Option<Handle>,
    tasks: BTreeMap<Name, Task>,
    notice_keeper: Option<AbortHandle>,
    /// How many events all of them have set aside.
    set_aside: Arc<AtomicUsize>,
}

enum Task {
    Waiting(Arc<Hook>),
    Running(AbortHandle),
}

impl Webhooks {
    /// Comes before the node gives its first notice.
    pub fn open(folder: PathBuf, events: Events, node: NodeHandle) -> Self {
        events.notices.restore(load(&folder.join(NOTICES)).unwrap_or_default());
        let supervisor = Supervisor {
            folder,
            events,
            node,
            runtime: None,
            tasks: BTreeMap::new(),
            notice_keeper: None,
            set_aside: Arc::default(),
        };
        Self(Arc::new(Mutex::new(supervisor)))
    }

    /// Comes once the node has its whole history.
    pub fn start(&self) {
        let mut supervisor = self.supervisor();
        supervisor.runtime = Some(Handle::current());
        supervisor.spawn_waiting();
    }

    /// Puts exactly these webhooks in force, or changes nothing. One that stays goes on from where it is.
    pub fn set(&self, configs: BTreeMap<Name, Webhook>) -> anyhow::Result<()> {
        let supervisor = &mut *self.supervisor();
        let (old, mut hooks) = (supervisor.events.webhooks.all().clone(), BTreeMap::new());
        let (mut kept, mut added) = (BTreeMap::new(), Vec::new());
        let http = LazyCell::new(|| client_for(configs.len()));
        for (&name, config) in &configs {
            let http = http.as_ref().map_err(|error| anyhow!("{error}"))?.clone();
            let endpoint = Endpoint::new(config, http).with_context(|| format!("webhook {name}"))?;
            let after = webhook_start(config).map_err(anyhow::Error::msg)?;
            if let Some(hook) = old.get(&name).filter(|it| (it.account, it.after) == (config.account, after))
            {
                kept.insert(name, endpoint);
                hooks.insert(name, hook.clone());
            } else {
                let place = Place::new(name, config.account, &supervisor.folder, supervisor.node.clone());
                let hook =
                    Hook::new(name, config.account, after, endpoint, place, supervisor.set_aside.clone());
                added.push((name, Task::Waiting(hook.clone())));
                hooks.insert(name, hook);
            }
        }
        for (_, task) in supervisor.tasks.extract_if(.., |name, _| !kept.contains_key(name)) {
            if let Task::Running(task) = task {
                task.abort();
            }
        }
        supervisor.tasks.extend(added);
        kept.into_iter().for_each(|(name, endpoint)| hooks[&name].set_endpoint(endpoint));
        *supervisor.events.webhooks.all() = hooks;
        supervisor.spawn_waiting();
        Ok(())
    }

    fn supervisor(&self) -> MutexGuard<'_, Supervisor> {
        self.0.lock().expect("nothing panics while it holds the webhooks")
    }
}

impl Supervisor {
    fn spawn_waiting(&mut self) {
        let Some(runtime) = &self.runtime else { return };
        for task in self.tasks.values_mut() {
            if let Task::Waiting(hook) = task {
                *task = Task::Running(runtime.spawn(hook.clone().run(self.events.clone())).abort_handle());
            }
            let keep = || keep_notices(self.events.notices.clone(), self.folder.join(NOTICES));
            self.notice_keeper.get_or_insert_with(|| runtime.spawn(keep()).abort_handle());
        }
    }
}

/// So that those not yet delivered outlast a restart.
async fn keep_notices(notices: Arc<Notices>, path: PathBuf) {
    let mut saved = 0;
    loop {
        notices.given_after(saved).await;
        saved = notices.last();
        save(&path, notices.after(0)).await;
        sleep(SAVE_NOTICES_EVERY).await;
    }
}

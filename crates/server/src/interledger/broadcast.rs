//! Route broadcast (CCP) with a connector: one task for each account whose settings ask for it.
//!
//! The node advertises only what its operator listed, so no loop can form through it. It learns only prefixes
//! that its operator allowed, and keeps them as ordinary routes: they survive a restart, and a connector that
//! is away gives T01 rather than F02.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tallow_engine::{Change, Gateway, Interledger, MESH_PREFIX, Reply, Request};
use tallow_ilp::ccp::{self, Control, Mode, Route, Update};
use tallow_ilp::{Code, Prepare, Reject, address};
use tallow_money::Name;
use tallow_wire::sha256;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::Links;
use crate::clock::wall_time;

const HEARTBEAT: Duration = Duration::from_secs(30);
const HOLD_DOWN_MS: u32 = 45_000;
const MAX_LEARNED: usize = 1_000;
const MAX_PATH_HOPS: usize = 32;
/// Messages are taken at this pace, since each may write to the journal. More than the queue holds get T05.
const PACE: Duration = Duration::from_millis(100);
const MAX_QUEUED: usize = 16;

/// The task's inbox. Dropping it ends the task.
pub struct Inbox(mpsc::Sender<News>);

enum News {
    /// The connector has connected, or its account has changed.
    Start,
    Control(Control),
    Update(Update),
}

pub fn is_wanted(terms: &Interledger) -> bool {
    !terms.accept_routes.is_empty() || !terms.advertise_routes.is_empty()
}

/// Starts the account's task, or has it read the account's terms again.
pub fn start(links: &Arc<Links>, name: Name) {
    links.with(name, |link| {
        link.broadcast.get_or_insert_with(|| {
            let (sender, inbox) = mpsc::channel(MAX_QUEUED);
            tokio::spawn(Speaker::new(links.clone(), name).run(inbox));
            Inbox(sender)
        });
    });
    greet(links, name);
}

pub fn greet(links: &Links, name: Name) {
    tell(links, name, News::Start).ok();
}

pub fn hear(links: &Links, name: Name, prepare: &Prepare) -> Result<(), Reject> {
    let news = match prepare.destination.as_str() {
        ccp::CONTROL_DESTINATION => Control::decode(&prepare.data).map(News::Control),
        _ => Update::decode(&prepare.data).map(News::Update),
    };
    tell(links, name, news.map_err(|malformed| links.reject(Code::F00_BAD_REQUEST, malformed))?)
}

fn tell(links: &Links, name: Name, news: News) -> Result<(), Reject> {
    let queued = links.with(name, |link| link.broadcast.as_ref().map(|inbox| inbox.0.try_send(news).is_ok()));
    match queued {
        Some(true) => Ok(()),
        Some(false) => Err(links.reject(Code::T05_RATE_LIMITED, "too many route messages")),
        None => Err(links.reject(Code::F00_BAD_REQUEST, "this account exchanges no routes")),
    }
}

/// The connector's table, as far as it has been heard and is allowed.
#[derive(Default)]
struct Table {
    id: [u8; 16],
    epoch: u32,
    prefixes: BTreeSet<String>,
}

impl Table {
    /// Says whether the update joined on. One that leaves a gap is not applied.
    fn apply(&mut self, update: Update, allowed: &[String], own_address: &str) -> bool {
        if update.table != self.id {
            *self = Self { id: update.table, ..Self::default() };
        }
        if update.from_epoch > self.epoch {
            return false;
        }
        if update.to_epoch > self.epoch {
            self.epoch = update.to_epoch;
            update.withdrawn.iter().for_each(|prefix| _ = self.prefixes.remove(prefix));
            for Route { prefix, path, .. } in update.new_routes {
                let sound = path.len() <= MAX_PATH_HOPS && !path.iter().any(|hop| hop == own_address);
                if sound && is_allowed(&prefix, allowed) && self.prefixes.len() < MAX_LEARNED {
                    self.prefixes.insert(prefix);
                } else {
                    self.prefixes.remove(&prefix);
                }
            }
        }
        true
    }

    /// A route that leads elsewhere is not taken over, nor is a part of it unless `allowed` names that part. One
    /// outside `allowed` is never removed.
    fn changes(
        &self,
        routes: &BTreeMap<String, Gateway>,
        allowed: &[String],
        gateway: Gateway,
    ) -> Vec<Change> {
        let gone = (routes.iter().filter(|(prefix, to)| **to == gateway && is_allowed(prefix, allowed)))
            .filter(|(prefix, _)| !self.prefixes.contains(*prefix))
            .map(|(prefix, _)| Change::Route(prefix.clone(), None));
        let is_free = |prefix: &String| {
            for within in address::prefixes(prefix) {
                if let Some(to) = routes.get(within) {
                    return *to == gateway && within != prefix && is_allowed(prefix, allowed);
                }
                if allowed.iter().any(|named| named == within) {
                    return true;
                }
            }
            false
        };
        let new = self.prefixes.iter().filter(|prefix| is_free(prefix));
        gone.chain(new.map(|prefix| Change::Route(prefix.clone(), Some(gateway)))).collect()
    }
}

fn is_allowed(prefix: &str, allowed: &[String]) -> bool {
    address::is_valid_prefix(prefix)
        && !address::has_prefix(prefix, MESH_PREFIX)
        && allowed.iter().any(|within| address::has_prefix(prefix, within))
}

struct Speaker {
    links: Arc<Links>,
    name: Name,
    terms: Interledger,
    heard: Table,
    /// An update has joined on since the last heartbeat.
    in_step: bool,
    has_learned: bool,
    /// What the connector last asked for.
    mode: Mode,
    /// All that this run has advertised, so that what the operator takes off the list is withdrawn.
    advertised: BTreeSet<String>,
}

impl Speaker {
    fn new(links: Arc<Links>, name: Name) -> Self {
        let (terms, heard, advertised) = Default::default();
        Self { links, name, terms, heard, in_step: false, has_learned: false, mode: Mode::Sync, advertised }
    }

    async fn run(mut self, mut inbox: mpsc::Receiver<News>) {
        let (mut heartbeat, mut asked_back) = (Instant::now() + HEARTBEAT, false);
        loop {
            match timeout_at(heartbeat, inbox.recv()).await {
                Ok(None) if self.advertised.is_empty() => return,
                Ok(None) => {
                    self.terms.advertise_routes.clear();
                    return self.advertise();
                }
                Ok(Some(News::Start)) => {
                    let Some(account) = self.links.directory.get(self.name) else { continue };
                    (self.terms, self.heard, self.in_step) =
                        ((*account.interledger).clone(), Table::default(), false);
                    asked_back = false;
                    self.speak();
                }
                Ok(Some(News::Control(control))) => {
                    // A connector asks when it starts, and by then has forgotten what it was asked. Asking back
                    // only once in each heartbeat keeps two nodes from prompting each other for ever.
                    if !std::mem::replace(&mut asked_back, true) {
                        self.ask_for_routes();
                    }
                    self.mode = control.mode;
                    self.advertise();
                }
                Ok(Some(News::Update(update))) => {
                    if let Err(error) = self.learn(update).await {
                        tracing::warn!(account = %self.name, %error, "a connector's routes were not applied");
                    }
                }
                Err(_) => {
                    self.speak();
                    (heartbeat, self.in_step, asked_back) = (Instant::now() + HEARTBEAT, false, false);
                }
            }
            sleep(PACE).await;
        }
    }

    fn speak(&mut self) {
        if !self.in_step {
            self.ask_for_routes();
        }
        self.advertise();
    }

    fn ask_for_routes(&self) {
        if !self.terms.accept_routes.is_empty() {
            let (known_table, known_epoch) = (self.heard.id, self.heard.epoch);
            let control = Control { mode: Mode::Sync, known_table, known_epoch, features: Vec::new() };
            self.send(ccp::CONTROL_DESTINATION, control.encode());
        }
    }

    /// Each list is a table of its own with one epoch, and every update repeats it whole. So none can be missed.
    fn advertise(&mut self) {
        if self.mode == Mode::Idle {
            return;
        }
        let (speaker, listed) = (self.links.own_address(), &self.terms.advertise_routes);
        self.advertised.extend(listed.iter().cloned());
        let route = |prefix: &String| Route {
            prefix: prefix.clone(),
            path: vec![speaker.clone()],
            auth: sha256(prefix.as_bytes()),
            properties: Vec::new(),
        };
        let update = Update {
            table: *sha256(listed.join(" ").as_bytes()).first_chunk().expect("a hash is longer than an id"),
            current_epoch: 1,
            from_epoch: 0,
            to_epoch: 1,
            hold_down_ms: HOLD_DOWN_MS,
            new_routes: listed.iter().map(route).collect(),
            withdrawn: self.advertised.iter().filter(|prefix| !listed.contains(prefix)).cloned().collect(),
            speaker,
        };
        self.send(ccp::UPDATE_DESTINATION, update.encode());
    }

    fn send(&self, destination: &str, data: Vec<u8>) {
        let expiry = wall_time().0 + HEARTBEAT.as_millis() as u64;
        self.links.send(self.name, Prepare::to_peer(destination, expiry, data), None);
    }

    async fn learn(&mut self, update: Update) -> anyhow::Result<()> {
        // The news of an edit may be behind this update, or have found the queue full.
        let Some(account) = self.links.directory.get(self.name) else { return Ok(()) };
        let (allowed, latest) = (&account.interledger.accept_routes, update.current_epoch);
        self.in_step = self.heard.apply(update, allowed, &self.links.own_address());
        if !self.in_step {
            self.ask_for_routes();
        } else if self.heard.epoch >= latest {
            let Reply::Routes(routes) = self.links.node.ask(Request::Routes).await?? else {
                unreachable!("the engine answers with its routes");
            };
            let gateway = Gateway::Account(self.name);
            let changes =
                self.heard.changes(&routes, allowed, gateway).into_iter().map(|change| match change {
                    Change::Route(prefix, Some(gateway)) => Request::LearnRoute(prefix, gateway),
                    withdrawal => Request::Change(withdrawal),
                });
            // An earlier release did not note which routes it had learned.
            let is_first = !std::mem::replace(&mut self.has_learned, true);
            let known =
                self.heard.prefixes.iter().filter(|prefix| is_first && routes.get(*prefix) == Some(&gateway));
            let known = known.map(|prefix| Request::LearnRoute(prefix.clone(), gateway));
            for reply in self.links.node.ask_all(changes.chain(known).collect()).await? {
                reply?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: &str = "g.tallow.self";

    fn update(from_epoch: u32, routes: &[(&str, &[&str])], withdrawn: &[&str]) -> Update {
        let texts = |texts: &[&str]| texts.iter().map(|text| text.to_string()).collect();
        let route = |(prefix, path): &(&str, &[&str])| Route {
            prefix: prefix.to_string(),
            path: texts(path),
            auth: [0; 32],
            properties: Vec::new(),
        };
        Update {
            table: [1; 16],
            current_epoch: from_epoch + 1,
            from_epoch,
            to_epoch: from_epoch + 1,
            hold_down_ms: HOLD_DOWN_MS,
            speaker: "g.acme".into(),
            new_routes: routes.iter().map(route).collect(),
            withdrawn: texts(withdrawn),
        }
    }

    #[test]
    fn only_allowed_prefixes_with_sound_paths_are_learned() {
        let routes: &[(&str, &[&str])] = &[
            ("g.acme", &["g.acme"]),
            ("test.other", &[]),
            ("g.tallow.someone", &[]),
            ("g.loop", &["g.acme", OWN]),
            ("g.far", &["g.hop"; MAX_PATH_HOPS + 1]),
            ("g.not valid", &[]),
        ];
        let mut table = Table::default();
        assert!(table.apply(update(0, routes, &[]), &["g".into()], OWN));
        assert_eq!(table.prefixes, ["g.acme".into()].into());
    }

    #[test]
    fn an_update_that_leaves_a_gap_or_comes_again_changes_nothing() {
        let (mut table, allowed) = (Table::default(), ["g".to_string()]);
        assert!(table.apply(update(0, &[("g.one", &[])], &[]), &allowed, OWN));
        assert!(!table.apply(update(2, &[("g.three", &[])], &[]), &allowed, OWN));
        assert!(table.apply(update(1, &[("g.two", &[])], &["g.one"]), &allowed, OWN));
        assert!(table.apply(update(0, &[("g.one", &[])], &[]), &allowed, OWN));
        assert_eq!(table.prefixes, ["g.two".into()].into());
    }

    #[test]
    fn a_connector_changes_no_route_but_its_own() {
        let [acme, rival] = ["acme", "rival"].map(|name| Gateway::Account(name.parse().unwrap()));
        let routes = [("g.taken", rival), ("g.stale", acme), ("test.static", acme)];
        let routes = routes.map(|(prefix, gateway)| (prefix.to_string(), gateway)).into();
        let table = Table { prefixes: ["g.taken".into(), "g.new".into()].into(), ..Table::default() };
        assert_eq!(
            table.changes(&routes, &["g".into()], acme),
            [Change::Route("g.stale".into(), None), Change::Route("g.new".into(), Some(acme))]
        );
    }

    #[test]
    fn a_longer_prefix_takes_a_part_of_a_route_only_if_the_operator_has_named_that_part() {
        let [acme, rival] = ["acme", "rival"].map(|name| Gateway::Account(name.parse().unwrap()));
        let routes = [("g.bank".to_string(), rival)].into();
        let table = Table { prefixes: ["g.bank.eu.bruno".into()].into(), ..Table::default() };
        let learned = |allowed: &str| table.changes(&routes, &[allowed.into()], acme).len();
        assert_eq!(["g", "g.bank", "g.bank.eu", "g.other"].map(learned), [0, 0, 1, 0]);
    }
}

//! Looks host names up on a few threads. The system's resolver blocks, and for many seconds if its server is silent.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::Crew;

/// Whoever asked has given up by then.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
const MAX_SOUND_NAMES: usize = 16_384;

pub type Addresses = Result<Vec<IpAddr>, String>;
type Asker = Box<dyn FnOnce(Addresses) + Send>;

pub struct Lookups {
    /// For names whose last lookup worked, so that names which hang hold up none of those.
    for_sound: Crew,
    for_others: Crew,
    names: Mutex<Names>,
}

struct Names {
    askers: BTreeMap<String, Vec<Asker>>,
    sound: BTreeSet<String>,
}

impl Lookups {
    pub const fn new(threads_for_sound: usize, threads_for_others: usize) -> Self {
        Self {
            for_sound: Crew::new("resolve", threads_for_sound),
            for_others: Crew::new("resolve", threads_for_others),
            names: Mutex::new(Names { askers: BTreeMap::new(), sound: BTreeSet::new() }),
        }
    }

    /// Unless it fails, `tell` is called once, on another thread. Those who ask for one name share a lookup.
    pub fn begin(&'static self, host: &str, tell: impl FnOnce(Addresses) + Send + 'static) -> io::Result<()> {
        let mut names = self.names();
        if !names.askers.contains_key(host) {
            let crew = if names.sound.contains(host) { &self.for_sound } else { &self.for_others };
            let (host, asked_at) = (host.to_owned(), Instant::now());
            crew.run(move || self.look_up(host, asked_at))?;
        }
        names.askers.entry(host.into()).or_default().push(Box::new(tell));
        Ok(())
    }

    fn look_up(&self, host: String, asked_at: Instant) {
        let answer: Addresses = if asked_at.elapsed() < LONGEST_WAIT {
            let found = (host.as_str(), 0).to_socket_addrs().map_err(|error| error.to_string());
            found.map(|all| all.map(|one| one.ip()).collect())
        } else {
            Err("its name could not be looked up, since other lookups hang".into())
        };
        let mut names = self.names();
        let askers = names.askers.remove(&host).unwrap_or_default();
        if names.sound.len() == MAX_SOUND_NAMES {
            names.sound.clear();
        }
        _ = if answer.is_ok() { names.sound.insert(host) } else { names.sound.remove(&host) };
        drop(names);
        askers.into_iter().for_each(|tell| tell(answer.clone()));
    }

    fn names(&self) -> MutexGuard<'_, Names> {
        self.names.lock().expect("nothing panics while it holds the names")
    }
}

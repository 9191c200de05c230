//! Which endpoints to dial, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::task::{Poll, Waker};
use std::time::Duration;

use tallow_wire::{Conn, Endpoint, PublicKey, Time, redial_pause};

use crate::Fault;
use crate::resolver::Resolver;

/// A connection that ends sooner than this does not end the outage, so one that is turned away backs off too.
const STEADY: Duration = Duration::from_secs(2);
/// A payment is given up once its hub has had this long to be dialled, so no outage may lengthen it.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const KEPT_FAULTS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Waiting(Time),
    Resolving,
    Dialling(Conn),
    Up(Time),
}

struct Target {
    address: String,
    state: State,
    /// When the outage began.
    gone_since: Time,
    /// When the last call began.
    called_at: Time,
    /// No call has failed since its connection ended.
    was_up: bool,
    /// The kinds that the outage has had, with the latest first. Each is logged once.
    faults: Vec<String>,
}

pub struct Dialler {
    targets: BTreeMap<PublicKey, Target>,
    /// May hold entries that no longer match their target's state.
    schedule: BTreeSet<(Time, PublicKey)>,
    resolver: Resolver,
}

impl Dialler {
    pub fn new(waker: Waker) -> Self {
        Self { targets: BTreeMap::new(), schedule: BTreeSet::new(), resolver: Resolver::new(waker) }
    }

    pub fn keep(&mut self, now: Time, endpoint: &Endpoint, is_up: bool) {
        let known = self.targets.get(&endpoint.key);
        if known.is_some_and(|target| target.address == endpoint.address) {
            return;
        }
        let idle = if is_up { State::Up(now) } else { State::Waiting(now) };
        let state = self.attempt(endpoint.key).map_or(idle, State::Dialling);
        let target = Target {
            address: endpoint.address.clone(),
            state,
            gone_since: now,
            called_at: now,
            was_up: false,
            faults: Vec::new(),
        };
        self.targets.insert(endpoint.key, target);
        self.schedule.insert((now, endpoint.key));
    }

    pub fn forget(&mut self, key: PublicKey) {
        self.targets.remove(&key);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.schedule.first().map(|(at, _)| *at)
    }

    /// The connection being dialled to this key.
    pub fn attempt(&self, key: PublicKey) -> Option<Conn> {
        match self.targets.get(&key)?.state {
            State::Dialling(conn) => Some(conn),
            _ => None,
        }
    }

    pub fn address(&self, key: PublicKey) -> Option<&str> {
        self.targets.get(&key).map(|target| target.address.as_str())
    }

    pub fn fault(&self, key: PublicKey) -> Option<&str> {
        self.targets.get(&key)?.faults.first().map(String::as_str)
    }

    /// The next endpoint to dial. The caller reports back with `dialling` or `lost`.
    pub fn next_due(&mut self, now: Time) -> Option<(PublicKey, io::Result<SocketAddr>)> {
        if self.resolver.collect(now) {
            for (key, target) in
                self.targets.iter_mut().filter(|(_, target)| target.state == State::Resolving)
            {
                target.state = State::Waiting(now);
                self.schedule.insert((now, *key));
            }
        }
        while self.deadline().is_some_and(|at| at <= now) {
            let (at, key) = self.schedule.pop_first()?;
            if let Some(target) =
                self.targets.get_mut(&key).filter(|target| target.state == State::Waiting(at))
            {
                target.called_at = now;
                match self.resolver.resolve(now, &target.address) {
                    Poll::Ready(address) => return Some((key, address)),
                    Poll::Pending => target.state = State::Resolving,
                }
            }
        }
        None
    }

    /// If the other end can be reached straight after a connection has broken, the path may drop full-sized packets and
    /// say nothing. A restart or a cut makes the first call fail, so the next is as usual.
    pub fn suspects_path(&self, key: PublicKey) -> bool {
        self.targets.get(&key).is_some_and(|target| target.was_up)
    }

    pub fn dialling(&mut self, key: PublicKey, conn: Conn) {
        self.targets.entry(key).and_modify(|target| target.state = State::Dialling(conn));
    }

    pub fn up(&mut self, now: Time, key: PublicKey) {
        self.targets.entry(key).and_modify(|target| target.state = State::Up(now));
    }

    /// An attempt failed, or the connection ended.
    pub fn lost(&mut self, now: Time, key: PublicKey, fault: &Fault) {
        let Some(target) = self.targets.get_mut(&key) else { return };
        if matches!(target.state, State::Up(since) if now.since(since) >= STEADY) {
            (target.gone_since, target.faults) = (now, Vec::new());
        }
        if !matches!(fault, Fault::Superseded) {
            target.was_up = matches!(target.state, State::Up(_));
            let text = fault.to_string();
            if !target.faults.contains(&text) {
                tracing::info!(?key, address = ?target.address, %fault, "no connection: dialling again");
            }
            target.faults.retain(|other| *other != text);
            target.faults.insert(0, text);
            target.faults.truncate(KEPT_FAULTS);
        }
        let pause = redial_pause(now.since(target.gone_since)).min(LONGEST_PAUSE);
        // A call that met silence has taken its pause already.
        let since = if matches!(target.state, State::Dialling(_)) { target.called_at } else { now };
        let at = now.max(since + pause.mul_f64(0.5 + fastrand::f64() / 2.0));
        target.state = State::Waiting(at);
        self.schedule.insert((at, key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endpoint_that_has_been_gone_for_a_day_is_still_dialled_each_second() {
        let (mut dialler, key) = (Dialler::new(Waker::noop().clone()), PublicKey([1; 32]));
        dialler.keep(Time(0), &Endpoint { key, address: "127.0.0.1:1".into() }, false);
        assert!(dialler.next_due(Time(0)).is_some());

        let later = Time(0) + Duration::from_secs(86_400);
        dialler.lost(later, key, &Fault::Dismissed);
        assert!(dialler.next_due(later + Duration::from_millis(400)).is_none());
        assert!(dialler.next_due(later + Duration::from_secs(1)).is_some());

        let timed_out_at = later + Duration::from_secs(3);
        dialler.dialling(key, Conn(1));
        dialler.lost(timed_out_at, key, &Fault::TimedOut);
        assert!(dialler.next_due(timed_out_at).is_some());
    }
}

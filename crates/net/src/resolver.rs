//! Turns host names into addresses without blocking the loop.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tallow_wire::Time;

use crate::lookups::{Addresses as Answer, Lookups};

/// A lookup costs a thread, and a dead peer is dialled about once a second.
const ANSWER_KEPT: Duration = Duration::from_secs(10);
const FAILURE_KEPT: Duration = Duration::from_secs(1);

/// For peers, hubs and mirrors alone.
static LOOKUPS: Lookups = Lookups::new(4, 8);

pub struct Resolver {
    /// Each answer and its expiry. `None` while the lookup runs.
    hosts: HashMap<String, Option<(Answer, Time)>>,
    sender: mpsc::Sender<(String, Answer)>,
    answers: mpsc::Receiver<(String, Answer)>,
    waker: Waker,
}

impl Resolver {
    pub fn new(waker: Waker) -> Self {
        let (sender, answers) = mpsc::channel();
        Self { hosts: HashMap::new(), sender, answers, waker }
    }

    /// Picks at random, so that a dead address among several does not block the rest. If it is pending, ask again
    /// once [`Resolver::collect`] has news.
    pub fn resolve(&mut self, now: Time, address: &str) -> Poll<io::Result<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Poll::Ready(Ok(address));
        }
        let Some((host, Ok(port))) = address.rsplit_once(':').map(|(host, port)| (host, port.parse())) else {
            return Poll::Ready(Err(io::Error::other("the address is not a host:port")));
        };
        match self.hosts.get(host) {
            Some(None) => Poll::Pending,
            Some(Some((answer, expiry))) if now < *expiry => Poll::Ready(pick(answer, port)),
            _ => {
                self.hosts.retain(|_, known| known.as_ref().is_none_or(|(_, expiry)| now < *expiry));
                self.look_up(host)?;
                Poll::Pending
            }
        }
    }

    /// Returns whether any lookup has ended.
    pub fn collect(&mut self, now: Time) -> bool {
        let keep = |(host, answer): (String, Answer)| {
            let expiry = now + if answer.is_ok() { ANSWER_KEPT } else { FAILURE_KEPT };
            self.hosts.insert(host, Some((answer, expiry)));
        };
        self.answers.try_iter().map(keep).count() > 0
    }

    fn look_up(&mut self, host: &str) -> io::Result<()> {
        let (name, sender, waker) = (host.to_owned(), self.sender.clone(), self.waker.clone());
        LOOKUPS.begin(host, move |answer| _ = sender.send((name, answer)).map(|()| waker.wake()))?;
        self.hosts.insert(host.into(), None);
        Ok(())
    }
}

fn pick(answer: &Answer, port: u16) -> io::Result<SocketAddr> {
    let addresses = answer.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
    let ip = fastrand::choice(addresses).ok_or_else(|| io::Error::other("the name has no address"))?;
    Ok(SocketAddr::new(*ip, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_lookup_serves_every_port_of_a_host_until_it_expires() {
        let mut resolver = Resolver::new(Waker::noop().clone());
        assert!(resolver.resolve(Time(0), "localhost:1").is_pending());
        while !resolver.collect(Time(0)) {
            std::thread::yield_now();
        }
        let Poll::Ready(Ok(address)) = resolver.resolve(Time(1), "localhost:2") else { panic!("not kept") };
        assert!(address.ip().is_loopback() && address.port() == 2);
        assert!(resolver.resolve(Time(0) + ANSWER_KEPT, "localhost:1").is_pending());
    }
}

//! Lets members in while strangers at the same address use up its handshakes.
//!
//! A dialler puts a pass in its TLS hello, as the server's name. It comes from the dialler's secret and the listener's
//! key, so no stranger can guess it. The listener learns it when that caller turns out to be a member. After that it
//! knows the member's hello without any cryptography.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use rustls::server::Acceptor;
use tallow_wire::{Budget, PublicKey, SecretKey, Time, hmac};

use crate::files::FileLimit;

const MAX_KNOWN: usize = 16_384;
/// A pass is sent in the clear, so one that is copied must gain little.
const HANDSHAKES_BY_PASS: Budget = Budget::new(50, 200);
/// A member can teach the listener any number of passes.
const HANDSHAKES_BY_ALL_PASSES: Budget = Budget::new(1000, 4000);
const MAX_WAITING: usize = 512;
/// How long a caller has to send its hello. That follows its last step of TCP's handshake, so distance adds nothing.
const HELLO_WAIT: Duration = Duration::from_millis(50);
const MAX_HELLO_BYTES: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Pass(u128);

impl Pass {
    pub fn new(dialler: &SecretKey, listener: PublicKey) -> Self {
        let code = hmac(&dialler.derive("passes"), &listener.0);
        Self(u128::from_le_bytes(*code.first_chunk().expect("32 bytes hold 16")))
    }

    pub fn server_name(self) -> String {
        format!("p{:032x}", self.0)
    }

    pub fn in_server_name(name: &str) -> Option<Self> {
        u128::from_str_radix(name.strip_prefix('p')?, 16).ok().map(Self)
    }

    /// Leaves the hello in the socket.
    fn shown_by(socket: &TcpStream) -> Option<Self> {
        let (mut hello, mut acceptor) = ([0; MAX_HELLO_BYTES], Acceptor::default());
        let length = socket.peek(&mut hello).ok()?;
        acceptor.read_tls(&mut &hello[..length]).ok()?;
        Self::in_server_name(acceptor.accept().ok()??.client_hello().server_name()?)
    }
}

pub struct Passes {
    known: HashMap<Pass, Budget>,
    handshakes: Budget,
    /// Callers over their budget, oldest first, with the time by which their hello must have come.
    waiting: VecDeque<(Time, TcpStream, SocketAddr)>,
    files: FileLimit,
}

impl Passes {
    pub fn new(files: FileLimit) -> Self {
        Self { known: HashMap::new(), handshakes: HANDSHAKES_BY_ALL_PASSES, waiting: VecDeque::new(), files }
    }

    pub fn learn(&mut self, pass: Pass) {
        if self.known.len() >= MAX_KNOWN {
            self.known.clear();
        }
        self.known.entry(pass).or_insert(HANDSHAKES_BY_PASS);
    }

    pub fn wait_for_hello(&mut self, now: Time, socket: TcpStream, from: SocketAddr) {
        if !self.known.is_empty() && self.files.allows_caller(&socket) {
            self.waiting.push_back((now + HELLO_WAIT, socket, from));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.waiting.front().map(|(due, ..)| *due)
    }

    /// Closes the callers whose wait is over, up to the first that shows a member's pass.
    pub fn next_member(&mut self, now: Time) -> Option<(TcpStream, SocketAddr)> {
        loop {
            let is_full = self.waiting.len() > self.files.share(32, MAX_WAITING);
            let (_, socket, from) = self.waiting.pop_front_if(|(due, ..)| is_full || *due <= now)?;
            if Pass::shown_by(&socket).is_some_and(|pass| self.admits(now, pass)) {
                return Some((socket, from));
            }
        }
    }

    fn admits(&mut self, now: Time, pass: Pass) -> bool {
        self.known.get_mut(&pass).is_some_and(|budget| budget.take(now, 1)) && self.handshakes.take(now, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_passes_share_one_budget() {
        let mut passes = Passes::new(FileLimit::of_process());
        (0..100).for_each(|number| passes.learn(Pass(number)));
        let mut admitted = |numbers: Vec<u128>| {
            numbers.into_iter().filter(|number| passes.admits(Time(0), Pass(*number))).count()
        };
        assert_eq!(admitted(vec![100; 10]), 0);
        assert_eq!(admitted(vec![0; 300]), 200);
        assert_eq!(admitted((1..100).cycle().take(10_000).collect()), 3800);
    }
}

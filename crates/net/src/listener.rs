//! Takes incoming sockets, at a rate that leaves the process time for its real work.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::net::{AddressFamily, SocketType, sockopt};
use tallow_wire::{Budget, Time, earliest};

use crate::eviction::Source;
use crate::files::FileLimit;
use crate::passes::{Pass, Passes};

const HANDSHAKES: Budget = Budget::new(1000, 4000);
const HANDSHAKES_BY_ADDRESS: Budget = Budget::new(500, 2000);
/// Handshakes are slow beside packets, so a round takes only a few.
const ACCEPTS_PER_ROUND: usize = 32;
/// Turning a caller away is quick. If it were slower than callers come, the kernel would drop members too.
const CALLERS_PER_ROUND: usize = 1024;
const BACKLOG: i32 = 4096;
/// How long to leave the socket alone when the process is out of files or memory.
const ERROR_PAUSE: Duration = Duration::from_millis(100);
const MAX_BUDGETS: usize = 4096;
const MAX_KNOWN_SOURCES: usize = 16_384;

/// A budget for each of an open-ended set of callers. All are forgotten when there are too many.
pub struct Budgets<K> {
    fresh: Budget,
    callers: HashMap<K, Budget>,
}

impl<K: Hash + Eq> Budgets<K> {
    pub fn new(fresh: Budget) -> Self {
        Self { fresh, callers: HashMap::new() }
    }

    pub fn take(&mut self, now: Time, caller: K) -> bool {
        if self.callers.len() >= MAX_BUDGETS {
            self.callers.clear();
        }
        self.callers.entry(caller).or_insert_with(|| self.fresh.clone()).take(now, 1)
    }
}

/// A socket that does not block. `[::]` is every address that the host has, of either IP version, whatever its defaults.
pub fn listen(address: SocketAddr, backlog: i32) -> io::Result<std::net::TcpListener> {
    let is_both = address.ip() == Ipv6Addr::UNSPECIFIED;
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = match rustix::net::socket(family, SocketType::STREAM, None) {
        Err(Errno::AFNOSUPPORT) if is_both => {
            return listen((Ipv4Addr::UNSPECIFIED, address.port()).into(), backlog);
        }
        socket => std::net::TcpListener::from(socket?),
    };
    fcntl_setfd(&socket, FdFlags::CLOEXEC)?;
    socket.set_nonblocking(true)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    if is_both {
        sockopt::set_ipv6_v6only(&socket, false)?;
    }
    rustix::net::bind(&socket, &address)?;
    rustix::net::listen(&socket, backlog)?;
    Ok(socket)
}

pub struct Listener {
    socket: TcpListener,
    /// When to accept next, if callers may be waiting.
    pub due: Option<Time>,
    handshakes: Budget,
    by_address: Budgets<Source>,
    /// Where members have called from. Strangers elsewhere cannot spend the budget that these share.
    known: HashSet<Source>,
    known_handshakes: Budget,
    passes: Passes,
}

impl Listener {
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut socket = TcpListener::from_std(listen(address, BACKLOG)?);
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self {
            socket,
            due: None,
            handshakes: HANDSHAKES,
            by_address: Budgets::new(HANDSHAKES_BY_ADDRESS),
            known: HashSet::new(),
            known_handshakes: HANDSHAKES,
            passes: Passes::new(FileLimit::of_process()),
        })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.due, self.passes.deadline()])
    }

    pub fn note_member(&mut self, source: Source, pass: Option<Pass>) {
        pass.into_iter().for_each(|pass| self.passes.learn(pass));
        if self.known.len() >= MAX_KNOWN_SOURCES {
            self.known.clear();
        }
        self.known.insert(source);
    }

    /// A caller over budget is dropped before it costs any cryptography, unless it shows a member's pass.
    pub fn accept(&mut self, now: Time) -> Vec<(TcpStream, SocketAddr)> {
        let mut accepted = Vec::new();
        for _ in 0..CALLERS_PER_ROUND {
            if accepted.len() == ACCEPTS_PER_ROUND {
                break;
            }
            if let Some(member) = self.passes.next_member(now) {
                accepted.push(member);
                continue;
            }
            if self.due.is_none_or(|due| due > now) {
                break;
            }
            match self.socket.accept() {
                Ok((socket, from)) => {
                    let source = from.ip().into();
                    let shared = if self.known.contains(&source) {
                        &mut self.known_handshakes
                    } else {
                        &mut self.handshakes
                    };
                    if self.by_address.take(now, source) && shared.take(now, 1) {
                        accepted.push((socket, from));
                    } else {
                        self.passes.wait_for_hello(now, socket, from);
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.due = None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.due = Some(now + ERROR_PAUSE);
                }
            }
        }
        accepted
    }
}

//! A listener amid callers that it does not know, under a low limit on open files.

use std::collections::HashMap;
use std::fs::File;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallow_net::{Sockets, Transport};
use tallow_wire::{Conn, Endpoint, NetEvent, Network, PublicKey, SecretKey, sha256};

const FILES: usize = 2048;
const SHARE: usize = FILES / 8;
/// Higher numbers are strangers.
const MEMBERS: u32 = 10;

/// The limit is the whole process's, so the tests take turns.
fn limit_files() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    setrlimit(Resource::Nofile, Rlimit { current: Some(FILES as u64), ..getrlimit(Resource::Nofile) })
        .unwrap();
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn key(number: u32) -> SecretKey {
    SecretKey::from_seed(sha256(&number.to_be_bytes()))
}

struct Hub {
    sockets: Sockets,
    members: Vec<PublicKey>,
    up: HashMap<Conn, PublicKey>,
    bytes: HashMap<PublicKey, usize>,
}

struct Caller {
    sockets: Sockets,
    key: PublicKey,
    conn: Conn,
}

impl Hub {
    fn new() -> Self {
        let sockets = Sockets::new(&key(0), Some(SocketAddr::from(([127, 0, 0, 1], 0)))).unwrap();
        let members = (1..MEMBERS).map(|number| key(number).public()).collect();
        Self { sockets, members, up: HashMap::new(), bytes: HashMap::new() }
    }

    fn round(&mut self) {
        self.sockets.wait(Some(Duration::from_millis(1))).unwrap();
        while self.sockets.read_more() {
            self.sockets.deliver(&mut |net, event| match event {
                NetEvent::Up(conn, key) => {
                    self.up.insert(conn, key);
                    if !self.members.contains(&key) {
                        net.restrict(conn);
                    }
                }
                NetEvent::Frame(conn, frame) => *self.bytes.entry(self.up[&conn]).or_default() += frame.len(),
                NetEvent::Down(conn) => drop(self.up.remove(&conn)),
            });
        }
        self.sockets.flush();
    }

    fn run_until(&mut self, mut done: impl FnMut(&Self) -> bool) {
        let give_up = Instant::now() + Duration::from_secs(60);
        while !done(self) {
            assert!(Instant::now() < give_up, "no progress");
            self.round();
        }
    }

    fn call(&mut self, number: u32) -> Caller {
        let (mut sockets, mut up) = (Sockets::new(&key(number), None).unwrap(), None);
        sockets
            .keep(&Endpoint { key: key(0).public(), address: self.sockets.address().unwrap().to_string() });
        self.run_until(|_| {
            sockets.wait(Some(Duration::ZERO)).unwrap();
            sockets.deliver(&mut |_, event| {
                if let NetEvent::Up(conn, _) = event {
                    up = Some(conn);
                }
            });
            sockets.flush();
            up.is_some()
        });
        Caller { sockets, key: key(number).public(), conn: up.unwrap() }
    }

    fn idle_socket(&mut self) -> TcpStream {
        let socket = TcpStream::connect(self.sockets.address().unwrap()).unwrap();
        self.round();
        socket
    }

    fn conn_of(&self, caller: &Caller) -> Option<Conn> {
        self.up.iter().find(|(_, key)| **key == caller.key).map(|(conn, _)| *conn)
    }

    fn heard(&self, caller: &Caller) -> usize {
        self.bytes.get(&caller.key).copied().unwrap_or(0)
    }
}

impl Caller {
    fn send(&mut self, frames: usize) {
        (0..frames).for_each(|_| self.sockets.send(self.conn, &[0; 100]));
        self.sockets.flush();
    }
}

fn all_free_files() -> Vec<File> {
    std::iter::from_fn(|| File::open("/dev/null").ok()).collect()
}

#[test]
fn strangers_displace_only_one_another() {
    let (_turn, mut hub) = (limit_files(), Hub::new());
    let (member, newcomer) = (hub.call(1), hub.call(MEMBERS));
    hub.sockets.admit(hub.conn_of(&newcomer).unwrap());
    let strangers: Vec<_> = (100..400).map(|number| hub.call(number)).collect();
    let late = hub.call(2);
    assert_eq!(hub.up.len(), SHARE + 3);
    assert!([&member, &newcomer, &late, &strangers[299]].iter().all(|caller| hub.conn_of(caller).is_some()));
}

#[test]
fn a_member_is_read_in_full_while_strangers_stream() {
    let (_turn, mut hub) = (limit_files(), Hub::new());
    let mut strangers: Vec<_> = (100..300).map(|number| hub.call(number)).collect();
    let (mut member, mut newcomer) = (hub.call(1), hub.call(MEMBERS));
    let started = Instant::now();
    strangers.iter_mut().for_each(|stranger| stranger.send(500));
    member.send(500);
    newcomer.send(1);
    hub.run_until(|hub| hub.heard(&member) == 50_000 && hub.heard(&newcomer) == 100);
    let allowed = 200 * 2048 + 512 * (64 + (400.0 * started.elapsed().as_secs_f64()) as usize);
    assert!(strangers.iter().map(|stranger| hub.heard(stranger)).sum::<usize>() <= allowed);

    // Each still gets its turns, and nothing is lost on the way to becoming a member.
    hub.run_until(|hub| strangers.iter().all(|stranger| hub.heard(stranger) > 2048));
    hub.sockets.admit(hub.conn_of(&strangers[0]).unwrap());
    hub.run_until(|hub| hub.heard(&strangers[0]) == 50_000);
}

#[test]
fn a_member_gets_in_at_its_first_try_while_strangers_at_its_address_use_up_the_handshakes() {
    let (_turn, mut hub) = (limit_files(), Hub::new());
    let address = hub.sockets.address().unwrap();
    let knock = || (0..100).for_each(|_| drop(TcpStream::connect(address).unwrap()));
    drop(hub.call(1));
    for _ in 0..40 {
        knock();
        (0..4).for_each(|_| hub.round());
    }
    for _ in 0..5 {
        hub.run_until(|hub| hub.up.is_empty());
        let mut member = Sockets::new(&key(1), None).unwrap();
        member.keep(&Endpoint { key: key(0).public(), address: address.to_string() });
        knock();
        hub.run_until(|hub| {
            // One turn dials, and the next says hello.
            for _ in 0..2 {
                member.wait(Some(Duration::ZERO)).unwrap();
                member.deliver(&mut |_, _| ());
                member.flush();
            }
            !hub.up.is_empty()
        });
        assert_eq!(member.fault(key(0).public()), None);
    }
}

#[test]
fn idle_callers_never_evict_a_dial() {
    let (_turn, mut hub) = (limit_files(), Hub::new());
    let slow = TcpListener::bind("127.0.0.1:0").unwrap();
    hub.sockets.keep(&Endpoint { key: key(1).public(), address: slow.local_addr().unwrap().to_string() });
    hub.round();
    let _idle: Vec<_> = (0..1100).map(|_| hub.idle_socket()).collect();
    hub.call(2);
    // On a slow machine the dial may have timed out by itself.
    assert!(matches!(hub.sockets.fault(key(1).public()), None | Some("no answer in time")));
    assert!(all_free_files().len() > FILES - 1100 - SHARE - 50, "more than their share is open");
}

#[test]
fn a_process_that_is_short_of_files_keeps_some_and_closes_a_stranger_for_a_member() {
    let (_turn, mut hub) = (limit_files(), Hub::new());
    let stranger = hub.call(MEMBERS);
    let mut taken = all_free_files();
    // The four that are left below the callers' limit go to the member's own end.
    taken.truncate(taken.len() - FILES / 8 - 4);
    let member = hub.call(1);
    assert!(hub.conn_of(&member).is_some() && hub.conn_of(&stranger).is_none());

    let _idle: Vec<_> = (0..100).map(|_| hub.idle_socket()).collect();
    assert_eq!(all_free_files().len(), FILES / 8 - 100);
}

//! Processes with a limit of 1,024 open files, and more callers than that.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tallow_ledger::{Frame, Request, ToHub};
use tallow_net::Client;
use tallow_server::config::{Config, NodeConfig};
use tallow_wire::{Endpoint, SecretKey, sha256};

use crate::world::{World, eventually};

const CROWD: usize = 1100;

/// Starts the operator's processes again, under the limit.
fn limit_files(world: &mut World, operator: &str) {
    tallow_server::raise_open_file_limit();
    for line in world.kill_all(operator) {
        world.start(operator, &format!("/bin/sh -c 'ulimit -n 1024 && exec {line}'"));
    }
}

/// Where the operator's process, its API and its mirrors listen.
fn ports(world: &World, operator: &str) -> Vec<String> {
    let read = |folder| fs::read_to_string(world.path(&format!("{operator}/{folder}/tallow.toml"))).unwrap();
    let text = [".", "mirror-1", "mirror-2"].map(read).concat();
    let values = text.lines().filter_map(|line| line.strip_prefix("listen = \"")?.split('"').next());
    values.map(String::from).collect()
}

fn crowd(address: &str, opening: &str) -> Vec<TcpStream> {
    eventually("it listens", || TcpStream::connect(address).is_ok());
    let call = |_| {
        let mut socket = TcpStream::connect(address).unwrap();
        // It may have been closed already.
        socket.write_all(opening.as_bytes()).ok();
        socket
    };
    (0..CROWD).map(call).collect()
}

#[test]
fn idle_sockets_on_every_port_stop_no_node_hub_or_mirror() {
    for operator in ["hub", "alice"] {
        let mut world = World::after_the_guide();
        limit_files(&mut world, operator);
        let ports = ports(&world, operator);
        assert!(ports.len() >= 3, "a process and its mirrors: {ports:?}");
        let _idle: Vec<_> = ports.iter().map(|address| crowd(address, "")).collect();

        world.run("hub", "tallow ledger deposit $ALICE_INVITE 100 KES --customer main");
        world.run("alice", "tallow pay $BOB_ADDRESS 10 KES");
        eventually("the deposit and the payment show", || world.balance("alice") == "5062.50");
        assert!(!world.log(operator).contains("Too many open files"), "{}", world.log(operator));
    }
}

#[test]
fn batches_and_btp_sockets_that_send_nothing_keep_nobody_else_out() {
    let mut world = World::after_the_guide();
    let token = world.json("alice", "tallow account add greedy KES")["token"].as_str().unwrap().to_owned();
    limit_files(&mut world, "alice");
    world.run("alice", "tallow status");
    let api = NodeConfig::read(&world.path("alice/tallow.toml")).unwrap().api;
    let batch = |token: &str| {
        format!(
            "POST /v1/accounts/greedy/batches HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\
             Transfer-Encoding: chunked\r\n\r\n"
        )
    };
    let btp = "GET /v1/accounts/greedy/btp HTTP/1.1\r\nHost: node\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\
               Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    for opening in [&batch(&token), &batch(api.admin_token.as_str()), btp] {
        let _open = crowd(&api.listen.to_string(), opening);
        world.run("alice", "tallow status");
        world.run("alice", "tallow pay $BOB_ADDRESS 10 KES");
    }
    assert_eq!(world.balance("alice"), "4942.50");
}

#[test]
fn made_up_keys_that_idle_or_stream_pings_keep_no_member_from_its_hub() {
    let mut world = World::after_the_guide();
    limit_files(&mut world, "hub");
    let hub =
        Endpoint { key: world.variable("HUB_KEY").parse().unwrap(), address: ports(&world, "hub").remove(0) };
    let ping = ToHub { id: 0, request: Request::Ping }.to_bytes();
    let greet = |number: usize| {
        let mut stranger =
            Client::new(&SecretKey::from_seed(sha256(&number.to_be_bytes())), hub.clone()).unwrap();
        stranger.send(&ping, Instant::now() + Duration::from_secs(60)).unwrap();
        stranger
    };
    let mut strangers: Vec<_> = (0..CROWD).map(greet).collect();
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let give_up = Instant::now() + Duration::from_secs(60);
            while !is_over.load(Ordering::Relaxed) && Instant::now() < give_up {
                for stranger in strangers.iter_mut().rev().take(200) {
                    (0..100).try_for_each(|_| stranger.send(&ping, Instant::now())).ok();
                }
            }
        });
        world.stop_node("alice", Signal::KILL);
        world.start("alice", "tallow node");
        world.run("hub", "tallow ledger deposit $ALICE_INVITE 100 KES --customer main");
        eventually("the deposit shows", || world.balance("alice") == "5072.50");
        is_over.store(true, Ordering::Relaxed);
    });
}

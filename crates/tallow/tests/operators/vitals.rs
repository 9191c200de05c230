//! A hub's and a mirror's health and metrics.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::world::{World, eventually, four_free_ports};

const TOKEN: &str = "a-token-for-the-metrics";

/// The whole answer, or nothing if the port is closed.
fn get(port: u16, path: &str, token: &str) -> String {
    let (Ok(mut socket), mut answer) = (TcpStream::connect(("127.0.0.1", port)), String::new()) else {
        return String::new();
    };
    write!(socket, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    socket.read_to_string(&mut answer).map(|_| answer).unwrap()
}

#[test]
fn a_hub_and_a_mirror_serve_their_health_and_metrics() {
    let (mut world, hub) = (World::empty(), four_free_ports());
    world.run(
        "hub",
        &format!("tallow init-hub nairobi --asset KES:2 --address 127.0.0.1:{}", four_free_ports()),
    );
    let mirror = hub + 1;
    for (config, port) in [("hub/tallow.toml", hub), ("hub/mirror-1/tallow.toml", mirror)] {
        world.edit(config, |text| {
            format!("{text}\n[monitor]\nlisten = \"127.0.0.1:{port}\"\ntoken = \"{TOKEN}\"\n")
        });
    }
    world.start("hub", "tallow hub");
    eventually("the hub runs", || get(hub, "/health", "").contains(" 204 "));
    assert!(get(hub, "/ready", "").contains("waiting for the mirrors"));

    (1..=2).for_each(|number| world.start("hub", &format!("tallow mirror -c mirror-{number}/tallow.toml")));
    eventually("both are ready", || {
        [hub, mirror].iter().all(|port| get(*port, "/ready", "").contains(" 204 "))
    });
    assert!(get(hub, "/metrics", "another-token-altogether").contains(" 401 "));
    assert!(get(hub, "/metrics", TOKEN).contains("tallow_mirror_up{"));
    assert!(get(mirror, "/metrics", TOKEN).contains("tallow_journals_connected 1.0"));
}

#[test]
fn the_allocator_has_its_settings_whatever_built_it() {
    let output = World::empty().output("alice", "env MALLOC_CONF=confirm_conf:true tallow --version", 0);
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("global variable malloc_conf): \"background_thread:true,"), "{said}");
    assert!(!said.contains("Invalid conf"), "{said}");
}

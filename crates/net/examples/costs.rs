//! Times handshakes and rounds on loopback, with both ends on one thread.

use std::time::{Duration, Instant};

use tallow_net::{Sockets, Transport};
use tallow_wire::{Conn, Endpoint, NetEvent, Network, SecretKey};

const LINKS: u8 = 200;
const ROUNDS: u32 = 200;

/// Returns how many frames arrived.
fn round(sockets: &mut Sockets, up: &mut Vec<Conn>) -> usize {
    let mut frames = 0;
    sockets.wait(Some(Duration::ZERO)).expect("loopback works");
    sockets.deliver(&mut |_, event| match event {
        NetEvent::Up(conn, _) => up.push(conn),
        NetEvent::Frame(..) => frames += 1,
        NetEvent::Down(_) => panic!("a connection dropped"),
    });
    sockets.flush();
    frames
}

fn main() -> std::io::Result<()> {
    let key = SecretKey::from_seed([0; 32]);
    let mut centre = Sockets::new(&key, Some(([127, 0, 0, 1], 0).into()))?;
    let endpoint = Endpoint { key: key.public(), address: centre.address().expect("it listens").to_string() };
    let (mut peers, started) = (Vec::new(), Instant::now());
    for seed in 1..=LINKS {
        let (mut peer, mut up) = (Sockets::new(&SecretKey::from_seed([seed; 32]), None)?, Vec::new());
        peer.keep(&endpoint);
        while up.is_empty() {
            round(&mut peer, &mut up);
            round(&mut centre, &mut Vec::new());
        }
        peers.push((peer, up[0]));
    }
    println!("{:?} to connect, both ends", started.elapsed() / LINKS.into());

    for frames in [1, 10, 100] {
        let started = Instant::now();
        for _ in 0..ROUNDS {
            for (peer, conn) in &mut peers {
                (0..frames).for_each(|_| peer.send(*conn, &[0; 400]));
                peer.flush();
            }
            let mut missing = frames * peers.len();
            while missing > 0 {
                missing -= round(&mut centre, &mut Vec::new());
            }
        }
        let each = started.elapsed() / (ROUNDS * u32::from(LINKS));
        println!("{each:?} for one link's round of {frames} x 400 bytes, both ends");
    }
    Ok(())
}

//! The connections between a gateway and the mirrors.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tallow_journal::{GatewaySettings, Mirror};
use tallow_wire::{Conn, Endpoint, PublicKey};

use crate::host::{Event, Host};

/// Apart from the numbers of the hosts' connections.
const FIRST_CONN: u64 = 1 << 32;
const REMEMBERED: usize = 500;

#[derive(Default)]
pub struct Trunks {
    /// Its index among the mirrors.
    pub gateway: usize,
    /// The chance that the gateway drops or spoils a frame, or adds an old one.
    pub mischief: f64,
    pub carried: usize,
    /// With the mirror at the other end.
    up: Vec<(Conn, usize)>,
    conns: u64,
    /// With the mirror at the other end, and the one that it went to.
    seen: Vec<(usize, usize, Vec<u8>)>,
}

impl Trunks {
    pub fn to(gateway: usize) -> Self {
        Self { gateway, ..Self::default() }
    }

    pub fn settings(
        &self,
        mirrors: &[Host<Mirror>],
        mirror: usize,
        users: Vec<PublicKey>,
    ) -> GatewaySettings {
        let is_gateway = mirror == self.gateway;
        let partners = (0..mirrors.len()).filter(|other| (*other == self.gateway) != is_gateway);
        let partners = partners.map(|other| Endpoint { key: mirrors[other].key, address: String::new() });
        GatewaySettings { users: if is_gateway { users } else { Vec::new() }, partners: partners.collect() }
    }

    pub fn disconnect(&mut self, mirrors: &mut [Host<Mirror>], dead: usize) {
        for (conn, mirror) in self.up.extract_if(.., |(_, mirror)| dead == *mirror || dead == self.gateway) {
            [mirror, self.gateway].into_iter().for_each(|end| mirrors[end].disconnect(conn));
        }
    }

    pub fn step(&mut self, mirrors: &mut [Host<Mirror>], random: &mut ChaCha8Rng) {
        for (conn, mirror) in self.up.clone() {
            for (from, to) in [(self.gateway, mirror), (mirror, self.gateway)] {
                let sent: Vec<_> = mirrors[from].net.sent.extract_if(.., |(on, _)| *on == conn).collect();
                for (_, frame) in sent {
                    let frames = self.tamper((mirror, to), frame, random);
                    mirrors[to].inbox.extend(frames.into_iter().map(|frame| Event::Frame(conn, frame)));
                }
            }
        }
        let mirror = random.random_range(0..mirrors.len());
        let is_down = mirror != self.gateway && self.up.iter().all(|(_, other)| *other != mirror);
        if is_down && mirrors[mirror].service.is_some() && mirrors[self.gateway].service.is_some() {
            self.conns += 1;
            let conn = Conn(FIRST_CONN + self.conns);
            self.up.push((conn, mirror));
            for (one, other) in [(self.gateway, mirror), (mirror, self.gateway)] {
                let key = mirrors[other].key;
                mirrors[one].inbox.push_back(Event::Up(conn, key));
            }
        }
    }

    fn tamper(&mut self, way: (usize, usize), mut frame: Vec<u8>, random: &mut ChaCha8Rng) -> Vec<Vec<u8>> {
        self.carried += 1;
        if self.seen.len() == REMEMBERED {
            self.seen.swap_remove(random.random_range(0..REMEMBERED));
        }
        self.seen.push((way.0, way.1, frame.clone()));
        if !random.random_bool(self.mischief) {
            return vec![frame];
        }
        match random.random_range(0..3) {
            0 => Vec::new(),
            1 => {
                // The end is where an acknowledgement has its number, and an append its batches.
                let at = frame.len() - 1 - random.random_range(0..3);
                frame[at] ^= 1 << random.random_range(0..7);
                vec![frame]
            }
            _ => {
                let old: Vec<_> = self.seen.iter().filter(|seen| (seen.0, seen.1) == way).collect();
                vec![old[random.random_range(0..old.len())].2.clone(), frame]
            }
        }
    }
}

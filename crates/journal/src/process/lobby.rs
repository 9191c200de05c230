//! Holds the connections that arrive before the machine has started, so that their peers need not dial again.

use std::collections::BTreeMap;

use tallow_wire::{Conn, LARGEST_FRAME, NetEvent, Network, PublicKey};

use crate::{Context, Machine};

/// A connection that says more than this to a process that has not answered is closed.
const MAX_HELD_BYTES: usize = LARGEST_FRAME;

#[derive(Default)]
pub struct Lobby(BTreeMap<Conn, Guest>);

struct Guest {
    key: PublicKey,
    frames: Vec<Vec<u8>>,
    bytes: usize,
}

impl Lobby {
    pub fn hold(&mut self, net: &mut dyn Network, event: NetEvent<'_>) {
        match event {
            NetEvent::Up(conn, key) => {
                // Who is a member is in the journal that is still being read.
                net.restrict(conn);
                self.0.insert(conn, Guest { key, frames: Vec::new(), bytes: 0 });
            }
            NetEvent::Down(conn) => drop(self.0.remove(&conn)),
            NetEvent::Frame(conn, frame) => {
                let Some(guest) = self.0.get_mut(&conn) else { return };
                guest.bytes += frame.len() + size_of::<Vec<u8>>();
                guest.frames.push(frame.to_vec());
                if guest.bytes > MAX_HELD_BYTES {
                    self.0.remove(&conn);
                    net.close(conn);
                }
            }
        }
    }

    pub fn release(&mut self, cx: &mut Context<'_>, machine: &mut impl Machine) {
        for (conn, guest) in std::mem::take(&mut self.0) {
            cx.net.admit(conn);
            machine.on_net(cx, NetEvent::Up(conn, guest.key));
            guest.frames.iter().for_each(|frame| machine.on_net(cx, NetEvent::Frame(conn, frame)));
        }
    }
}

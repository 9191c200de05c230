//! A node whose commits come in turn with its peers', as any peer may choose. Each bundle is then one Prepare and one
//! answer on its links, so a layer that holds, drops or copies those has the whole bundle in hand.

use tallow_engine::frame::{Features, Frame};
use tallow_wire::{Conn, NetEvent, encode};

use crate::layer::{Layer, Verdict, Wire};

pub struct InTurn {
    hello: Vec<u8>,
    lesser_hello: Vec<u8>,
}

impl Default for InTurn {
    fn default() -> Self {
        let lesser = Features(Features::OWN.0 & !Features::MARKS.0 & !Features::NOTICES.0);
        Self { hello: encode(&Frame::Hello(Features::OWN)), lesser_hello: encode(&Frame::Hello(lesser)) }
    }
}

impl Layer for InTurn {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        match event {
            NetEvent::Frame(conn, frame) if frame == self.hello => {
                wire.deliver(conn, self.lesser_hello.clone())
            }
            _ => return Verdict::Pass,
        }
        Verdict::Drop
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        if frame != self.hello {
            return Verdict::Pass;
        }
        wire.net.send(conn, &self.lesser_hello);
        Verdict::Drop
    }
}

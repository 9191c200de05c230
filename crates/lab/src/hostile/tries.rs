//! Counts what a hostile peer tries, so that a report can show that its acts were performed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tallow_engine::{Engine, Output, Request};
use tallow_wire::{Conn, NetEvent, Now, Time};

use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

/// By act: frames that were dropped, changed or made up, connections that were closed, and own requests.
pub type Tries = Rc<RefCell<BTreeMap<Act, u64>>>;

pub struct Counted<L> {
    pub layer: L,
    pub act: Act,
    pub tries: Tries,
}

impl<L: Layer> Counted<L> {
    fn count(&mut self, wire: &mut Wire<'_>, call: impl FnOnce(&mut L, &mut Wire<'_>) -> Verdict) -> Verdict {
        let (verdict, deeds) = wire.counting(|wire| call(&mut self.layer, wire));
        // A frame that is dropped and sent again changed is one try.
        let tries = deeds.max(u64::from(verdict == Verdict::Drop));
        if tries > 0 {
            *self.tries.borrow_mut().entry(self.act).or_default() += tries;
        }
        verdict
    }
}

impl<L: Layer> Layer for Counted<L> {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        self.count(wire, |layer, wire| layer.inbound(wire, event))
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        self.count(wire, |layer, wire| layer.outbound(wire, conn, frame))
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        self.count(wire, |layer, wire| {
            layer.tick(wire);
            Verdict::Pass
        });
    }

    fn handled(&mut self, now: Now, node: &dyn Engine) {
        self.layer.handled(now, node);
    }

    fn request(&mut self, wire: &mut Wire<'_>, request: &mut Request) {
        self.layer.request(wire, request);
    }

    fn output(&mut self, output: &Output) -> Verdict {
        self.layer.output(output)
    }

    fn round_ended(&mut self, now: Now, node: &dyn Engine) {
        self.layer.round_ended(now, node);
    }

    fn deadline(&self) -> Option<Time> {
        self.layer.deadline()
    }
}

//! Acts at the hub: taking holds, and not paying into them.

use std::time::Duration;

use tallow_engine::frame;
use tallow_ledger::{Frame, FromHub, Hold, HoldId, Order, Request, ToHub, Update};
use tallow_money::{Method, Total};
use tallow_wire::{Conn, NetEvent, PublicKey, Time, encode};

use super::{Cue, Part};
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

/// Names the layer's own requests, whose answers the node must not see.
const OWN_REQUEST: u64 = u64::MAX;
const ASK_EVERY: Duration = Duration::from_secs(1);

/// Captures all that is in each hold, whenever the hub reports on it.
pub struct CaptureAll(Thief);

/// Tells its node that each top-up was made, so that the node goes on sending, and makes none. It also
/// keeps asking for its holds back.
pub struct NeverFund {
    thief: Thief,
    lanes: Vec<(PublicKey, Method)>,
    ask_at: Time,
}

struct Thief {
    key: PublicKey,
    hubs: Vec<PublicKey>,
    cue: Cue,
}

impl Thief {
    fn new(part: &Part<'_>) -> Self {
        let hubs = part.settings.hubs.values().map(|hub| hub.key).collect();
        Self { key: part.key.public(), hubs, cue: part.cue.clone() }
    }

    fn is_hub(&self, wire: &Wire<'_>, conn: Conn) -> bool {
        wire.conns().get(&conn).is_some_and(|key| self.hubs.contains(key))
    }
}

impl CaptureAll {
    pub fn new(part: &Part<'_>) -> Self {
        Self(Thief::new(part))
    }
}

impl Layer for CaptureAll {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        match self.0.is_hub(wire, conn).then(|| FromHub::from_bytes(frame)) {
            Some(Ok(FromHub::Answer { id: OWN_REQUEST, .. })) => return Verdict::Drop,
            Some(Ok(FromHub::Update(update))) if (self.0.cue)(Act::CaptureAll) => {
                let full = update
                    .holds
                    .iter()
                    .filter(|(id, hold)| id.payee == self.0.key && hold.locked() > Total::ZERO);
                let capture = |(id, hold): &(HoldId, Hold)| Order::Capture {
                    payer: id.payer,
                    asset: id.asset,
                    total: hold.credit(),
                };
                let orders: Vec<_> = full.map(capture).collect();
                if !orders.is_empty() {
                    let request = Request::Batch { sequence: 0, orders };
                    wire.net.send(conn, &ToHub { id: OWN_REQUEST, request }.to_bytes());
                }
            }
            _ => {}
        }
        Verdict::Pass
    }
}

impl NeverFund {
    pub fn new(part: &Part<'_>) -> Self {
        let peers = part.settings.peers.values();
        let lanes = peers.flat_map(|peer| peer.lanes.keys().map(|method| (peer.key, *method))).collect();
        Self { thief: Thief::new(part), lanes, ask_at: Time(0) }
    }
}

impl Layer for NeverFund {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        let asked = (self.thief.is_hub(wire, conn) && (self.thief.cue)(Act::NeverFund))
            .then(|| ToHub::from_bytes(frame));
        let Some(Ok(ToHub { id, request: Request::Batch { sequence, mut orders } })) = asked else {
            return Verdict::Pass;
        };
        let mut pretence = Update::default();
        for order in &mut orders {
            if let Order::Fund { payee, asset, total } = order {
                let hold = Hold { funded: std::mem::take(total), ..Hold::default() };
                pretence.holds.push((HoldId { payer: self.thief.key, payee: *payee, asset: *asset }, hold));
            }
        }
        wire.deliver(conn, FromHub::Update(pretence).to_bytes());
        wire.net.send(conn, &ToHub { id, request: Request::Batch { sequence, orders } }.to_bytes());
        Verdict::Drop
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        if wire.now.time < self.ask_at || !(self.thief.cue)(Act::NeverFund) {
            return;
        }
        self.ask_at = wire.now.time + ASK_EVERY;
        for (conn, key) in wire.conns().clone() {
            for (_, method) in self.lanes.iter().filter(|(peer, _)| *peer == key) {
                wire.net.send(conn, &encode(&frame::Frame::Release(*method, Total::MAX)));
            }
        }
    }
}

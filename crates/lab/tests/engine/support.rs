//! What these tests share.

use std::time::Duration;

use tallow_engine::frame::Frame;
use tallow_engine::{Account, Limits, Order, Payment, Reply, Request, Status};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Condition, Process};
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Amount, Total};
use tallow_wire::{Conn, Time, decode, encode};

pub const SECOND: Duration = Duration::from_secs(1);

pub fn units(whole: u32) -> Amount {
    Amount::whole(whole)
}

pub fn pay(rig: &mut Rig, from: usize, order: Order) -> Payment {
    let ticket = rig.begin(from, order);
    rig.payment(ticket)
}

pub fn code(payment: &Payment) -> &str {
    &payment.failure.as_ref().expect("the payment fell short").code
}

pub fn status(rig: &mut Rig, node: usize) -> Status {
    let Ok(Reply::Status(status)) = rig.ask(node, Request::Status) else { panic!("no status") };
    *status
}

/// What the node's customer has gained or lost since the start.
pub fn gain(rig: &mut Rig, node: usize) -> i128 {
    rig.balance(node).0 as i128 - Rig::FUNDS.0 as i128
}

/// The payee's count of a lane minus the payer's.
pub fn drift(rig: &mut Rig, payer: usize, payee: usize) -> Total {
    let earned = rig.lane(payee, payer).counters.earned;
    Total(earned.0.abs_diff(rig.lane(payer, payee).counters.owed.0))
}

/// A customer's account with no room beyond its opening balance.
pub fn full_account() -> Account {
    Account { ceiling: Some(Rig::FUNDS), ..Account::new(Rig::method(), "token") }
}

pub fn pause(rig: &mut Rig, node: usize) {
    pause_process(rig, Process::Node(node));
}

pub fn pause_process(rig: &mut Rig, process: Process) {
    rig.mesh.set_condition(process, Condition { paused: true, ..Condition::default() });
}

pub fn limits(layout: &mut Layout, node: usize, peer: usize) -> &mut Limits {
    let peer = layout.settings[node].peers.get_mut(&Process::Node(peer).name()).expect("they are peers");
    peer.lanes.get_mut(&Rig::method()).expect("they have a lane")
}

/// Changes the link frames that a node sends. The edit returns false to drop one.
pub struct Tamper(pub fn(&mut Frame<'_>) -> bool);

impl Layer for Tamper {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if wire.conns().get(&conn) == Some(&Rig::endpoint(Process::Hub(0)).key) {
            return Verdict::Pass;
        }
        let mut frame = decode(bytes).expect("a node's own frames decode");
        if (self.0)(&mut frame) {
            wire.net.send(conn, &encode(&frame));
        }
        Verdict::Drop
    }
}

/// The hub hears nothing from the node once the rig has started.
pub struct CutFromHub;

impl Layer for CutFromHub {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, _: &[u8]) -> Verdict {
        let is_to_hub = wire.conns().get(&conn) == Some(&Rig::endpoint(Process::Hub(0)).key);
        if is_to_hub && wire.now.time > Time(0) + SECOND * 10 { Verdict::Drop } else { Verdict::Pass }
    }
}

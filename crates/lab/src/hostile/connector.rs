//! The honest ILP client that `rob-client` is aimed at. It is slow, and fulfils whatever it still can in time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallow_engine::frame::BundleId;
use tallow_engine::{MARGIN, Output, Request, Ticket};
use tallow_ilp::{Code, Fulfill, Prepare, Reject, condition_of};
use tallow_money::Amount;
use tallow_wire::{PublicKey, Time, WallTime, decode};

use super::{Notes, Part};
use crate::layer::{Layer, Verdict, Wire};

/// What a packet takes it.
const DELAY: Duration = Duration::from_secs(1);
/// Far above the node's other tickets.
const FIRST_TICKET: u64 = 1 << 63;

/// The data of a packet to a connector: its preimage, and who sent it.
pub type Parcel = ([u8; 32], PublicKey);

/// What has become of a packet that the client fulfilled in time.
#[derive(Clone, Copy, Debug)]
pub enum Taking {
    Fulfilled,
    Paid,
    Refused,
}

pub struct Connector {
    notes: Notes,
    now: Time,
    queue: VecDeque<(Time, BundleId, Prepare)>,
    /// Answers that the node has yet to reply to, with the sender and amount of each Fulfill.
    offered: BTreeMap<Ticket, Option<(PublicKey, Amount)>>,
    issued: u64,
}

impl Connector {
    pub fn new(part: &Part<'_>) -> Self {
        let (now, queue, offered) = Default::default();
        Self { notes: part.notes.clone(), now, queue, offered, issued: 0 }
    }

    fn note(&self, taken: Option<(PublicKey, Amount)>, taking: Taking) {
        self.notes.takings.borrow_mut().extend(taken.map(|(sender, amount)| (sender, amount, taking)));
    }
}

impl Layer for Connector {
    fn output(&mut self, output: &Output) -> Verdict {
        match output {
            Output::Deliver { id, prepare, .. } => {
                self.queue.push_back((self.now + DELAY, *id, prepare.clone()))
            }
            Output::Reply(ticket, reply) => {
                let Some(taken) = self.offered.remove(ticket) else { return Verdict::Pass };
                self.note(taken, if reply.is_ok() { Taking::Paid } else { Taking::Refused });
            }
            _ => return Verdict::Pass,
        }
        Verdict::Drop
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        self.now = wire.now.time;
        while let Some((_, id, prepare)) = self.queue.pop_front_if(|(due, ..)| *due <= wire.now.time) {
            let is_in_time = wire.now.wall + MARGIN < WallTime(prepare.expires_at_ms);
            let parcel = decode::<Parcel>(&prepare.data)
                .ok()
                .filter(|(preimage, _)| is_in_time && condition_of(preimage) == prepare.condition);
            let taken = parcel.map(|(_, sender)| (sender, Amount(prepare.amount)));
            self.note(taken, Taking::Fulfilled);
            self.issued += 1;
            let ticket = Ticket(FIRST_TICKET + self.issued);
            self.offered.insert(ticket, taken);
            let answer = parcel
                .map(|(preimage, _)| Fulfill { preimage, data: Vec::new() })
                .ok_or_else(|| Reject::new(Code::R00_TRANSFER_TIMED_OUT, "", ""));
            wire.ask(ticket, Request::Answer { id, answer });
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.queue.front().map(|(due, ..)| *due)
    }
}

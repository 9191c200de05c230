//! The latest packets of other nodes' payments for which this node's ILP clients were paid.
//!
//! A sender that loses a Fulfill offers to pay the client itself, since it cannot tell how far the Fulfill came. Only
//! this node knows. If a packet has been forgotten, its client is paid again, out of money that the sender would keep.

use std::collections::VecDeque;

use tallow_journal::{Context, Urgency};

use crate::frame::PacketId;
use crate::store::Record;

const MAX_PACKETS: usize = 16_384;

#[derive(Debug, Default)]
pub(crate) struct Carried(VecDeque<PacketId>);

impl Carried {
    pub fn note(&mut self, cx: &mut Context<'_>, packet: PacketId) {
        Record::Carried(vec![packet]).append(cx, Urgency::Now);
        self.replay([packet]);
    }

    pub fn contains(&self, packet: PacketId) -> bool {
        self.0.contains(&packet)
    }

    pub fn replay(&mut self, packets: impl IntoIterator<Item = PacketId>) {
        self.0.extend(packets);
        self.0.drain(..self.0.len().saturating_sub(MAX_PACKETS));
    }

    pub fn checkpoint(&self) -> Option<Record<'static>> {
        (!self.0.is_empty()).then(|| Record::Carried(self.0.clone().into()))
    }
}

//! The packets with money that ILP clients have out on lanes.
//!
//! A client sends nothing again after a crash, though the next hop may have counted its packet. So each is journalled
//! before it leaves, and the next run asks for its answer.

use tallow_journal::{Context, Position, Urgency};

use super::Books;
use super::stakes::write;
use crate::frame::BundleId;
use crate::store::{ClientPacket, StakeRecord};

impl Books {
    pub(crate) fn client_packets(&self) -> impl Iterator<Item = (BundleId, ClientPacket)> {
        self.client_packets.iter().map(|(id, packet)| (*id, packet.clone()))
    }

    /// Returns the position that must be durable before it leaves.
    pub(crate) fn open_packet(
        &mut self,
        cx: &mut Context<'_>,
        id: BundleId,
        packet: ClientPacket,
    ) -> Position {
        self.client_packets.insert(id, packet.clone());
        write(cx, Urgency::Now, StakeRecord::Client(id, Some(packet)))
    }

    /// Must commit with the record that charges for it, if any.
    pub(crate) fn end_packet(&mut self, cx: &mut Context<'_>, id: BundleId) -> Option<Position> {
        self.client_packets.remove(&id).map(|_| write(cx, Urgency::Now, StakeRecord::Client(id, None)))
    }
}

//! Packets that a client was given before the upgrade from a release that kept no record of them.
//!
//! That release noted only the packets that it had paid for, and took a sender's word for any other. The node goes on
//! doing both for a while, so that a sender who finds out after the upgrade can still pay.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::{Context, Urgency};
use tallow_wire::WallTime;

use crate::frame::PacketId;
use crate::store::Record;

const LONGEST: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// To forget one could pay it twice, so the while ends with this many.
const MAX_PAID: usize = 1 << 18;
const PER_RECORD: usize = 16_384;

#[derive(Debug, Default)]
pub(crate) struct Inherited {
    until: Option<WallTime>,
    paid: BTreeSet<PacketId>,
    /// The last run was that release's, so its packets may still be in flight.
    is_first_run: bool,
}

impl Inherited {
    pub(super) fn begin(&mut self, cx: &mut Context<'_>) {
        self.is_first_run = true;
        self.write(cx, Some(cx.now.wall + LONGEST));
    }

    /// Whether a packet with no record may have been given, and not paid for.
    pub(super) fn may_owe(&self, packet: PacketId) -> bool {
        self.until.is_some() && !self.paid.contains(&packet)
    }

    pub(super) fn may_be_in_flight(&self, packet: PacketId) -> bool {
        self.is_first_run && self.may_owe(packet)
    }

    pub(super) fn note_paid(&mut self, cx: &mut Context<'_>, packet: PacketId) {
        if self.until.is_some() {
            self.paid.insert(packet);
            Record::Carried(vec![packet]).append(cx, Urgency::Now);
        }
    }

    pub(super) fn sweep(&mut self, cx: &mut Context<'_>) {
        if self.until.is_some_and(|until| until <= cx.now.wall || self.paid.len() >= MAX_PAID) {
            self.write(cx, None);
        }
    }

    fn write(&mut self, cx: &mut Context<'_>, until: Option<WallTime>) {
        Record::Inherited(until).append(cx, Urgency::Now);
        self.replay(until);
    }

    pub fn replay(&mut self, until: Option<WallTime>) {
        self.until = until;
        if until.is_none() {
            self.paid.clear();
        }
    }

    pub fn replay_paid(&mut self, packets: Vec<PacketId>) {
        self.paid.extend(packets);
    }

    pub(super) fn checkpoint(&self) -> impl Iterator<Item = Record<'_>> {
        let mut paid = self.paid.iter().copied();
        let next_chunk =
            move || Some(Vec::from_iter(paid.by_ref().take(PER_RECORD))).filter(|it| !it.is_empty());
        let until = self.until.map(|until| Record::Inherited(Some(until)));
        std::iter::from_fn(next_chunk).map(Record::Carried).chain(until)
    }
}

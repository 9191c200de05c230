//! Packets that an ILP client may have taken without being paid. Only the operator can find out, and settles each.

use tallow_journal::Context;

use super::Node;
use crate::books::UnpaidPacket;
use crate::business::Id;
use crate::frame::BundleId;
use crate::request::Refusal;
use crate::store::{Fate, Handed};

impl Node {
    pub(super) fn unpaid_packets(&self, after: Option<Id>, limit: usize) -> Vec<UnpaidPacket> {
        let listed = self.switch.handed.after(after.map(bundle_of));
        listed.filter_map(|(bundle, handed)| view(bundle, handed)).take(limit).collect()
    }

    /// It is paid from the operator's own money, as any credit is.
    pub(super) fn settle_packet(&mut self, cx: &mut Context<'_>, id: Id, pays: bool) -> Result<(), Refusal> {
        let bundle = bundle_of(id);
        let packet =
            self.switch.handed.get(bundle).and_then(|handed| view(bundle, handed)).filter(|it| it.id == id);
        let UnpaidPacket { account, method, amount, .. } = packet.ok_or_else(|| {
            Refusal::NotFound(format!("no packet with the id {id} is unpaid: it may have been settled"))
        })?;
        if pays {
            self.credit(cx, account, format!("packet-{id}"), method, amount.total())?;
        }
        self.switch.handed.pay(cx, bundle, amount);
        Ok(())
    }
}

fn bundle_of(id: Id) -> BundleId {
    BundleId((u128::from_be_bytes(id.bytes) >> 64) as u64)
}

fn view(bundle: BundleId, handed: &Handed) -> Option<UnpaidPacket> {
    let Handed { account, method, amount, condition, expires, fate: Fate::Unknown, .. } = *handed else {
        return None;
    };
    // A peer can use a bundle's id again, so the condition is in it too.
    let mut bytes = *condition.first_chunk().expect("32 bytes hold 16");
    bytes[..8].copy_from_slice(&bundle.0.to_be_bytes());
    let (condition, destination) = (data_encoding::HEXLOWER.encode(&condition), handed.destination.clone());
    Some(UnpaidPacket {
        id: Id { bytes },
        account,
        method,
        amount,
        condition,
        destination,
        expired_at: expires,
    })
}

//! Pays a client for a packet whose Fulfill was lost, once its sender has learnt that it arrived.
//!
//! Only the last node knows who had the packet, and whether they were paid. It pays against its record and no further,
//! so a sender can offer the money as often as it likes. The preimage comes from a secret that only these two nodes
//! share, and covers the destination and the least that must arrive, so a relay can neither redirect the money nor keep
//! most of it. Nor can it forge a refusal.

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::{Amount, Ppm, Round};
use tallow_wire::{ExchangeKey, encode, hmac, sha256};

use super::{Parts, Passage, Switch};
use crate::frame::{Bundle, Handover, PacketId, Part, Proof, Rejection};
use crate::store::{Fate, Party, Unpaid};
use crate::types::upstream::Upstream;

/// A packet that a bundle pays for.
pub(super) struct Debt {
    pub packet: Unpaid,
    /// What its sender wants to arrive.
    pub least: Amount,
    preimage: [u8; 32],
}

/// The data of such a bundle. It must bring `least`, and this `share` of what the client was given. `number` gives
/// each a preimage of its own.
pub(crate) fn owed_data(least: Amount, number: u32, share: Ppm) -> Vec<u8> {
    [&least.0.to_le_bytes()[..], &number.to_le_bytes(), &share.0.to_le_bytes()].concat()
}

fn read_owed_data(data: &[u8]) -> Option<(Amount, Ppm)> {
    let (least, share) = (u64::from_le_bytes(*data.first_chunk()?), u32::from_le_bytes(*data.last_chunk()?));
    (share <= Ppm::WHOLE.0).then_some((Amount(least), Ppm(share)))
}

impl Switch {
    /// Gives the part a condition that only the node with the key `last` can fulfil.
    pub(crate) fn seal_owed(
        &self,
        last: &ExchangeKey,
        (packet, destination): (PacketId, &str),
        part: &mut Part<'_>,
    ) -> Option<Handover> {
        let preimage = self.owed_preimage(last, (packet, destination), part.data)?;
        part.condition = sha256(&preimage);
        Some(Handover::Owed { sender: self.key.exchange_key().0, packet })
    }

    /// Whether the node with the key `last` has itself refused, for good, the bundle that had this `data`.
    pub(crate) fn refuses_owed(
        &self,
        last: &ExchangeKey,
        packet: (PacketId, &str),
        data: &[u8],
        rejection: &Rejection,
    ) -> bool {
        let preimage = self.owed_preimage(last, packet, data);
        preimage.is_some_and(|preimage| rejection.reject.data == proof_of_refusal(&preimage))
    }

    fn owed_preimage(&self, other: &ExchangeKey, packet: (PacketId, &str), data: &[u8]) -> Option<[u8; 32]> {
        Some(hmac(&self.key.agree(other)?, &encode(&("owed", packet, data))))
    }

    pub(super) fn find_debt(
        &self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        upstream: Upstream,
        bundle: &Bundle<'_>,
        (sender, packet): ([u8; 32], PacketId),
    ) -> Result<Debt, Rejection> {
        let wrong = || Rejection::new(Code::F05_WRONG_CONDITION, "the preimage does not fit");
        let [Part { condition, data, .. }] = bundle.parts[..] else { return Err(wrong()) };
        let destination = bundle.destination;
        parts.charge_errand(cx.now.time, upstream)?;
        let preimage = self.owed_preimage(&ExchangeKey(sender), (packet, destination), data);
        let (preimage, (least, share)) =
            preimage.filter(|it| sha256(it) == condition).zip(read_owed_data(data)).ok_or_else(wrong)?;
        let refuse = |code, cause| for_good(Rejection::new(code, cause), &preimage);
        let in_flight = || Rejection::new(Code::T00_INTERNAL_ERROR, "the packet is still in flight");
        let recent = self.handed.recent(packet, destination);
        // Its client may yet fulfil it, and no peer's word ends another bundle's flight.
        if recent.is_some_and(|(_, handed)| matches!(handed.fate, Fate::Open { .. })) {
            return Err(in_flight());
        }
        let rejected = recent.map(|(bundle, it)| Unpaid { is_rejected: true, ..Unpaid::new(bundle, it) });
        let marked = Unpaid::find(cx, Unpaid::id_of(packet, destination)).or(rejected);
        // A relay can take the mark off.
        let owed = marked.or_else(|| Unpaid::find_unmarked(cx, packet, destination));
        let unpaid = |it: &Unpaid| it.due.max(it.advanced);
        let owed = owed.filter(|it| unpaid(it) > Amount::ZERO);
        if self.handed.out_unmarked(packet, destination) > owed.as_ref().map(unpaid) {
            return Err(in_flight());
        }
        let packet =
            owed.ok_or_else(|| refuse(Code::F00_BAD_REQUEST, "no client is owed for that packet"))?;
        if parts.settings.accounts.get(&packet.account).is_none_or(|open| open.method != packet.method) {
            return Err(refuse(Code::F07_CANNOT_RECEIVE, "the account that carried the packet is closed"));
        }
        let share = packet.amount.share(Amount(share.0.into()), Amount(Ppm::WHOLE.0.into()), Round::Down);
        Ok(Debt { packet, least: least.max(share), preimage })
    }

    /// What comes beyond the client's due stays with the node, whose operator may have paid it. What is lacking stays due.
    pub(super) fn pay_debt(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        passage: Passage,
        Debt { mut packet, preimage, .. }: Debt,
    ) -> Result<(), Rejection> {
        let Unpaid { account, method, due, advanced, .. } = packet;
        if passage.given == Amount::ZERO {
            return Err(Rejection::new(Code::F00_BAD_REQUEST, "a reimbursement carries money"));
        }
        let (surplus, given) = (passage.given.saturating_sub(due), passage.given.min(due));
        let passage = Passage { given, ..passage };
        self.check_client_room(parts, account, passage.load_out()).map_err(|rejection| {
            let may_pass = rejection.reject.code.is_temporary();
            if may_pass { rejection } else { for_good(rejection, &preimage) }
        })?;
        // Each piece writes the row again.
        if surplus.max(given) < parts.settings.dust_of(method.asset()) {
            self.handed.begin_counting((passage.upstream.party(), account));
            self.afford_listing(cx, passage.upstream, account)?;
        }
        packet.due = due.saturating_sub(given);
        packet.advanced = advanced.saturating_sub(surplus);
        self.handed.put_unpaid(cx, packet);
        self.fulfill(
            cx,
            parts,
            passage,
            (Party::Account(account, method), None),
            vec![Proof { preimage, data: &[] }],
        );
        Ok(())
    }
}

fn for_good(mut rejection: Rejection, preimage: &[u8; 32]) -> Rejection {
    rejection.reject.data = proof_of_refusal(preimage).into();
    rejection
}

fn proof_of_refusal(preimage: &[u8; 32]) -> [u8; 32] {
    hmac(preimage, b"refused")
}

//! Pays a client for a packet whose Fulfill was lost, once its sender has learnt that it arrived.
//!
//! Only the last node knows who had the packet, and whether they were paid. It pays against its record and no further,
//! so a sender can offer the money as often as it likes. The preimage comes from a secret that only these two nodes
//! share, and covers the least that must arrive, so a relay can keep neither the money nor most of it. Nor can it forge a refusal.
//!
//! A last node of an earlier release has no record, and needs the preimage in the clear.

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::{Amount, Method, Name};
use tallow_wire::{ExchangeKey, encode, hmac, sha256};

use super::{Parts, Passage, Switch};
use crate::frame::{Bundle, Handover, PacketId, Part, Proof, Rejection};
use crate::store::{Fate, Party, Unpaid};

/// A packet that a bundle pays for.
pub(super) struct Debt {
    pub packet: Unpaid,
    /// What its sender wants to arrive.
    pub least: Amount,
    preimage: [u8; 32],
}

/// The data of such a bundle. `number` gives each a preimage of its own.
pub(crate) fn owed_data(least: Amount, number: u32) -> Vec<u8> {
    [&least.0.to_le_bytes()[..], &number.to_le_bytes()].concat()
}

impl Switch {
    /// Gives the part a condition that only the node with the key `last` can fulfil, unless that needs it in the clear.
    pub(crate) fn seal_owed(
        &self,
        last: &ExchangeKey,
        is_in_clear: bool,
        packet: PacketId,
        part: &mut Part<'_>,
    ) -> Option<Handover> {
        let preimage = self.owed_preimage(last, packet, part.data)?;
        part.condition = sha256(&preimage);
        Some(Handover::Owed {
            preimage: if is_in_clear { preimage } else { self.key.exchange_key().0 },
            packet,
        })
    }

    /// Whether the node with the key `last` has itself refused, for good, the bundle that had this `data`.
    pub(crate) fn refuses_owed(
        &self,
        last: &ExchangeKey,
        (packet, destination): (PacketId, &str),
        data: &[u8],
        rejection: &Rejection,
    ) -> bool {
        let preimage = self.owed_preimage(last, packet, data);
        preimage.is_some_and(|preimage| rejection.reject.data == proof_of_refusal(&preimage, destination))
    }

    fn owed_preimage(&self, other: &ExchangeKey, packet: PacketId, data: &[u8]) -> Option<[u8; 32]> {
        Some(hmac(&self.key.agree(other)?, &encode(&("owed", packet, data))))
    }

    /// `client` would get a packet for that destination today.
    pub(super) fn find_debt(
        &self,
        cx: &mut Context<'_>,
        parts: &Parts<'_>,
        bundle: &Bundle<'_>,
        (key, packet): ([u8; 32], PacketId),
        client: Option<(Name, Method)>,
    ) -> Result<Debt, Rejection> {
        let wrong = || Rejection::new(Code::F05_WRONG_CONDITION, "the preimage does not fit");
        let [Part { condition, data, .. }] = bundle.parts[..] else { return Err(wrong()) };
        let (preimage, least) = if sha256(&key) == condition {
            (key, Amount::ZERO)
        } else {
            let preimage =
                self.owed_preimage(&ExchangeKey(key), packet, data).filter(|it| sha256(it) == condition);
            preimage
                .zip(data.first_chunk().map(|least| Amount(u64::from_le_bytes(*least))))
                .ok_or_else(wrong)?
        };
        let destination = bundle.destination;
        let refuse = |code, cause| for_good(Rejection::new(code, cause), &preimage, destination);
        let recent = self.handed.recent(packet, destination);
        // Its client may yet fulfil it, and no peer's word ends another bundle's flight.
        if recent.is_some_and(|(_, handed)| matches!(handed.fate, Fate::Open { .. })) {
            return Err(Rejection::new(Code::T00_INTERNAL_ERROR, "the packet is still in flight"));
        }
        let id = Unpaid::id_of(packet, destination);
        let inherited =
            client.filter(|_| self.handed.inherited.may_owe(packet)).map(|(account, method)| Unpaid {
                id,
                account,
                method,
                due: Amount::MAX,
                advanced: Amount::ZERO,
                condition,
                destination: destination.into(),
                expires: cx.now.wall,
                older: None,
                newer: None,
            });
        let packet = Unpaid::find(cx, id)
            .or_else(|| recent.map(|(bundle, rejected)| Unpaid::new(bundle, rejected)))
            .or(inherited)
            .filter(|it| it.due.max(it.advanced) > Amount::ZERO)
            .ok_or_else(|| refuse(Code::F00_BAD_REQUEST, "no client is owed for that packet"))?;
        if parts.settings.accounts.get(&packet.account).is_none_or(|open| open.method != packet.method) {
            return Err(refuse(Code::F07_CANNOT_RECEIVE, "the account that carried the packet is closed"));
        }
        Ok(Debt { packet, least, preimage })
    }

    /// What comes beyond the client's due stays with the node, whose operator may have paid it. What is lacking is listed.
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
            if may_pass { rejection } else { for_good(rejection, &preimage, &packet.destination) }
        })?;
        // Each piece writes the row again.
        if surplus.max(given) < parts.settings.dust_of(method.asset()) {
            self.handed.begin_counting((passage.upstream.party(), account));
            self.afford_listing(cx, passage.upstream, account)?;
        }
        // Of an inherited packet, only the sender knows the amount.
        packet.due = if due == Amount::MAX { Amount::ZERO } else { due.saturating_sub(given) };
        packet.advanced = advanced.saturating_sub(surplus);
        self.handed.unpaid.put(cx, packet);
        self.fulfill(
            cx,
            parts,
            passage,
            Party::Account(account, method),
            vec![Proof { preimage, data: &[] }],
        );
        parts.accounts.note_packet(cx.now.time, account, method);
        Ok(())
    }
}

fn for_good(mut rejection: Rejection, preimage: &[u8; 32], destination: &str) -> Rejection {
    rejection.reject.data = proof_of_refusal(preimage, destination).into();
    rejection
}

/// It covers the destination, since a relay that changed that would be refused too.
fn proof_of_refusal(preimage: &[u8; 32], destination: &str) -> [u8; 32] {
    hmac(preimage, destination.as_bytes())
}

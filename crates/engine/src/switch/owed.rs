//! Pays a client for a packet whose Fulfill was lost, once its sender has learnt that it arrived.
//!
//! Only the last node knows who had the packet, and whether they were paid. It pays against its record and no further,
//! so a sender can offer the money as often as it likes. The preimage comes from a secret that only these two nodes
//! share, and covers the least that must arrive, so a relay can keep neither the money nor most of it.

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::{Amount, Method, Name};
use tallow_wire::{ExchangeKey, encode, hmac, sha256};

use super::{Parts, Passage, Switch};
use crate::frame::{Bundle, BundleId, Handover, PacketId, Part, Proof, Rejection};
use crate::store::{Fate, Party};

/// A packet that a bundle pays for.
#[derive(Clone, Copy)]
pub(super) struct Debt {
    id: BundleId,
    account: Name,
    pub method: Method,
    due: Amount,
    /// What its sender wants to arrive.
    pub least: Amount,
    preimage: [u8; 32],
}

/// The data of such a bundle. `number` gives each a preimage of its own.
pub(crate) fn owed_data(least: Amount, number: u32) -> Vec<u8> {
    [&least.0.to_le_bytes()[..], &number.to_le_bytes()].concat()
}

impl Switch {
    /// Gives the part a condition that only the node with the key `last` can fulfil.
    pub(crate) fn seal_owed(
        &self,
        last: &ExchangeKey,
        packet: PacketId,
        part: &mut Part<'_>,
    ) -> Option<Handover> {
        part.condition = sha256(&self.owed_preimage(last, packet, part.data)?);
        Some(Handover::Owed { preimage: self.key.exchange_key().0, packet })
    }

    fn owed_preimage(&self, other: &ExchangeKey, packet: PacketId, data: &[u8]) -> Option<[u8; 32]> {
        Some(hmac(&self.key.agree(other)?, &encode(&("owed", packet, data))))
    }

    pub(super) fn find_debt(
        &self,
        parts: &Parts<'_>,
        bundle: &Bundle<'_>,
        key: [u8; 32],
        packet: PacketId,
    ) -> Result<Debt, Rejection> {
        let unknown = || Rejection::new(Code::F00_BAD_REQUEST, "no client is owed for that packet");
        let (id, handed) = self.handed.owed(packet, bundle.destination).ok_or_else(unknown)?;
        // Its client may yet fulfil it, and no peer's word ends another bundle's flight.
        if let Fate::Open { .. } = handed.fate {
            return Err(Rejection::new(Code::T00_INTERNAL_ERROR, "the packet is still in flight"));
        }
        let (account, method) = (handed.account, handed.method);
        if parts.settings.accounts.get(&account).is_none_or(|open| open.method != method) {
            return Err(Rejection::new(
                Code::F07_CANNOT_RECEIVE,
                "the account that carried the packet is closed",
            ));
        }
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
        Ok(Debt { id, account, method, due: handed.amount, least, preimage })
    }

    /// What comes beyond the debt stays with the node, and what is lacking stays on record.
    pub(super) fn pay_debt(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        passage: Passage,
        debt: Debt,
    ) -> Result<(), Rejection> {
        let Debt { id, account, method, due, preimage, .. } = debt;
        if passage.given == Amount::ZERO {
            return Err(Rejection::new(Code::F00_BAD_REQUEST, "a reimbursement carries money"));
        }
        let passage = Passage { given: passage.given.min(due), ..passage };
        self.check_client_room(parts, account, passage.load_out())?;
        self.handed.pay(cx, id, passage.given);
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

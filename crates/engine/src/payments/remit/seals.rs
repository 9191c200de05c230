//! What only this node can compute: the ids of its invoices, and the seals on its quotes.

use serde::Serialize;
use tallow_money::{Method, Name, Total};
use tallow_wire::{ExchangeKey, NodeId, SecretKey, WallTime, hmac, sha256, with_encoded};

use crate::business::{Id, PayeeDetails, QuoteId, Tariff};
use crate::types::address::Address;
use crate::types::order::Order;
use crate::types::origin::Voucher;
use crate::types::request::Refusal;

pub(in crate::payments) const QUOTE_EXPIRED: Refusal =
    Refusal::QuoteGone("the quote has expired: ask for a new one");

pub(crate) struct Seals([u8; 32]);

/// Who pays, from which method, to whom, and how much.
pub(crate) type Subject = (Option<Name>, Method, Address, Total);

impl Seals {
    pub fn new(key: &SecretKey) -> Self {
        Self(key.derive("quotes and invoices"))
    }

    /// A stored format: another id would let an old key open a second invoice.
    pub fn invoice_id(&self, account: Name, key: &str) -> Id {
        Id { bytes: self.seal(&("invoice", account, key)) }
    }

    pub fn quote_id(
        &self,
        (account, from, to, amount): Subject,
        tariff: Tariff,
        (minimum, is_exact): (Total, bool),
        expires_at: WallTime,
    ) -> QuoteId {
        let subject = (account, from, to, (!is_exact).then_some(amount));
        let seal = self.seal(&("quote", subject, tariff, minimum, expires_at));
        QuoteId { tariff, minimum, is_exact, expires_at, seal, is_firm: false }
    }

    /// The tariff that `quote` promised for this order.
    pub fn honour(&self, now: WallTime, order: &Order, quote: &QuoteId) -> Result<Tariff, Refusal> {
        let given = order.to.address().map(|to| {
            let subject = (Some(order.account), order.from, *to, order.amount);
            self.quote_id(subject, quote.tariff, (quote.minimum, quote.is_exact), quote.expires_at)
        });
        // Hashed, so that the time that a comparison takes says nothing of the seal.
        let cause = if given.is_none_or(|given| sha256(&given.seal) != sha256(&quote.seal)) {
            "the quote was not given for this account, receiver and amount"
        } else if now >= quote.expires_at {
            return Err(QUOTE_EXPIRED);
        } else {
            return Ok(quote.tariff);
        };
        Err(Refusal::Invalid(cause.into()))
    }

    /// Makes a payment's key into the ticket for its receiver, and the ticket back into the key.
    pub fn pad(&self, id: Id, receiver: &ExchangeKey, bytes: [u8; 16]) -> [u8; 16] {
        let pad = self.seal(&("ticket", id.bytes, receiver));
        std::array::from_fn(|index| bytes[index] ^ pad[index])
    }

    pub fn voucher(&self, id: Id, to: &Address, pieces: Total) -> Voucher {
        Voucher { pieces, seal: self.seal(&("voucher", id.bytes, to, pieces)) }
    }

    /// For a remittance that has arrived whole from this sender. A stored format, since senders keep it.
    pub fn arrival(
        &self,
        (id, sender, to): (Id, NodeId, &Address),
        amount: Total,
        payee: &PayeeDetails,
    ) -> [u8; 16] {
        self.seal(&("arrival", id.bytes, sender, to, amount, &payee.name, &payee.account))
    }

    /// For all that has come back of the payment with this id.
    pub fn return_voucher(&self, id: Id, pieces: Total) -> Voucher {
        Voucher { pieces, seal: self.seal(&("came back", id.bytes, pieces)) }
    }

    /// A stored format, since receivers keep it.
    pub fn series(&self, account: Name, name: &str) -> [u8; 16] {
        self.seal(&("series", account, name))
    }

    fn seal(&self, value: &impl Serialize) -> [u8; 16] {
        *with_encoded(value, |bytes| hmac(&self.0, bytes)).first_chunk().expect("32 bytes hold 16")
    }
}

impl Voucher {
    /// Hashed, so that the time that a comparison takes says nothing of the seal.
    pub(super) fn is_sealed_as(&self, own: Self) -> bool {
        sha256(&self.seal) == sha256(&own.seal)
    }
}

impl std::fmt::Debug for Seals {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Seals").finish_non_exhaustive()
    }
}

//! Invoices that are paid over STREAM, which Open Payments calls incoming payments.
//!
//! Anyone may open one for a public account. So that this writes nothing, the invoice is sealed into its own name, which the
//! ILP address carries. It enters the history with its first money. See `journal/open-payments.md`.

use data_encoding::BASE64URL_NOPAD;
use tallow_ilp::stream::Keys;
use tallow_journal::Context;
use tallow_money::{Method, Name, Total};
use tallow_wire::{NodeId, WallTime, decode, encode, sha256};

use super::{Invitations, StreamDetails};
use crate::business::{Id, Incoming, Invoice, Opener, Unpayable};
use crate::payments::Payments;
use crate::types::address::Address;
use crate::types::request::Refusal;

/// A stored format, since payers keep the name: the method, the amount, the two times, the client and its metadata.
type Sealed = (Method, Option<Total>, WallTime, u64, [u8; 12], String);

impl Invitations {
    /// Gives the invoice its id, and returns the name that holds all of it. `nonce` must be random.
    pub fn seal(&self, invoice: &mut Invoice, nonce: [u8; 12]) -> Option<String> {
        let Opener { client, metadata } = invoice.opened_by.as_deref()?.clone();
        let lifetime_ms = invoice.expires_at.0.saturating_sub(invoice.at.0);
        let client = *client.bytes.first_chunk()?;
        let fields: Sealed =
            (invoice.address.method, invoice.amount, invoice.at, lifetime_ms, client, metadata);
        let sealed = self.keys_of(invoice.address.account).seal(nonce, &encode(&fields));
        invoice.id = id_of(&sealed);
        Some(BASE64URL_NOPAD.encode(&sealed))
    }

    /// The id that `name` stands for, and the invoice as it was opened, if the name holds it.
    pub fn unseal(&self, node: NodeId, account: Name, name: &str) -> Option<(Id, Option<Invoice>)> {
        if let Ok(id) = name.parse() {
            return Some((id, None));
        }
        let sealed = BASE64URL_NOPAD.decode(name.as_bytes()).ok()?;
        let (method, amount, at, lifetime_ms, client, metadata): Sealed =
            decode(&self.keys_of(account).open(&sealed)?).ok()?;
        let (id, opener) = (id_of(&sealed), Opener { client: Opener::client_id(client), metadata });
        let lifetime = (at, WallTime(at.0 + lifetime_ms));
        let invoice = Invoice::of_stranger(Address { node, method, account }, amount, lifetime, opener);
        Some((id, Some(Invoice { id, ..invoice })))
    }

    /// A connection whose money goes to the invoice with this name.
    pub fn invite_to_invoice(&self, to: &Address, nonce: [u8; 16], name: &str) -> StreamDetails {
        let destination = format!("{}.{name}", self.invite(to, nonce).destination);
        let secret = self.secret(&destination);
        StreamDetails::new(destination, secret)
    }

    /// No address has a space, so this is the secret of no connection.
    fn keys_of(&self, account: Name) -> Keys {
        Keys::new(&self.secret(&format!("invoices of {account}")))
    }
}

fn id_of(sealed: &[u8]) -> Id {
    Id { bytes: *sha256(sealed).first_chunk().expect("32 bytes hold 16") }
}

impl Payments {
    pub(crate) fn on_incoming(
        &mut self,
        cx: &mut Context<'_>,
        node: NodeId,
        request: Incoming,
    ) -> Result<Box<Invoice>, Refusal> {
        let unknown = || Refusal::NotFound("there is no such incoming payment".into());
        match request {
            Incoming::Keep { invoice, source } => {
                self.dust.afford_invoice(cx.now.time, source, &invoice)?;
                invoice.archive(cx);
                Ok(invoice)
            }
            Incoming::Read { account, name } => {
                self.invoice_named(cx, node, account, &name).ok_or_else(unknown)
            }
            Incoming::Complete { account, name, client } => {
                let invoice = self.invoice_named(cx, node, account, &name);
                invoice.filter(|it| it.was_opened_by(client)).ok_or_else(unknown)?.complete(cx)
            }
        }
    }

    pub(crate) fn invoice_id(&self, node: NodeId, account: Name, name: &str) -> Option<Id> {
        Some(self.invitations.unseal(node, account, name)?.0)
    }

    /// The invoice that a connection pays, if its address names one.
    pub(super) fn invoice_of(
        &self,
        cx: &mut Context<'_>,
        to: &Address,
        destination: &str,
    ) -> Option<Result<Box<Invoice>, Unpayable>> {
        let (_, name) = Address::split(destination)?.1.split_once('.')?;
        Some(self.invoice_named(cx, to.node, to.account, name).ok_or(Unpayable::Unknown))
    }

    fn invoice_named(
        &self,
        cx: &mut Context<'_>,
        node: NodeId,
        account: Name,
        name: &str,
    ) -> Option<Box<Invoice>> {
        let (id, sealed) = self.invitations.unseal(node, account, name)?;
        let mut invoice = Invoice::find(cx, account, id).or(sealed.map(Box::new))?;
        invoice.expire_by(cx.now.wall);
        Some(invoice)
    }
}

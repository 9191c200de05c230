//! The part of a payment's work that needs no books, so that another thread can do it.
//!
//! It only saves time: a payment sends the same bytes whether or not it was prepared. See `journal/busiest-sender.md`.

use std::fmt::{self, Debug};
use std::sync::{Arc, PoisonError, RwLock};

use data_encoding::BASE64URL_NOPAD;
use foldhash::HashMap;
use siphasher::sip128::SipHasher24;
use tallow_journal::EntryKey;
use tallow_money::{Method, Total};
use tallow_wire::{ExchangeKey, NodeId, SecretKey, TokenHash};

use crate::business::Id;
use crate::payments::Progress;
use crate::payments::envelope::Envelope;
use crate::types::address::{Address, PAYMENT_MARK};
use crate::types::likeness::Mark;
use crate::types::order::{Order, Purpose};

pub(in crate::payments) const MAX_SECRETS: usize = 8_192;
const USUAL_DESTINATION: usize = 176;

/// Cheap to clone, and for any thread.
#[derive(Clone)]
pub struct Preparer {
    own: ExchangeKey,
    blind: SipHasher24,
    /// The nodes that this one has paid lately. A node's exchange key never changes.
    receivers: Arc<RwLock<HashMap<NodeId, Receiver>>>,
}

#[derive(Clone, Copy)]
pub(in crate::payments) struct Receiver {
    pub key: ExchangeKey,
    pub secret: [u8; 32],
}

#[derive(Debug)]
pub struct PreparedOrder {
    pub(in crate::payments) order: Order,
    pub(crate) key: EntryKey,
    pub(in crate::payments) sealing: Option<Sealing>,
    /// It finishes an earlier payment, which has paid the fixed part of the fee.
    pub(in crate::payments) is_remainder: bool,
    /// A refund has made it.
    pub(in crate::payments) is_refund: bool,
    /// Its caller named no method.
    pub(crate) is_defaulted: bool,
    /// The account's own token, if that asks.
    pub(crate) token: Option<TokenHash>,
    pub(crate) purpose: Purpose,
    /// The file that it is a row of, if its key does not say.
    pub(crate) file: Option<Id>,
    /// It was rejected or taken back while it waited for approval.
    pub(crate) is_turned_down: bool,
    /// An approver has turned it down.
    pub(crate) is_rejected: bool,
}

#[derive(Debug)]
pub(in crate::payments) struct Sealing {
    pub receiver: ExchangeKey,
    pub id: Id,
    /// The ILP address and the keys.
    pub envelope: Box<(String, Envelope)>,
}

impl Preparer {
    pub(in crate::payments) fn new(key: &SecretKey) -> Self {
        let blind =
            SipHasher24::new_with_key(key.derive("payment ids").first_chunk().expect("32 bytes hold 16"));
        Self { own: key.exchange_key(), blind, receivers: Arc::default() }
    }

    pub fn prepare(&self, order: Order) -> PreparedOrder {
        let plain = PreparedOrder::from(order);
        PreparedOrder { sealing: self.sealing(&plain.order, &plain.key), ..plain }
    }

    fn sealing(&self, order: &Order, key: &EntryKey) -> Option<Sealing> {
        let to = order.to.address()?;
        let (receiver, destination) = (self.receiver(to.node)?, self.destination(to, key));
        let envelope = Envelope::for_payment(&receiver.secret, &destination);
        Some(Sealing {
            receiver: receiver.key,
            id: Id::of_payment(to, &destination),
            envelope: Box::new((destination, envelope)),
        })
    }

    /// It tells the receiver whose key to agree with, and gives the payment a name that hides its key.
    pub(in crate::payments) fn destination(&self, to: &Address, key: &EntryKey) -> String {
        let mut token = [0; 48];
        token[..32].copy_from_slice(&self.own.0);
        token[32..].copy_from_slice(&self.blind.hash(key).as_bytes());
        let mut destination = String::with_capacity(USUAL_DESTINATION);
        to.push_to(&mut destination);
        destination.push('.');
        destination.push_str(PAYMENT_MARK);
        BASE64URL_NOPAD.encode_append(&token, &mut destination);
        destination
    }

    /// A stored format, since receivers keep it. What goes back has none: its amount follows from the books.
    pub(in crate::payments) fn mark(
        &self,
        Progress { payment, recall, .. }: &Progress,
        key: &EntryKey,
    ) -> Option<Mark> {
        let hash = |sum: Total| self.blind.hash([*key, sum.0.to_le_bytes()].as_flattened()).h1;
        (recall.is_none() && !payment.order.is_way_back()).then(|| payment.order.sums().mark(hash))
    }

    pub(in crate::payments) fn own_key(&self) -> ExchangeKey {
        self.own
    }

    pub(in crate::payments) fn receiver(&self, node: NodeId) -> Option<Receiver> {
        self.receivers.read().unwrap_or_else(PoisonError::into_inner).get(&node).copied()
    }

    pub(in crate::payments) fn learn(&self, node: NodeId, receiver: Receiver) {
        let mut receivers = self.receivers.write().unwrap_or_else(PoisonError::into_inner);
        if receivers.len() >= MAX_SECRETS {
            receivers.clear();
        }
        receivers.insert(node, receiver);
    }
}

impl Debug for Preparer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Preparer").finish_non_exhaustive()
    }
}

impl PreparedOrder {
    pub(crate) fn entry_key(&self) -> EntryKey {
        self.key
    }

    pub fn order(&self) -> &Order {
        &self.order
    }

    /// Nothing that was prepared depends on it.
    pub(crate) fn method_mut(&mut self) -> &mut Method {
        &mut self.order.from
    }
}

impl From<Order> for PreparedOrder {
    fn from(order: Order) -> Self {
        Self {
            key: order.entry_key(),
            order,
            sealing: None,
            is_remainder: false,
            is_refund: false,
            is_defaulted: false,
            token: None,
            purpose: Purpose::Plain,
            file: None,
            is_turned_down: false,
            is_rejected: false,
        }
    }
}

impl Clone for PreparedOrder {
    /// The keys cannot be copied, so the copy's are left to the node.
    fn clone(&self) -> Self {
        let Self { is_defaulted, token, purpose, file, .. } = *self;
        Self { is_defaulted, token, purpose, file, ..self.order.clone().into() }
    }
}

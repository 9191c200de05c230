//! The secrets that this node shares with those that it pays, or that pay it.

use std::collections::HashMap;

use tallow_wire::{ExchangeKey, NodeId, SecretKey};

use super::envelope::{Envelope, sender_of};
use super::send::prepared::{MAX_SECRETS, Preparer, Receiver};

/// This node's exchange key, and the secrets that it has agreed on lately.
#[derive(Debug)]
pub(super) struct Secrets {
    key: SecretKey,
    pub home: NodeId,
    /// Each with whether its sender has paid this node.
    agreed: HashMap<ExchangeKey, ([u8; 32], bool)>,
    pub preparer: Preparer,
}

impl Secrets {
    pub fn new(key: &SecretKey) -> Self {
        Self {
            key: key.clone(),
            home: key.public().node_id(),
            agreed: HashMap::new(),
            preparer: Preparer::new(key),
        }
    }

    /// `announced` is asked only for a node that has not been paid lately.
    pub fn receiver(
        &mut self,
        node: NodeId,
        announced: impl FnOnce() -> Option<ExchangeKey>,
    ) -> Option<ExchangeKey> {
        if let Some(known) = self.preparer.receiver(node) {
            return Some(known.key);
        }
        let key = if node == self.home { self.preparer.own_key() } else { announced()? };
        if let Some(secret) = self.agree(&key) {
            self.preparer.learn(node, Receiver { key, secret });
        }
        Some(key)
    }

    pub fn knows(&self, other: &ExchangeKey) -> bool {
        self.agreed.contains_key(other)
    }

    pub fn envelope(&mut self, other: &ExchangeKey, destination: &str) -> Option<Envelope> {
        Some(Envelope::for_payment(&self.agree(other)?, destination))
    }

    pub fn note_payment(&mut self, destination: &str) {
        if let Some((_, has_paid)) = sender_of(destination).and_then(|sender| self.agreed.get_mut(&sender)) {
            *has_paid = true;
        }
    }

    fn agree(&mut self, other: &ExchangeKey) -> Option<[u8; 32]> {
        self.agreed.get(other).map(|(secret, _)| *secret).or_else(|| {
            if self.agreed.len() >= MAX_SECRETS {
                self.make_room();
            }
            self.key.agree(other).inspect(|secret| _ = self.agreed.insert(*other, (*secret, false)))
        })
    }

    /// Keys are free, and a new one waits its turn. So those that have paid stay, unless they are too many themselves.
    fn make_room(&mut self) {
        self.agreed.retain(|_, (_, has_paid)| *has_paid);
        if self.agreed.len() > MAX_SECRETS / 2 {
            self.agreed.clear();
        }
    }
}

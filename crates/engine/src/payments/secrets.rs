//! The secrets that this node shares with those that it pays, or that pay it.

use std::collections::HashMap;

use tallow_wire::{ExchangeKey, NodeId, SecretKey};

use super::envelope::Envelope;
use super::prepared::{MAX_SECRETS, Preparer, Receiver};

/// This node's exchange key, and the secrets that it has agreed on lately.
#[derive(Debug)]
pub(super) struct Secrets {
    key: SecretKey,
    pub home: NodeId,
    agreed: HashMap<ExchangeKey, [u8; 32]>,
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

    fn agree(&mut self, other: &ExchangeKey) -> Option<[u8; 32]> {
        self.agreed.get(other).copied().or_else(|| {
            if self.agreed.len() >= MAX_SECRETS {
                self.agreed.clear();
            }
            self.key.agree(other).inspect(|secret| _ = self.agreed.insert(*other, *secret))
        })
    }
}

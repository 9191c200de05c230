//! The first frame in each direction, by which two ends that both dial settle on one connection.
//!
//! The dialler greets, and the listener greets back if it takes the connection. A process greets only when
//! it has given up every earlier connection to that key, so its latest greeting names the one to use. If two
//! greetings cross, the connection that the lower key dialled wins.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_wire::Instance;

use crate::shortcut::Invitation;

/// The extension that holds the sender's [`Instance`], if its key has several.
pub const INSTANCE: u32 = 1;
/// The extension that makes a connection a watch, until the watcher greets without it. It has no bytes.
const WATCH: u32 = 2;
/// The extension that holds a listener's [`Invitation`].
const INVITATION: u32 = 3;

/// What a process can do beyond the base protocol. An end uses only what it knows, and ignores the rest.
///
/// A number, once assigned, keeps its meaning for ever.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities {
    pub features: u64,
    /// By type number. With the rest of the handshake they must fit in 16 KiB.
    pub extensions: BTreeMap<u32, Vec<u8>>,
}

/// Its layout never changes: anything new goes in the capabilities.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// Drawn when the process starts, so that a restart is never taken for a late greeting.
    run: u64,
    serial: u64,
    pub capabilities: Capabilities,
}

impl Greeting {
    pub fn first() -> Self {
        Self { run: fastrand::u64(..), serial: 0, capabilities: Capabilities::default() }
    }

    pub fn advance(&mut self, invitation: Option<Invitation>) -> Vec<u8> {
        self.serial += 1;
        let mut greeting = self.clone();
        greeting.capabilities.extensions.extend(invitation.map(|it| (INVITATION, tallow_wire::encode(&it))));
        tallow_wire::encode(&greeting)
    }

    pub fn invitation(&self) -> Option<Invitation> {
        tallow_wire::take(&mut self.capabilities.extensions.get(&INVITATION)?.as_slice()).ok()
    }

    /// A frame of a watch, either way. It gives up no other connection.
    pub fn to_watch(&self, mut capabilities: Capabilities) -> Vec<u8> {
        capabilities.extensions.insert(WATCH, Vec::new());
        tallow_wire::encode(&Self { capabilities, ..*self })
    }

    pub fn is_watch(&self) -> bool {
        self.capabilities.extensions.contains_key(&WATCH)
    }

    pub fn instance(&self) -> Option<Instance> {
        tallow_wire::take(&mut self.capabilities.extensions.get(&INSTANCE)?.as_slice()).ok()
    }

    pub fn epoch(&self) -> Option<u64> {
        self.instance()?.epoch
    }

    pub fn is_from_standby(&self) -> bool {
        self.instance().is_some_and(|instance| instance.epoch.is_none())
    }

    /// Whether it is an earlier one from the same process, or comes from an instance that the other has replaced.
    pub fn precedes(&self, other: &Self) -> bool {
        (self.run == other.run && self.serial < other.serial)
            || self.epoch().zip(other.epoch()).is_some_and(|(own, other)| own < other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_layout_is_fixed() {
        let capabilities = Capabilities { features: 5, extensions: [(9, vec![7, 8])].into() };
        assert_eq!(Greeting { run: 3, serial: 0, capabilities }.advance(None), [3, 1, 5, 1, 9, 2, 7, 8]);
    }
}

//! How a hub learns that all of its copies went back.
//!
//! Only the nodes that lost something can tell, and the others would go on building on the old data. So the hub seals a
//! [`Mark`] of how far its ledger has got into its news. A mark from an earlier run that is beyond where this run began
//! proves a loss, and no member can forge one to stop the hub.

use tallow_wire::{SecretKey, WallTime, encode, hmac};

use crate::{Hold, Ledger, Mark};

/// Statement lines, and then the sum of all holds' counters. Both only grow.
type Height = (u64, u128);

#[derive(Default)]
pub(crate) struct Marks {
    key: Option<[u8; 32]>,
    run: Option<WallTime>,
    began_at: Height,
    height: Height,
    pub went_back: bool,
}

pub(crate) fn volume(hold: Hold) -> u128 {
    hold.funded.0 + hold.captured.0 + hold.released.0
}

impl Marks {
    pub fn seal_with(&mut self, key: &SecretKey) {
        self.key = Some(key.derive("hub marks"));
    }

    pub fn start(&mut self, now: WallTime, ledger: &Ledger) {
        let lines = ledger.accounts().map(|(_, account)| account.lines).sum();
        let holds = ledger.holds().map(|(_, hold)| volume(hold)).fold(0, u128::saturating_add);
        (self.run, self.began_at, self.height) = (Some(now), (lines, holds), (lines, holds));
    }

    pub fn raise(&mut self, (lines, holds): Height) {
        self.height = (self.height.0 + lines, self.height.1.saturating_add(holds));
    }

    pub fn present(&self) -> Option<Mark> {
        self.sealed(self.run?, self.height)
    }

    pub fn proves_loss(&self, mark: Mark) -> bool {
        // Hashes are compared, so that the time taken says nothing of the seal.
        let digest = |mark: Option<Mark>| tallow_wire::sha256(&encode(&mark));
        digest(self.sealed(mark.run, mark.height)) == digest(Some(mark))
            && Some(mark.run) != self.run
            && mark.height > self.began_at
    }

    fn sealed(&self, run: WallTime, height: Height) -> Option<Mark> {
        Some(Mark { run, height, seal: hmac(&self.key?, &encode(&(run, height))) })
    }
}

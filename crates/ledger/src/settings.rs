//! What a hub's operator chooses.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_journal::Machine;
use tallow_money::{Name, SCALE};
use tallow_wire::PublicKey;

use crate::Hub;

/// So that an account's balances always fit one update.
pub const MAX_ASSETS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The key that opens accounts, brings outside money in, takes it out, and reads everything.
    pub operator: PublicKey,
    /// Each asset, and the decimals that it moves in.
    pub assets: BTreeMap<Name, u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingsError {
    #[error("a hub keeps 1 to {MAX_ASSETS} assets, not {0}")]
    AssetCount(usize),
    #[error("{0} has {1} decimals: an asset has 0 to {SCALE}")]
    Decimals(Name, u8),
}

impl Settings {
    pub fn check(&self) -> Result<(), SettingsError> {
        if !(1..=MAX_ASSETS).contains(&self.assets.len()) {
            return Err(SettingsError::AssetCount(self.assets.len()));
        }
        match self.assets.iter().find(|(_, decimals)| **decimals > SCALE) {
            Some((asset, decimals)) => Err(SettingsError::Decimals(*asset, *decimals)),
            None => Ok(()),
        }
    }
}

impl Hub {
    /// For the round of a takeover, before any member has been told of the assets. Those that do not fit the ledger
    /// are refused.
    pub fn set_assets(&mut self, assets: BTreeMap<Name, u8>) -> Result<(), String> {
        let new = Settings { assets, ..self.settings };
        new.check().map_err(|error| error.to_string())?;
        let old = std::mem::replace(&mut self.settings, new);
        self.settings.assets = self.assets_in_force();
        self.check_replayed().map_err(|unfit| {
            self.settings = old;
            unfit.0
        })
    }
}

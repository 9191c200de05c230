//! Whether the config's assets fit the money in the ledger.
//!
//! Each instance has a config of its own, which may have missed a new asset. So a hub with standbys records the decimals
//! in which money moves, and an instance goes by those where its own would strand any.

use std::collections::BTreeMap;

use tallow_journal::Context;
use tallow_money::{Name, Round, Total};

use crate::store::office::Record;
use crate::{Hold, HoldId, Hub, Refusal};

impl Hub {
    /// Before money moves in it.
    pub(crate) fn record_decimals(&mut self, cx: &mut Context<'_>, asset: Name) {
        if self.has_standbys
            && let Some(&decimals) = self.settings.assets.get(&asset)
            && self.ledger.office.decimals.get(&asset) != Some(&decimals)
        {
            self.record(cx, Record::Decimals(asset, decimals));
        }
    }

    /// The config's, and those that it has missed.
    pub(crate) fn assets_in_force(&self) -> BTreeMap<Name, u8> {
        let mut assets = self.settings.assets.clone();
        while self.has_standbys
            && let Some(asset) = self.stranded_asset(&assets)
            && let Some(&decimals) = self.ledger.office.decimals.get(&asset)
            && assets.insert(asset, decimals) != Some(decimals)
        {}
        assets
    }

    /// Why the hub cannot run on this ledger with these settings, if it cannot.
    pub(crate) fn unfit_settings(&self) -> Option<String> {
        if let Some(asset) = self.unusable_asset() {
            return Some(format!("{asset}: {}. Give it a shorter name", Refusal::NameTooLong));
        }
        self.stranded_asset(&self.assets_in_force()).map(|asset| {
            format!("the ledger has {asset} that these settings cannot move: list it, with no fewer decimals than before")
        })
    }

    /// An asset with money in it that `assets` lacks, or keeps to too few decimals.
    fn stranded_asset(&self, assets: &BTreeMap<Name, u8>) -> Option<Name> {
        let balances = self.ledger.balances().map(|((_, asset), balance)| (asset, balance.available));
        // A spent hold may be funded again, unless its asset is gone.
        let is_live =
            |(id, hold): &(HoldId, Hold)| hold.locked() > Total::ZERO || assets.contains_key(&id.asset);
        let live_holds = self.ledger.holds().filter(is_live);
        let holds = live_holds
            .flat_map(|(id, hold)| [hold.funded, hold.captured, hold.released].map(|n| (id.asset, n)));
        let amounts = balances.chain(holds).chain(self.pending_withdrawals());
        let mut amounts = amounts.filter(|(_, amount)| *amount > Total::ZERO);
        let is_stranded = |(asset, amount): &(Name, Total)| {
            assets.get(asset).is_none_or(|decimals| amount.round_to(*decimals, Round::Down) != *amount)
        };
        amounts.find(is_stranded).map(|(asset, _)| asset)
    }

    /// One that has money in it stays, so that the money can be taken out.
    fn unusable_asset(&self) -> Option<Name> {
        let mut unusable = self.settings.assets.keys().copied().filter(|asset| !self.fits_a_method(*asset));
        unusable.find(|asset| !self.ledger.balances().any(|((_, of), _)| of == *asset))
    }
}

//! Retires a hub that is lost for good. Its counters, its capitals and its customers' balances stay, so it can be
//! joined again.

use tallow_journal::Context;
use tallow_money::Name;

use super::rules::check_unused;
use crate::business::LostPayouts;
use crate::node::Node;
use crate::settings::Change;
use crate::types::request::Refusal;

impl Node {
    pub(in crate::node) fn retire_hub(
        &mut self,
        cx: &mut Context<'_>,
        hub: Name,
        payouts: Option<LostPayouts>,
        paid: &[String],
    ) -> Result<(), Refusal> {
        if !self.settings.hubs.contains_key(&hub) {
            return self.funding.check_retired(cx, hub, payouts, paid);
        }
        let asked_at = self.payments.restore.asked_at();
        self.funding.check_lost(hub, payouts, paid, asked_at)?;
        check_unused(&self.settings, hub)?;
        self.with_funding(cx, |funding, cx, parts| funding.retire(cx, parts, hub, payouts, paid, asked_at));

        let mut changes = Vec::new();
        for (name, peer) in &self.settings.peers {
            let lanes = peer.lanes.keys().filter(|method| method.hub() == hub);
            changes.extend(lanes.map(|method| Change::Lane(*name, *method, None)));
        }
        let bands = self.settings.bands.keys().filter(|method| method.hub() == hub);
        changes.extend(bands.map(|method| Change::Band(*method, None)));
        changes.push(Change::Hub(hub, None));
        changes.into_iter().for_each(|change| self.make(cx, change));
        Ok(())
    }
}

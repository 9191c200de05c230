//! Freezes, fees and the like in a file of settings. Commands set them too, and each counts as a change of the settings.

use tallow_journal::Context;
use tallow_money::Name;

use crate::business::{AccountPolicy, FeeSchedule, check_name};
use crate::node::Node;
use crate::settings::{Change, Settings};
use crate::types::cause::ACCOUNT_FROZEN;
use crate::types::refusal::Refusal;

impl Node {
    /// The change that would set the same entry as it is now.
    pub(in crate::node) fn in_force(&self, entry: &Change) -> Change {
        match *entry {
            Change::Policy(account, _) => Change::Policy(account, self.accounts.policies.of(account)),
            Change::PeerFrozen(peer, _) => Change::PeerFrozen(peer, self.is_peer_frozen(peer)),
            _ => self.settings.counterpart(entry),
        }
    }

    /// Without the accounts' policies, of which there may be many.
    pub(in crate::node) fn exported_settings(&self) -> Settings {
        let frozen = self.settings.peers.keys().filter(|peer| self.is_peer_frozen(**peer));
        Settings { frozen_peers: frozen.map(|peer| (*peer, true)).collect(), ..self.own_settings() }
    }

    fn is_peer_frozen(&self, name: Name) -> bool {
        let link = self.settings.peers.get(&name).and_then(|peer| self.links.find(peer.key.node_id()));
        link.is_some_and(|link| self.links[link].frozen)
    }

    /// So that no file from before a command undoes it.
    pub(in crate::node) fn count_policy_change(&mut self, cx: &mut Context<'_>, account: Name) {
        self.count_change(cx, &Change::Policy(account, AccountPolicy::default()));
    }

    pub(super) fn check_policy(
        &self,
        settings: &Settings,
        account: Name,
        policy: &AccountPolicy,
    ) -> Result<(), Refusal> {
        let invalid = |cause| Refusal::Invalid(format!("policies.{account}: {cause}"));
        let terms = |name| {
            settings.accounts.get(&name).ok_or_else(|| invalid(format!("there is no account named {name}")))
        };
        terms(account)?;
        policy.holder.iter().try_for_each(|name| check_name(name)).map_err(invalid)?;
        let Some(fee @ FeeSchedule { fixed, credit_to, .. }) = policy.fee.as_deref() else { return Ok(()) };
        fee.check().map_err(invalid)?;
        if terms(*credit_to)?.ceiling.is_some() {
            return Err(invalid(format!("account {credit_to} has a ceiling, so it cannot collect fees")));
        }
        // A hub that comes with the same file has yet to say what it keeps.
        let is_new = |hub| settings.hubs.contains_key(&hub) && !self.settings.hubs.contains_key(&hub);
        fixed.keys().filter(|it| !is_new(it.hub())).try_for_each(|it| self.funding.decimals_of(*it).map(drop))
    }

    pub(super) fn enact_policy(&mut self, cx: &mut Context<'_>, account: Name, new: AccountPolicy) {
        let (old, AccountPolicy { frozen, screened, pays_out, holder, fee }) =
            (self.accounts.policies.of(account), new);
        if frozen != old.frozen {
            self.freeze_account(cx, account, frozen);
        }
        if screened != old.screened {
            self.accounts.policies.set_screened(cx, account, screened);
        }
        self.accounts
            .policies
            .amend(cx, account, |it| (it.pays_out, it.holder, it.fee) = (pays_out, holder, fee));
    }

    pub(in crate::node) fn freeze_account(&mut self, cx: &mut Context<'_>, account: Name, frozen: bool) {
        if !frozen {
            self.payments.finish_stopping(cx, account);
        }
        self.accounts.policies.set_frozen(cx, account, frozen);
        if frozen {
            self.payments.stop_all(cx, account, ACCOUNT_FROZEN);
        }
    }
}

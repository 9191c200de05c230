//! Each account's [`Policy`].

use tallow_journal::{Context, Urgency};
use tallow_money::Name;
use tallow_wire::WallTime;

use crate::business::{AccountPolicy, FeeSchedule, Policy};
use crate::containers::snapshot::{OrdMap, snapshot};
use crate::store::Record;
use crate::types::refusal::Refusal;

/// Only those that differ from the default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Policies(OrdMap<Name, Policy>);

impl Policies {
    pub fn entries(&self) -> impl Iterator<Item = (Name, AccountPolicy)> + use<> {
        snapshot(&self.0).map(|(account, policy)| (account, policy.into()))
    }

    pub(crate) fn of(&self, account: Name) -> AccountPolicy {
        self.0.get(&account).cloned().unwrap_or_default().into()
    }

    pub(crate) fn has(&self, account: Name) -> bool {
        self.0.contains_key(&account)
    }

    pub(crate) fn is_frozen(&self, account: Name) -> bool {
        self.0.get(&account).is_some_and(|policy| policy.frozen)
    }

    pub(crate) fn is_screened(&self, account: Name) -> bool {
        self.0.get(&account).is_some_and(|policy| policy.screened)
    }

    pub(crate) fn frozen_at(&self, account: Name) -> Option<WallTime> {
        self.0.get(&account).filter(|policy| policy.frozen).map(|policy| policy.frozen_at)
    }

    pub(crate) fn screened_at(&self, account: Name) -> Option<WallTime> {
        self.0.get(&account).filter(|policy| policy.screened).map(|policy| policy.screened_at)
    }

    pub(crate) fn set_frozen(&mut self, cx: &mut Context<'_>, account: Name, frozen: bool) {
        let at = if frozen { cx.now.wall } else { WallTime(0) };
        self.amend(cx, account, |policy| (policy.frozen, policy.frozen_at) = (frozen, at));
    }

    pub(crate) fn set_screened(&mut self, cx: &mut Context<'_>, account: Name, screened: bool) {
        let at = if screened { cx.now.wall } else { WallTime(0) };
        self.amend(cx, account, |policy| (policy.screened, policy.screened_at) = (screened, at));
    }

    pub(crate) fn pays_out(&self, account: Name) -> bool {
        self.0.get(&account).is_some_and(|policy| policy.pays_out)
    }

    /// Whether payments to the account become reviews.
    pub(crate) fn keeps_apart(&self, account: Name) -> bool {
        self.0.get(&account).is_some_and(|policy| policy.screened || policy.pays_out)
    }

    pub(crate) fn holder(&self, account: Name) -> Option<&str> {
        self.0.get(&account)?.holder.as_deref()
    }

    pub(crate) fn fee(&self, account: Name) -> Option<&FeeSchedule> {
        self.0.get(&account)?.fee.as_deref()
    }

    /// The accounts whose fees go to `collector`.
    pub(crate) fn payers_to(&self, collector: Name) -> impl Iterator<Item = Name> {
        let pays = move |policy: &Policy| policy.fee.as_ref().is_some_and(|fee| fee.credit_to == collector);
        self.0.iter().filter(move |(_, policy)| pays(policy)).map(|(payer, _)| *payer)
    }

    pub(crate) fn check_not_frozen(&self, account: Name) -> Result<(), Refusal> {
        if self.is_frozen(account) { Err(Refusal::Frozen(account)) } else { Ok(()) }
    }

    pub(crate) fn amend(&mut self, cx: &mut Context<'_>, account: Name, change: impl FnOnce(&mut Policy)) {
        let mut policy = self.0.get(&account).cloned().unwrap_or_default();
        change(&mut policy);
        Record::Policy(account, policy.clone()).append(cx, Urgency::Now);
        self.replay(account, policy);
    }

    pub(crate) fn replay(&mut self, account: Name, policy: Policy) {
        if policy == Policy::default() {
            self.0.remove(&account);
        } else {
            self.0.insert(account, policy);
        }
    }

    pub(crate) fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> + use<> {
        snapshot(&self.0).map(|(account, policy)| Record::Policy(account, policy))
    }
}

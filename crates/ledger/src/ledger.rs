//! The accounts and holds, and the arithmetic of changing them.
//!
//! One function, [`Ledger::apply`], makes every change, both live and on replay. It knows nothing of who
//! asked. It refuses a change that would overdraw an account or a hold, and asserts that money is conserved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Total};
use tallow_wire::PublicKey;

use crate::{Balance, Hold, HoldId, Posting, Refusal};

/// A hold is kept for ever, so this bounds what one account can make the hub remember.
pub const MOST_HOLDS_FUNDED: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub balances: BTreeMap<Name, Balance>,
    /// The number of its latest statement line.
    pub lines: u64,
    pub last_receipt: u64,
    pub sequence: u64,
    /// The holds that it is either end of, and how many of them it funds. Rebuilt on replay.
    #[serde(skip)]
    holds: BTreeSet<HoldId>,
    #[serde(skip)]
    holds_funded: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Raises each counter to at least this.
    Hold(HoldId, Hold),
    Post(Posting),
    Sequence(PublicKey, u64),
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Ledger {
    accounts: BTreeMap<PublicKey, Account>,
    holds: BTreeMap<HoldId, Hold>,
    /// For each asset. It bounds every balance, so all of them stay under [`Total::MAX`].
    deposited: BTreeMap<Name, Total>,
}

/// Both sides of the equation `deposited = available + locked + withdrawn`.
#[derive(Clone, Copy, Default)]
struct Tally {
    came_in: Total,
    accounted_for: Total,
}

impl Tally {
    fn add(&mut self, balance: &Balance) {
        self.came_in += balance.deposited;
        self.accounted_for += balance.available + balance.withdrawn;
    }
}

impl Ledger {
    pub fn balance(&self, account: PublicKey, asset: Name) -> Balance {
        self.account(account).and_then(|account| account.balances.get(&asset)).copied().unwrap_or_default()
    }

    pub fn hold(&self, id: &HoldId) -> Hold {
        self.holds.get(id).copied().unwrap_or_default()
    }

    /// Every balance, in order.
    pub fn balances(&self) -> impl Iterator<Item = ((PublicKey, Name), Balance)> {
        self.balances_after(None, None)
    }

    /// Every hold, in order.
    pub fn holds(&self) -> impl Iterator<Item = (HoldId, Hold)> {
        self.holds.iter().map(|(id, hold)| (*id, *hold))
    }

    pub(crate) fn balances_after(
        &self,
        of: Option<PublicKey>,
        after: Option<(PublicKey, Name)>,
    ) -> impl Iterator<Item = ((PublicKey, Name), Balance)> {
        let first = of.or(after.map(|(key, _)| key)).unwrap_or(PublicKey([0; 32]));
        (self.accounts.range(first..))
            .take_while(move |(key, _)| of.is_none_or(|of| of == **key))
            .flat_map(|(key, account)| account.balances.iter().map(|(asset, row)| ((*key, *asset), *row)))
            .filter(move |(id, _)| Some(*id) > after)
    }

    pub(crate) fn holds_after(
        &self,
        of: Option<PublicKey>,
        after: Option<HoldId>,
    ) -> Box<dyn Iterator<Item = (HoldId, Hold)> + '_> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let Some(key) = of else {
            return Box::new(self.holds.range(range).map(|(id, hold)| (*id, *hold)));
        };
        let ids = self.account(key).into_iter().flat_map(move |account| account.holds.range(range));
        Box::new(ids.map(|id| (*id, self.hold(id))))
    }

    pub(crate) fn account(&self, key: PublicKey) -> Option<&Account> {
        self.accounts.get(&key)
    }

    pub(crate) fn accounts(&self) -> impl Iterator<Item = (&PublicKey, &Account)> {
        self.accounts.iter()
    }

    /// The first asset whose money does not add up, if there is one.
    pub fn unbalanced_asset(&self) -> Option<Name> {
        let mut tallies = BTreeMap::<Name, Tally>::new();
        for ((_, asset), balance) in self.balances() {
            tallies.entry(asset).or_default().add(&balance);
        }
        for (id, hold) in self.holds() {
            tallies.entry(id.asset).or_default().accounted_for += hold.locked();
        }
        tallies.into_iter().find(|(_, tally)| tally.came_in != tally.accounted_for).map(|(asset, _)| asset)
    }

    pub(crate) fn apply(&mut self, change: &Change) -> Result<(), Refusal> {
        let before = self.tally(change);
        match change {
            Change::Hold(id, hold) => self.raise_hold(id, hold)?,
            Change::Post(posting) => self.post(posting)?,
            Change::Sequence(key, sequence) => {
                self.accounts.get_mut(key).ok_or(Refusal::NoAccount)?.sequence = *sequence;
            }
        }
        let after = self.tally(change);
        assert_eq!(
            before.came_in + after.accounted_for,
            after.came_in + before.accounted_for,
            "{change:?} created or destroyed money"
        );
        Ok(())
    }

    /// Over all that `change` may touch.
    fn tally(&self, change: &Change) -> Tally {
        let (parties, asset, locked) = match change {
            Change::Hold(id, _) => ([Some(id.payer), Some(id.payee)], id.asset, self.hold(id).locked()),
            Change::Post(posting) => ([posting.from, posting.to], posting.asset, Total::ZERO),
            Change::Sequence(..) => return Tally::default(),
        };
        let mut tally = Tally { came_in: Total::ZERO, accounted_for: locked };
        parties.into_iter().flatten().for_each(|party| tally.add(&self.balance(party, asset)));
        tally
    }

    fn raise_hold(&mut self, id: &HoldId, to: &Hold) -> Result<(), Refusal> {
        let old = self.hold(id);
        let new = Hold {
            funded: old.funded.max(to.funded),
            captured: old.captured.max(to.captured),
            released: old.released.max(to.released),
        };
        if new.captured + new.released > new.funded {
            return Err(Refusal::OverHold { locked: old.locked() });
        }
        let funded = new.funded - old.funded;
        self.check_payment(id.payer, Some(id.payee), id.asset, funded)?;
        if old == Hold::default() && self.accounts[&id.payer].holds_funded >= MOST_HOLDS_FUNDED {
            return Err(Refusal::TooManyHolds);
        }
        let payer = self.balance_mut(id.payer, id.asset);
        payer.available = payer.available - funded + (new.released - old.released);
        self.balance_mut(id.payee, id.asset).available += new.captured - old.captured;
        self.set_hold(*id, new);
        Ok(())
    }

    fn post(&mut self, &Posting { from, to, asset, amount }: &Posting) -> Result<(), Refusal> {
        match from {
            Some(from) => self.check_payment(from, to, asset, amount)?,
            None => self.count_deposit(asset, amount)?,
        }
        if let Some(key) = from {
            let balance = self.balance_mut(key, asset);
            balance.available -= amount;
            if to.is_none() {
                balance.withdrawn += amount;
            }
            self.account_mut(key).lines += 1;
        }
        if let Some(key) = to {
            let balance = self.balance_mut(key, asset);
            balance.available += amount;
            if from.is_none() {
                balance.deposited += amount;
            }
            let account = self.account_mut(key);
            account.lines += 1;
            if from.is_some() {
                account.last_receipt = account.lines;
            }
        }
        Ok(())
    }

    fn check_payment(
        &self,
        from: PublicKey,
        to: Option<PublicKey>,
        asset: Name,
        amount: Total,
    ) -> Result<(), Refusal> {
        self.account(from).ok_or(Refusal::NoAccount)?;
        if to == Some(from) {
            return Err(Refusal::SameAccount);
        }
        // Keys are free, so a payment never opens an account. Nor does a mistyped key swallow money.
        if to.is_some_and(|to| self.account(to).is_none()) {
            return Err(Refusal::NoCounterparty);
        }
        let available = self.balance(from, asset).available;
        if amount > available { Err(Refusal::Short { available }) } else { Ok(()) }
    }

    fn count_deposit(&mut self, asset: Name, amount: Total) -> Result<(), Refusal> {
        let deposited = self.deposited.entry(asset).or_default();
        if *deposited + amount > Total::MAX {
            return Err(Refusal::TooLarge);
        }
        *deposited += amount;
        Ok(())
    }

    /// From a checkpoint, before any hold.
    pub(crate) fn restore_account(&mut self, key: PublicKey, account: Account) {
        for (asset, balance) in &account.balances {
            *self.deposited.entry(*asset).or_default() += balance.deposited;
        }
        self.accounts.insert(key, account);
    }

    /// Moves no money, so only a checkpoint may call it directly.
    pub(crate) fn set_hold(&mut self, id: HoldId, hold: Hold) {
        if self.holds.insert(id, hold).is_none() {
            self.account_mut(id.payee).holds.insert(id);
            let payer = self.account_mut(id.payer);
            payer.holds.insert(id);
            payer.holds_funded += 1;
        }
    }

    fn account_mut(&mut self, key: PublicKey) -> &mut Account {
        self.accounts.entry(key).or_default()
    }

    fn balance_mut(&mut self, key: PublicKey, asset: Name) -> &mut Balance {
        self.account_mut(key).balances.entry(asset).or_default()
    }
}

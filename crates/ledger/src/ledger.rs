//! The accounts and holds, and the arithmetic of changing them.
//!
//! One function, [`Ledger::apply`], makes every change, both live and on replay. It knows nothing of who
//! asked. It refuses a change that would overdraw an account or a hold, and asserts that money is conserved.
//! It must accept all that any release has written, so limits and settings are checked before it, and never in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use tallow_money::{Name, Signed, Total};
use tallow_oversight::Oversight;
use tallow_wire::{PublicKey, WallTime};

use crate::marks::Run;
use crate::office::Office;
use crate::staff::InJournal;
use crate::{Balance, Hold, HoldId, Posting, Refusal, Summary, Totals};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Account {
    pub balances: BTreeMap<Name, Balance>,
    /// The number of its latest statement line.
    pub lines: u64,
    pub sequence: u64,
    /// The holds that it is either end of. Rebuilt on replay, like the next.
    pub holds: BTreeSet<HoldId>,
    /// How many holds have its money locked in them.
    pub live_holds: usize,
}

impl Account {
    pub fn new(balances: BTreeMap<Name, Balance>, lines: u64, sequence: u64) -> Self {
        Self { balances, lines, sequence, ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Change {
    /// Raises each counter to at least this.
    Hold(HoldId, Hold),
    Post(Posting),
    Sequence(PublicKey, u64),
    /// This key is the operator's, or once was.
    Operator(PublicKey),
    /// Every movement of an operator's is now kept under one of those keys.
    KeysImported,
    /// This key is the operator's from now on, and the one before it is revoked.
    InOffice(PublicKey),
    Run(Run),
    /// A member has proved that the ledger lacks some of the run that began then.
    Lost(WallTime),
    /// Format version 3 noted how sure it was of the key in office. It changes nothing.
    Standing,
    /// An addition to what is counted as this account's, though it came or went through another.
    Attribute(PublicKey, Name, Outside),
    /// This operator's statement has been followed for that up to this line.
    Attributed(PublicKey, u64),
    /// In the run that began then, the count of all runs' decisions has reached this.
    Decisions(WallTime, u64),
    /// Whether roll calls wait for this node.
    OnRoll(PublicKey, bool),
    /// Money that an account has only while debts are set off against each other, and repays in the same round.
    Advance(PublicKey, Name, Total),
    Repay(PublicKey, Name, Total),
}

/// Money that entered or left the hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Outside {
    pub deposited: Signed,
    pub withdrawn: Signed,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Ledger {
    accounts: BTreeMap<PublicKey, Account>,
    holds: BTreeMap<HoldId, Hold>,
    /// For each asset. It bounds every balance, so all of them stay under [`Total::MAX`].
    deposited: BTreeMap<Name, Total>,
    operators: BTreeSet<PublicKey>,
    /// Those of them that took office since format version 2, oldest first.
    succession: Vec<PublicKey>,
    /// The key that format version 2 added last, if no checkpoint has hidden that.
    newest: Option<PublicKey>,
    has_imported_keys: bool,
    /// Oldest first.
    runs: Vec<Run>,
    /// Until the loss is accepted.
    lost_run: Option<WallTime>,
    /// By run, for those that made any.
    pub(crate) decisions: BTreeMap<WallTime, u64>,
    pub(crate) off_roll: BTreeSet<PublicKey>,
    attributions: BTreeMap<(PublicKey, Name), Outside>,
    attributed: BTreeMap<PublicKey, u64>,
    pub(crate) office: Office,
    pub(crate) oversight: Oversight<InJournal>,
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

    /// The balance as people are shown it, with its customers' deposits.
    pub(crate) fn with_attributions(
        &self,
        (id, balance): ((PublicKey, Name), Balance),
    ) -> ((PublicKey, Name), Balance) {
        let more = self.attributions.get(&id).copied().unwrap_or_default();
        let sum = |own: Total, more: Signed| {
            Total((more + own).0.try_into().expect("only what was booked is attributed"))
        };
        let (deposited, withdrawn) =
            (sum(balance.deposited, more.deposited), sum(balance.withdrawn, more.withdrawn));
        (id, Balance { deposited, withdrawn, ..balance })
    }

    pub(crate) fn attributed(&self, operator: PublicKey) -> u64 {
        self.attributed.get(&operator).copied().unwrap_or_default()
    }

    /// For a checkpoint.
    pub(crate) fn attributions(&self) -> impl Iterator<Item = Change> {
        let sums = self.attributions.iter().map(|(&(key, asset), sum)| Change::Attribute(key, asset, *sum));
        sums.chain(self.attributed.iter().map(|(key, lines)| Change::Attributed(*key, *lines)))
    }

    pub(crate) fn summary(&self, key: PublicKey) -> Summary {
        let mut assets = BTreeMap::<Name, Totals>::new();
        for ((_, asset), balance) in self.balances_after(Some(key), None) {
            assets.entry(asset).or_default().available = balance.available;
        }
        for (id, hold) in self.holds_after(Some(key), None) {
            let totals = assets.entry(id.asset).or_default();
            if id.payer == key {
                totals.funded += hold.funded;
                totals.released += hold.released;
            } else {
                totals.captured += hold.captured;
            }
        }
        Summary { lines: self.account(key).map_or(0, |account| account.lines), assets }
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

    pub(crate) fn keys_after(&self, after: Option<PublicKey>) -> impl Iterator<Item = PublicKey> {
        self.accounts
            .range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .map(|(key, _)| *key)
    }

    pub(crate) fn operators(&self) -> &BTreeSet<PublicKey> {
        &self.operators
    }

    pub(crate) fn succession(&self) -> &[PublicKey] {
        &self.succession
    }

    pub(crate) fn newest_operator(&self) -> Option<PublicKey> {
        self.newest
    }

    pub(crate) fn has_imported_keys(&self) -> bool {
        self.has_imported_keys
    }

    pub(crate) fn runs(&self) -> &[Run] {
        &self.runs
    }

    pub(crate) fn lost_run(&self) -> Option<WallTime> {
        self.lost_run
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
            Change::Operator(key) => {
                self.operators.insert(*key);
                self.newest = self.has_imported_keys.then_some(*key);
            }
            Change::KeysImported => self.has_imported_keys = true,
            Change::Run(run) => {
                self.runs.push(*run);
                self.lost_run.take_if(|_| run.accepts_loss);
            }
            Change::Lost(run) => self.lost_run = Some(*run),
            Change::InOffice(key) => {
                self.succession.push(*key);
                self.newest = None;
            }
            Change::Standing => {}
            Change::Attribute(key, asset, more) => {
                let sum = self.attributions.entry((*key, *asset)).or_default();
                sum.deposited += more.deposited;
                sum.withdrawn += more.withdrawn;
            }
            Change::Attributed(operator, lines) => _ = self.attributed.insert(*operator, *lines),
            Change::Decisions(run, count) => _ = self.decisions.insert(*run, *count),
            Change::OnRoll(key, true) => _ = self.off_roll.remove(key),
            Change::OnRoll(key, false) => _ = self.off_roll.insert(*key),
            Change::Advance(key, asset, amount) => {
                let balance = self.balance_mut(*key, *asset);
                balance.available += *amount;
                balance.deposited += *amount;
            }
            Change::Repay(key, asset, amount) => {
                self.check_payment(*key, None, *asset, *amount)?;
                let balance = self.balance_mut(*key, *asset);
                balance.available -= *amount;
                balance.deposited -= *amount;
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
            _ => return Tally::default(),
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
            self.account_mut(key).lines += 1;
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
        let old = self.holds.insert(id, hold);
        if old.is_none() {
            self.account_mut(id.payee).holds.insert(id);
            self.account_mut(id.payer).holds.insert(id);
        }
        let is_live = |hold: Hold| usize::from(hold.locked() > Total::ZERO);
        let payer = self.account_mut(id.payer);
        payer.live_holds = payer.live_holds + is_live(hold) - old.map_or(0, is_live);
    }

    fn account_mut(&mut self, key: PublicKey) -> &mut Account {
        self.accounts.entry(key).or_default()
    }

    fn balance_mut(&mut self, key: PublicKey, asset: Name) -> &mut Balance {
        self.account_mut(key).balances.entry(asset).or_default()
    }
}

//! What overdue and lost flights hold of the accounts that sent them.
//!
//! A customer may be its own receiver, so such a flight stays reserved against its account. A payment's may have been
//! paid for already, on the receiver's word, and is then not held a second time.

use std::collections::{BTreeMap, VecDeque};

use tallow_journal::{Context, EntryKey};
use tallow_money::{Method, Name, Total};
use tallow_wire::NodeId;

use super::copies::Copies;
use crate::accounts::{Accounts, Cause};
use crate::books::Books;
use crate::recount::{Checked, Recount, agree};
use crate::store::{Claim, FlightRecord, Party, Side};
use crate::types::upstream::Upstream;

type Balance = (Name, Method);

#[derive(Debug, Default)]
pub(crate) struct Claims {
    payments: BTreeMap<EntryKey, Entry>,
    /// Of clients' packets and of payments that have ended. Only the operator settles it.
    lost: BTreeMap<Balance, Total>,
    /// The part of that for flights whose lanes closed without an answer. It may not have arrived.
    unanswered: BTreeMap<Balance, Total>,
    /// The payments that have had a late answer, until they are told.
    news: VecDeque<(EntryKey, Option<LateFulfill>)>,
    pub copies: Copies,
}

/// The attempt that was fulfilled, and the data of its first part.
#[derive(Debug)]
pub(crate) struct LateFulfill {
    pub number: u32,
    pub data: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    balance: Balance,
    overdue: Total,
    claim: Claim,
}

/// The flights of one payment that its account has not paid for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Unsettled {
    pub overdue: Total,
    pub lost: Total,
    /// The part of `lost` that a Fulfill has shown to have arrived.
    pub arrived: Total,
    /// An overtaken flight was fulfilled in time.
    pub is_advanced: bool,
}

impl Unsettled {
    pub fn total(self) -> Total {
        self.overdue + self.lost
    }

    fn unanswered(self) -> Total {
        self.lost - self.arrived
    }
}

impl Entry {
    fn advanced(&self) -> Total {
        self.claim.advanced.map_or(Total::ZERO, |(_, amount)| amount)
    }

    fn unsettled(&self) -> Unsettled {
        let Claim { covered, lost, unanswered, advanced } = self.claim;
        Unsettled {
            overdue: self.overdue.saturating_sub(covered),
            lost: lost + unanswered.saturating_sub(covered.saturating_sub(self.overdue)),
            arrived: lost,
            is_advanced: advanced.is_some(),
        }
    }
}

fn balance_of(source: Upstream) -> Balance {
    let Party::Account(account, method) = source.party() else { unreachable!("a peer's flight has a pair") };
    (account, method)
}

fn set_sum(sums: &mut BTreeMap<Balance, Total>, balance: Balance, sum: Total) {
    if sum == Total::ZERO {
        sums.remove(&balance);
    } else {
        sums.insert(balance, sum);
    }
}

impl Claims {
    pub fn of(&self, payment: &EntryKey) -> Unsettled {
        self.payments.get(payment).map(Entry::unsettled).unwrap_or_default()
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    pub fn next_news(&mut self) -> Option<(EntryKey, Option<LateFulfill>)> {
        self.news.pop_front()
    }

    /// A flight has become overdue, or was overtaken.
    pub(super) fn add(
        &mut self,
        cx: &mut Context<'_>,
        accounts: &mut Accounts,
        source: Upstream,
        taken: Total,
    ) {
        let balance @ (account, method) = balance_of(source);
        let Upstream::Payment { key, .. } = source else {
            return accounts.under_way_mut(account, method).overdue += taken;
        };
        self.payments.entry(key).or_insert(Entry { balance, overdue: Total::ZERO, claim: Claim::default() });
        self.amend(cx, accounts, key, |entry| entry.overdue += taken);
    }

    /// An overdue flight has ended, and this much of what it had taken is lost. Only a Fulfill has `data`.
    pub(super) fn end(
        &mut self,
        cx: &mut Context<'_>,
        accounts: &mut Accounts,
        source: Upstream,
        (taken, lost): (Total, Total),
        data: Option<&[u8]>,
    ) {
        let balance @ (account, method) = balance_of(source);
        if let Upstream::Payment { key, number, .. } = source {
            self.news.push_back((key, data.map(|data| LateFulfill { number, data: data.into() })));
            return self.amend(cx, accounts, key, |entry| {
                entry.overdue -= taken;
                *(if data.is_some() { &mut entry.claim.lost } else { &mut entry.claim.unanswered }) += lost;
            });
        }
        accounts.under_way_mut(account, method).overdue -= taken;
        self.set_lost(cx, accounts, balance, self.lost(balance) + lost);
        if data.is_none() {
            self.set_unanswered(cx, accounts, balance, self.unanswered(balance) + lost);
        }
    }

    /// The payment's account has paid this much that no counted Fulfill took, or the operator has forgiven it.
    pub fn cover(&mut self, cx: &mut Context<'_>, accounts: &mut Accounts, payment: EntryKey, amount: Total) {
        self.amend(cx, accounts, payment, |entry| entry.claim.covered += amount);
    }

    /// The node has paid for an overtaken flight, which is about to end.
    pub(super) fn note_advance(
        &mut self,
        cx: &mut Context<'_>,
        accounts: &mut Accounts,
        source: Upstream,
        (receiver, taken): (NodeId, Total),
    ) {
        let Upstream::Payment { key, .. } = source else { unreachable!("only a payment overtakes") };
        self.amend(cx, accounts, key, |Entry { claim, .. }| {
            claim.advanced.get_or_insert((receiver, Total::ZERO)).1 += taken
        });
    }

    /// The payment has ended, so what it has lost is now its account's. But what the node has advanced of that was taken
    /// twice. The node bears this part, which is returned.
    pub fn hand_over(&mut self, cx: &mut Context<'_>, accounts: &mut Accounts, payment: EntryKey) -> Total {
        let Some(&entry @ Entry { balance, overdue, claim }) = self.payments.get(&payment) else {
            return Total::ZERO;
        };
        let rest = Claim { covered: claim.covered.min(overdue), ..Claim::default() };
        let twice = entry.advanced().min(claim.lost);
        self.amend(cx, accounts, payment, |entry| entry.claim = rest);
        self.set_lost(cx, accounts, balance, self.lost(balance) + entry.unsettled().lost - twice);
        self.set_unanswered(cx, accounts, balance, self.unanswered(balance) + entry.unsettled().unanswered());
        if let Some((receiver, _)) = claim.advanced.filter(|_| twice > Total::ZERO) {
            self.copies.lose(cx, receiver, balance.1.asset(), twice);
        }
        twice
    }

    /// How many balances wait for the operator.
    pub fn to_settle(&self) -> usize {
        self.lost.len()
    }

    /// What the operator may settle.
    pub fn lost(&self, balance: Balance) -> Total {
        self.lost.get(&balance).copied().unwrap_or_default()
    }

    /// What is known to have arrived is settled first.
    pub fn set_lost(&mut self, cx: &mut Context<'_>, accounts: &mut Accounts, balance: Balance, lost: Total) {
        let ((account, method), before) = (balance, self.lost(balance));
        if lost != before {
            let under_way = accounts.under_way_mut(account, method);
            under_way.lost = under_way.lost + lost - before;
            self.replay_lost(balance, lost);
            FlightRecord::Lost(account, method, lost).append(cx);
            self.set_unanswered(cx, accounts, balance, self.unanswered(balance).min(lost));
        }
    }

    fn unanswered(&self, balance: Balance) -> Total {
        self.unanswered.get(&balance).copied().unwrap_or_default()
    }

    fn set_unanswered(
        &mut self,
        cx: &mut Context<'_>,
        accounts: &mut Accounts,
        balance: Balance,
        sum: Total,
    ) {
        let ((account, method), before) = (balance, self.unanswered(balance));
        if sum != before {
            let under_way = accounts.under_way_mut(account, method);
            under_way.unanswered = under_way.unanswered + sum - before;
            self.replay_unanswered(balance, sum);
            FlightRecord::Unanswered(account, method, sum).append(cx);
        }
    }

    /// The account pays for this much of what it has lost.
    pub fn charge_lost(
        &mut self,
        cx: &mut Context<'_>,
        (accounts, books): (&mut Accounts, &mut Books),
        balance @ (account, method): Balance,
        amount: Total,
    ) {
        let lost = self.lost(balance);
        self.set_lost(cx, accounts, balance, lost - amount);
        let cause = Cause::Packets(lost - self.lost(balance));
        accounts.post(cx, Side::Customer(account), Side::Equity, (method, amount), cause);
        books.recover(cx, method, amount);
    }

    fn amend(
        &mut self,
        cx: &mut Context<'_>,
        accounts: &mut Accounts,
        key: EntryKey,
        change: impl FnOnce(&mut Entry),
    ) {
        let Some(entry) = self.payments.get_mut(&key) else { return };
        let (before, (account, method)) = (*entry, entry.balance);
        change(entry);
        let Claim { covered, lost, unanswered, advanced } = entry.claim;
        let covered = if entry.overdue == Total::ZERO { covered.min(lost + unanswered) } else { covered };
        let (covered, lost) = (covered.saturating_sub(lost), lost.saturating_sub(covered));
        let advanced = advanced.filter(|_| lost + entry.overdue > Total::ZERO);
        entry.claim = Claim { covered, lost, unanswered, advanced };
        let (under_way, old, new) =
            (accounts.under_way_mut(account, method), before.unsettled(), entry.unsettled());
        under_way.overdue = under_way.overdue + new.overdue - old.overdue;
        under_way.lost = under_way.lost + new.lost - old.lost;
        under_way.unanswered = under_way.unanswered + new.unanswered() - old.unanswered();
        self.copies.restake(method.asset(), before.advanced(), entry.advanced());
        if entry.claim != before.claim {
            FlightRecord::Claim(key, account, method, entry.claim).append(cx);
        }
        if entry.overdue == Total::ZERO && entry.claim == Claim::default() {
            self.payments.remove(&key);
        }
    }

    pub(super) fn replay(&mut self, key: EntryKey, balance: Balance, claim: Claim) {
        if claim == Claim::default() {
            self.payments.remove(&key);
        } else {
            self.payments.insert(key, Entry { balance, overdue: Total::ZERO, claim });
        }
    }

    pub(super) fn replay_lost(&mut self, balance: Balance, lost: Total) {
        set_sum(&mut self.lost, balance, lost);
    }

    pub(super) fn replay_unanswered(&mut self, balance: Balance, sum: Total) {
        set_sum(&mut self.unanswered, balance, sum);
    }

    /// Each balance's own, and each payment's.
    fn all_unanswered(&self) -> impl Iterator<Item = (Balance, Total)> {
        let of_payments = self.payments.values().map(|entry| (entry.balance, entry.unsettled().unanswered()));
        self.unanswered.iter().map(|(balance, sum)| (*balance, *sum)).chain(of_payments)
    }

    /// What is overdue is added with its flights.
    pub(super) fn start(&mut self, accounts: &mut Accounts) {
        for entry in self.payments.values() {
            self.copies.restake(entry.balance.1.asset(), Total::ZERO, entry.advanced());
        }
        let of_payments = self.payments.values().map(|entry| (entry.balance, entry.unsettled().lost));
        for ((account, method), lost) in
            self.lost.iter().map(|(balance, lost)| (*balance, *lost)).chain(of_payments)
        {
            accounts.under_way_mut(account, method).lost += lost;
        }
        for ((account, method), sum) in self.all_unanswered() {
            accounts.under_way_mut(account, method).unanswered += sum;
        }
    }

    /// `overdue` is what each payment's overdue flights add up to, and `overtaken` has each such flight by its asset.
    pub(super) fn recount(
        &self,
        sums: &mut Recount,
        overdue: BTreeMap<EntryKey, Total>,
        overtaken: impl Iterator<Item = (Name, Total)>,
    ) -> Checked {
        self.copies.recount(
            overtaken.chain(self.payments.values().map(|it| (it.balance.1.asset(), it.advanced()))),
        )?;
        let kept =
            self.payments.iter().map(|(key, entry)| (*key, entry.overdue)).filter(|it| it.1 > Total::ZERO);
        agree(format_args!("what payments have overdue"), kept.collect(), overdue)?;
        self.lost.iter().for_each(|(balance, lost)| sums.accounts.entry(*balance).or_default().lost += *lost);
        self.all_unanswered()
            .for_each(|(balance, sum)| sums.accounts.entry(balance).or_default().unanswered += sum);
        for entry in self.payments.values() {
            let sum = sums.accounts.entry(entry.balance).or_default();
            let Unsettled { overdue, lost, .. } = entry.unsettled();
            (sum.overdue, sum.lost) = (sum.overdue + overdue, sum.lost + lost);
        }
        Ok(())
    }

    pub(super) fn checkpoint(&self) -> impl Iterator<Item = FlightRecord> {
        let lost =
            self.lost.iter().map(|(&(account, method), lost)| FlightRecord::Lost(account, method, *lost));
        let claims = self.payments.iter().filter(|(_, entry)| entry.claim != Claim::default());
        let unanswered =
            self.unanswered.iter().map(|(&(of, method), sum)| FlightRecord::Unanswered(of, method, *sum));
        lost.chain(unanswered)
            .chain(self.copies.checkpoint())
            .chain(claims.map(|(key, it)| FlightRecord::Claim(*key, it.balance.0, it.balance.1, it.claim)))
    }
}

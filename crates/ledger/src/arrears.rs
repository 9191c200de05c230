//! Settles together what members still owe each other after a restore.
//!
//! Lost movements may have used the same money in turn, so that none of them can be made again first. Each node lists
//! what it has yet to pay and to capture, and the hub carries out as much of all that as leaves no account overdrawn.
//! These are only orders that their givers could have made one by one.

mod lists;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_journal::Context;
use tallow_money::{Name, Signed, Total};
use tallow_wire::{PublicKey, Time};

use self::lists::List;
use crate::hub::MAX_LAG;
use crate::ledger::Change;
use crate::{ARREARS_PAGES, Hold, HoldId, Hub, LARGEST_BATCH, Movement, MovementKey, Order, Posting};

const PACE: Duration = Duration::from_millis(500);
const TIME_TO_READ_A_LINE: Duration = Duration::from_millis(1);
/// A ring needs no money, so only this bounds the sum of an account's hold counters. The rest is room for real money.
const MOST_TURNOVER: Total = Total(Total::MAX.0 / 2);

#[derive(Default)]
pub(crate) struct Arrears {
    lists: BTreeMap<PublicKey, List>,
    /// What each member was refused for good since its last page. Its next may have left before it heard that.
    refused: BTreeMap<PublicKey, BTreeSet<MovementKey>>,
    /// Payees that got more transfers at once than they had room for, and when they will have read those.
    flooded_until: BTreeMap<PublicKey, Time>,
    pub due: Option<Time>,
    settled_at: Time,
}

/// Payer, payee and asset are named as a hold's are.
struct Debt {
    between: HoldId,
    amount: Total,
    means: Means,
}

enum Means {
    Transfer(MovementKey, Movement),
    /// The payer funds it, and the payee captures it.
    Hold,
}

type Account = (PublicKey, Name);

impl Debt {
    fn payer(&self) -> Account {
        (self.between.payer, self.between.asset)
    }

    fn payee(&self) -> Account {
        (self.between.payee, self.between.asset)
    }
}

impl Hub {
    pub(crate) fn settle_arrears(&mut self, cx: &mut Context<'_>) {
        let now = cx.now.time;
        if self.arrears.due.take_if(|due| *due <= now).is_none() || self.doubt(now).is_some() {
            return;
        }
        self.arrears.settled_at = now;
        self.arrears.lists.retain(|_, list| self.sessions.subscribes(list.conn));
        let mut debts = self.covered(self.debts());
        self.keep_within_room(cx, &mut debts);
        // All of a round commits together, so nobody ever sees an advance.
        let mut advances = Vec::new();
        for Debt { between: id @ HoldId { payer, asset, .. }, amount, means } in self.covered(debts) {
            let lack = amount.saturating_sub(self.ledger.balance(payer, asset).available);
            if lack > Total::ZERO {
                self.write(cx, Change::Advance(payer, asset, lack)).expect("the account is open");
                advances.push(Change::Repay(payer, asset, lack));
            }
            let paid = match means {
                Means::Transfer(key, movement) => {
                    self.as_repeat(cx, |hub, cx| hub.make(cx, (payer, key, movement)))
                }
                Means::Hold => {
                    let old @ Hold { funded, captured, .. } = self.ledger.hold(&id);
                    self.raise_hold(
                        cx,
                        id,
                        Hold { funded: funded + amount, captured: captured + amount, ..old },
                    )
                }
            };
            paid.expect("only money was lacking");
        }
        for repayment in advances {
            self.write(cx, repayment).expect("no account is left overdrawn");
        }
    }

    /// A long list may clear only as a whole, so a payee may get one list's worth ahead of its usual rate.
    fn keep_within_room(&mut self, cx: &Context<'_>, debts: &mut Vec<Debt>) {
        let (now, mut excess) = (cx.now.time, BTreeMap::<PublicKey, u32>::new());
        self.arrears.flooded_until.retain(|_, until| now < *until);
        let most = if cx.journal.lag(now) <= MAX_LAG / 2 {
            u32::from(ARREARS_PAGES) * LARGEST_BATCH as u32
        } else {
            0
        };
        debts.retain(|&Debt { between: HoldId { payer, payee, .. }, ref means, .. }| {
            if matches!(means, Means::Hold) || self.has_room_for(cx, payer, Some(payee)) {
                return true;
            }
            let count = excess.entry(payee).or_default();
            let fits = *count < most && !self.arrears.flooded_until.contains_key(&payee);
            *count += u32::from(fits);
            fits
        });
        for (payee, count) in excess {
            self.arrears.flooded_until.entry(payee).or_insert(now + TIME_TO_READ_A_LINE * count);
        }
    }

    /// Those that nothing but a lack of money would refuse.
    fn debts(&self) -> Vec<Debt> {
        let lists = || self.arrears.lists.iter().filter(|(key, _)| !self.ledger.operators().contains(key));
        let orders = || lists().flat_map(|(key, list)| list.orders().map(move |order| (*key, order)));
        let mut claims = BTreeMap::from_iter(orders().filter_map(|(payee, order)| match order {
            Order::Capture { payer, asset, total } => Some((HoldId { payer, payee, asset }, total)),
            _ => None,
        }));
        let mut keys = BTreeSet::new();
        let debts = orders().filter_map(|(payer, order)| match order {
            Order::Fund { payee, asset, total } if !self.has_most_holds(payer) => {
                let between = HoldId { payer, payee, asset };
                let (hold, claim) = (self.ledger.hold(&between), claims.remove(&between)?);
                let amount = total.saturating_sub(hold.funded).min(claim.saturating_sub(hold.credit()));
                Some(Debt { between, amount, means: Means::Hold })
            }
            Order::MoveAgain { key, movement } => {
                let Posting { to, asset, amount, .. } = self.posting(payer, movement).ok()?;
                let between = HoldId { payer, payee: to?, asset };
                let is_new = keys.insert((payer, key));
                is_new.then_some(Debt { between, amount, means: Means::Transfer(key, movement) })
            }
            _ => None,
        });
        let is_valid = |&Debt { between: HoldId { payer, payee, asset }, amount, .. }: &Debt| {
            amount > Total::ZERO
                && payer != payee
                && self.ledger.account(payee).is_some()
                && self.fits_a_method(asset)
                && self.check_amount(asset, amount).is_ok()
        };
        let mut turnovers = BTreeMap::new();
        debts.filter(is_valid).filter(|debt| self.add_turnover(&mut turnovers, debt)).collect()
    }

    /// False if either end has no room for it. Both ends list a hold's debt, so nobody can use up another's room.
    fn add_turnover(&self, turnovers: &mut BTreeMap<Account, Total>, debt: &Debt) -> bool {
        let Means::Hold = debt.means else { return true };
        let raised = [debt.payer(), debt.payee()].map(|account @ (key, asset)| {
            let so_far = turnovers.entry(account).or_insert_with(|| {
                self.ledger.summary(key).assets.get(&asset).map_or(Total::ZERO, |it| it.funded + it.captured)
            });
            (account, *so_far + debt.amount)
        });
        let fits = raised.iter().all(|(_, sum)| *sum <= MOST_TURNOVER);
        if fits {
            turnovers.extend(raised);
        }
        fits
    }

    /// Drops the last debts of each account that they would overdraw, until there is none.
    fn covered(&self, debts: Vec<Debt>) -> Vec<Debt> {
        let (mut left, mut owed) =
            (BTreeMap::<Account, Signed>::new(), BTreeMap::<Account, Vec<Debt>>::new());
        let mut add = |account @ (key, asset): Account, change: Signed| {
            let sum = left.entry(account).or_insert_with(|| self.ledger.balance(key, asset).available.into());
            *sum += change;
            *sum
        };
        for debt in debts {
            add(debt.payer(), -debt.amount);
            add(debt.payee(), debt.amount.into());
            owed.entry(debt.payer()).or_default().push(debt);
        }
        let mut unchecked = Vec::from_iter(owed.keys().copied());
        while let Some(payer) = unchecked.pop() {
            while add(payer, Signed::ZERO) < Signed::ZERO {
                let debt = owed.get_mut(&payer).and_then(Vec::pop).expect("only a debt overdraws");
                add(payer, debt.amount.into());
                add(debt.payee(), -debt.amount);
                unchecked.push(debt.payee());
            }
        }
        owed.into_values().flatten().collect()
    }
}

//! From the ledger to the journal, and back.

use tallow_journal::{Checkpoint, Context, Urgency};
use tallow_money::Signed;
use tallow_wire::{Malformed, decode, encode};

use super::unknown_version;
use super::v1::{self, Record};
use crate::ledger::{Account, Change, Ledger, Outside};
use crate::marks::Run;

/// The second only has more kinds of record, and only those are written in it.
const VERSION: u8 = 2;

pub fn append(cx: &mut Context<'_>, change: Change) {
    cx.journal.append(Urgency::Now, &to_bytes(&Record::Change(change.into())));
}

pub fn append_oversight(cx: &mut Context<'_>, record: &[u8]) {
    cx.journal.append(Urgency::Now, &to_bytes(&Record::Oversight(record.into())));
}

pub fn append_office(cx: &mut Context<'_>, record: super::office::Record) {
    cx.journal.append(Urgency::Now, &to_bytes(&Record::Office(record)));
}

pub fn replay(ledger: &mut Ledger, bytes: &[u8]) -> Result<(), Malformed> {
    let [1..=VERSION, body @ ..] = bytes else { return Err(unknown_version(bytes)) };
    match decode(body)? {
        Record::Change(change) => {
            let change = change.into();
            ledger.apply(&change).map_err(|refusal| Malformed(format!("{change:?}: {refusal}")))?;
        }
        Record::Account(key, v1::Account { balances, lines, sequence, .. }) => {
            let balances = balances.into_iter().map(|(asset, balance)| (asset, balance.into())).collect();
            ledger.restore_account(key, Account::new(balances, lines, sequence));
        }
        Record::Hold(id, hold) => ledger.set_hold(id.into(), hold.into()),
        Record::Oversight(record) => ledger.oversight.replay(&record)?,
        Record::Office(record) => ledger.office.apply(record),
        Record::EndOfCheckpoint => {
            if let Some(asset) = ledger.unbalanced_asset() {
                return Err(Malformed(format!("the checkpoint's {asset} does not add up")));
            }
        }
    }
    Ok(())
}

pub fn checkpoint(ledger: &Ledger, out: &mut Checkpoint<'_>) {
    assert_eq!(ledger.unbalanced_asset(), None, "money was created or destroyed");
    let operators = ledger.operators().iter().copied().map(v1::Change::Operator);
    let operators = operators.chain(ledger.succession().iter().copied().map(v1::Change::InOffice));
    let changes = operators.chain(ledger.has_imported_keys().then_some(v1::Change::KeysImported));
    let runs = ledger.runs().iter().copied().map(Change::Run).chain(ledger.lost_run().map(Change::Lost));
    let decisions = ledger.decisions.iter().map(|(run, count)| Change::Decisions(*run, *count));
    let runs = runs.chain(decisions).chain(ledger.off_roll.iter().map(|key| Change::OnRoll(*key, false)));
    let changes = changes.chain(runs.chain(ledger.attributions()).map(Into::into));
    let accounts = ledger.accounts().map(|(key, &Account { ref balances, lines, sequence, .. })| {
        let balances = balances.iter().map(|(asset, balance)| (*asset, (*balance).into())).collect();
        Record::Account(*key, v1::Account { balances, lines, last_receipt: lines, sequence })
    });
    let holds = ledger.holds().map(|(id, hold)| Record::Hold(id.into(), hold.into()));
    let first = changes.map(Record::Change).chain(ledger.oversight.checkpoint().map(Record::Oversight));
    let first = first.chain(ledger.office.checkpoint().map(Record::Office));
    for record in first.chain(accounts).chain(holds).chain([Record::EndOfCheckpoint]) {
        out(&to_bytes(&record));
    }
}

fn to_bytes(record: &Record) -> Vec<u8> {
    use super::office::Record::{BackedUp, Decimals, Restored};
    use v1::Change::{Advance, Decisions, OnRoll, Repay};
    let is_new = matches!(
        record,
        Record::Change(Decisions(..) | OnRoll(..) | Advance(..) | Repay(..))
            | Record::Office(Restored(_) | BackedUp(_) | Decimals(..))
    );
    encode(&(if is_new { VERSION } else { 1 }, record))
}

impl From<Change> for v1::Change {
    fn from(change: Change) -> Self {
        match change {
            Change::Hold(id, hold) => Self::Hold(id.into(), hold.into()),
            Change::Post(posting) => Self::Post(posting.into()),
            Change::Sequence(key, sequence) => Self::Sequence(key, sequence),
            Change::Operator(key) => Self::Operator(key),
            Change::KeysImported => Self::KeysImported,
            Change::InOffice(key) => Self::InOffice(key),
            Change::Run(Run { at, from, is_doubtful, accepts_loss }) => {
                Self::Run { at, from, is_doubtful, accepts_loss }
            }
            Change::Lost(run) => Self::Lost(run),
            Change::Attribute(account, asset, Outside { deposited, withdrawn }) => {
                Self::Attribute { account, asset, deposited: deposited.0, withdrawn: withdrawn.0 }
            }
            Change::Attributed(operator, lines) => Self::Attributed(operator, lines),
            Change::Decisions(run, count) => Self::Decisions(run, count),
            Change::OnRoll(key, is_on) => Self::OnRoll(key, is_on),
            Change::Advance(key, asset, amount) => Self::Advance(key, asset, amount),
            Change::Repay(key, asset, amount) => Self::Repay(key, asset, amount),
            Change::Standing => Self::Standing(v1::Standing::Used),
        }
    }
}

impl From<v1::Change> for Change {
    fn from(change: v1::Change) -> Self {
        match change {
            v1::Change::Hold(id, hold) => Self::Hold(id.into(), hold.into()),
            v1::Change::Post(posting) => Self::Post(posting.into()),
            v1::Change::Sequence(key, sequence) => Self::Sequence(key, sequence),
            v1::Change::Operator(key) => Self::Operator(key),
            v1::Change::KeysImported => Self::KeysImported,
            v1::Change::InOffice(key) => Self::InOffice(key),
            v1::Change::Run { at, from, is_doubtful, accepts_loss } => {
                Self::Run(Run { at, from, is_doubtful, accepts_loss })
            }
            v1::Change::Lost(run) => Self::Lost(run),
            v1::Change::Attribute { account, asset, deposited, withdrawn } => Self::Attribute(
                account,
                asset,
                Outside { deposited: Signed(deposited), withdrawn: Signed(withdrawn) },
            ),
            v1::Change::Attributed(operator, lines) => Self::Attributed(operator, lines),
            v1::Change::Decisions(run, count) => Self::Decisions(run, count),
            v1::Change::OnRoll(key, is_on) => Self::OnRoll(key, is_on),
            v1::Change::Advance(key, asset, amount) => Self::Advance(key, asset, amount),
            v1::Change::Repay(key, asset, amount) => Self::Repay(key, asset, amount),
            v1::Change::Standing(_) => Self::Standing,
        }
    }
}

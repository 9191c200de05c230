//! What a hub writes to its journal.

use serde::{Deserialize, Serialize};
use tallow_journal::Checkpoint;
use tallow_wire::{Malformed, PublicKey};

use crate::ledger::{Account, Change, Ledger};
use crate::{Frame, Hold, HoldId};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Change(Change),
    /// A checkpoint is every account, every hold, and then its end.
    Account(PublicKey, Account),
    Hold(HoldId, Hold),
    EndOfCheckpoint,
}

impl Frame for Record {}

pub(crate) fn replay(ledger: &mut Ledger, bytes: &[u8]) -> Result<(), Malformed> {
    match Record::from_bytes(bytes)? {
        Record::Change(change) => {
            ledger.apply(&change).map_err(|refusal| Malformed(format!("{change:?}: {refusal}")))?;
        }
        Record::Account(key, account) => ledger.restore_account(key, account),
        Record::Hold(id, hold) => ledger.set_hold(id, hold),
        Record::EndOfCheckpoint => {
            if let Some(asset) = ledger.unbalanced_asset() {
                return Err(Malformed(format!("the checkpoint's {asset} does not add up")));
            }
        }
    }
    Ok(())
}

pub(crate) fn checkpoint(ledger: &Ledger, out: &mut Checkpoint<'_>) {
    assert_eq!(ledger.unbalanced_asset(), None, "money was created or destroyed");
    let accounts = ledger.accounts().map(|(key, account)| Record::Account(*key, account.clone()));
    let holds = ledger.holds().map(|(id, hold)| Record::Hold(id, hold));
    for record in accounts.chain(holds).chain([Record::EndOfCheckpoint]) {
        out(&record.to_bytes());
    }
}

//! The operator's idempotency keys belong to the role, so they outlive the key that holds it.
//!
//! A movement is stored under whichever key made it, and the ledger lists every key that was ever the operator's.
//! A ledger from before that list is read through once, to find the movements of keys that are not on it.

use tallow_journal::{Context, Journal};
use tallow_wire::PublicKey;

use crate::ledger::{Account, Change, Standing};
use crate::store::rows::{self, Done};
use crate::{Hub, Line, Movement, MovementKey, Posting};

const IMPORTED_PER_ROUND: usize = 4096;
const REPLACED: &str = "the config names a key that was replaced. To bring it back, name the key in office and \
                        reload, then name this one and reload";

/// What a hub's data folder knows of the config's `operator` before it named the key that it names now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Earlier {
    /// The folder was empty, so the config may come from a backup.
    Nothing,
    /// It has not changed since format version 2 used the folder.
    Inherited,
    Key(PublicKey),
}

/// What the config says of the operator.
#[derive(Clone, Copy, Debug)]
pub struct Naming {
    pub key: PublicKey,
    pub earlier: Earlier,
    /// Another instance's config may name another key.
    pub has_standbys: bool,
}

impl Hub {
    /// Takes the key from a config that was read. A hub that has started must then call [`Hub::record_operator`].
    pub fn set_operator(&mut self, naming: Naming) {
        self.was_edited = std::mem::replace(&mut self.configured, naming).key != naming.key;
    }

    /// Puts the config's key in office. The old one is refused from its next request.
    ///
    /// A config from a backup may name a key that has leaked, so a former key returns only by a reload: after an
    /// edit since the start, after one that mends a slip, or by the first reload where the key was only assumed.
    pub fn record_operator(&mut self, cx: &mut Context<'_>) -> Result<(), &'static str> {
        let may_return = match (self.configured.earlier, self.ledger.standing()) {
            (Earlier::Key(slip), Standing::Unused) => self.ledger.succession().last() == Some(&slip),
            (Earlier::Inherited, Standing::Assumed) => true,
            _ => false,
        };
        let was_edited = std::mem::take(&mut self.was_edited);
        self.appoint(cx, was_edited || may_return)?;
        // A reload is the operator's word for the key, as a start is not.
        if self.ledger.standing() != Standing::Used {
            self.write(cx, Change::Standing(Standing::Used)).expect("it moves no money");
        }
        Ok(())
    }

    /// For a start, and so a takeover.
    fn find_operator(&mut self, cx: &mut Context<'_>) {
        self.was_edited = false;
        let (Naming { key, has_standbys, .. }, known) = (self.configured, self.ledger.operators());
        if has_standbys && self.ledger.succession().is_empty() && known.len() > 1 && known.contains(&key) {
            match self.ledger.newest_operator() {
                Some(newest) => self.put_in_office(cx, newest, Standing::Used),
                None => self.put_in_office(cx, key, Standing::Assumed),
            }
        }
        if let Err(cause) = self.appoint(cx, false) {
            tracing::error!(cause, operator = %self.settings.operator, "the operator's key stays as it was");
        }
    }

    fn appoint(&mut self, cx: &mut Context<'_>, may_return: bool) -> Result<(), &'static str> {
        let (key, in_office) = (self.configured.key, self.ledger.succession().last().copied());
        let is_known = self.ledger.operators().contains(&key);
        self.settings.operator = in_office.unwrap_or(key);
        if in_office == Some(key) {
            return Ok(());
        }
        if in_office.is_some() && is_known && !may_return {
            return Err(REPLACED);
        }
        if in_office.is_some() && !is_known && self.ledger.account(key).is_some() {
            return Err("the config names a member's key");
        }
        self.put_in_office(cx, key, Standing::Unused);
        Ok(())
    }

    fn put_in_office(&mut self, cx: &mut Context<'_>, key: PublicKey, standing: Standing) {
        self.settings.operator = key;
        self.note_operator(cx, key);
        self.write(cx, Change::InOffice(key)).expect("it moves no money");
        if standing != Standing::Unused {
            self.write(cx, Change::Standing(standing)).expect("it moves no money");
        }
    }

    /// A key that somebody holds is no slip.
    pub(crate) fn note_caller(&mut self, cx: &mut Context<'_>, caller: PublicKey) {
        let has_replaced = self.ledger.succession().len() > 1;
        if caller == self.settings.operator && has_replaced && self.ledger.standing() == Standing::Unused {
            self.write(cx, Change::Standing(Standing::Used)).expect("it moves no money");
        }
    }

    /// What lies in a former operator's account stays there, until the new one withdraws it.
    pub(crate) fn may_fund(&self, payer: PublicKey) -> bool {
        if payer == self.settings.operator || !self.ledger.operators().contains(&payer) {
            return true;
        }
        // Format version 2 took a member's key for an operator's if a config named it by mistake.
        let has_paid = |account: &Account| account.holds.iter().any(|hold| hold.payer == payer);
        !self.ledger.succession().contains(&payer) && self.ledger.account(payer).is_some_and(has_paid)
    }

    pub(crate) fn start_operator(&mut self, cx: &mut Context<'_>) {
        self.find_operator(cx);
        if !self.ledger.has_imported_keys() {
            self.to_import = self.ledger.accounts().map(|(key, account)| (*key, account.lines)).collect();
            self.import_keys(cx);
        }
    }

    /// The first answer to the caller's use of this key.
    pub(crate) fn done(
        &self,
        journal: &mut dyn Journal,
        caller: PublicKey,
        key: MovementKey,
    ) -> Option<Done> {
        if caller != self.settings.operator {
            return rows::find_movement(journal, caller, key);
        }
        self.ledger.operators().iter().find_map(|operator| rows::find_movement(journal, *operator, key))
    }

    /// Does a round's share. Members are served meanwhile, and a restart begins again.
    pub(crate) fn import_keys(&mut self, cx: &mut Context<'_>) {
        for _ in 0..IMPORTED_PER_ROUND {
            match self.to_import.pop() {
                Some((_, 0)) => {}
                Some((account, number)) => {
                    self.to_import.push((account, number - 1));
                    rows::find_line(cx.journal, account, number).inspect(|line| self.import(cx, line));
                }
                None => return self.write(cx, Change::KeysImported).expect("it moves no money"),
            }
        }
    }

    fn import(&mut self, cx: &mut Context<'_>, line: &Line) {
        let Posting { from, to, asset, amount } = line.posting;
        let (account, movement) = match (from, to) {
            (None, Some(account)) => (account, Movement::Deposit { account, asset, amount }),
            (Some(account), None) => (account, Movement::Withdraw { account, asset, amount }),
            _ => return,
        };
        match rows::find_movement(cx.journal, account, line.key) {
            // Only an operator can deposit to itself. That finds its transfers to customers too.
            Some(done) if from.is_none() && done.is_of(movement) => self.note_operator(cx, account),
            Some(_) if to.is_none() => {}
            _ if self.done(cx.journal, self.settings.operator, line.key).is_some() => {}
            _ => rows::keep_movement(cx, self.settings.operator, line.key, movement, amount),
        }
    }

    fn note_operator(&mut self, cx: &mut Context<'_>, key: PublicKey) {
        if !self.ledger.operators().contains(&key) {
            self.write(cx, Change::Operator(key)).expect("it moves no money");
        }
    }
}

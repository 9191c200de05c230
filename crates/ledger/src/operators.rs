//! The operator's idempotency keys belong to the role, so they outlive the key that holds it.
//!
//! A movement is stored under whichever key made it, and the ledger lists every key that was ever the operator's.
//! A ledger from before that list is read through once, to find the movements of keys that are not on it.

use tallow_journal::{Context, Journal};
use tallow_wire::PublicKey;

use crate::ledger::{Account, Change};
use crate::store::rows::{self, Done};
use crate::{Hub, Line, Movement, MovementKey, Posting};

const IMPORTED_PER_ROUND: usize = 4096;

impl Hub {
    pub fn with_standbys(mut self, has_standbys: bool) -> Self {
        self.has_standbys = has_standbys;
        self
    }

    /// The key in office, also at a standby. None while a start would take the config's: the ledger is new, not yet read,
    /// or of format version 2 or before.
    pub fn operator(&self) -> Option<PublicKey> {
        self.recorded_operator().or(self.operator_in_log.get())
    }

    fn recorded_operator(&self) -> Option<PublicKey> {
        // A standby's config may have missed a change of key.
        let may_be_stale = self.has_standbys && self.ledger.operators().contains(&self.settings.operator);
        self.ledger.succession().last().copied().or(self.ledger.newest_operator().filter(|_| may_be_stale))
    }

    /// Puts the key in office. The old one is refused from its next request.
    pub fn set_operator(
        &mut self,
        cx: &mut Context<'_>,
        key: PublicKey,
        is_reinstated: bool,
    ) -> Result<(), &'static str> {
        if key == self.settings.operator {
            return Ok(());
        }
        match self.ledger.operators().contains(&key) {
            true if !is_reinstated => {
                return Err("that key was replaced, and may have leaked: if it has not, add --reinstate");
            }
            false if self.ledger.account(key).is_some() => return Err("that is a member's key"),
            _ => self.put_in_office(cx, key),
        }
        self.ledger.oversight.set_admin(cx, Some(self.admin()));
        self.note_key_use(cx, "ledger operator");
        Ok(())
    }

    fn find_operator(&mut self, cx: &mut Context<'_>) {
        let named = self.settings.operator;
        self.settings.operator = self.recorded_operator().unwrap_or(named);
        // The data that was lost may have put it in office.
        let is_new = !self.ledger.operators().contains(&named) && self.ledger.account(named).is_none();
        if is_new && cx.journal.has_accepted_loss() {
            self.put_in_office(cx, named);
        } else if self.ledger.succession().is_empty() {
            self.put_in_office(cx, self.settings.operator);
        }
    }

    fn put_in_office(&mut self, cx: &mut Context<'_>, key: PublicKey) {
        self.settings.operator = key;
        self.note_operator(cx, key);
        self.write(cx, Change::InOffice(key)).expect("it moves no money");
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
        // Its operator repeats the orders themselves, since a repeated withdrawal must say that it is one.
        self.ledger.oversight.start(cx, |_| false);
        self.ledger.oversight.set_admin(cx, Some(self.admin()));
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

//! A cancel of any try of a file's row stops the row, and a try that follows a rejected one needs an approver.
//!
//! The command picks each try's key from what it has looked up, which may be out of date when the try arrives.

use tallow_journal::Context;
use tallow_money::Name;
use tallow_oversight::KeyState;

use super::Node;
use crate::payments::TryKey;
use crate::store::{Memo, Needs, entry_key};
use crate::types::order::{Order, Purpose};
use crate::types::request::{Refusal, Reply, Request};

/// A cancel looks no further than so many tries from the one that it names.
const FURTHEST: usize = 64;

enum Try {
    Unused,
    Rejected,
    /// It has failed or come back, so another may follow it.
    Void,
    Live,
}

impl Request {
    /// The command of release 7ee4699c does not say that its batch is a file's.
    fn row_order(&self) -> Option<&Order> {
        let Self::PayPrepared { order, .. } = self else { return None };
        matches!(order.purpose, Purpose::Row | Purpose::Batch).then(|| order.order())
    }

    fn retry(&self) -> Option<&Order> {
        self.row_order().filter(|order| TryKey::of(&order.key).number > 1)
    }

    pub(super) fn follows_rejection(&self, cx: &mut Context<'_>) -> bool {
        self.retry().is_some_and(|order| after_rejection(order.account, &order.key).find(cx).is_some())
    }

    pub(super) fn note_rejection(&self, cx: &mut Context<'_>) {
        // A row that has waited since release 7ee4699c does not say that it is one.
        if let Some(order) = self.order() {
            note_rejected_try(cx, order.account, &order.key);
        }
    }
}

pub(super) fn note_rejected_try(cx: &mut Context<'_>, account: Name, key: &str) {
    TryKey::of(key).keep_if_long(cx, account);
    if let Some(next) = TryKey::of(key).next() {
        after_rejection(account, &next).write(cx, &true);
    }
}

fn after_rejection(account: Name, key: &str) -> Memo<bool> {
    Memo::new(entry_key("after rejection", account, key))
}

impl Node {
    pub(super) fn check_not_stopped(&self, cx: &mut Context<'_>, request: &Request) -> Result<(), Refusal> {
        match request.retry() {
            Some(order)
                if TryKey::of(&order.key).is_stopped(cx, order.account)
                    && !self.is_used(cx, order.entry_key()) =>
            {
                let cause =
                    "the row has been cancelled, so no run pays it. To pay it after all, give it a new key";
                Err(Refusal::Invalid(cause.into()))
            }
            _ => Ok(()),
        }
    }

    /// The key of the try that a cancel of this one acts on: the last that may move money, or else the last that was made.
    pub(super) fn try_to_cancel(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        key: &str,
    ) -> Result<String, Refusal> {
        let mut void = match self.try_under(cx, account, key) {
            Try::Unused | Try::Live => return Ok(key.into()),
            Try::Void => Some(key.to_owned()),
            Try::Rejected => None,
        };
        let mut live = None;
        for later in later_keys(key) {
            match self.try_under(cx, account, &later) {
                Try::Rejected => {}
                Try::Void => void = Some(later),
                Try::Live => live = Some(later),
                Try::Unused => {
                    let made = live.or(void).or_else(|| self.last_not_rejected(cx, account, key).flatten());
                    let made = made.filter(|it| !matches!(self.try_under(cx, account, it), Try::Unused));
                    return Ok(made.unwrap_or_else(|| key.into()));
                }
            }
        }
        Err(Refusal::Invalid("many tries have followed this one: cancel the latest".into()))
    }

    /// For a try that has been taken back. A row that was never sent may be asked for anew, which is how it is corrected.
    pub(super) fn stop_row_if_sent(&mut self, cx: &mut Context<'_>, Order { account, key, .. }: &Order) {
        let Some(earlier) = self.last_not_rejected(cx, *account, key) else { return };
        TryKey::of(key).stop_row(cx, *account);
        if let Some(earlier) = earlier {
            self.payments.cancel_ended(cx, entry_key("sent", *account, &earlier));
        }
    }

    /// The try before this one, but for rejected ones. The inner `None` is one whose key is too long or too far to find.
    fn last_not_rejected(&self, cx: &mut Context<'_>, account: Name, key: &str) -> Option<Option<String>> {
        let earlier = TryKey::of(key).earlier(cx, account).enumerate();
        let mut keys = earlier.map(|(steps, key)| key.filter(|_| steps < FURTHEST));
        keys.find(|key| !key.as_ref().is_some_and(|key| self.is_rejected(cx, account, key)))
    }

    fn is_rejected(&self, cx: &mut Context<'_>, account: Name, key: &str) -> bool {
        let row = entry_key("sent", account, key);
        matches!(self.oversight.key_state(cx, &row), KeyState::Rejected(_))
            && (!self.is_used(cx, row) || self.payments.confirms_rejection(cx, row, None))
    }

    fn try_under(&mut self, cx: &mut Context<'_>, account: Name, key: &str) -> Try {
        match self.key_state(cx, entry_key("sent", account, key), None) {
            KeyState::Rejected(_) => Try::Rejected,
            KeyState::Waits(_) => Try::Live,
            KeyState::Free => match self.payments.find(cx, account, key) {
                Ok(Reply::Payment(it)) if it.standing().is_void() && !it.is_paid_otherwise() => Try::Void,
                Ok(_) => Try::Live,
                Err(_) => Try::Unused,
            },
        }
    }

    /// The tries around the one that a cancel names.
    pub(super) fn list_tries(&self, cx: &mut Context<'_>, needs: &mut Needs, account: Name, key: &str) {
        for later in later_keys(key) {
            let row = entry_key("sent", account, &later);
            needs.payment(cx, row);
            let is_free = matches!(self.oversight.key_state(cx, &row), KeyState::Free);
            if needs.furthest.is_some() || is_free && !self.is_used(cx, row) {
                break;
            }
        }
        for earlier in TryKey::of(key).earlier(cx, account).take(FURTHEST).map_while(|key| key) {
            needs.payment(cx, entry_key("sent", account, &earlier));
            if needs.furthest.is_some() || !self.is_rejected(cx, account, &earlier) {
                break;
            }
        }
    }
}

fn later_keys(key: &str) -> impl Iterator<Item = String> {
    std::iter::successors(TryKey::of(key).next(), |key| TryKey::of(key).next()).take(FURTHEST)
}

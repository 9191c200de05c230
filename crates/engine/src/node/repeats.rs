//! What a request that is made again has in common with its first use, whatever has changed since.

use tallow_journal::Context;
use tallow_money::{Method, Name};

use super::Node;
use crate::accounts::Free;
use crate::business::{self, Id, Invoice};
use crate::payments::PreparedOrder;
use crate::store::{Memo, entry_key};
use crate::types::history::Activity;
use crate::types::order::Order;
use crate::types::request::{Refusal, Request, check_key};

impl Node {
    /// For a request whose caller named no method. If its key was used in an earlier home method, it gets that one.
    pub(super) fn recall_method(&mut self, cx: &mut Context<'_>, request: &mut Request) {
        let of_row = |cx: &mut Context<'_>, kind, account, key: &str| -> Option<Method> {
            Some(Activity::find(cx, &entry_key(kind, account, key))?.balance()?.1)
        };
        let (account, first, method) = match request {
            Request::Pay { order, .. }
            | Request::PayOutside { order, .. }
            | Request::PayUrl { order, .. } => {
                (order.account, self.payments.method_of(cx, order), &mut order.from)
            }
            Request::Credit { account, key, method, .. }
            | Request::CreditLost { account, key, method, .. } => {
                (*account, of_row(cx, "credit", *account, key), method)
            }
            Request::Payout { account, key, method, .. } => {
                (*account, of_row(cx, "payout", *account, key), method)
            }
            Request::Business(business::Request::OpenInvoice { account, key, method, .. }) => {
                let id = self.payments.seals.invoice_id(*account, key);
                (*account, Invoice::find(cx, *account, id).map(|first| first.address.method), method)
            }
            _ => return,
        };
        Self::restore_method(cx, account, first, method);
    }

    pub(super) fn recall_prepared(&mut self, cx: &mut Context<'_>, order: &mut PreparedOrder) {
        let first = order.is_defaulted.then(|| self.payments.method_under(cx, order.key)).flatten();
        Self::restore_method(cx, order.order().account, first, order.method_mut());
    }

    /// Whether it is the request that waits under its key. Only their callers' words are compared.
    pub(super) fn repeats(cx: &mut Context<'_>, request: Request, mut first: Request) -> bool {
        let request = match request {
            Request::PayPrepared { order, wait } if order.is_defaulted => {
                Request::Pay { order: order.order().clone(), wait }.defaulted()
            }
            request => request,
        };
        if let Request::Defaulted(mut request) = request {
            if let Some((account, method)) = method_in(&mut request) {
                Self::restore_method(cx, account, method_in(&mut first).map(|(_, it)| *it), method);
            }
            return Self::repeats(cx, *request, first);
        }
        match request.order().zip(first.order()) {
            Some((order, first)) => order.check_repeats(first).is_ok(),
            None => request.to_stored() == first.to_stored(),
        }
    }

    fn restore_method(cx: &mut Context<'_>, account: Name, first: Option<Method>, method: &mut Method) {
        *method =
            first.filter(|first| first != method && Self::was_home(cx, account, *first)).unwrap_or(*method);
    }

    /// The first that was offered for the account's file with this key.
    pub(super) fn fingerprint(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        key: &str,
        offered: Option<Id>,
    ) -> Result<Option<Id>, Refusal> {
        check_key(key)?;
        let memo = fingerprint_of(account, key);
        let first = memo.find(cx);
        if let (None, Some(id)) = (first, &offered) {
            self.accounts.free_rows.admit(cx.now.time, account, Free::Payment)?;
            self.accounts.free_rows.add(cx.now.time, account, Free::Payment);
            memo.write(cx, id);
        }
        Ok(first.or(offered))
    }

    /// The start of a row's key that names its file. Both parts may have slashes, but a run first offers a fingerprint.
    pub(super) fn file_of<'a>(
        cx: &mut Context<'_>,
        Order { account, key, .. }: &'a Order,
    ) -> Option<&'a str> {
        let first = key.find('/')?;
        let mut later = key.rmatch_indices('/').map(|(end, _)| end).take_while(|end| *end > first);
        let known = later.find(|end| fingerprint_of(*account, &key[..=*end]).find(cx).is_some());
        Some(&key[..known.unwrap_or(first)])
    }

    /// The number of the file's latest edition. It only rises, so an overtaken run stays so even if its rows come back.
    pub(super) fn edition(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        file: &str,
        rows: Option<Id>,
    ) -> Result<u64, Refusal> {
        check_key(file)?;
        let memo = Memo::<(u64, Id)>::new(entry_key("file's edition", account, file));
        let (number, latest) = memo.find(cx).unzip();
        let number = number.unwrap_or(0);
        let Some(rows) = rows.filter(|rows| Some(*rows) != latest) else { return Ok(number) };
        self.accounts.free_rows.admit(cx.now.time, account, Free::Payment)?;
        self.accounts.free_rows.add(cx.now.time, account, Free::Payment);
        memo.write(cx, &(number + 1, rows));
        Ok(number + 1)
    }
}

fn fingerprint_of(account: Name, file: &str) -> Memo<Id> {
    Memo::new(entry_key("file", account, file))
}

/// With its account.
fn method_in(request: &mut Request) -> Option<(Name, &mut Method)> {
    match request {
        Request::Pay { order, .. } | Request::PayOutside { order, .. } | Request::PayUrl { order, .. } => {
            Some((order.account, &mut order.from))
        }
        Request::PayPrepared { order, .. } => Some((order.order().account, order.method_mut())),
        Request::Credit { account, method, .. }
        | Request::CreditLost { account, method, .. }
        | Request::Payout { account, method, .. } => Some((*account, method)),
        _ => None,
    }
}

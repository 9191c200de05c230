//! What every request passes first, whoever makes it: its provisos, and the one lookup of its key.
//!
//! A key is free, waits for approval, was rejected, or has been used. Only a free one is judged on today's state.

use tallow_journal::{Context, EntryKey};
use tallow_money::Name;
use tallow_oversight::{Caller, KeyState, Role};
use tallow_wire::TokenHash;

use super::Node;
use crate::business::{Remit, Request as Business};
use crate::payments::TryKey;
use crate::settings::Change;
use crate::store::entry_key;
use crate::types::failure::Failure;
use crate::types::history::{Payment, PaymentState, Payout, own_account};
use crate::types::request::{Doubt, Order, Proviso, Refusal, Reply, Request, Ticket, WaitingPayment};

/// The most waiting requests, of any account, that are read for one page.
const READ_AT_ONCE: usize = 1024;

impl Request {
    /// The idempotency key that it would use, and the row that it would have.
    pub(super) fn key(&self) -> Option<(&str, EntryKey)> {
        let (kind, account, key) = match self {
            Self::Defaulted(request) => return request.key(),
            Self::PayPrepared { order, .. } => return Some((&order.order().key, order.entry_key())),
            Self::Business(Business::WithdrawCapital { key, .. }) => {
                return Some((key, entry_key("payout", own_account(), &Payout::capital_key(key))));
            }
            Self::Credit { account, key, .. } | Self::CreditLost { account, key, .. } => {
                ("credit", *account, key)
            }
            Self::Payout { account, key, .. } => ("payout", *account, key),
            Self::SettleLost { account, key, .. } => ("lost", *account, key),
            Self::WriteOff { key: Some(key), .. } => ("write-off", own_account(), key),
            Self::Claim { key, .. } => ("claim", own_account(), key),
            Self::Business(Business::Hedge(hedge)) => ("hedge", own_account(), &hedge.key),
            _ => return self.order().map(|order| (&*order.key, order.entry_key())),
        };
        Some((key, entry_key(kind, account, key)))
    }

    /// For one that can wait for approval. The others change settings.
    pub(super) fn moves_money(&self) -> bool {
        self.key().is_some()
            || matches!(
                self,
                Self::Abandon { .. }
                    | Self::SettlePacket { .. }
                    | Self::WriteOff { .. }
                    | Self::Remit(_, Remit::Return { .. })
                    | Self::Business(
                        Business::Refund { .. }
                            | Business::Release { .. }
                            | Business::Return { .. }
                            | Business::Reverse { .. }
                            | Business::Accept { .. }
                    )
            )
    }

    /// For one that has a key. A repeat takes the same role as its first.
    fn role(&self) -> Role {
        match self {
            Self::Defaulted(request) => request.role(),
            Self::Credit { .. } | Self::CreditLost { .. } | Self::SettleLost { .. } => Role::Accounts,
            Self::WriteOff { .. } | Self::Claim { .. } | Self::Business(_) => Role::Treasury,
            _ => Role::Payments,
        }
    }

    /// The row of the payment that it asks about, or acts on.
    fn subject(&self) -> Option<EntryKey> {
        match self {
            Self::Payment { account, key }
            | Self::Abandon { account, key, .. }
            | Self::Remit(account, Remit::Refresh(key))
            | Self::Business(Business::Cancel { account, key, .. } | Business::Accept { account, key, .. }) => {
                Some(entry_key("sent", *account, key))
            }
            _ => None,
        }
    }

    /// Its stored form, but for the token that it gives an account.
    fn without_token(mut self) -> Option<Vec<u8>> {
        match &mut self {
            Self::Business(Business::SetAccount { terms, .. }) => terms.token_sha256 = TokenHash([0; 32]),
            Self::Business(Business::ReplaceToken { token, .. }) => *token = TokenHash([0; 32]),
            _ => return None,
        }
        self.to_stored()
    }
}

impl Node {
    /// `None` if the part that took the request will answer it.
    pub(super) fn take_in(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        caller: Option<Caller>,
        mut request: Request,
    ) -> Result<Option<Reply>, Refusal> {
        match request {
            Request::By(by, request) if caller.is_none() => {
                return self.take_in(cx, ticket, Some(by), *request);
            }
            Request::Provided(proviso, request) => {
                self.check_proviso(cx, caller, proviso, &request)?;
                return self.take_in(cx, ticket, caller, *request);
            }
            Request::SetRelay { node, may_relay } => {
                request = Request::Change(Change::Relays(self.settings.relays.with(node, may_relay)));
            }
            Request::PayPrepared { ref order, .. } => {
                if let Some(token) = order.token {
                    self.check_owner(cx, (order.order().account, token), &request)?;
                }
                if let Err(late) = self.payments.check_purpose(cx, order.purpose)
                    && !self.payments.takes_over_key(cx, order.order())
                {
                    return Err(late);
                }
            }
            Request::Business(Business::Cancel { account, ref mut key, .. }) => {
                *key = self.try_to_cancel(cx, account, key)?;
            }
            _ => {}
        }
        let row = request.key().map(|(_, row)| row);
        if let (Some(caller), Some(row)) = (caller, row)
            && let Err(refusal) = self.oversight.check(caller, request.role().into())
        {
            return Err(if self.is_used(cx, row) {
                Refusal::ForbiddenRepeat(refusal.to_string())
            } else {
                refusal.into()
            });
        }
        self.check_not_stopped(cx, &request)?;
        let row = row.or_else(|| request.subject());
        match (row.map_or(KeyState::Free, |row| self.key_state(cx, row, request.order())), caller) {
            (KeyState::Free, None) => self.serve(cx, ticket, request),
            (KeyState::Free, Some(caller)) => self.serve_for(cx, ticket, caller, request),
            (KeyState::Rejected(id), _) => Err(Refusal::Rejected(id)),
            (KeyState::Waits(first), _) => {
                let id = first.id;
                self.answer_for_waiting(cx, ticket, caller, request, id)
            }
        }
    }

    /// Whether it stops a payment that waits for approval, or repeats that.
    pub(super) fn takes_request_back(&mut self, cx: &mut Context<'_>, request: &Request) -> bool {
        match request {
            Request::By(_, request) | Request::Provided(_, request) => self.takes_request_back(cx, request),
            Request::Business(Business::Cancel { account, key, .. }) => {
                let latest = self.try_to_cancel(cx, *account, key);
                latest.iter().chain([key]).any(|key| self.has_waited(cx, entry_key("sent", *account, key)))
            }
            Request::Abandon { .. } => request.subject().is_some_and(|row| self.has_waited(cx, row)),
            _ => false,
        }
    }

    fn has_waited(&mut self, cx: &mut Context<'_>, row: EntryKey) -> bool {
        !matches!(self.key_state(cx, row, None), KeyState::Free)
    }

    /// A key that has been used counts as free here, since the part that used it answers for it.
    pub(super) fn key_state(
        &mut self,
        cx: &mut Context<'_>,
        row: EntryKey,
        order: Option<&Order>,
    ) -> KeyState<'_> {
        self.oversight.expire(cx);
        let state = self.oversight.key_state(cx, &row);
        // A refund takes its keys unasked, and version 4 let an account's owner take one that waited.
        if matches!(state, KeyState::Free)
            || self.is_used(cx, row) && !self.payments.confirms_rejection(cx, row, order)
        {
            return KeyState::Free;
        }
        state
    }

    pub(super) fn is_used(&self, cx: &mut Context<'_>, row: EntryKey) -> bool {
        // The row need not be an activity, and a pending payment has none.
        cx.journal.find(&row).is_some() || self.payments.method_under(cx, row).is_some()
    }

    fn answer_for_waiting(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        caller: Option<Caller>,
        request: Request,
        id: Name,
    ) -> Result<Option<Reply>, Refusal> {
        if let Some((key, row)) = request.key() {
            let first = self
                .oversight
                .requests_with_key(row)
                .find(|it| Self::repeats(cx, request.clone(), Request::from_stored(it.request)));
            let id = first.ok_or_else(|| Refusal::KeyReused(key.into()))?.id;
            let waits = self.oversight.note_repeat(cx, id);
            return if waits { Err(Refusal::Waits(id)) } else { self.take_in(cx, ticket, caller, request) };
        }
        let kept = self.oversight.request(id).expect("it waits");
        let (at, first) = (kept.at, Request::from_stored(kept.request));
        let order = first.order().expect("only a payment waits under a payment's key").clone();
        match request {
            Request::Payment { .. } | Request::Remit(..) => Err(Refusal::PaymentWaits(id, order.into())),
            Request::Business(Business::Cancel { .. }) | Request::Abandon { doubt: Doubt::Reserve, .. } => {
                if let Some(caller) = caller {
                    let who = self.need(cx, &request)?.who;
                    self.oversight.check(caller, who)?;
                }
                self.oversight.reject(cx, id, caller.and_then(Caller::name));
                first.note_rejection(cx);
                let wait = if let Request::Business(Business::Cancel { wait, .. }) = request {
                    self.stop_row_if_sent(cx, &order);
                    wait
                } else {
                    Default::default()
                };
                if self.ask_if_lost(cx, &order, at, false) {
                    let cancel =
                        Business::Cancel { account: order.account, key: order.key, keeps_cover: false, wait };
                    return self.serve(cx, ticket, cancel.into());
                }
                let cancelled = TryKey::of(&order.key).is_stopped(cx, order.account);
                Ok(Some(Reply::Payment(Box::new(Payment {
                    state: PaymentState::Failed,
                    cancelled,
                    failure: Some(if cancelled { Failure::cancelled() } else { Failure::taken_back() }),
                    ended_at: Some(cx.now.wall.max(at)),
                    ..WaitingPayment { approval: id, at, order }.into()
                }))))
            }
            _ => Err(Refusal::Invalid(format!(
                "the payment has not begun: it waits as approval {id}, and can be cancelled"
            ))),
        }
    }

    fn check_proviso(
        &mut self,
        cx: &mut Context<'_>,
        caller: Option<Caller>,
        proviso: Proviso,
        request: &Request,
    ) -> Result<(), Refusal> {
        match proviso {
            Proviso::Token(account, token) => self.check_owner(cx, (account, token), request),
            Proviso::Edition(account, edition) => {
                let may_pass = self.edition(cx, account, &edition.file, None)? == edition.number
                    || request
                        .key()
                        .is_some_and(|(_, row)| self.is_used(cx, row) || self.has_waited(cx, row));
                let cause =
                    "a file with other rows has been run under this key meanwhile, so this row was not sent";
                may_pass.then_some(()).ok_or_else(|| Refusal::Invalid(cause.into()))
            }
            Proviso::Seen(seen) => self.check_seen(cx, &seen, request),
            Proviso::Taker { key, overrides } => self.check_taker(cx, caller, (key, overrides), request),
            Proviso::DrawnToken => {
                self.oversight.expire(cx);
                let asked = request.clone().without_token();
                let mut own = self
                    .oversight
                    .requests(None)
                    .filter(|it| Some(it.caller) == caller && it.meaning.row.is_none());
                let first = own
                    .find(|it| asked.is_some() && Request::from_stored(it.request).without_token() == asked);
                first.map_or(Ok(()), |first| Err(Refusal::TokenWaits(first.id)))
            }
        }
    }

    /// Whether an account's own token may ask this.
    fn check_owner(
        &self,
        cx: &mut Context<'_>,
        (account, token): (Name, TokenHash),
        request: &Request,
    ) -> Result<(), Refusal> {
        let is_owner = self.settings.accounts.get(&account).is_some_and(|it| it.token_sha256 == token);
        is_owner.then_some(()).ok_or(Refusal::Unauthorized)?;
        if request
            .inner()
            .order()
            .is_some_and(|it| it.has_key_of_refund() && !self.is_used(cx, it.entry_key()))
        {
            return Err(Refusal::Invalid("keys of the form refund:ID:NUMBER are kept for refunds".into()));
        }
        if let Request::Remit(account, request) = request.inner()
            && Self::overrides_review(cx, *account, request)
        {
            return Err(super::remittances::under_review());
        }
        Ok(())
    }

    pub(super) fn waiting_payments(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        after: Option<Name>,
        limit: usize,
    ) -> Reply {
        self.oversight.expire(cx);
        let (mut rest, mut page, mut last) = (self.oversight.requests(after), Vec::new(), None);
        for kept in rest.by_ref().take(READ_AT_ONCE) {
            let order =
                Request::from_stored(kept.request).order().filter(|it| it.account == account).cloned();
            page.extend(order.map(|order| WaitingPayment { approval: kept.id, at: kept.at, order }));
            last = Some(kept.id);
            if page.len() >= limit {
                break;
            }
        }
        Reply::WaitingPayments((page, rest.next().and(last)))
    }
}

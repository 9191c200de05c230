//! Every request that comes with the operator's key or a named token passes through here, and is judged by what it needs.

use std::collections::BTreeSet;

use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};
use tallow_oversight::Role::{Accounts, Payments, Treasury};
use tallow_oversight::{
    self as oversight, Caller, Keeper, KeyState, Meaning, Need, Notice, Purse, Roles, Served, Who,
};
use tallow_wire::{Conn, TokenHash};

use crate::office::{self, Withdrawal, WithdrawalState};
use crate::store::{office as stored, records};
use crate::{CustomerDeposit, Frame, Hub, Movement, MovementKey, Order, Refusal, Reply, Request, ToHub};

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct InJournal;

impl Keeper for InJournal {
    fn append(cx: &mut Context<'_>, record: &[u8]) {
        records::append_oversight(cx, record);
    }

    fn archive(cx: &mut Context<'_>, key: EntryKey, notice: Notice) {
        stored::notice(key).keep(cx, &notice);
    }

    fn find(cx: &mut Context<'_>, key: &EntryKey) -> Option<Notice> {
        stored::notice(*key).find(cx)
    }

    fn read(value: &[u8]) -> Option<Notice> {
        stored::read_notice(value)
    }

    fn keep_rejection(cx: &mut Context<'_>, key: EntryKey, id: Name) {
        stored::rejection(key).keep(cx, &id);
    }

    fn find_rejection(cx: &mut Context<'_>, key: EntryKey) -> Option<Name> {
        stored::rejection(key).find(cx)
    }
}

impl Hub {
    /// For an order that is signed with the hub's key, as is the next.
    pub fn reset_policy(&mut self, cx: &mut Context<'_>) {
        self.ledger.oversight.reset_policy(cx);
    }

    pub fn note_key_use(&mut self, cx: &mut Context<'_>, order: &str) {
        self.ledger.oversight.note_key_use(cx, order);
    }

    /// The operator's key is to a hub what the admin token is to a node.
    pub(crate) fn admin(&self) -> TokenHash {
        TokenHash(self.settings.operator.0)
    }

    pub(crate) fn serve_staff(
        &mut self,
        cx: &mut Context<'_>,
        conn: Option<Conn>,
        staff: Caller,
        request: Request,
    ) -> Reply {
        self.note_if_lasting(&request);
        match request {
            Request::Oversight(request) => self.oversee(cx, staff, request).unwrap_or_else(Reply::Declined),
            Request::Office(office::Request::Rename { key, name, was }) => {
                if ![was, Some(name)].contains(&self.name_of(key)) {
                    return Reply::Declined(oversight::Refusal::Changed);
                }
                self.serve_staff(cx, conn, staff, Request::Office(office::Request::SetName(key, Some(name))))
            }
            // Each order stands, waits or is refused alone.
            Request::Batch { sequence, orders } => {
                if staff.name().is_none() {
                    self.batch(cx, self.settings.operator, sequence, &[]);
                }
                let judge = |order| match self.judge(
                    cx,
                    None,
                    staff,
                    Request::Batch { sequence: 0, orders: vec![order] },
                )? {
                    Reply::Batch(outcomes) => outcomes[0],
                    other => unreachable!("a batch was answered with {other:?}"),
                };
                Reply::Batch(orders.into_iter().map(judge).collect())
            }
            // An earlier release knows these, and no reply but a refusal.
            Request::DepositFor(_) | Request::HandOver { .. } => {
                self.judge(cx, conn, staff, request).unwrap_or_else(|refusal| Reply::Refused(refusal.into()))
            }
            request => self.judge(cx, conn, staff, request).unwrap_or_else(Reply::Declined),
        }
    }

    fn judge(
        &mut self,
        cx: &mut Context<'_>,
        conn: Option<Conn>,
        staff: Caller,
        request: Request,
    ) -> Result<Reply, oversight::Refusal> {
        let (need, stored) =
            (self.need(cx, &request), || Some(ToHub { id: 0, request: request.clone() }.to_bytes()));
        let pass = self.ledger.oversight.judge(cx, staff, need, stored)?;
        let reply = self.serve(cx, conn, self.settings.operator, request);
        if !reply.is_refusal() {
            self.ledger.oversight.spend(cx, pass);
        }
        Ok(reply)
    }

    fn oversee(
        &mut self,
        cx: &mut Context<'_>,
        staff: Caller,
        request: oversight::Request,
    ) -> Result<Reply, oversight::Refusal> {
        if matches!(request, oversight::Request::SetToken { token, .. } if token.roles.has(oversight::Role::Personal))
        {
            return Err(oversight::Refusal::Invalid(
                "a hub keeps no personal details, so it has no role personal".into(),
            ));
        }
        let (id, stored) = match self.ledger.oversight.serve(cx, staff, request)? {
            Served::Reply(reply) => return Ok(Reply::Oversight(reply)),
            Served::Approving(id, stored) => (id, stored),
        };
        let request = ToHub::from_bytes(&stored).expect("the journal holds what we wrote").request;
        let need = self.need(cx, &request);
        self.ledger.oversight.check_meaning(cx, id, &need)?;
        self.note_if_lasting(&request);
        // If it is refused now, it goes on waiting.
        Ok(match self.serve(cx, None, self.settings.operator, request) {
            Reply::Batch(outcomes) if let [Err(refusal)] = outcomes[..] => Reply::Refused(refusal),
            refusal if refusal.is_refusal() => refusal,
            _ => Reply::Oversight(self.ledger.oversight.approve(cx, id, staff)),
        })
    }

    /// It has no default, so a new request does not compile until it is classed.
    fn need(&self, cx: &mut Context<'_>, request: &Request) -> Need {
        match *request {
            Request::Ping
            | Request::Status
            | Request::Balances { .. }
            | Request::Holds { .. }
            | Request::Statement { .. }
            | Request::Summary { .. }
            | Request::ActFor { .. }
            | Request::SignIn { .. } => Need::NOTHING,
            // These are a node's.
            Request::Subscribe { .. }
            | Request::Standing { .. }
            | Request::Report(_)
            | Request::Arrears { .. } => Need::one(Who::Admin),
            Request::HandOver { .. } => Need::one(Treasury),
            Request::DepositFor(CustomerDeposit { transfer_key, node, customer, asset, amount, .. }) => {
                let summary = format!(
                    "Deposit {amount} {asset} for the customer {customer} of {}",
                    self.describe(node)
                );
                self.moving(cx, transfer_key, Purse::Credits, (asset, amount), summary)
            }
            Request::Batch { ref orders, .. } if let [order] = orders[..] => self.order_need(cx, order),
            Request::Office(ref request) => self.office_need(cx, request),
            // These are taken apart before they get here.
            Request::Batch { .. } | Request::Oversight(_) => Need::one(Who::Nobody),
        }
    }

    fn office_need(&self, cx: &mut Context<'_>, request: &office::Request) -> Need {
        use office::Request;
        match *request {
            Request::References { .. }
            | Request::DayStatement { .. }
            | Request::Members { .. }
            | Request::Member(_)
            | Request::Withdrawals { .. }
            | Request::Withdrawal { .. }
            | Request::Days { .. } => Need::NOTHING,
            Request::NoteReference(_) => Need::one(Who::AnyOf(Roles::of(&[Accounts, Payments]))),
            // It is taken apart before it gets here.
            Request::Rename { .. } => Need::one(Who::Nobody),
            Request::Confirm { .. } => Need::one(Payments),
            Request::Close(_) => Need::one(Treasury),
            // The old name could then go to another, and take the deposits that are meant for this one.
            Request::SetName(key, name) => {
                let summary = format!(
                    "Rename {} to {}",
                    self.describe(key),
                    name.as_ref().map_or("nothing", Name::as_str)
                );
                Need::two(Accounts, summary).unless(self.name_of(key).is_none_or(|old| Some(old) == name))
            }
            Request::Fail { number, ref reason, .. } => match self.withdrawal(cx, number) {
                Ok(Withdrawal { state: WithdrawalState::Failed, .. }) | Err(_) => Need::one(Payments),
                Ok(Withdrawal { member, asset, amount, note, ended_at, .. }) => {
                    let summary = format!(
                        "Give {amount} {asset} of withdrawal {number} back to {}",
                        self.describe(member)
                    );
                    let confirmed = ended_at.map(|_| format!("it was confirmed as {note:?}"));
                    let meaning =
                        Meaning::with(summary, [format!("reason: {reason:?}")].into_iter().chain(confirmed));
                    Need::counted(Payments, Purse::Credits, (asset, amount), meaning)
                }
            },
        }
    }

    /// The withdrawals whose failure waits for approval.
    pub(crate) fn waiting_to_fail(&self) -> BTreeSet<u64> {
        let waiting = self.ledger.oversight.requests(None);
        let numbers = waiting.filter_map(|kept| match ToHub::from_bytes(kept.request).ok()?.request {
            Request::Office(office::Request::Fail { number, .. }) => Some(number),
            _ => None,
        });
        numbers.collect()
    }

    fn order_need(&self, cx: &mut Context<'_>, order: Order) -> Need {
        let (key, movement) = match order {
            Order::Move { key, movement }
            | Order::MoveAfter { key, movement, .. }
            | Order::MoveAgain { key, movement } => (key, movement),
            Order::Capture { .. } => return Need::one(Payments),
            Order::Fund { .. } | Order::Release { .. } => {
                return Need::no_policy(Payments, "the operator's account pays through no hold");
            }
        };
        let (purse, amount, verb, party) = match movement {
            Movement::Deposit { account, amount, .. } => {
                (Purse::Credits, amount, ("Deposit", "for"), account)
            }
            Movement::Withdraw { account, amount, .. } => {
                (Purse::Moves, amount, ("Withdraw", "from"), account)
            }
            Movement::Sweep { account, most, .. } => {
                (Purse::Moves, most, ("Withdraw up to", "from"), account)
            }
            Movement::Transfer { to, amount, .. }
            | Movement::TracedTransfer { to, amount, .. }
            | Movement::Refund { to, amount, .. } => {
                (Purse::Moves, amount, ("Transfer", "from the operator to"), to)
            }
        };
        let customer = match movement {
            Movement::Transfer { memo: Some(memo), .. } | Movement::TracedTransfer { memo, .. } => {
                format!(", for its customer {memo}")
            }
            _ => String::new(),
        };
        let (asset, party) = (movement.asset(), self.describe(party));
        self.moving(
            cx,
            key,
            purse,
            (asset, amount),
            format!("{} {amount} {asset} {} {party}{customer}", verb.0, verb.1),
        )
    }

    fn moving(
        &self,
        cx: &mut Context<'_>,
        key: MovementKey,
        purse: Purse,
        sum: (Name, Total),
        summary: String,
    ) -> Need {
        let role = if purse == Purse::Credits { Accounts } else { Payments };
        // A rejection outlives the policy.
        let oversight = &self.ledger.oversight;
        if (oversight.policy().is_none() && matches!(oversight.key_state(cx, &key), KeyState::Free))
            || self.done(cx.journal, self.settings.operator, key).is_some()
        {
            return Need::one(role);
        }
        let reference = stored::reference(key).find(cx).map(|text| format!("reference: {text:?}"));
        let need = Need::counted(role, purse, sum, Meaning::with(summary, reference).keyed("", key, &[]));
        self.old_rejections.guard(need)
    }

    /// See [`oversight::OldRejections`].
    pub(crate) fn close_rejected_keys(&mut self, cx: &mut Context<'_>) {
        // Lost books may have booked such a key after all, and it must be free for its repeat.
        if cx.journal.has_accepted_loss() {
            return;
        }
        // A hub keeps every row on its disk.
        for rejected in self.old_rejections.read_on(cx, &self.ledger.oversight, |_, _| true) {
            let Some(reference) = rejected.quoted("reference") else { continue };
            let [own, onward] = office::keys_of_reference(&reference);
            let is_onward =
                rejected.summary.starts_with("Transfer ") || rejected.summary.contains(" for the customer ");
            let key = if is_onward { onward } else { own };
            // A long reference was cut, and so gives another key.
            if stored::reference(key).find(cx).is_some()
                && self.done(cx.journal, self.settings.operator, key).is_none()
            {
                self.ledger.oversight.close_key(cx, &key, &rejected);
            }
        }
    }
}

impl Reply {
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(self, Self::Refused(_) | Self::Declined(_))
            || matches!(self, Self::Batch(outcomes) if outcomes.iter().all(Result::is_err))
    }
}

/// Begins the reason of a refusal that waits for the approval whose id follows.
const WAITS: &str = "approval-";
const REJECTED: &str = "rejected-";
const FORBIDDEN: &str = "forbidden_by_role_or_policy";

/// For requests that are older than approvals.
impl From<oversight::Refusal> for Refusal {
    fn from(refusal: oversight::Refusal) -> Self {
        let reason = match refusal {
            oversight::Refusal::KeyReused(_) => return Self::KeyReused,
            oversight::Refusal::Waits(id) => format!("{WAITS}{id}"),
            oversight::Refusal::Rejected(id) => format!("{REJECTED}{id}"),
            _ => FORBIDDEN.into(),
        };
        Self::Other { reason: reason.parse().expect("it is a name"), temporary: false }
    }
}

impl Refusal {
    /// What it was made from, as far as that can be told.
    pub fn of_oversight(&self) -> Option<oversight::Refusal> {
        let Self::Other { reason, .. } = self else { return None };
        let forbidden = || {
            oversight::Refusal::Forbidden(
                "the token lacks the role for that, or has too much waiting for approval".into(),
            )
        };
        let id = |prefix| reason.as_str().strip_prefix(prefix)?.parse().ok();
        (id(WAITS).map(oversight::Refusal::Waits))
            .or(id(REJECTED).map(oversight::Refusal::Rejected))
            .or((reason.as_str() == FORBIDDEN).then(forbidden))
    }
}

//! What each request needs when an operator's token makes it. No match here has a default, so a new request does not
//! compile until it is classed. One that may have to wait also needs a line in `store/layouts/requests.rs`.
//!
//! Whatever moves money is counted against an allowance. Whatever raises a limit, undoes a stop, or gives someone else
//! the means to do either takes two. Whatever only lowers or stops takes one.

use tallow_journal::Context;
use tallow_money::{Method, Name, Total};
use tallow_oversight::Role::{self, Accounts, Payments, Treasury};
use tallow_oversight::{KeyState, Meaning, Need, Purse, Roles, Row, Who};
use tallow_wire::{PublicKey, WallTime};

use super::changes::{SETTERS, differences};
use crate::business::{self, BudgetTerms, FeeSchedule, Id, LostPayouts, Remit, Review, ReviewState, WayBack};
use crate::node::Node;
use crate::node::screening::check_minimum;
use crate::prices::{Adjustment, NewHedge};
use crate::settings::{Account, Change};
use crate::store::{PayoutDoubt, Unpaid, entry_key};
use crate::types::address::Address;
use crate::types::history::{Activity, Payout, Receipt, own_account};
use crate::types::payee::Payee;
use crate::types::request::{Doubt, Minimum, Order, Refusal, Reply, Request, check_key};
use crate::types::seen::Stop;

impl Node {
    /// A request that is plainly wrong is refused here, so that nobody is asked to approve it.
    pub(in crate::node) fn need(&mut self, cx: &mut Context<'_>, request: &Request) -> Result<Need, Refusal> {
        let need = self.class(cx, request)?;
        Ok(match request.key() {
            Some((key, row)) => self.old_rejections.guard(need.keyed(key, row)),
            None => need,
        })
    }

    fn class(&mut self, cx: &mut Context<'_>, request: &Request) -> Result<Need, Refusal> {
        Ok(match request {
            Request::Quote { .. }
            | Request::WaitingPayments { .. }
            | Request::Edition { rows: None, .. }
            | Request::Payment { .. }
            | Request::Phases { .. }
            | Request::Pending { .. }
            | Request::UnpaidPackets { .. }
            | Request::Status
            | Request::Probe
            | Request::Peers
            | Request::Nodes { .. }
            | Request::Prices
            | Request::FetchPrices
            | Request::Account(_)
            | Request::Accounts { .. }
            | Request::Settings
            | Request::Bookmarks(_)
            | Request::Routes => Need::NOTHING,
            // The first six are taken apart before they get here.
            Request::Defaulted(_)
            | Request::SetRelay { .. }
            | Request::Provided(..)
            | Request::ApproveResolved(..)
            | Request::Oversight(_)
            | Request::Apply(_)
            | Request::By(..)
            | Request::ResetTokens(_)
            | Request::ResetPolicy
            | Request::NoteKeyUse(_)
            | Request::CheckDecided { .. }
            | Request::Undecided { .. }
            | Request::Decide { .. }
            | Request::AllRepeated
            | Request::SeekHubs(_)
            | Request::Mark(_)
            | Request::LearnRoute(..) => Need::one(Who::Nobody),

            Request::Pay { order, .. } => self.paying(cx, order, None, None)?,
            Request::PayPrepared { order, .. } => {
                let need = self.paying(cx, order.order(), order.file, None)?;
                if need.meaning().is_some() && request.follows_rejection(cx) {
                    need.beyond_allowance()
                } else {
                    need
                }
            }
            Request::PayOutside { order, details, .. } => {
                self.paying(cx, order, None, Some(format!("ILP address: {}", details.destination)))?
            }
            Request::PayUrl { order, pays_due, .. } => self.paying(
                cx,
                order,
                None,
                pays_due.then(|| "a bill gets exactly what it lacks when this is approved".into()),
            )?,
            // It may show the name on record.
            Request::CheckWaiting(_) => {
                Need::one(Who::AnyOf(Roles::of(&[Role::Approver, Payments, Role::Personal])))
            }
            Request::Edition { rows: Some(_), .. } => Need::one(Payments),
            Request::Payout { account, key, method, amount, to, memo } => {
                self.paying_out(cx, Payments, (*account, key), (*method, *amount), (*to, *memo))?
            }
            Request::Credit { account, key, method, amount }
            | Request::CreditLost { account, key, method, amount, .. } => {
                let mut details = vec![format!("key: {key:?}")];
                if let Request::CreditLost { lost, .. } = request {
                    details.push(format!("for the lost receipt {}", lost.id));
                    details.extend(lost.invoice.map(|id| format!("it pays the invoice {id}")));
                    details.extend(lost.return_address.map(|to| format!("a refund goes to {to}")));
                }
                let meaning = Meaning::with(format!("Credit {amount} {method} to {account}"), details);
                Need::counted(Accounts, Purse::Credits, (method.asset(), *amount), meaning)
                    .unless(self.is_repeat(cx, "credit", (*account, key))?)
            }
            Request::Send { .. }
            | Request::Answer { .. }
            | Request::BrokenAnswer { .. }
            | Request::LateFulfill { .. } => {
                Need::no_policy(Payments, "ILP packets take the account's own token")
            }

            Request::Abandon { doubt: Doubt::Reserve, .. } => {
                Need::one(Who::AnyOf(Roles::of(&[Payments, Accounts])))
            }
            Request::Abandon { account, key, doubt } => {
                let Reply::Payment(payment) = self.payments.find(cx, *account, key)? else {
                    unreachable!("it finds payments")
                };
                let Order { amount, from, to, .. } = &payment.order;
                let verb = if *doubt == Doubt::Charge { "Charge" } else { "Write off" };
                let summary = format!("{verb} what is in doubt of the payment {key:?} of {account}");
                Need::two(Accounts, Meaning::with(summary, [format!("at most {amount} {from}, to {to}")]))
                    .unless(self.payments.has_ended(*account, key))
            }
            Request::SettlePacket { id, pays } => match Unpaid::find(cx, *id).filter(Unpaid::is_listed) {
                Some(Unpaid { account, method, due, .. }) => {
                    let verb = if *pays { "Pay" } else { "Dismiss" };
                    Need::two(
                        Accounts,
                        format!("{verb} the unpaid packet {id} of {account}, for {due} {method}"),
                    )
                }
                None => Need::one(Accounts),
            },
            Request::SettleLost { key, account, method, amount, charges } => {
                let verb = if *charges { "Charge" } else { "Write off" };
                Need::two(Accounts, format!("{verb} {amount} {method} of the lost packets of {account}"))
                    .unless(is_known(cx, "lost", *account, key))
            }
            Request::WriteOff { key, peer, method, amount } => Need::two(
                Treasury,
                format!("Write off {amount} {method}, so that the peer {peer} can cost that again"),
            )
            .unless(key.as_ref().is_some_and(|key| is_known(cx, "write-off", own_account(), key))),
            Request::Claim { key, peer, method, owed } => Need::two(
                Treasury,
                format!("Collect from the hold of the peer {peer} until it has paid {owed} {method} in all"),
            )
            .unless(is_known(cx, "claim", own_account(), key)),

            Request::Change(change) => self.changing(cx, change, false)?,
            Request::Reopen(name, account) => {
                self.changing(cx, &Change::Account(*name, Some(account.clone())), true)?
            }
            Request::Changes { changes, .. } => self.changing_all(cx, changes),
            // It shows webhooks' URLs.
            Request::Export => Need::one(SETTERS),
            Request::Freeze { frozen: true, .. } => Need::ANYBODY,
            Request::Freeze { peer, frozen: false } => {
                let (key, at) = (self.peer(*peer)?.key, self.ordered_at(Stop::PeerFrozen(*peer)));
                Need::two(
                    Treasury,
                    Meaning::with(
                        format!("Unfreeze the peer {peer}"),
                        [format!("key: {key}")].into_iter().chain(describe_stop(at)),
                    ),
                )
                .unless(at.is_none())
            }
            Request::Feed(_) => Need::one(Who::Feeder),
            Request::Adjust(adjustment) => match adjustment {
                Adjustment::Pause => Need::ANYBODY,
                Adjustment::Resume => {
                    Need::two(Treasury, Meaning::with("Let the maker quote again", self.prices.far_moves()))
                }
                Adjustment::ResetLoss => {
                    Need::two(Treasury, "Give the maker its whole loss budget again".to_string())
                }
                Adjustment::ClearPosition(asset) => Need::two(
                    Treasury,
                    format!("Clear the maker's position in {asset}, which frees its whole limit"),
                ),
            },
            Request::Drain => Need::one(Treasury),

            Request::Business(request) => self.business_need(cx, request)?,
            Request::Remit(account, request) => match request {
                Remit::Check { .. } | Remit::OpenChecks(_) | Remit::List { .. } => Need::NOTHING,
                Remit::SetHolder(_) | Remit::SetPaysOut(_) => Need::one(Accounts),
                Remit::Quote(..)
                | Remit::Refresh(_)
                | Remit::AnswerCheck(..)
                | Remit::Take { .. }
                | Remit::PaidOut { .. } => Need::one(Payments),
                Remit::Return { id, way, .. } => {
                    let role =
                        if Self::overrides_review(cx, *account, request) { Accounts } else { Payments };
                    self.returning(cx, role, (*account, *id), way)?
                }
            },
        })
    }

    fn business_need(&mut self, cx: &mut Context<'_>, request: &business::Request) -> Result<Need, Refusal> {
        use business::Request;
        Ok(match *request {
            Request::Books
            | Request::Income { .. }
            | Request::Profit { .. }
            | Request::ListTrades
            | Request::Treasury
            | Request::BookedBalance { .. }
            | Request::Reviews { .. }
            | Request::Review { .. }
            | Request::Quote { .. }
            | Request::QuoteExact { .. }
            | Request::FirmQuote { .. }
            | Request::Budgets
            | Request::Awaited { .. }
            | Request::Invoice { .. }
            | Request::Receipt { .. }
            | Request::Fingerprint { offered: None, .. }
            | Request::Incoming(_)
            | Request::Record { .. } => Need::NOTHING,
            // What the first three can cost lies within a budget.
            Request::QuoteFirm(_)
            | Request::WithdrawQuote { .. }
            | Request::Cancel { .. }
            | Request::OpenInvoice { .. }
            | Request::VoidInvoice { .. }
            | Request::Fingerprint { offered: Some(_), .. } => Need::one(Payments),

            Request::Freeze { frozen: true, .. } | Request::Screen { screened: true, .. } => Need::ANYBODY,
            Request::Freeze { account, frozen: false } => {
                self.lifting(Stop::AccountFrozen(account), format!("Unfreeze the account {account}"))
            }
            Request::Screen { account, screened: false } => {
                self.lifting(Stop::Screened(account), format!("Stop screening the account {account}"))
            }
            Request::SetAccount { account, ref terms, keep } => {
                let terms = self.terms_keeping(account, terms.clone(), keep);
                self.changing(cx, &Change::Account(account, Some(terms)), keep.past)?
            }
            Request::ReplaceToken { account, token } => {
                let terms = Account { token_sha256: token, ..self.account(account)?.clone() };
                self.changing(cx, &Change::Account(account, Some(terms)), false)?
            }
            Request::SetFee { account, ref fee } => {
                let old = self.accounts.policies.fee(account);
                let meaning =
                    Meaning::with(format!("Set the fee that {account} pays"), differences("fee", &old, fee));
                Need::two(Accounts, meaning)
                    .unless(fee.as_ref().is_none_or(|new| old.is_some_and(|old| is_no_dearer(new, old))))
            }

            Request::WithdrawCapital { ref key, method, amount, to, memo } => {
                check_key(key)?;
                self.paying_out(
                    cx,
                    Treasury,
                    (own_account(), &Payout::capital_key(key)),
                    (method, amount),
                    (to, memo),
                )?
            }
            Request::Release { account, id, .. } => {
                let review @ Review { amount, method, state, .. } = Review::find(cx, account, id)?;
                let summary = format!("Release {amount} {method} to {account}, from the review {id}");
                let meaning = naming(summary.into(), particulars(&review));
                Need::counted(Accounts, Purse::Moves, (method.asset(), amount), meaning)
                    .unless(state != ReviewState::Held || review.payout.is_some_and(|it| !it.screened))
            }
            Request::Return { account, id, ref way, .. } => {
                self.returning(cx, Accounts, (account, id), way)?
            }
            Request::Refund { account, id, way, .. } => {
                let (_, payer) = Receipt::refundable(cx, account, id)?;
                let (order, _) =
                    self.with_payments(|payments, host| payments.refund_order(cx, host, (account, id), way))?;
                let (order, what) = (order.order(), format!("the receipt {id} of {account}"));
                let way = WayBack { to: order.to.address().copied(), ..way };
                let need =
                    sending_back(Payments, &what, (order.from, order.amount), &way, payer.as_deref(), None);
                let need = if order.follows_payment_by_hand(cx) { need.beyond_allowance() } else { need };
                need.unless(self.payments.method_of(cx, order).is_some())
            }
            Request::Reverse { account, ref key } => {
                match Activity::find(cx, &entry_key("credit", account, key)) {
                    Some(Activity::Credit(it)) if !is_known(cx, "reversal", account, key) => Need::two(
                        Accounts,
                        format!("Take back the credit {key:?} of {} {} from {account}", it.amount, it.method),
                    ),
                    _ => Need::one(Accounts),
                }
            }
            Request::Accept { account, ref key, minimum } => {
                self.payments.find(cx, account, key)?;
                Need::two(
                    Payments,
                    format!("Accept as little as {minimum} back for the payment {key:?} of {account}"),
                )
                .unless(self.payments.has_accepted(cx, (account, key), minimum))
            }

            Request::Hedge(ref hedge @ NewHedge { ref key, amount, asset, force, .. }) => {
                check_key(key)?;
                let summary =
                    format!("Record a hedge of {amount} {asset}, which changes the maker's positions");
                let meaning = Meaning::with(summary, differences("hedge", &(), hedge));
                // A forced price may make its other side as large as it likes.
                let need = if force {
                    Need::two(Treasury, meaning)
                } else {
                    // What it buys is what the maker may then pay out, whatever the feed says that the rest is worth.
                    let bought = hedge.bought(self.prices.unit().unwrap_or(asset));
                    Need::counted(Treasury, Purse::Moves, bought, meaning)
                };
                need.unless(is_known(cx, "hedge", own_account(), key))
            }
            Request::SetBudget(method, new) => {
                let old = self.accounts.budgets.get(method).map(|it| it.terms);
                let is_lower = old.is_some_and(|old| {
                    new == BudgetTerms {
                        amount: new.amount.min(old.amount),
                        margin_ppm: new.margin_ppm.max(old.margin_ppm),
                        ..old
                    }
                });
                Need::two(
                    Treasury,
                    Meaning::with(format!("Set the budget in {method}"), differences("budget", &old, &new)),
                )
                .unless(is_lower)
            }
            Request::RenewBudget(method) => match self.accounts.budgets.get(method) {
                Some(budget) => {
                    Need::two(Treasury, format!("Renew the budget of {} {method}", budget.terms.amount))
                }
                None => Need::one(Treasury),
            },
            Request::RetireHub { hub, payouts, ref paid } => {
                let rest = payouts.map(|fate| format!("its other pending payouts end as: {fate:?}"));
                let details = paid.iter().map(|payout| format!("it has paid {payout:?}")).chain(rest);
                let ended = self.funding.describe_undecided(hub, self.payments.restore.asked_at());
                let later = (payouts == Some(LostPayouts::Paid))
                    .then(|| "a payout that is ordered later, and never sent, is returned".into());
                let details = details.chain(ended).chain(later);
                Need::two(
                    Treasury,
                    Meaning::with(format!("Give up the hub {hub}, and all that it keeps"), details),
                )
            }
        })
    }

    fn lifting(&self, stop: Stop, summary: String) -> Need {
        let at = self.ordered_at(stop);
        Need::two(Accounts, Meaning::with(summary, describe_stop(at))).unless(at.is_none())
    }

    fn paying(
        &mut self,
        cx: &mut Context<'_>,
        order: &Order,
        file: Option<Id>,
        remark: Option<String>,
    ) -> Result<Need, Refusal> {
        // An approved row may outlive the policy.
        let is_unbound = self.oversight.policy().is_none()
            && matches!(self.oversight.key_state(cx, &order.entry_key()), KeyState::Free);
        if is_unbound || self.payments.method_of(cx, order).is_some() {
            return Ok(Need::one(Payments));
        }
        self.with_payments(|payments, host| payments.check_order(cx, host, order.clone()))?;
        let Order { account, key, from, to, amount, minimum, memo, payee, .. } = order;
        let details = [format!("key: {key:?}"), describe(*minimum)].into_iter().chain(remark);
        let mut meaning = Meaning::with(
            format!("Pay {amount} {from} from {account} to {}", to.to_string().escape_debug()),
            details,
        );
        meaning.personal.extend(payee.as_ref().map(|payee| format!("payee: {:?}", payee.to_string())));
        meaning.personal.extend((!memo.is_empty()).then(|| format!("memo: {memo:?}")));
        // A URL is asked while its approver waits, so such a payment is approved by itself.
        let is_url = matches!(to, Payee::Outside(name) if !tallow_ilp::address::is_valid(name));
        let file = match (self.oversight.key_state(cx, &order.entry_key()), file) {
            // It stays in the file that it was asked for in.
            (KeyState::Waits(first), _) => first.meaning.row.as_ref().map(|row| row.file.clone()),
            (_, Some(file)) => Some(format!("payments from {account} in the file {file}")),
            _ => {
                Self::file_of(cx, order).map(|file| format!("payments from {account} under the key {file:?}"))
            }
        };
        meaning.row = file.filter(|_| !is_url).map(|file| Row { file, asset: from.asset(), amount: *amount });
        Ok(Need::counted(Payments, Purse::Moves, (from.asset(), *amount), meaning))
    }

    fn paying_out(
        &self,
        cx: &mut Context<'_>,
        role: Role,
        (account, key): (Name, &str),
        (method, amount): (Method, Total),
        payee: (Option<PublicKey>, Option<Name>),
    ) -> Result<Need, Refusal> {
        let from = if account == own_account() { "the node's capital" } else { account.as_str() };
        let to = match payee {
            (None, _) => "out of the hub".into(),
            (Some(to), None) => format!("to the hub account {to}"),
            (Some(to), Some(memo)) => format!("to {memo} at the node with the key {to}"),
        };
        let meaning =
            Meaning::with(format!("Move {amount} {method} from {from} {to}"), [format!("key: {key:?}")]);
        Ok(Need::counted(role, Purse::Moves, (method.asset(), amount), meaning).unless(self.is_repeat(
            cx,
            "payout",
            (account, key),
        )?))
    }

    fn returning(
        &mut self,
        cx: &mut Context<'_>,
        role: Role,
        (account, id): (Name, Id),
        way: &WayBack,
    ) -> Result<Need, Refusal> {
        let review = Review::find(cx, account, id)?;
        check_minimum(cx, &review, way)?;
        let (mut amount, mut way, mut payer) = (review.amount, *way, review.return_address.clone());
        let is_as_before = way.minimum.is_none() && way.to.is_none_or(|to| Some(&to) == payer.as_deref());
        match review.state {
            ReviewState::Held => {}
            // A later try sends what is left, by default to where the last one went.
            ReviewState::Returning if !is_as_before => {
                if !review.goes_to_origin
                    && let Some(Activity::Received(receipt)) = Activity::find(cx, &id.bytes)
                {
                    let order =
                        self.with_payments(|payments, host| payments.return_of(cx, host, &review, way))?;
                    if self.payments.method_of(cx, &order).is_some() {
                        return Ok(Need::one(role));
                    }
                    (amount, way.to, payer) =
                        (order.amount, order.to.address().copied(), receipt.return_address);
                }
            }
            ReviewState::Returning | ReviewState::Released | ReviewState::Returned => {
                return Ok(Need::one(role));
            }
        }
        let what = format!("the review {id} of {account}");
        // It holds nothing, so no allowance would count what it moves.
        if let Some(doubt) = PayoutDoubt::find(cx, id) {
            let summary = format!("{} in {} of {what}", doubt.question.effect(), review.method);
            return Ok(Need::two(role, Meaning::with(summary, [review.memo])));
        }
        Ok(sending_back(role, &what, (review.method, amount), &way, payer.as_deref(), Some(&review)))
    }

    /// A repeat gets the first answer, or is refused. Anything else needs an open account.
    fn is_repeat(
        &self,
        cx: &mut Context<'_>,
        kind: &str,
        (account, key): (Name, &str),
    ) -> Result<bool, Refusal> {
        let is_repeat = is_known(cx, kind, account, key);
        if !is_repeat && account != own_account() {
            check_key(key)?;
            self.account(account)?;
        }
        Ok(is_repeat)
    }
}

/// With this in its words, a request to lift a stop goes stale if that is ordered again.
fn describe_stop(ordered_at: Option<WallTime>) -> Option<String> {
    let at = ordered_at.filter(|at| *at > WallTime(0))?;
    Some(format!("it lifts the order of {}", jiff::Timestamp::from_millisecond(at.0.cast_signed()).ok()?))
}

fn is_known(cx: &mut Context<'_>, kind: &str, account: Name, key: &str) -> bool {
    cx.journal.find(&entry_key(kind, account, key)).is_some()
}

/// What tells a review from another of the same amount.
fn particulars(Review { payer, payee, memo, .. }: &Review) -> Vec<String> {
    let payer = payer.iter().map(|it| format!("payer, by its own word: {:?}, of {:?}", it.name, it.country));
    let payee = payee.iter().map(|it| format!("payee: {:?}", it.to_string()));
    payer.chain(payee).chain((!memo.is_empty()).then(|| format!("memo: {memo:?}"))).collect()
}

fn naming(mut meaning: Meaning, personal: Vec<String>) -> Meaning {
    meaning.personal = personal;
    meaning
}

fn sending_back(
    role: Role,
    what: &str,
    (method, amount): (Method, Total),
    way: &WayBack,
    payer: Option<&Address>,
    review: Option<&Review>,
) -> Need {
    let payout = review.filter(|it| it.state == ReviewState::Held).and_then(|it| it.payout.as_ref());
    let warning = payout
        .filter(|it| it.may_be_taken())
        .map(|_| "it has been taken, and its payee may have the money".into());
    let meaning = |to: &str| {
        let summary = format!("Send {amount} {method} from {what} {to}");
        let details = way.minimum.map(describe).into_iter().chain(warning);
        naming(Meaning::with(summary, details), review.map(particulars).unwrap_or_default())
    };
    match way.to.filter(|to| Some(to) != payer) {
        Some(to) => Need::two(role, meaning(&format!("to {to}, which its payer did not name"))),
        None => Need::counted(role, Purse::Moves, (method.asset(), amount), meaning("back to its payer")),
    }
}

fn describe(minimum: Minimum) -> String {
    match minimum {
        Minimum::Amount(least) => format!("at least {least} must arrive"),
        Minimum::Exact(amount) => format!("exactly {amount} must arrive"),
        Minimum::Slippage(share) => format!("it may arrive {} ppm under the quote at its start", share.0),
    }
}

pub(super) fn is_no_dearer(new: &FeeSchedule, old: &FeeSchedule) -> bool {
    let fixed = new
        .fixed
        .iter()
        .map(|(method, fee)| (*method, old.fixed.get(method).map_or(Total::ZERO, |it| *it.min(fee))));
    *new == FeeSchedule { fixed: fixed.collect(), share_ppm: new.share_ppm.min(old.share_ppm), ..old.clone() }
}

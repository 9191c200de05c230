//! Remittances to an account that pays out. Two clerks race for each, while its sender cancels and either end crashes.
//!
//! Nothing is both paid out and returned, and no status goes backwards, whatever a hostile receiver signs.

use std::cell::{Cell, RefCell};

use anyhow::{Result, ensure};
use futures_util::future::{try_join_all, try_join4};
use tallow_engine::business::{
    CheckResult, Id, PayeeDetails, Remit, RemittanceState, Request as Business, SignedStatus, WayBack,
};
use tallow_engine::{Mode, Order, Payment, PaymentState, Proviso, Refusal, Reply, Request};
use tallow_money::{Signed, Total};

use super::desk::reply;
use super::stage::{SECOND, Stage};
use super::underwriting::{Firm, follow, restored, unproven};
use crate::plan::customer;

const HOLDER: &str = "Bruno Otieno";
/// In hold limits.
const FUNDS: f64 = 4.0;

/// One that has arrived.
struct Remittance<'a> {
    stage: &'a Stage,
    firm: Firm<'a>,
    key: &'a str,
    id: Id,
    is_covered: bool,
    /// The operator has covered a cancellation before the money was back.
    is_granted: Cell<bool>,
    last_status: RefCell<Option<SignedStatus>>,
}

/// Between new accounts at the nodes of `firm`, whose budget it shares.
pub(super) async fn play(stage: &Stage, mut firm: Firm<'_>) -> Result<()> {
    firm.from = stage.open_account(firm.from.0, "worker").await?;
    let funds = stage.of_hold(firm.from.0, FUNDS);
    stage.fund(firm.from, funds).await?;
    let hostile = (0..stage.plan().nodes.len()).filter(|node| stage.plan().schedule.is_hostile(*node));
    if let Some(liar) = stage.any_of(&Vec::from_iter(hostile)).filter(|_| stage.once_in(2)) {
        (firm.to, firm.is_to_liar) = ((liar, customer()), true);
    } else if !firm.is_to_liar {
        firm.to = stage.open_account(firm.to.0, "bureau").await?;
        for setting in [Remit::SetPaysOut(true), Remit::SetHolder(Some(HOLDER.into()))] {
            stage.must(firm.to.0, Request::Remit(firm.to.1, setting)).await?;
        }
    }
    let keys = &["a", "b", "c"][..stage.within(1..=3)];
    let paid_out: Total =
        try_join_all(keys.iter().map(|key| remit(stage, firm, key))).await?.into_iter().sum();

    stage.eventually(async |stage| check_sender(stage, firm, keys, funds).await).await?;
    let left = stage.balance(firm.from).await?;
    stage.book(firm.from.0, funds, left.balance + left.held);
    if !firm.is_to_liar {
        let got = stage.balance(firm.to).await?;
        ensure!((got.balance, got.held) == (paid_out, Total::ZERO), "{paid_out} was paid out by {got:?}");
        stage.book(firm.to.0, Total::ZERO, paid_out);
    }
    Ok(())
}

async fn check_sender(stage: &Stage, Firm { from, .. }: Firm<'_>, keys: &[&str], funds: Total) -> Result<()> {
    let (mut left, mut held) = (Signed::from(funds), Total::ZERO);
    for key in keys {
        if let Ok(payment) = stage.read_payment(from.0, from.1, key).await {
            left = left - payment.sent + restored(&payment);
            held += unproven(&payment);
        }
    }
    let balance = stage.balance(from).await?;
    ensure!((left - held, held) == (balance.balance.into(), balance.held), "{left} is left: {balance:?}");
    Ok(())
}

/// Gives what was paid out.
async fn remit(
    stage: &Stage,
    firm @ Firm { from: (node, account), to, .. }: Firm<'_>,
    key: &str,
) -> Result<Total> {
    stage.sleep(stage.some_time() / 2).await;
    let amount = stage.of_hold(node, stage.within(0.01..0.5));
    let order = Order::new(account, key, stage.address(firm.from).method, stage.address(to), amount);
    let (name, truth) = stage.one_of(&[
        (HOLDER, CheckResult::Match),
        ("B. Otieno", CheckResult::Close),
        ("Eve", CheckResult::None),
    ]);
    let payee = PayeeDetails { name: name.into(), account: String::new() };
    let check = Remit::Check { from: order.from, to: stage.address(to), payee: Some(payee.clone()) };
    let check = reply!(Check, stage.must(node, Request::Remit(account, check)).await?);
    if check.result != CheckResult::Unknown {
        ensure!(
            (check.result, check.name.is_some()) == (truth, truth == CheckResult::Close),
            "{name} got {check:?}"
        );
        stage.count("payees checked");
    }

    let minimum = stage.minimum(node, to.0, amount).unwrap_or(order.minimum);
    let order = Order {
        mode: stage.one_of(&[Mode::Whole, Mode::Atomic]),
        minimum,
        payee: Some(payee.into()),
        ..order
    };
    firm.ask_cover(amount);
    if stage.insist(node, Request::Pay { order, wait: SECOND }).await?.is_err() {
        ensure!(!stage.is_calm(), "a remittance was refused");
        return Ok(Total::ZERO);
    }
    let is_covered = firm.had_room();
    let payment = follow(stage, firm, key, is_covered).await?;
    let (PaymentState::Complete, Some(id)) = (payment.state, payment.id) else { return Ok(Total::ZERO) };
    let it =
        Remittance { stage, firm, key, id, is_covered, is_granted: false.into(), last_status: None.into() };
    let (first, second, (), ()) =
        try_join4(it.serve("first"), it.serve("second"), it.cancel(), it.watch()).await?;
    ensure!(first.is_none() || second.is_none(), "two clerks took {payment:?}");
    let truth = (!firm.is_to_liar).then(|| first.or(second).unwrap_or(RemittanceState::Cancelled));
    it.await_decision(truth).await?;
    Ok(if truth == Some(RemittanceState::PaidOut) { payment.delivered } else { Total::ZERO })
}

impl Remittance<'_> {
    /// A clerk's decision, if it took the remittance.
    async fn serve(&self, clerk: &str) -> Result<Option<RemittanceState>> {
        let Self { stage, firm: Firm { to: (node, account), is_to_liar, .. }, id, .. } = *self;
        stage.sleep(stage.millis(&[0, 20, 600, 2_000])).await;
        let take = Remit::Take { id, key: clerk.into(), amount: None };
        let give_back = |seen| Remit::Return {
            id,
            reason: "closed".into(),
            way: WayBack::default(),
            seen: Some(seen),
            wait: SECOND,
        };
        if is_to_liar || stage.insist(node, Request::Remit(account, take)).await?.is_err() {
            return Ok(None);
        }
        stage.sleep(stage.millis(&[0, 1_000])).await;
        let mut decisions = [
            (RemittanceState::PaidOut, Remit::PaidOut { id, reference: clerk.into() }),
            (RemittanceState::Returned, give_back(RemittanceState::Taken)),
        ];
        decisions.rotate_left(stage.within(0..2));
        let [(state, decision), (_, opposite)] = decisions;
        let as_taker = |request, key: &str, overrides| {
            Request::Remit(account, request).provided(Proviso::Taker { key: Some(key.into()), overrides })
        };
        if state == RemittanceState::Returned {
            // An account's own token has no role, so its override is none.
            let other = stage.insist(node, as_taker(decision.clone(), "another", true)).await?;
            ensure!(
                matches!(other, Err(Refusal::Forbidden(_))),
                "another clerk's return of {id} got {other:?}"
            );
        }
        stage.must(node, as_taker(decision, clerk, false)).await?;
        if stage.once_in(6) {
            stage.crash(stage.one_of(&[node, self.firm.from.0])).await;
        }
        let again = stage.insist(node, Request::Remit(account, opposite)).await?;
        ensure!(again.is_err(), "{id} is both paid out and returned");
        Ok(Some(state))
    }

    async fn cancel(&self) -> Result<()> {
        let Self { stage, firm: Firm { from: (node, account), .. }, key, .. } = *self;
        for turn in 0..stage.within(0..3) {
            stage.sleep(stage.millis(&[0, 0, 600])).await;
            let keeps_cover = stage.once_in(2);
            let cancel = Business::Cancel { account, key: key.into(), keeps_cover, wait: SECOND };
            let payment = reply!(Payment, stage.must(node, cancel).await?);
            let is_in_time = turn == 0 || !payment.is_restored();
            self.is_granted.set(self.is_granted.get() || keeps_cover && is_in_time);
        }
        Ok(())
    }

    async fn watch(&self) -> Result<()> {
        for _ in 0..8 {
            self.read().await?;
            self.firm.check_funds(self.stage).await?;
            self.stage.sleep(SECOND / 3).await;
        }
        Ok(())
    }

    /// Only one caller reads at a time.
    async fn read(&self) -> Result<Payment> {
        let payment = self.stage.read_payment(self.firm.from.0, self.firm.from.1, self.key).await?;
        let now = payment.status.as_ref().map(|it| it.receipt.clone());
        let before = self.last_status.replace(now.clone());
        let number = |status: &Option<SignedStatus>| status.as_ref().map(|it| it.state.number());
        ensure!(before == now || number(&before) < number(&now), "{before:?} became {now:?}");
        if let Some(status) = &payment.status {
            let is_back = matches!(status.state, RemittanceState::Returned | RemittanceState::Cancelled);
            let is_true = status.receipt.is_genuine() && status.receipt.amount >= payment.delivered;
            ensure!(is_true && (!is_back || payment.is_restored()), "a false status: {payment:?}");
            let may_be_out = matches!(status.state, RemittanceState::Taken | RemittanceState::PaidOut);
            ensure!(!may_be_out || restored(&payment) == Total::ZERO, "{payment:?} is given back too");
        }
        Ok(payment)
    }

    /// `truth` is what an honest receiver has decided.
    async fn await_decision(&self, truth: Option<RemittanceState>) -> Result<()> {
        let Self { stage, firm: Firm { from, to, .. }, id, key, .. } = *self;
        let state = |payment: &Payment| payment.status.as_ref().map(|it| it.state);
        let is_open = |payment: &Payment| {
            state(payment).is_none_or(|it| !it.is_decided() || it == RemittanceState::Returning)
        };
        let (mut give_up, mut payment) = (stage.now().max(stage.act.until) + 30 * SECOND, self.read().await?);
        while is_open(&payment) && stage.now() < give_up && truth.is_some() {
            give_up = stage.await_return(to.0, give_up).await;
            payment = self.read().await?;
        }
        if state(&payment) == Some(RemittanceState::Returning) {
            stage
                .must(from.0, Business::Accept { account: from.1, key: key.into(), minimum: Total::ZERO })
                .await?;
        }
        let Some(truth) = truth else {
            if state(&payment).is_some_and(|it| it != RemittanceState::Credited) {
                stage.count("false statuses signed");
            }
            return Ok(());
        };
        let review = stage.must(to.0, Business::Review { account: to.1, id }).await?;
        ensure!(
            matches!(&review, Reply::Review(it) if it.payout.as_ref().is_some_and(|it| it.state == truth)),
            "{review:?} is not {truth:?}"
        );
        ensure!(truth.goes_back() || payment.returned.is_none(), "{payment:?} is both paid out and returned");
        if is_open(&payment) {
            ensure!(!stage.must_pass(to.0, from.0), "nothing kept {payment:?} from being {truth:?}");
            return Ok(());
        }
        ensure!(state(&payment) == Some(truth), "{payment:?} is not {truth:?}");
        if truth.goes_back() {
            let keeps_cover = truth == RemittanceState::Returned || self.is_granted.get();
            self.firm.check_whole(stage, &payment, self.is_covered && keeps_cover)?;
        }
        stage.count(match truth {
            RemittanceState::PaidOut => "remittances paid out",
            RemittanceState::Returned => "remittances returned",
            _ => "remittances cancelled",
        });
        Ok(())
    }
}

//! A firm sends atomic payments and firm quotes, and its customer does what it can to make the operator pay.
//!
//! It cancels midway, accepts too little, holds quotes and pays them twice. The receiver may be hostile.

use std::cell::Cell;

use anyhow::{Result, ensure};
use futures_util::future::{try_join, try_join_all};
use tallow_engine::business::{
    BudgetTerms, FeeSchedule, FirmOrder, FirmQuote, Fixed, Remit, Request as Business, ReviewState, WayBack,
};
use tallow_engine::{
    Doubt, Minimum, Mode, Order, Payment, PaymentState, Refusal, Reply, Request, own_account,
};
use tallow_money::{Ppm, Round, Signed, Total};
use tallow_wire::WallTime;

use super::desk::{Who, check_ending, reply};
use super::stage::{SECOND, Stage};
use crate::plan::customer;

/// In hold limits.
const FUNDS: f64 = 20.0;
const BUDGET: f64 = 1.5;
/// A cover is one such part of its payment.
const COVER_PART: u32 = 10;

#[derive(Clone, Copy)]
pub(super) struct Firm<'a> {
    pub from: Who,
    pub to: Who,
    pub is_to_liar: bool,
    /// What the budget has free even if every cover that was asked for is reserved or lost.
    room: &'a Cell<Total>,
}

impl Firm<'_> {
    /// Before a request that may reserve a cover. An account holds no more than it leaves free, so it counts twice.
    pub fn ask_cover(&self, amount: Total) {
        self.room.set(self.room.get().saturating_sub(Total(2 * amount.0.div_ceil(COVER_PART.into()))));
    }

    /// Whether every payment so far must have got its cover.
    pub fn had_room(&self) -> bool {
        self.room.get() > Total::ZERO
    }

    /// The customer has no overdraft, so it has all that its payments may yet cost.
    pub async fn check_funds(&self, stage: &Stage) -> Result<()> {
        let it = stage.balance(self.from).await?;
        let covered = it.balance + it.overdue + it.lost + it.unanswered;
        ensure!(
            it.overdrawn == Total::ZERO && it.reserved <= covered,
            "{} is past its overdraft: {it:?}",
            self.from.1
        );
        Ok(())
    }

    /// A customer that kept its cover has every cent back.
    pub fn check_whole(&self, stage: &Stage, payment: &Payment, is_covered: bool) -> Result<()> {
        if (is_covered || payment.covered) && stage.wall(self.from.0).since(payment.at) < 3_600 * SECOND {
            ensure!(restored(payment) == payment.sent, "its customer is short: {payment:?}");
        }
        Ok(())
    }
}

pub async fn play(stage: Stage) -> Result<()> {
    let [Some(node), Some(other)] = [(); 2].map(|()| stage.any_of(&stage.act.nodes)) else { return Ok(()) };
    let hostile = (0..stage.plan().nodes.len()).filter(|node| stage.plan().schedule.is_hostile(*node));
    let liar = stage.any_of(&Vec::from_iter(hostile)).filter(|_| stage.once_in(2));
    let to = match liar {
        Some(liar) => (liar, customer()),
        None => stage.open_account(other, "family").await?,
    };
    let (from, fees) =
        (stage.open_account(node, "migrant").await?, stage.open_account(node, "margin").await?);
    let (funds, method) = (stage.of_hold(node, FUNDS), stage.address(from).method);
    stage.fund(from, funds).await?;
    let fee = Some(FeeSchedule { fixed: [].into(), share_ppm: Ppm(10_000), credit_to: fees.1 });
    stage.must(node, Business::SetFee { account: from.1, fee }).await?;
    let (budget, room) = (stage.of_hold(node, BUDGET), &Cell::default());
    if !stage.once_in(4) {
        stage.bank(node, budget);
        stage.sleep(2 * SECOND).await;
        let terms = BudgetTerms {
            amount: budget,
            cover_ppm: Ppm(Ppm::WHOLE.0 / COVER_PART),
            margin_ppm: Ppm(stage.one_of(&[0, 5_000])),
        };
        if stage.ask(node, Business::SetBudget(method, terms)).await.is_ok() {
            room.set(budget);
        }
    }

    let firm = Firm { from, to, is_to_liar: liar.is_some(), room };
    let payments =
        try_join_all((0..stage.within(2..6)).map(|number| remit(&stage, firm, number.to_string())));
    let (keys, ()) = try_join(payments, super::remittances::play(&stage, firm)).await?;
    stage.eventually(async |stage| check_account(stage, firm, &keys, funds).await).await?;

    let income = Business::Income { since: WallTime(0), until: WallTime(u64::MAX) };
    let income =
        reply!(Income, stage.must(node, income).await?).methods.into_iter().find(|it| it.method == method);
    let lost = Total((-income.map_or(0, |it| it.earnings.underwriting.0)).max(0) as u128);
    let budgets = reply!(Budgets, stage.must(node, Business::Budgets).await?);
    let is_within = budgets.iter().all(|it| it.lost + it.reserved <= it.terms.amount);
    ensure!(is_within && lost <= budget, "node{node} has lost {lost}, with {budgets:?}");
    let left = stage.balance(from).await?;
    stage.book(node, funds + lost, left.balance + left.held + stage.balance(fees).await?.balance);
    if !firm.is_to_liar {
        stage.book(to.0, Total::ZERO, stage.balance(to).await?.balance);
    }
    Ok(())
}

/// A late return may come between two of its readings.
async fn check_account(stage: &Stage, firm: Firm<'_>, keys: &[Option<String>], funds: Total) -> Result<()> {
    let (mut left, mut delivered, mut held) = (Signed::from(funds), Total::ZERO, Total::ZERO);
    for key in keys.iter().flatten() {
        let payment = stage.read_payment(firm.from.0, firm.from.1, key).await?;
        ensure!(restored(&payment) <= payment.sent, "too much came back of {payment:?}");
        (left, delivered) = (left - payment.sent + restored(&payment), delivered + payment.delivered);
        held += unproven(&payment);
    }
    let balance = stage.balance(firm.from).await?;
    ensure!(
        (left - held, held, balance.reserved)
            == (balance.balance.into(), balance.held, balance.overdue + balance.lost + balance.unanswered),
        "{left} is left: {balance:?}"
    );
    if !firm.is_to_liar {
        let got = stage.balance(firm.to).await?;
        ensure!(got.balance == delivered, "{delivered} was delivered to {got:?}");
    }
    Ok(())
}

pub(super) fn restored(payment: &Payment) -> Total {
    payment.returned.as_ref().and_then(|it| it.restored).unwrap_or_default()
}

/// The part of that which waits for the operator: a charged doubt that was overdue, and never arrived by the receiver's word.
pub(super) fn unproven(payment: &Payment) -> Total {
    let doubt = payment.unconfirmed.as_deref().zip(payment.returned.as_deref());
    doubt.map_or(Total::ZERO, |((_, overdue), returned)| returned.unarrived.min(*overdue))
}

/// Gives the key, if a payment was made under it.
async fn remit(
    stage: &Stage,
    firm @ Firm { from: (node, account), to, .. }: Firm<'_>,
    key: String,
) -> Result<Option<String>> {
    stage.sleep(stage.some_time() / 2).await;
    let amount =
        stage.of_hold(node, stage.within(0.2..3.0)).round_to(stage.plan().home(node).decimals, Round::Up);
    let order = Order::new(account, &key, stage.address(firm.from).method, stage.address(to), amount);
    let minimum = stage.minimum(node, to.0, amount).unwrap_or(order.minimum);
    let mut order = Order { mode: Mode::Atomic, minimum, timeout_s: stage.one_of(&[2, 30, 30]), ..order };
    let quote = if stage.once_in(2) { quote(stage, firm, &order).await } else { None };
    if let Some(quote) = &quote {
        stage.sleep(stage.some_time() / 3).await;
        order = Order {
            amount: quote.amount,
            minimum: Minimum::Exact(quote.delivered),
            quote: Some(quote.id.clone().into()),
            ..order
        };
    }
    let pay = |order| Request::Pay { order, wait: stage.millis(&[0, 30, 200, 600]) };
    firm.ask_cover(order.amount);
    let begun = stage.insist(node, pay(order.clone())).await?;
    ensure!(begun.is_ok() || !stage.is_calm(), "{order:?} got {begun:?}");
    let (mut is_cancelled, mut is_spent) = (false, false);
    if begun.is_ok() {
        let mut is_covered = quote.is_some() || firm.had_room();
        if stage.once_in(2) {
            let keeps_cover = stage.once_in(2);
            is_covered &= keeps_cover;
            let cancel = Business::Cancel { account, key: key.clone(), keeps_cover, wait: SECOND };
            is_cancelled = stage.ask(node, cancel).await.is_ok();
        }
        let payment = follow(stage, firm, &key, is_covered).await?;
        let is_excused =
            is_cancelled || order.timeout_s < 30 || firm.is_to_liar || !stage.must_pass(node, to.0);
        ensure!(
            payment.state == PaymentState::Complete || is_excused,
            "nothing was in the way of {payment:?}"
        );
        is_spent = payment.state != PaymentState::Failed;
        if let Some(quote) = quote.as_ref().filter(|_| payment.state == PaymentState::Complete) {
            let is_kept =
                (payment.sent, payment.fee, payment.delivered) == (quote.amount, quote.fee, quote.delivered);
            ensure!(is_kept, "{quote:?} became {payment:?}");
            stage.count("firm quotes paid");
        }
    }
    if quote.is_some() && is_spent {
        let again = stage.insist(node, pay(Order { key: format!("{key} again"), ..order })).await?;
        ensure!(again.is_err(), "a firm quote was paid twice, cancelled: {is_cancelled}: {again:?}");
    }
    stage.must(node, Business::WithdrawQuote { account, key: key.clone() }).await?;
    Ok(begun.is_ok().then_some(key))
}

async fn quote(
    stage: &Stage,
    firm @ Firm { from, to, .. }: Firm<'_>,
    order: &Order,
) -> Option<Box<FirmQuote>> {
    let worth = stage.worth(order.amount, from.0, to.0).round_to(stage.plan().home(to.0).decimals, Round::Up);
    let asked = FirmOrder {
        account: from.1,
        key: order.key.clone(),
        from: order.from,
        to: stage.address(to),
        fixed: stage.one_of(&[Fixed::Paid(order.amount), Fixed::Delivered(worth)]),
        expires_in_s: 600,
        unfunded: stage.once_in(3),
    };
    // One that fixes what arrives costs a little more than the order.
    firm.ask_cover(order.amount + Total(order.amount.0 / 4));
    let Ok(Reply::FirmQuote(quote)) =
        stage.ask(from.0, Request::Remit(from.1, Remit::Quote(asked.into(), None))).await
    else {
        return None;
    };
    Some(quote)
}

/// Until it has ended, and its customer has been restored or has given up.
pub(super) async fn follow(
    stage: &Stage,
    firm @ Firm { from: (node, account), to, is_to_liar, .. }: Firm<'_>,
    key: &str,
    is_covered: bool,
) -> Result<Payment> {
    let read = async || stage.read_payment(node, account, key).await;
    let (mut last_sent, mut is_stopped) = (None, false);
    let has_ended = async || {
        let payment = read().await?;
        if !is_to_liar {
            let seen = stage.arrived(to, payment.id).await?;
            ensure!(
                seen == Total::ZERO || Some(seen) >= payment.minimum,
                "the payee sees {seen} of {payment:?}"
            );
        }
        firm.check_funds(stage).await?;
        let is_open = payment.state == PaymentState::Pending || payment.in_doubt > Total::ZERO;
        if is_open && is_to_liar && stage.is_over() {
            let abandon = |doubt| Request::Abandon { account, key: key.into(), doubt };
            let charged = stage.ask(node, abandon(Doubt::Charge)).await;
            let is_in_flight = matches!(charged, Err(Refusal::Busy("the payment has a bundle in flight")));
            let has_moved = last_sent.replace(payment.sent).is_some_and(|sent| sent < payment.sent);
            if is_stopped {
                let is_taken = charged.as_ref().err().is_none_or(Refusal::is_temporary);
                ensure!(is_taken, "the stopped {payment:?} is not charged: {charged:?}");
            } else if is_in_flight && has_moved {
                // Each piece renews the timeout, so one that trickles must first be stopped.
                stage.must(node, abandon(Doubt::Reserve)).await?;
                stage.count("trickling payments stopped");
                is_stopped = true;
            }
        }
        Ok((!is_open).then_some(payment))
    };
    let mut payment = stage.until("an atomic payment ended", has_ended).await?;
    if !is_to_liar {
        check_ending(&payment, stage.arrived(to, payment.id).await?)?;
    }
    if payment.state == PaymentState::Complete && payment.attempts > 1 {
        stage.count("atomic payments gathered");
    }
    if payment.state == PaymentState::Returning && !stage.is_mild() && !stage.is_over() && stage.once_in(3) {
        stage.jump(4_000 * SECOND);
    }
    let is_patient = !stage.once_in(6);
    let mut give_up = stage.now().max(stage.act.until) + 30 * SECOND;
    let must_come_back = || !is_to_liar && stage.must_pass(to.0, node);
    while is_patient && payment.state == PaymentState::Returning && stage.now() < give_up {
        give_up = stage.await_return(to.0, give_up).await;
        if !is_to_liar {
            decide(stage, to, &payment).await?;
        }
        payment = read().await?;
    }
    if payment.state == PaymentState::Returning {
        ensure!(!is_patient || !must_come_back(), "nothing kept {payment:?} from coming back");
        let Reply::Awaited(listed, _) =
            stage.must(node, Business::Awaited { after: None, limit: 100 }).await?
        else {
            unreachable!("a list is answered with a list");
        };
        ensure!(
            listed.iter().any(|it| it.id == payment.id) || read().await?.is_restored(),
            "{payment:?} is not listed"
        );
        stage.must(node, Business::Accept { account, key: key.into(), minimum: Total::ZERO }).await?;
        stage.count("returns given up");
        // What comes later is still credited.
        let due =
            payment.returned.as_ref().map_or(Total::MAX, |it| it.minimum.min(payment.sent - payment.fee));
        while let later = read().await?
            && restored(&later) < due
            && must_come_back()
        {
            ensure!(stage.now() < give_up, "nothing kept {later:?} from coming back");
            give_up = stage.await_return(to.0, give_up).await;
        }
    } else if payment.state == PaymentState::Returned {
        firm.check_whole(stage, &payment, is_covered)?;
        stage.count("customers restored");
    }
    Ok(payment)
}

/// After an hour a return is a review. The receiver's operator sends it back again, or keeps it.
async fn decide(stage: &Stage, (node, _): Who, payment: &Payment) -> Result<()> {
    let (account, id) = (own_account(), payment.id.expect("something was sent"));
    let Ok(Reply::Review(review)) = stage.ask(node, Business::Review { account, id }).await else {
        return Ok(());
    };
    ensure!(
        payment.returned.as_ref().is_some_and(|it| review.amount <= it.reached),
        "{review:?} is of {payment:?}"
    );
    if review.state == ReviewState::Held {
        let mut way = WayBack::default();
        if stage.once_in(2) {
            way.to = Some(
                stage.address(stage.open_account(node, &format!("pocket{}-", payment.order.key)).await?),
            );
            stage.count("pieces kept");
        }
        stage.must(node, Business::Return { account, id, amount: None, way, wait: SECOND }).await?;
        stage.count("returns reviewed");
    }
    Ok(())
}

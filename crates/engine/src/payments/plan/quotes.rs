//! Quotes: what a payment would deliver, with nothing sent. One is planned just as its payment would be.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::{Amount, Method, Name, Ppm, Round, Total};
use tallow_wire::NodeId;

use super::fees::{combined, left_after};
use super::{Plan, Shipment, Stuck};
use crate::business::{Check, FirmOrder, FirmQuote, Fixed, Tariff};
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::notes::{Answer, Asker, Note};
use crate::payments::remit::remittances::Remittances;
use crate::payments::remit::seals::Subject;
use crate::routes::{Path, Want};
use crate::types::address::Address;
use crate::types::failure::Failure;
use crate::types::order::{DEFAULT_SLIPPAGE, Mode};
use crate::types::request::{Output, Quote, QuoteTerms, QuotedHop, Refusal, Reply, Ticket};

/// An account may hold no more of these places than it leaves free.
const MAX_WAITING: usize = 4_096;
/// Each route that is offered may need its maker's price, and then a panel of its own.
const MAX_FETCHES: u8 = 16;
/// A firm quote asks its receiver so often for the decimals of its hub.
const MAX_NOTES: u8 = 3;
const MAX_KNOWN_DECIMALS: usize = 65_536;
/// How long a payment may name a quote. It reserves nothing, and prices move.
pub(in crate::payments) const LIFETIME: Duration = Duration::from_secs(300);

/// A quote that waits for a maker's snapshot.
#[derive(Debug)]
pub(in crate::payments) struct Enquiry {
    ticket: Ticket,
    from: Method,
    to: Address,
    account: Option<Name>,
    tariff: Tariff,
    fee: Total,
    /// What is left to send after the fee.
    amount: Total,
    /// Exactly this is to arrive. `amount` and `fee` are zero until they have been found.
    deliver: Option<Total>,
    mode: Mode,
    /// Why a payment on the default slippage cannot go, once that is known.
    needs_minimum: Option<String>,
    awaited: Option<(NodeId, Path)>,
    avoid: Vec<Path>,
    fetches: u8,
    notes: u8,
    /// It has waited before, and keeps its place.
    has_place: bool,
    firm: Option<Box<FirmOrder>>,
    /// Of a firm quote's payee.
    check: Option<Check>,
}

impl Enquiry {
    fn new(
        host: &Host<'_>,
        ticket: Ticket,
        (account, from, to, amount): Subject,
        mode: Mode,
    ) -> Result<Self, Refusal> {
        if amount == Total::ZERO {
            return Err(Refusal::Invalid("the amount must be above zero".into()));
        }
        let schedule = account.and_then(|account| host.parts.accounts.policies.fee(account));
        let tariff = schedule.map(|schedule| schedule.tariff(from)).unwrap_or_default();
        let (fee, deliver, needs_minimum, awaited, avoid, fetches, has_place) = Default::default();
        Ok(Self {
            ticket,
            from,
            to,
            account,
            tariff,
            fee,
            amount,
            deliver,
            mode,
            needs_minimum,
            awaited,
            avoid,
            fetches,
            notes: 0,
            has_place,
            firm: None,
            check: None,
        })
    }

    /// Its amount is what the account pays.
    fn less_fee(self) -> Result<Self, Refusal> {
        let fee = self.tariff.fee_within(self.amount).map_err(Refusal::Invalid)?;
        Ok(Self { fee, amount: self.amount - fee, ..self })
    }

    /// Its amount is what is to arrive.
    fn exact(self) -> Self {
        Self { deliver: Some(self.amount), amount: Total::ZERO, ..self }
    }
}

fn firm_reply(quote: Box<FirmQuote>, check: Option<Check>) -> Reply {
    match check {
        Some(check) => Reply::CheckedQuote(quote, check),
        None => Reply::FirmQuote(quote),
    }
}

impl Remittances {
    pub(in crate::payments) fn note_decimals(&mut self, to: &Address, decimals: u8) {
        if self.decimals.len() >= MAX_KNOWN_DECIMALS {
            self.decimals.clear();
        }
        self.decimals.insert((to.node, to.method), decimals);
    }
}

impl Payments {
    pub(crate) fn quote(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        subject: Subject,
        mode: Mode,
    ) -> Result<(), Refusal> {
        let enquiry = Enquiry::new(host, ticket, subject, mode)?.less_fee()?;
        self.enquire(cx, host, enquiry);
        Ok(())
    }

    /// The subject's amount is what is to arrive.
    pub(crate) fn quote_exact(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        subject: Subject,
        mode: Mode,
    ) -> Result<(), Refusal> {
        let enquiry = Enquiry::new(host, ticket, subject, mode)?;
        self.enquire(cx, host, enquiry.exact());
        Ok(())
    }

    pub(crate) fn quote_firm(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        order: Box<FirmOrder>,
        check: Option<Check>,
    ) -> Result<(), Refusal> {
        if let Some(first) = self.check_firm(host, &order)? {
            host.parts.gate.reply(cx, ticket, Ok(firm_reply(first, check)));
            return Ok(());
        }
        let (Fixed::Paid(amount) | Fixed::Delivered(amount)) = order.fixed;
        let enquiry =
            Enquiry::new(host, ticket, (Some(order.account), order.from, order.to, amount), Mode::Atomic)?;
        let enquiry = if let Fixed::Paid(_) = order.fixed { enquiry.less_fee()? } else { enquiry.exact() };
        self.enquire(cx, host, Enquiry { firm: Some(order), check, ..enquiry });
        Ok(())
    }

    /// The enquiry has a confirmed price. It may yet have to ask what its receiver's hub can pay out.
    fn make_firm(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, plan: &Plan, mut enquiry: Enquiry) {
        let Enquiry { ticket, from, to, tariff, amount, .. } = enquiry;
        let (own, check) = (host.funding.known_decimals(to.method), enquiry.check.clone());
        let quote =
            if let Some(decimals) = own.or(self.remittances.decimals.get(&(to.node, to.method)).copied()) {
                self.issue(cx, host, (*enquiry.firm.expect("it is firm"), tariff), (plan, amount), decimals)
            } else {
                enquiry.notes += 1;
                if enquiry.notes <= MAX_NOTES
                    && self.send_note(cx, host, from, &to, Note::Decimals, Asker::Quote(enquiry.into()))
                {
                    return;
                }
                Err(Refusal::Busy("the receiver has yet to say to how many decimals its hub keeps the asset"))
            };
        host.parts.gate.reply(cx, ticket, quote.map(|quote| firm_reply(quote, check)));
    }

    pub(in crate::payments) fn hear_decimals(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        enquiry: Enquiry,
        answer: Option<Answer>,
    ) {
        if let Some(Answer::Decimals(decimals)) = answer {
            self.remittances.note_decimals(&enquiry.to, decimals);
        }
        self.enquire(cx, host, enquiry);
    }

    pub(in crate::payments) fn resume_quotes(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        maker: NodeId,
        arrived: bool,
    ) {
        let awaits =
            |enquiry: &mut Enquiry| enquiry.awaited.as_ref().is_some_and(|(awaited, _)| *awaited == maker);
        for mut enquiry in self.enquiries.extract_if(.., awaits).collect::<Vec<_>>() {
            enquiry.avoid.extend(enquiry.awaited.take().filter(|_| !arrived).map(|(_, path)| path));
            self.enquire(cx, host, enquiry);
        }
    }

    fn enquire(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, mut enquiry: Enquiry) {
        let Enquiry { ticket, from, to, amount, .. } = enquiry;
        let want = Want { from, to: to.node, to_method: to.method, avoid: &enquiry.avoid };
        let mode = enquiry.mode.on_the_way(|| host.knows_remittances(to.node) == Some(true));
        let (divisible, sets_minimum) = (mode != Mode::Whole, enquiry.needs_minimum.is_none());
        let lowest_fee = self.fees.lowest(cx.now.time, &want, if divisible { Total::ZERO } else { amount });
        let shipment = Shipment {
            want,
            proven: None,
            account: None,
            value: amount,
            divisible,
            unbegun: Some(amount),
            unbegun_cost: None,
            exact: None,
            packet: Amount::MAX,
            taken_lanes: &[],
            flights: &[],
            minimum: None,
            max_fee: lowest_fee
                .filter(|_| sets_minimum)
                .map_or(Ppm::WHOLE, |fee| combined([fee, DEFAULT_SLIPPAGE])),
            slippage: sets_minimum.then_some(DEFAULT_SLIPPAGE),
            sets_minimum,
            is_underwritten: false,
            is_wide: false,
            outage_refusals: Default::default(),
            keeps_off: None,
            own_account: enquiry.account.filter(|account| *account == to.account),
        };
        let planned = match enquiry.deliver.filter(|_| amount == Total::ZERO) {
            None => host.plan(cx, &shipment),
            Some(wanted) => match host.amount_to_deliver(cx, &shipment, wanted) {
                Ok(amount) => {
                    return self.enquire(
                        cx,
                        host,
                        Enquiry { amount, fee: enquiry.tariff.fee_on_top(amount), ..enquiry },
                    );
                }
                Err(stuck) => Err(stuck),
            },
        };
        let refusal = match planned {
            _ if enquiry.firm.is_some() && host.knows_remittances(to.node) == Some(false) => {
                Refusal::Unreachable(
                    crate::FailureCause::NotAccepted,
                    "the receiver runs an earlier release, which takes no firm quotes".into(),
                )
            }
            Ok(plan) => {
                // Or each quote would hold the next to a fee that nobody honours.
                if host.parts.routes.misquotes.of(cx.now.time, &want, plan.value).is_empty() {
                    self.fees.note(cx.now.time, &want, &plan);
                    self.fees.record(cx, &want);
                }
                if enquiry.firm.is_some() {
                    return self.make_firm(cx, host, &plan, enquiry);
                }
                if let Some(quote) = self.quote_of(cx, host, &plan, enquiry) {
                    // Its payment is held to its fees, after a restart too.
                    return host.parts.gate.output(cx, Output::Reply(ticket, Ok(Reply::Quote(quote))));
                }
                Refusal::Invalid("more would arrive than an account can hold".into())
            }
            Err(Stuck::Unpriced(..)) if !enquiry.has_place && !self.has_place_for(enquiry.account) => {
                Refusal::Busy("too many quotes are waiting for prices")
            }
            Err(Stuck::Unpriced(maker, path)) if enquiry.fetches < MAX_FETCHES => {
                (enquiry.fetches, enquiry.has_place) = (enquiry.fetches + 1, true);
                enquiry.awaited = Some((maker, path));
                return self.enquiries.push(enquiry);
            }
            Err(stuck) if sets_minimum && enquiry.firm.is_none() => {
                (enquiry.needs_minimum, enquiry.fetches) = (Some(Rejection::from(stuck).reject.message), 0);
                return self.enquire(cx, host, enquiry);
            }
            // A payment would wait for its receiver, and a remittance begins with its quote.
            Err(Stuck::ForNow(why))
                if enquiry.firm.is_some() && why.reject.code == Code::T01_PEER_UNREACHABLE =>
            {
                Refusal::Busy("there is no firm quote now: no route to the receiver can be used just now")
            }
            Err(stuck) => {
                let Rejection { reject, cause, .. } = stuck.into();
                let why = Failure { cause, ..Failure::new(reject.code, &reject.message) };
                self.note_turned_away(cx.now.wall, (from, &to), amount, &why);
                let opening = if enquiry.firm.is_some() { "there is no firm quote now: " } else { "" };
                Refusal::Unreachable(cause, format!("{opening}{}", why.message))
            }
        };
        host.parts.gate.pass(Output::Reply(ticket, Err(refusal)));
    }

    fn has_place_for(&self, account: Option<Name>) -> bool {
        let own = self.enquiries.iter().filter(|enquiry| enquiry.account == account).count();
        own + self.enquiries.len() < MAX_WAITING
    }

    fn quote_of(&self, cx: &Context<'_>, host: &Host<'_>, plan: &Plan, enquiry: Enquiry) -> Option<Quote> {
        let Enquiry { account, from, to, tariff, fee, amount: sent, deliver, needs_minimum, .. } = enquiry;
        let route = plan.path.steps.iter().zip(&plan.amounts).map(|(step, expected)| {
            Some(QuotedHop { node: step.node, method: step.method, amount: plan.scaled(*expected, sent)? })
        });
        let rounding = if plan.value.total() < sent { plan.rounding(sent, 2) } else { Total::ZERO };
        let delivered = plan.scaled(plan.delivered_last(), sent)?.saturating_sub(rounding);
        let (amount, expires_at) = (sent + fee, cx.now.wall + LIFETIME);
        let (whole, slipped) = (left_after(Ppm(0)), left_after(DEFAULT_SLIPPAGE));
        let (delivered, minimum, maximum) = match deliver {
            None => {
                let credible = plan.scaled(plan.credible, sent)? - rounding.min(plan.allowance(sent, 2));
                (delivered, credible.share(slipped, whole, Round::Down), amount)
            }
            Some(exact) => {
                let credible = sent.scale(plan.delivered.total(), plan.credible.total(), Round::Up)?;
                let most = credible.scale(whole, slipped, Round::Up)?;
                (exact, exact, most + tariff.fee_on_top(most))
            }
        };
        // With an exact amount the payer states its own limit anyway.
        let is_unconfirmed = needs_minimum.is_some() && deliver.is_none();
        let sealed = (if is_unconfirmed { Total::ZERO } else { minimum.max(Total(1)) }, deliver.is_some());
        Some(Quote {
            from,
            amount,
            to,
            delivered,
            route: route.collect::<Option<_>>()?,
            terms: Box::new(QuoteTerms {
                id: self.seals.quote_id((account, from, to, amount), tariff, sealed, expires_at),
                expires_at,
                fee,
                tariff,
                rate: delivered.scale(Total::whole(1), sent, Round::Down)?,
                minimum,
                maximum,
                check: None,
                covered: (enquiry.mode == Mode::Atomic)
                    .then(|| account.and_then(|account| host.cover_for(account, from, sent)).is_some()),
            }),
            needs_minimum,
        })
    }
}

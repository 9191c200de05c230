//! Firm quotes, which fix both sides of a payment in whole units of their hubs. The operator's budget backs them.

use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_money::{Method, Name, Ppm, Round, SCALE, Total};
use tallow_wire::WallTime;

use super::cover::share_of;
use super::table::{Entry, Share};
use crate::business::{FirmOrder, FirmQuote, Fixed, QuoteId, Tariff};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::plan::Plan;
use crate::payments::plan::fees::{fee_of, left_after};
use crate::store::{Party, Record, entry_key};
use crate::types::address::Address;
use crate::types::order::{Mode, Order};
use crate::types::refusal::{Refusal, check_key, check_new_key};

const MAX_LIFETIME_S: u32 = 86_400;
pub(in crate::payments) const FIRM_QUOTE_GONE: Refusal =
    Refusal::QuoteGone("the firm quote has expired, or has been paid or withdrawn: ask for a new one");

impl Entry for Box<FirmQuote> {
    fn record(key: EntryKey, entry: Option<Self>) -> Record<'static> {
        Record::FirmQuote(key, entry)
    }

    fn share(&self) -> Share {
        let reserved = if self.unfunded { Total::ZERO } else { self.amount };
        let cover = share_of(self.amount - self.fee, self.cover_ppm);
        Share { reserved, cover, ..Share::of(self.account, self.from) }
    }

    fn due(&self) -> Option<WallTime> {
        Some(self.expires_at)
    }
}

impl Order {
    /// The key of the firm quote that it pays.
    pub(in crate::payments) fn firm_quote(&self) -> Option<EntryKey> {
        self.quote.as_ref().filter(|quote| quote.is_firm).map(|quote| quote.seal)
    }
}

impl FirmOrder {
    fn gave(&self, quote: &FirmQuote) -> bool {
        [Fixed::Paid(quote.amount), Fixed::Delivered(quote.delivered)].contains(&self.fixed)
            && (self.from, self.to, self.unfunded) == (quote.from, quote.to, quote.unfunded)
    }
}

fn key_of(account: Name, key: &str) -> EntryKey {
    entry_key("firm quote", account, key)
}

fn check_whole(amount: Total, method: Method, decimals: u8) -> Result<Total, Refusal> {
    let cause =
        || Refusal::Invalid(format!("a firm quote is in whole units, and {method} has {decimals} decimals"));
    Some(amount).filter(|it| it.round_to(decimals, Round::Down) == amount).ok_or_else(cause)
}

impl Payments {
    pub(crate) fn firm_quote(&self, account: Name, key: &str) -> Result<Box<FirmQuote>, Refusal> {
        let missing =
            || Refusal::NotFound(format!("account {account} has no open quote with the key {key:?}"));
        self.remittances.quotes.get(&key_of(account, key)).cloned().ok_or_else(missing)
    }

    /// Frees what it has reserved. One that is not open needs nothing.
    pub(crate) fn withdraw_quote(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        account: Name,
        key: &str,
    ) -> Result<(), Refusal> {
        let (key, quotes) = (key_of(account, key), &mut self.remittances.quotes);
        if quotes.get(&key).is_some() && quotes.is_lent(&key) {
            return Err(Refusal::Invalid("the quote is being paid: cancel that payment".into()));
        }
        quotes.remove(cx, host.parts.accounts, key);
        Ok(())
    }

    /// The open quote that this order has given, or else `None` if it may have one.
    pub(in crate::payments) fn check_firm(
        &self,
        host: &Host<'_>,
        order: &FirmOrder,
    ) -> Result<Option<Box<FirmQuote>>, Refusal> {
        let FirmOrder { account, ref key, from, .. } = *order;
        if let Ok(first) = self.firm_quote(account, key) {
            return if order.gave(&first) { Ok(Some(first)) } else { Err(Refusal::KeyReused(key.clone())) };
        }
        check_key(key).and(check_new_key(key))?;
        host.parts.account(account)?;
        host.parts.accounts.policies.check_not_frozen(account)?;
        let cause = if !(1..=MAX_LIFETIME_S).contains(&order.expires_in_s) {
            format!("a firm quote expires in 1 to {MAX_LIFETIME_S} seconds")
        } else if host.parts.accounts.budgets.get(from).is_none_or(|it| it.terms.amount == Total::ZERO) {
            format!("there are no firm quotes from {from}: the node's operator has set no budget for them")
        } else if order.to == (Address { node: host.parts.id, method: from, account }) {
            "it would come back to the same balance".into()
        } else if self.remittances.quotes.has_place(Party::Account(account, from)) {
            return Ok(None);
        } else {
            return Err(Refusal::Busy("too many firm quotes are open"));
        };
        Err(Refusal::Invalid(cause))
    }

    /// `plan` is at a confirmed price, for `sent` or a piece of that.
    pub(in crate::payments) fn issue(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (order, tariff): (FirmOrder, Tariff),
        (plan, sent): (&Plan, Total),
        their_decimals: u8,
    ) -> Result<Box<FirmQuote>, Refusal> {
        // It may have waited for a price.
        if let Some(first) = self.check_firm(host, &order)? {
            return Ok(first);
        }
        let FirmOrder { account, key, from, to, fixed, expires_in_s, unfunded } = order;
        let (own, theirs) = (
            host.funding
                .decimals_of(from)?
                .or(host.funding.known_decimals(from))
                .ok_or(Refusal::AWAITS_HUB)?,
            their_decimals.min(SCALE),
        );
        let terms = host.parts.accounts.budgets.get(from).expect("it was just checked").terms;
        let too_much = || Refusal::Invalid("the amount is more than an account can hold".into());
        let offered = plan.scaled(plan.delivered.min(plan.credible), sent).ok_or_else(too_much)?;
        let offered = offered.share(left_after(terms.margin_ppm), left_after(Ppm(0)), Round::Down);
        let (amount, fee, delivered) = match fixed {
            Fixed::Paid(amount) => {
                let fee = (check_whole(amount, from, own)? - sent).round_to(own, Round::Up);
                (amount, fee, offered.share(amount - fee, sent, Round::Down).round_to(theirs, Round::Down))
            }
            Fixed::Delivered(delivered) => {
                let net = sent.scale(check_whole(delivered, to.method, theirs)?, offered, Round::Up);
                let net = net.ok_or_else(too_much)?.round_to(own, Round::Up);
                let fee = tariff.fee_on_top(net).round_to(own, Round::Up);
                (Some(net + fee).filter(|it| *it <= Total::MAX).ok_or_else(too_much)?, fee, delivered)
            }
        };
        if delivered == Total::ZERO {
            return Err(Refusal::Invalid(format!(
                "the amount is too small to deliver one unit of {}",
                to.method
            )));
        }
        let collector = host.parts.accounts.policies.fee(account).map(|schedule| schedule.credit_to);
        if collector.is_none() && fee > Total::ZERO {
            return Err(Refusal::Busy("the account's fee was removed while the quote waited for a price"));
        }
        if !unfunded {
            host.parts.accounts.check_available(account, from, amount)?;
        }
        if host.cover_for(account, from, amount - fee).is_none() {
            let cause = "the operator's budget for firm quotes has too little room for this account now";
            return Err(Refusal::Unreachable(crate::FailureCause::NoCover, cause.into()));
        }
        let (seal, at) = (key_of(account, &key), cx.now.wall);
        let expires_at = at + Duration::from_secs(expires_in_s.into());
        let quote = Box::new(FirmQuote {
            id: QuoteId { tariff, minimum: delivered, is_exact: true, expires_at, seal, is_firm: true },
            rate: delivered.scale(Total::whole(1), amount - fee, Round::Down).ok_or_else(too_much)?,
            cover_ppm: terms.cover_ppm,
            route_fee: fee_of(&plan.path),
            collector,
            account,
            key,
            from,
            to,
            amount,
            fee,
            delivered,
            at,
            expires_at,
            unfunded,
        });
        self.remittances.quotes.put(cx, host.parts.accounts, seal, quote.clone());
        self.note_if_new_quote(cx, host, &quote);
        Ok(quote)
    }

    /// The firm quote that a new payment names, if it may pay it.
    pub(in crate::payments) fn honour_firm(
        &self,
        now: WallTime,
        order: &Order,
    ) -> Result<Option<&FirmQuote>, Refusal> {
        let (Some(key), quotes) = (order.firm_quote(), &self.remittances.quotes) else { return Ok(None) };
        let is_for = |it: &FirmQuote| {
            (it.account, it.from, Some(&it.to), it.amount, Some(it.delivered), Mode::Atomic)
                == (order.account, order.from, order.to.address(), order.amount, order.exact(), order.mode)
        };
        let cause = match quotes
            .get(&key)
            .filter(|it| Some(&it.id) == order.quote.as_deref() && now < it.expires_at)
        {
            None => return Err(FIRM_QUOTE_GONE),
            Some(quote) if !is_for(quote) => "the quote was not given for this account, receiver and amount",
            Some(_) if quotes.is_lent(&key) => "another payment is paying this firm quote",
            Some(quote) => return Ok(Some(quote)),
        };
        Err(Refusal::Invalid(cause.into()))
    }
}

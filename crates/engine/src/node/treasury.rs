//! Gives the treasury its readings.

use std::collections::BTreeSet;

use tallow_journal::Context;
use tallow_money::{Method, SCALE, Total};

use super::Node;
use crate::books::LimitName;
use crate::business::{BalanceSheet, Totals};
use crate::treasury::{Book, Stock, TreasuryView};
use crate::types::demand::{Lack, Obstacle};
use crate::types::request::Output;

impl Node {
    pub(super) fn watch_treasury(&mut self, cx: &mut Context<'_>, sheets: &[BalanceSheet]) {
        let traded = self.settings.maker.iter().flat_map(|maker| &maker.methods);
        let methods = sheets.iter().map(|it| &it.method).chain(self.settings.bands.keys()).chain(traded);
        let methods = BTreeSet::from_iter(methods.filter(|it| self.settings.hubs.contains_key(&it.hub())));
        let earned = self.settings.maker.as_ref().map(|_| self.books.earned()).unwrap_or_default();
        let stock = |&method: &Method| match sheets.iter().find(|it| it.method == method) {
            Some(sheet) => self.stock(sheet, &earned),
            None => self.stock(&self.balance_sheet(method), &earned),
        };
        let stocks = Vec::from_iter(methods.into_iter().map(stock));
        let book = Book { unit: self.prices.unit(), positions: self.prices.positions() };
        for event in self.treasury.observe(cx, &stocks, &book) {
            self.gate.output(cx, Output::Event(event));
        }
        self.count_refusals(cx);
    }

    pub(super) fn treasury_view(&mut self, cx: &mut Context<'_>) -> TreasuryView {
        self.auditor.hurry();
        self.poll_prices(cx);
        self.audit(cx);
        self.treasury.view([&self.payments.turned_away, &self.prices.turned_away])
    }

    fn stock(&self, sheet: &BalanceSheet, earned: &Totals) -> Stock {
        let method = sheet.method;
        let is_traded = self.settings.maker.as_ref().is_some_and(|maker| maker.methods.contains(&method));
        let (equity, unbacked) = (sheet.equity.unwrap_or_default(), sheet.unbacked.unwrap_or_default());
        let own = equity.saturating_sub(self.accounts.budgets.set_aside(method));
        let (funds, flow) = if is_traded {
            let earnings = earned.get(&method).copied().unwrap_or_default();
            (own, earnings.bought - earnings.sold + earnings.spread)
        } else {
            let sums = self.accounts.sums().get(&method).copied().unwrap_or_default();
            let credited = self.treasury.credited.get(&method).copied().unwrap_or_default();
            (
                (equity + sheet.owed_to_customers).saturating_sub(unbacked),
                sums.customers + sums.held - credited,
            )
        };
        let funds = (sheet.reconciled && sheet.at_hub.is_some()).then_some(funds.min(Total::MAX));
        let decimals = self.funding.decimals_of(method).ok().flatten().unwrap_or(SCALE);
        Stock {
            method,
            funds,
            own,
            withdrawing: self.funding.withdrawing(method),
            flow,
            band: self.settings.bands.get(&method).copied(),
            decimals,
            is_traded,
        }
    }

    fn count_refusals(&mut self, cx: &Context<'_>) {
        if !self.books.iter().any(|(_, lane)| lane.has_new_refusals() && lane.limits.is_some()) {
            return;
        }
        for (peer, id, credit) in self.credit_limits() {
            let lane = &mut self.books[id];
            for (limit, refusals) in lane.take_refusals() {
                let limit =
                    if limit == LimitName::Hold { credit.map(|(limit, _)| limit) } else { Some(limit) };
                let lack = match limit {
                    Some(LimitName::Hold) => Lack::Hold,
                    Some(LimitName::Cap) => Lack::Cap,
                    Some(LimitName::CapIn) => Lack::CapIn,
                    Some(LimitName::Count) => Lack::Count,
                    Some(LimitName::Capital) => Lack::Capital,
                    None if self.funding.down_hubs().contains(&lane.method.hub()) => continue,
                    None => Lack::Funds,
                };
                let binding = lane.binding_limits(cx.now.time, peer, credit);
                let would_do = binding.iter().find(|it| Some(it.limit) == limit).map(|it| it.would_do);
                let obstacle = Obstacle { peer: Some(peer), ..Obstacle::new(lack, lane.method) };
                self.treasury.turned_away.note(cx.now.wall, obstacle, refusals, would_do);
            }
        }
    }
}

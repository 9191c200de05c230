//! Puts a maker's trades and hedges into the history, and values its income.

use tallow_journal::Context;
use tallow_money::Name;
use tallow_wire::WallTime;

use super::Node;
use crate::band::Watched;
use crate::business::{Profit, Standing};
use crate::history::{Activity, own_account};
use crate::prices::{Counted, HedgeSide, NewHedge, Prelude, Trade};
use crate::request::{Refusal, Reply, check_key};
use crate::store::{Memo, entry_key};

/// Of hedges that are alike, only so many of the latest can be undone exactly.
const MAX_ALIKE: usize = 16;

impl Node {
    pub(super) fn list_trades(&mut self, cx: &mut Context<'_>) {
        let Some(periods) = self.periods else { return };
        for trade in self.prices.close_trades(periods.span()) {
            Activity::Trade(trade).archive(cx, Trade::entry_key(trade.number));
        }
    }

    /// A spread is valued as its trade is listed.
    pub(super) fn standing(&mut self, cx: &mut Context<'_>) -> Standing {
        self.list_trades(cx);
        Standing { earnings: self.books.earned_and_lost(), valuation: self.prices.valuation() }
    }

    pub(super) fn ends_of(
        &mut self,
        cx: &mut Context<'_>,
        period: [WallTime; 2],
    ) -> [(WallTime, Standing); 2] {
        let live = self.standing(cx);
        self.current_period(cx).ends(cx, period, &live)
    }

    pub(super) fn profit(
        &mut self,
        cx: &mut Context<'_>,
        period: [WallTime; 2],
        unit: Option<Name>,
    ) -> Result<Reply, Refusal> {
        let own = self.prices.unit().ok_or_else(|| Refusal::Invalid("this node is not a maker".into()))?;
        let unit = unit.unwrap_or(own);
        if !self.prices.valuation().prices.contains_key(&unit) {
            return Err(Refusal::Invalid(format!(
                "this maker has no price for {unit}: name an asset that it trades"
            )));
        }
        Ok(Reply::Profit(Profit::between(&self.ends_of(cx, period), unit).into()))
    }

    /// What those with its terms on one side have counted, oldest first, but for those that are undone.
    fn hedges_like(&self, new: &NewHedge, buys: bool) -> Memo<Vec<Counted>> {
        let NewHedge { amount, asset, price, against, settled, .. } = new;
        let against = against.or(self.prices.unit()).unwrap_or(*asset);
        let terms = format!("{buys} {} {asset} {} {against} {settled}", amount.0, price.steps());
        Memo::new(entry_key("hedges alike", own_account(), &terms))
    }

    pub(super) fn hedge(&mut self, cx: &mut Context<'_>, new: NewHedge) -> Result<Reply, Refusal> {
        check_key(&new.key)?;
        let entry = entry_key("hedge", own_account(), &new.key);
        if let Some(Activity::Hedge(first)) = Activity::find(cx, &entry) {
            return if first.is_repeated_by(&new) {
                Ok(Reply::Hedge(first))
            } else {
                Err(Refusal::KeyReused(new.key))
            };
        }
        let ahead = self.treasury.warnings.moved_ahead_of(new.asset, &new.key);
        let buys = new.side == HedgeSide::Buy;
        let [alike, opposite] = [buys, !buys].map(|buys| self.hedges_like(&new, buys));
        let mut opposites = opposite.find(cx).unwrap_or_default();
        let prelude = ahead.map(Prelude::Warning).or(opposites.pop().map(Prelude::Opposite));
        let (hedge, counted) = self.prices.hedge(cx.now.wall, new, prelude).map_err(Refusal::Invalid)?;
        match counted {
            Some(counted) => {
                let earlier = alike.find(cx).unwrap_or_default();
                alike.write(
                    cx,
                    &[&earlier[earlier.len().saturating_sub(MAX_ALIKE - 1)..], &[counted]].concat(),
                );
            }
            None => opposite.write(cx, &opposites),
        }
        let hedge = Box::new(hedge);
        Activity::Hedge(hedge.clone()).archive(cx, entry);
        self.treasury.warnings.note_move(
            cx,
            Watched::Position(hedge.asset),
            hedge.side == HedgeSide::Buy,
            hedge.amount,
        );
        self.auditor.hurry();
        self.poll_prices(cx);
        Ok(Reply::Hedge(hedge))
    }
}

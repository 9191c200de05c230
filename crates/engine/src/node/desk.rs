//! Puts a maker's trades and hedges into the history, and values its income.

use tallow_journal::Context;
use tallow_money::Name;
use tallow_wire::WallTime;

use super::Node;
use crate::band::Watched;
use crate::business::{Profit, Standing};
use crate::history::{Activity, own_account};
use crate::prices::{HedgeSide, NewHedge, Trade};
use crate::request::{Refusal, Reply, check_key};
use crate::store::entry_key;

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
        let ahead = self.treasury.warnings.moved_ahead_of(new.asset, &new.key).unwrap_or_default();
        let hedge = Box::new(self.prices.hedge(cx.now.wall, new, ahead).map_err(Refusal::Invalid)?);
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

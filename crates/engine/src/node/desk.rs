//! Puts a maker's trades and hedges into the history, and values its income.

use tallow_journal::{Context, EntryKey};
use tallow_money::Name;
use tallow_wire::WallTime;

use super::Node;
use crate::business::{self, Profit, Standing};
use crate::prices::{Early, EarlyMove, EarlyMoves, HedgeSide, NewHedge, Trade};
use crate::store::{Memo, entry_key};
use crate::types::band::Watched;
use crate::types::history::{Activity, own_account};
use crate::types::request::{Refusal, Reply, Request, check_key};

fn hedge_key(key: &str) -> EntryKey {
    entry_key("hedge", own_account(), key)
}

fn early_moves(asset: Name) -> Memo<EarlyMoves> {
    Memo::new(entry_key("early moves", own_account(), asset.as_str()))
}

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
        let entry = hedge_key(&new.key);
        if let Some(Activity::Hedge(first)) = Activity::find(cx, &entry) {
            return if first.is_repeated_by(&new) {
                Ok(Reply::Hedge(first))
            } else {
                Err(Refusal::KeyReused(new.key))
            };
        }
        let ahead = self.treasury.warnings.moved_ahead_of(new.asset, &new.key).unwrap_or_default();
        let (mut early, mut left) = ([Early::default(); 2], Vec::new());
        let has_waited = self.payments.restore.asked_at().is_some();
        for (early, (asset, side)) in early.iter_mut().zip(self.to_deliver(&new)).filter(|_| has_waited) {
            if let Some(mut moves) = early_moves(asset).find(cx) {
                *early = moves.take(entry, side);
                left.push((asset, moves));
            }
        }
        let hedge = Box::new(self.prices.hedge(cx.now.wall, new, ahead, early).map_err(Refusal::Invalid)?);
        left.iter().for_each(|(asset, moves)| early_moves(*asset).write(cx, moves));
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

    /// The sides of a hedge whose money had not moved when it was asked for.
    fn to_deliver(&self, hedge: &NewHedge) -> impl Iterator<Item = (Name, i128)> + use<> {
        self.prices.unit().filter(|_| !hedge.settled).map(|unit| hedge.sides(unit)).into_iter().flatten()
    }

    /// The hedges that wait for approval, with what each is to add to this asset.
    fn waiting_hedges(&self, asset: Name) -> Vec<(EntryKey, i128)> {
        let side = |request| {
            let Request::Business(business::Request::Hedge(hedge)) = request else { return None };
            self.to_deliver(&hedge).find(|it| it.0 == asset).map(|(_, side)| (hedge_key(&hedge.key), side))
        };
        let alone = self.oversight.requests(None).filter(|it| it.meaning.row.is_none());
        alone.filter_map(|it| side(Request::from_stored(it.request))).collect()
    }

    /// Own money that no recorded hedge awaited may deliver one that waits for approval.
    pub(super) fn note_early(
        &self,
        cx: &mut Context<'_>,
        asset: Name,
        payout: Option<EntryKey>,
        money: Early,
    ) {
        self.change_early(cx, asset, |moves, waiting| {
            let alike = waiting.iter().filter(|(_, side)| side.signum() == money.total().signum());
            moves.add(EarlyMove { hedges: alike.map(|it| it.0).collect(), payout, money });
        });
    }

    pub(super) fn undo_early(&self, cx: &mut Context<'_>, asset: Name, payout: EntryKey, taken_over: i128) {
        self.change_early(cx, asset, |moves, _| moves.undo(payout, taken_over));
    }

    fn change_early(
        &self,
        cx: &mut Context<'_>,
        asset: Name,
        change: impl FnOnce(&mut EarlyMoves, &[(EntryKey, i128)]),
    ) {
        let waiting = self.waiting_hedges(asset);
        if waiting.is_empty() {
            return;
        }
        let mut moves = early_moves(asset).find(cx).unwrap_or_default();
        change(&mut moves, &waiting);
        moves.keep_for(&Vec::from_iter(waiting.iter().map(|it| it.0)));
        early_moves(asset).write(cx, &moves);
    }
}

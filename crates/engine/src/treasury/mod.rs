//! Watches the node's funds and a maker's positions, and says what to move before either runs out.
//!
//! It moves no money, and refuses nothing. It is given readings about once a second, so no packet pays for it.

mod trend;
mod view;
mod warnings;

use std::collections::BTreeMap;

use tallow_journal::Context;
use tallow_money::{Method, Name, Round, Signed, Total};

use self::trend::{Trend, runway_s};
pub use self::view::{FundsOutlook, PositionOutlook, TreasuryView, runway_in_words};
use self::warnings::{Need, Warnings};
use crate::prices::{MakerSettings, Position};
use crate::settings::{Change, Settings};
use crate::types::band::{Band, Move, Watched};
use crate::types::demand::Demand;
use crate::types::event::Event;

/// A maker is warned when one such part of a position's limit, or of what it had to sell, is left.
const LAST_PART: u128 = 4;

#[derive(Debug, Default)]
pub(crate) struct Treasury {
    pub warnings: Warnings,
    /// What the node's lanes have refused.
    pub turned_away: Demand,
    /// What the operator has credited to customers in this run. It brings no money.
    pub credited: BTreeMap<Method, Signed>,
    /// A method's flow is counted in another way while it is traded.
    trends: BTreeMap<(Method, bool), Trend>,
    methods: BTreeMap<Method, FundsOutlook>,
    positions: Vec<PositionOutlook>,
}

/// One method's money, as the node finds it.
pub(crate) struct Stock {
    pub method: Method,
    /// `None` until the books and the hub agree.
    pub funds: Option<Total>,
    /// The part of them that the operator may withdraw.
    pub own: Total,
    /// What the operator has ordered out, and has yet to leave.
    pub withdrawing: Total,
    /// A running total of what business has added to them.
    pub flow: Signed,
    pub band: Option<Band>,
    pub decimals: u8,
    pub is_traded: bool,
}

/// A maker's positions. Other nodes have none.
pub(crate) struct Book {
    pub unit: Option<Name>,
    pub positions: BTreeMap<Name, Position>,
}

impl Treasury {
    /// `stocks` are in the order of their methods. It gives the events of new warnings, which must wait for their records.
    pub fn observe(&mut self, cx: &mut Context<'_>, stocks: &[Stock], book: &Book) -> Vec<Event> {
        let is_kept = |method: Method| stocks.binary_search_by_key(&method, |stock| stock.method).is_ok();
        self.methods.retain(|method, _| is_kept(*method));
        self.warnings.keep_only(cx, |watched| match watched {
            Watched::Funds(method) => is_kept(method),
            Watched::Position(asset) => book.positions.contains_key(&asset),
        });

        let (mut events, mut traded) = (Vec::new(), BTreeMap::<Name, (Signed, u8)>::new());
        for stock @ &Stock { method, band, .. } in stocks {
            let per_day =
                self.trends.entry((method, stock.is_traded)).or_default().per_day(cx.now.time, stock.flow);
            if stock.is_traded {
                traded.entry(method.asset()).or_insert((Signed::ZERO, stock.decimals)).0 += per_day;
            }
            let Some(funds) = stock.funds.map(|it| it.round_to(stock.decimals, Round::Down)) else {
                self.methods.entry(method).and_modify(|known| known.band = band);
                continue;
            };
            let runway_s = runway_s(funds.into(), Signed::ZERO - per_day);
            let need = match band {
                Some(band) => band.need(funds, runway_s),
                None => book.need_of_stock(stock, funds),
            };
            let need = book.need_of_unit(stock, stocks).filter(|it| it.outweighs(need)).unwrap_or(need);
            let need = Need { change: movable(need.change.max(-stock.own), stock.decimals), ..need };
            let due = self.warnings.judge(cx, Watched::Funds(method), need);
            if let Some(Move { key, action, amount }) = self.warnings.untold(Watched::Funds(method)) {
                events.push(Event::RebalanceDue { key, action, amount, method, funds, runway_s });
            }
            self.methods.insert(method, FundsOutlook { method, funds, band, per_day, runway_s, due });
        }

        self.positions.clear();
        for (asset, (per_day, decimals)) in traded {
            let Some(&Position { quantity: position, limit, .. }) = book.positions.get(&asset) else {
                continue;
            };
            let left = Signed::from(limit) - Signed(position.0 * per_day.0.signum());
            let runway_s = runway_s(left, Signed(per_day.0.abs()));
            let need =
                Need { change: movable(Signed::ZERO - position, decimals), is_due: book.needs_hedge(asset) };
            let due = self.warnings.judge(cx, Watched::Position(asset), need);
            if let Some(Move { key, action, amount }) = self.warnings.untold(Watched::Position(asset)) {
                // Ahead of the others, since a deposit may need what it buys.
                events.insert(0, Event::HedgeDue { key, action, amount, asset, position, runway_s });
            }
            self.positions.push(PositionOutlook { asset, position, limit, per_day, runway_s, due });
        }
        events
    }

    /// Before a change is applied. The next look judges anew each warning whose own band or limit it changes.
    pub fn note_change(&mut self, settings: &Settings, change: &Change) {
        self.warnings.outdate(|watched, warning| match change {
            Change::Band(method, band) => {
                watched == Watched::Funds(*method) && band.as_ref() != settings.bands.get(method)
            }
            Change::Maker(new) => may_lift(settings.maker.as_ref(), new.as_ref(), watched, warning.amount),
            _ => false,
        });
    }

    /// In sentences.
    pub fn moves_due(&self) -> Vec<String> {
        let hedges = self.positions.iter().filter_map(PositionOutlook::warning);
        self.methods.values().filter_map(FundsOutlook::warning).chain(hedges).collect()
    }

    /// `others` are the tables of the parts that turn demand away too.
    pub fn view(&self, others: [&Demand; 2]) -> TreasuryView {
        let (methods, positions) = (self.methods.values().cloned().collect(), self.positions.clone());
        let mut view = TreasuryView { methods, positions, ..TreasuryView::default() };
        for table in others.into_iter().chain([&self.turned_away]) {
            view.turned_away.extend(table.list());
            table
                .counts
                .iter()
                .for_each(|(lack, count)| *view.turned_away_counts.entry(*lack).or_default() += count);
        }
        view.turned_away.sort_by_key(|it| std::cmp::Reverse(it.refusals.count));
        view
    }
}

impl Need {
    fn outweighs(self, other: Self) -> bool {
        (self.is_due, self.change.0.abs()) > (other.is_due, other.change.0.abs())
    }
}

impl Band {
    fn need(&self, funds: Total, runway_s: Option<u64>) -> Need {
        // Not before half of the way to `min`, or a band that is too narrow for its flow would ask at each payment.
        let is_pressing =
            runway_s.is_some_and(|it| it < self.notice_s.into()) && funds + funds < self.min + self.target();
        let is_due = funds < self.min || is_pressing || self.max.is_some_and(|max| funds > max);
        Need { change: Signed::from(self.target()) - funds, is_due }
    }
}

impl Position {
    fn is_near_limit(&self) -> bool {
        is_near(self.quantity.0.unsigned_abs(), self.limit)
    }
}

impl Book {
    /// A maker without a band is asked to replace what it has sold.
    fn need_of_stock(&self, stock: &Stock, funds: Total) -> Need {
        let Some(position) = self.positions.get(&stock.method.asset()).filter(|_| stock.is_traded) else {
            return Need::default();
        };
        let sold =
            (position.undelivered - position.quantity).min(Signed::ZERO - stock.flow).max(Signed::ZERO);
        Need { change: sold, is_due: sold > Total(funds.0 * (LAST_PART - 1)).into() }
    }

    /// The unit is hedged by hedging what was traded against it.
    fn needs_hedge(&self, asset: Name) -> bool {
        let is_for_unit =
            self.unit_position().is_some_and(|it| it.is_near_limit() && self.counterpart(it) == Some(asset));
        is_for_unit || (Some(asset) != self.unit && self.positions[&asset].is_near_limit())
    }

    /// If nothing was, only moving the unit's own money helps: where there is most of it, or least.
    fn need_of_unit(&self, stock: &Stock, stocks: &[Stock]) -> Option<Need> {
        let position = self.unit_position().filter(|it| self.counterpart(it).is_none())?;
        let places = stocks.iter().filter(|it| it.is_traded && Some(it.method.asset()) == self.unit);
        let leaving = Signed::from(places.clone().map(|it| it.withdrawing).sum::<Total>());
        let quantity = position.quantity - leaving.min(position.quantity.max(Signed::ZERO));
        let position = Position { quantity, ..*position };
        let place = places.max_by_key(|it| Signed::from(it.own).0 * position.quantity.0.signum())?;
        let need = Need { change: Signed::ZERO - position.quantity, is_due: position.is_near_limit() };
        (place.method == stock.method && (need.is_due || stock.band.is_none())).then_some(need)
    }

    fn unit_position(&self) -> Option<&Position> {
        self.positions.get(&self.unit?)
    }

    /// The largest position that lies the other way, if it would take a good part off this one.
    fn counterpart(&self, of: &Position) -> Option<Name> {
        let against = self.positions.iter().map(|(asset, it)| (-it.value.0 * of.value.0.signum(), *asset));
        against
            .max()
            .filter(|(value, _)| *value > of.value.0.abs() / LAST_PART as i128)
            .map(|(_, asset)| asset)
    }
}

fn is_near(size: u128, limit: Total) -> bool {
    size > limit.0 - limit.0 / LAST_PART
}

/// Whether a maker's new terms may take away the cause of a warning that asked for `amount`.
fn may_lift(
    old: Option<&MakerSettings>,
    new: Option<&MakerSettings>,
    watched: Watched,
    amount: Total,
) -> bool {
    let [old_unit, unit] = [old, new].map(|it| it.map(|it| it.unit));
    let limit =
        |maker: Option<&MakerSettings>, asset| maker.map_or(Total::ZERO, |it| it.position_limit(asset));
    let is_raised = |asset| limit(new, asset) > limit(old, asset);
    let is_unit_eased = unit != old_unit || unit.is_some_and(is_raised);
    match watched {
        Watched::Funds(method) => {
            let [was_traded, is_traded] =
                [old, new].map(|it| it.is_some_and(|it| it.methods.contains(&method)));
            let was_for_unit = old_unit == Some(method.asset()) && was_traded;
            was_traded != is_traded || (was_for_unit && is_unit_eased)
        }
        Watched::Position(asset) => {
            unit == Some(asset)
                || (!is_near(amount.0, limit(new, asset)) && (is_raised(asset) || is_unit_eased))
        }
    }
}

/// Towards zero, to what a hub can move.
fn movable(change: Signed, decimals: u8) -> Signed {
    change - Signed(change.0 % Signed::from(Total::unit(decimals)).0)
}

//! Picks a route for one bundle, prices it hop by hop, and sizes the bundle to fit.

pub mod exact;
pub mod fees;
pub mod lowest_fees;
pub mod quotes;
mod rivals;

use std::collections::{BTreeMap, BTreeSet};

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::{Amount, Method, Name, Ppm, Round, Total};
use tallow_wire::{NodeId, Time};

use super::host::Host;
use super::plan::exact::{Exact, least_enough};
use super::plan::fees::{combined, fee_of};
use crate::accounts::Accounts;
use crate::books::{Books, Full, Lane, LaneId, Load};
use crate::frame::{MAX_PARTS, Rejection};
use crate::link::Links;
use crate::prices::{self, Prices, QuoteError, Quoted};
use crate::routes::{Demand, Fit, NoRoute, Outcome, Path, Reach, Refusal, Routes, Step, Want};
use crate::settings::{Limits, Settings};
use crate::store::Party;
use crate::switch::{Parts, Switch, largest_bundle, lesson};
use crate::types::cause::FailureCause;

/// After a conversion, parts are sized this much under a hop's limit, because the price may move.
const HEADROOM: Ppm = Ppm(20_000);

/// A bundle is cut to the room in this node's own lane, but to no less than one such part.
const MAX_CUT: u128 = 4;
/// For a ladder that is drawn down, a bundle is halved at most this often. Then it waits for the next repricing.
const MAX_HALVINGS: u32 = 6;

/// No quote or minimum is scaled up from a piece that comes to less anywhere on its way: rounding would set the rate.
pub(super) const SMALLEST_SAMPLE: Amount = Amount(10_000);

/// A bundle that the switch has.
#[derive(Debug)]
pub(super) struct Flight {
    pub id: crate::frame::BundleId,
    pub number: u32,
    pub since: Time,
    /// One from before a restart has none.
    pub plan: Option<Plan>,
}

/// What a sender would like to send next.
#[derive(Clone, Copy)]
pub(super) struct Shipment<'a> {
    pub want: Want<'a>,
    /// A probe has just come back on this route. Another might need a probe of its own.
    pub proven: Option<&'a Path>,
    /// Who pays. A quote has nobody, and does not ask whether the first lane has room.
    pub account: Option<Name>,
    pub value: Total,
    /// Less than `value` will do.
    pub divisible: bool,
    /// The whole payment, if none of it has left yet. It begins only if the makers have room for it all.
    pub unbegun: Option<Total>,
    /// What they need room for in its place, if the receiver is outside.
    pub unbegun_cost: Option<Total>,
    /// With this, `value` is only an estimate.
    pub exact: Option<Exact>,
    pub packet: Amount,
    /// Lanes of this node for which other payments have waited longer. They count as full.
    pub taken_lanes: &'a [LaneId],
    /// The payment's stripes in flight. What they take of a lane's cap is no room for another.
    pub flights: &'a [Flight],
    /// The least that must arrive, and of how much. A bundle must deliver its share of that.
    pub minimum: Option<(Total, Total)>,
    /// The most that the relays may take together.
    pub max_fee: Ppm,
    /// Of a payment that stated no minimum.
    pub slippage: Option<Ppm>,
    /// The plan's quote will become the payment's minimum, and nobody will look at it first.
    pub sets_minimum: bool,
    /// The operator pays for a worse price, so others must confirm it although a minimum is stated.
    pub is_underwritten: bool,
    /// The payment has few tries left, so it goes as far from the paths that failed as it can.
    pub is_wide: bool,
    pub outage_refusals: super::send::hub_outages::OutageRefusals,
    /// No path through this node will do.
    pub keeps_off: Option<NodeId>,
    /// The paying account, if the receiving one has the same name. At this node, that is its own swap.
    pub own_account: Option<Name>,
}

impl Shipment<'_> {
    fn demand(&self) -> Demand {
        Demand { amount: self.value.saturating_amount(), divisible: self.divisible, is_wide: self.is_wide }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Plan {
    pub path: Path,
    pub value: Amount,
    pub parts: u16,
    /// What should reach each step of the path.
    pub amounts: Vec<Amount>,
    pub delivered: Amount,
    /// What would arrive if no maker gave more than others confirm, nor less than they would give. A slippage counts from it.
    pub credible: Amount,
    /// Before a payment in pieces begins: how much less its last may deliver, as it moves the makers' positions.
    pub lean: Ppm,
}

pub(super) enum Stuck {
    /// This maker's snapshot has been asked for. Without a path, it is the receiver, and the way to it has.
    Unpriced(NodeId, Path),
    /// It is worth trying again.
    ForNow(Rejection),
    /// This node's own lane would not take a bundle of this value. If it only lacks room, this says how much.
    AtFirstLane(Amount, Option<Box<(LaneId, Load)>>, Rejection),
    /// Every route that was offered is too small or too dear, or there is none.
    ForGood(Rejection),
}

/// Why one path will not do.
enum Unfit {
    Unpriced(NodeId),
    /// It might fit if it were cut into this many bundles, which is at least two.
    Size(u64, Stuck),
    /// The makers would run out before the payment's end.
    NoRoom,
    /// It is so small that nothing would arrive.
    Nothing(Stuck),
    Other(Stuck),
}

struct Conversion {
    /// The maker's place among the path's stops.
    index: usize,
    maker: NodeId,
    from: Method,
    to: Method,
    taken: Amount,
    given: Amount,
}

/// The parts of a node that judge a path, while the routes are busy offering them.
struct Surveyor<'a, 'b> {
    cx: &'a Context<'b>,
    home: NodeId,
    prices: &'a mut Prices,
    settings: &'a Settings,
    links: &'a Links,
    accounts: &'a Accounts,
    books: &'a mut Books,
    switch: &'a mut Switch,
    reach: Reach,
    usable_makers: BTreeMap<(Method, Method), BTreeSet<NodeId>>,
    /// The paths whose quotes were outvoted, each with its maker's place.
    off_market: Vec<(Path, usize)>,
    /// It asks for the prices that a path lacks.
    may_fetch: bool,
}

impl Host<'_> {
    pub(super) fn plan(&mut self, cx: &Context<'_>, shipment: &Shipment<'_>) -> Result<Plan, Stuck> {
        let usual = self.plan_route(cx, shipment).and_then(|plan| self.pass_misquotes(cx, shipment, plan));
        let has_failed =
            |path| shipment.want.avoid.contains(path) || self.parts.routes.is_failing(cx.now, path);
        if shipment.value > Total::ZERO || usual.as_ref().is_ok_and(|plan| !has_failed(&plan.path)) {
            return usual;
        }
        // A closing or a probe needs no maker. If the payment's own routes are gone or failing, any lanes will do.
        let (mut surveyor, routes) = self.surveyor(cx);
        let path = routes.find_for_errand(cx.now, &shipment.want);
        path.and_then(|path| surveyor.fit(&path, shipment).ok()).map_or(usual, Ok)
    }

    /// The plan, unless cheap paths have lately carried nothing, and its quote would shut out the best of the others.
    /// That one is still held to the lowest fees that were quoted or paid.
    fn pass_misquotes(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        plan: Plan,
    ) -> Result<Plan, Stuck> {
        let misquotes = self.parts.routes.misquotes.of(cx.now.time, &shipment.want, plan.value);
        let Some(slippage) = shipment.slippage.filter(|_| !misquotes.is_empty()) else {
            return Ok(plan);
        };
        let covered = combined([fee_of(&plan.path), slippage]);
        let allows_dearer = shipment.minimum.map_or(covered < shipment.max_fee, |(least, of)| {
            least.share(plan.value.total(), of, Round::Up) < slippage.take_from(plan.credible).total()
        });
        if !allows_dearer {
            return Ok(plan);
        }
        let avoid = &[shipment.want.avoid, &misquotes].concat();
        match self
            .plan_route(cx, &Shipment { want: Want { avoid, ..shipment.want }, is_wide: true, ..*shipment })
        {
            Ok(other) if fee_of(&other.path) > covered && !avoid.contains(&other.path) => Ok(other),
            Err(Stuck::Unpriced(maker, path)) if !avoid.contains(&path) => Err(Stuck::Unpriced(maker, path)),
            _ => Ok(plan),
        }
    }

    fn plan_route(&mut self, cx: &Context<'_>, shipment: &Shipment<'_>) -> Result<Plan, Stuck> {
        let (mut surveyor, routes) = self.surveyor(cx);
        let proven = shipment.proven.filter(|path| surveyor.settings.relays.allows_path(path));
        if let Some(Ok(plan)) = proven.map(|path| surveyor.fit(path, shipment)) {
            return surveyor.shop(routes, shipment, plan);
        }
        let (version, boards) = surveyor.prices.recent_boards(cx.now);
        routes.rank_makers(cx.now, version, boards);
        let demand = shipment.demand();
        let (mut best, mut best_path): (Option<Result<Plan, Stuck>>, _) = (None, Path::default());
        let found = routes.find_fitting(cx.now, &shipment.want, demand, &mut |path| {
            let fitted = surveyor.fit(path, shipment);
            let settles = matches!(fitted, Ok(_) | Err(Stuck::Unpriced(..)));
            // The cheapest path's reason is the one to give, unless another path is only busy.
            let busy =
                matches!(best, Some(Err(Stuck::ForGood(_)))) && !matches!(fitted, Err(Stuck::ForGood(_)));
            let is_full = matches!(fitted, Err(Stuck::AtFirstLane(_, Some(_), _)));
            let has_hub = matches!((&best, &fitted), (Some(Err(dry)), Err(full @ Stuck::AtFirstLane(..))) if dry.is_dry() && !full.is_dry());
            if settles || busy || has_hub || best.is_none() {
                (best, best_path) = (Some(fitted), path.clone());
            }
            if is_full { Fit::FirstLaneFull } else { settles.into() }
        });
        if let Some(Err(Stuck::AtFirstLane(value, Some(full), _))) = &best
            && let Some(plan) = surveyor.cut_to_room(&best_path, shipment, *value, **full)
        {
            best = Some(Ok(plan));
        }
        // A lane's reserve is for a bundle that has no other way.
        if best.as_ref().is_some_and(|best| surveyor.needs_reserve(best)) {
            _ = routes.find_for(cx.now, &shipment.want, demand, &mut |path| {
                let fitted = surveyor.fit(path, shipment);
                let spares = fitted.is_ok() && !surveyor.needs_reserve(&fitted);
                if spares {
                    best = Some(fitted);
                }
                spares
            });
        }
        best = best.map(|best| surveyor.shop(routes, shipment, best?));
        if let Some(Err(Stuck::ForGood(rejection))) = &best {
            surveyor.may_fetch = false;
            let mut might_fit = |path: &Path| !matches!(surveyor.fit(path, shipment), Err(Stuck::ForGood(_)));
            if found == Err(NoRoute::Unexplored)
                || routes.may_find_later(cx.now, &shipment.want, demand, &mut might_fit)
            {
                best = Some(Err(for_now(rejection)));
            }
        }
        // Or a price that is too good to be true would draw every payment to itself first.
        for (path, by) in surveyor.off_market {
            routes.report_bundle(cx.now, &path, Outcome::Refused { by, kind: Refusal::Price });
        }
        best.unwrap_or_else(|| {
            Err(self.no_route(cx, shipment.want.to, found.err().unwrap_or(NoRoute::Refused)))
        })
    }

    fn no_route(&self, cx: &Context<'_>, to: NodeId, why: NoRoute) -> Stuck {
        if why == NoRoute::Asked {
            Stuck::Unpriced(to, Path::default())
        } else if self.switch.is_final(cx, &self.parts, why) {
            Stuck::ForGood(Rejection::new(Code::F02_UNREACHABLE, why.to_string()))
        } else if self.parts.settings.relays.allows_all() {
            let cause =
                if why == NoRoute::Unknown { FailureCause::UnknownNode } else { FailureCause::Unreachable };
            Stuck::ForNow(Rejection::new(Code::T01_PEER_UNREACHABLE, why.to_string()).because(cause))
        } else {
            // Not T01, which would blame the receiver.
            Stuck::ForNow(Rejection::new(
                Code::F02_UNREACHABLE,
                format!("{why}, among the relays that are allowed"),
            ))
        }
    }

    fn surveyor<'a, 'b>(&'a mut self, cx: &'a Context<'b>) -> (Surveyor<'a, 'b>, &'a mut Routes) {
        let Self {
            switch, parts: Parts { id, prices, links, books, routes, settings, accounts, .. }, ..
        } = self;
        (
            Surveyor {
                cx,
                home: *id,
                prices,
                settings,
                links,
                accounts,
                books,
                switch,
                reach: routes.reach(),
                usable_makers: BTreeMap::new(),
                off_market: Vec::new(),
                may_fetch: true,
            },
            routes,
        )
    }
}

impl Surveyor<'_, '_> {
    fn fit(&mut self, path: &Path, shipment: &Shipment<'_>) -> Result<Plan, Stuck> {
        if !shipment.divisible && shipment.value > Amount::MAX.total() {
            return Err(too_large());
        }
        if path.steps.iter().any(|step| Some(step.node) == shipment.keeps_off) {
            let message = "the only route with room passes a node that has yet to answer";
            return Err(Stuck::ForNow(Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, message)));
        }
        let mut value = match shipment.exact {
            Some(exact) => self.cost(path, shipment, exact)?,
            None => shipment.value.saturating_amount(),
        };
        let mut too_large = None;
        let mut shortages = 0;
        let plan = loop {
            match self.size(path, shipment, value) {
                Ok(plan) => break plan,
                Err(Unfit::Size(_, stuck @ Stuck::ForNow(_))) if shortages == MAX_HALVINGS => {
                    return Err(stuck);
                }
                Err(Unfit::Size(pieces, stuck)) if shipment.divisible && value.0 > 1 => {
                    shortages += u32::from(matches!(stuck, Stuck::ForNow(_)));
                    (value.0, too_large) = (value.0.div_ceil(pieces), Some(stuck));
                }
                // If it was cut to dust, then what made it too large is the real reason.
                Err(Unfit::Size(_, stuck) | Unfit::Nothing(stuck)) => return Err(too_large.unwrap_or(stuck)),
                Err(Unfit::Other(stuck)) => return Err(stuck),
                Err(Unfit::NoRoom) => {
                    let message = "the makers have too little room under their limits for the whole payment";
                    return Err(Stuck::ForNow(
                        Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, message)
                            .because(FailureCause::MakerFull),
                    ));
                }
                Err(Unfit::Unpriced(maker)) => {
                    if self.may_fetch {
                        self.fetch_prices(path, &shipment.want);
                    }
                    return Err(Stuck::Unpriced(maker, path.clone()));
                }
            }
        };
        let is_piece = shipment.exact.is_none() && shipment.unbegun.is_some_and(|all| all > value.total());
        let ends = [shipment.want.from, shipment.want.to_method];
        if let Some(hub) =
            shipment.outage_refusals.obstacle(path, ends, is_piece).filter(|_| value > Amount::ZERO)
        {
            return Err(Stuck::ForNow(Full::Dry(hub).into()));
        }
        let is_scaled_up =
            shipment.minimum.is_none() && shipment.unbegun.is_some_and(|all| all > value.total());
        if is_scaled_up && plan.is_dust() {
            // No more room would let a bundle have twice as many packets.
            if value.0.div_ceil(shipment.packet.0) * 2 >= MAX_PARTS as u64 {
                let message = "the packet size is too small to show a rate: raise it, or state a minimum";
                return Err(Stuck::ForGood(Rejection::new(Code::F00_BAD_REQUEST, message)));
            }
            let message = "the route takes only pieces that are too small to show its rate: state a minimum";
            return Err(Stuck::ForNow(Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, message)));
        }
        let fee = fee_of(path);
        if fee > shipment.max_fee {
            let percent = Total::unit(4).0 * u128::from(fee.0);
            let message = format!(
                "the route's fees of {}% are more than the slippage allows: state a minimum",
                Total(percent)
            );
            return Err(Stuck::ForGood(Rejection::new(Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, message)));
        }
        if shipment.slippage.is_some_and(|slippage| plan.delivered < slippage.take_from(plan.credible)) {
            let message = "the route's price is more than the slippage under other makers': state a minimum";
            return Err(Stuck::ForNow(
                Rejection::new(Code::T99_APPLICATION_ERROR, message).because(FailureCause::NeedsMinimum),
            ));
        }
        if shipment
            .minimum
            .is_some_and(|(least, of)| plan.delivered.total() < least.share(value.total(), of, Round::Up))
        {
            let (sold, bought) = (shipment.want.from.asset(), shipment.want.to_method.asset());
            let message = format!(
                "the best route delivers {} {bought} for {value} {sold}, which is under the minimum",
                plan.delivered
            );
            return Err(Stuck::ForGood(Rejection::new(Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, message)));
        }
        if let Some((least, all)) = shipment.minimum
            && shipment.unbegun.is_some()
            && all > value.total()
            && plan.scaled(plan.delivered, all).is_some_and(|whole| whole < least + plan.rounding(all, 1))
        {
            let (code, message) = match shipment.slippage {
                // The node set that minimum with room for rounding, so the route has shrunk since, and may grow again.
                Some(_) => (
                    Code::T04_INSUFFICIENT_LIQUIDITY,
                    "the route now takes only pieces too small to keep the minimum",
                ),
                None => (
                    Code::F04_INSUFFICIENT_DESTINATION_AMOUNT,
                    "the minimum leaves no room for each piece to be rounded down: ask for a little less",
                ),
            };
            return Err(Stuck::ForGood(Rejection::new(code, message)));
        }
        if plan.lean > Ppm(0) && plan.ends_under_minimum(shipment) {
            let message = "the maker's price would lean under the minimum before the last piece: lower the minimum, or pay less";
            return Err(Stuck::ForGood(Rejection::new(Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, message)));
        }
        if let (Some(account), Some(first)) = (shipment.account, plan.amounts.first()) {
            let from = Party::Account(account, shipment.want.from);
            let load = Load::of(*first, plan.parts.into());
            let lane = self.own_lane_id(&path.steps[0]);
            let checked = self
                .switch
                .check_first_lane(self.cx, (self.links, self.books), path, from, load)
                .and_then(|()| {
                    if lane.is_some_and(|lane| shipment.taken_lanes.contains(&lane)) {
                        Err(Full::Value.into())
                    } else {
                        Ok(())
                    }
                });
            checked.map_err(|rejection| {
                let is_full = matches!(lesson(&rejection), Outcome::Refused { kind: Refusal::Full, .. });
                Stuck::AtFirstLane(value, lane.filter(|_| is_full).map(|lane| (lane, load).into()), rejection)
            })?;
        }
        Ok(plan)
    }

    /// The least that delivers an exact amount on this path, or else an amount that shows why none can.
    fn cost(&mut self, path: &Path, shipment: &Shipment<'_>, exact: Exact) -> Result<Amount, Stuck> {
        // Only the amount that is found needs its price confirmed.
        let shipment = &Shipment { is_underwritten: false, ..*shipment };
        let (Exact { wanted, most }, largest) = (exact, exact.most.saturating_amount());
        let mut sample =
            |value| self.price(path, shipment, value).ok().map(|(_, delivered, _)| (value, delivered));
        let at_most = sample(largest);
        if let Some((_, delivered)) = at_most
            && delivered.total() < wanted
        {
            let message =
                format!("the best route delivers only {delivered} for {most}: allow a larger amount");
            let short = Stuck::ForGood(Rejection::new(Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, message));
            return Err(if largest.total() < most { too_large() } else { short });
        }
        let cost_of = |wanted, (value, delivered): (Amount, Amount)| {
            Some(value.total().scale(wanted, delivered.total(), Round::Up)?.saturating_amount())
        };
        // A ladder's rate changes slowly, so each guess is far nearer than the one before.
        let near = at_most.and_then(|far| sample(cost_of(wanted, far)?));
        let guess = near.and_then(|near| cost_of(wanted, near).zip(cost_of(Total(1), near)));
        Ok(least_enough(largest, guess.unwrap_or((largest, largest)), |value| {
            match self.price(path, shipment, value) {
                Ok((_, delivered, _)) => delivered.total() >= wanted,
                // Whatever else stops this amount stops all larger ones.
                Err(unfit) => !matches!(unfit, Unfit::Nothing(_)),
            }
        }))
    }

    /// When no route takes a bundle of `value`, the best one may take a part of it now.
    fn cut_to_room(
        &mut self,
        path: &Path,
        shipment: &Shipment<'_>,
        value: Amount,
        (lane, load): (LaneId, Load),
    ) -> Option<Plan> {
        let lane = &self.books[lane];
        let room =
            lane.sendable().min(largest_bundle(lane.open_limits()?).saturating_sub(lane.flying_out.value));
        if !shipment.divisible || !(Total(load.value.0.div_ceil(MAX_CUT))..load.value).contains(&room) {
            return None;
        }
        // In even parts: a crumb that was left over would lose too much to rounding.
        let value = Total(value.total().0 / load.value.0.div_ceil(room.0));
        self.fit(path, &Shipment { value, ..*shipment }).ok().filter(|plan| plan.value > Amount::ZERO)
    }

    fn size(&mut self, path: &Path, shipment: &Shipment<'_>, value: Amount) -> Result<Plan, Unfit> {
        let (amounts, delivered, credible) = self.price(path, shipment, value)?;
        let mut parts = value.0.div_ceil(shipment.packet.0).max(1);
        for (index, (step, amount)) in path.steps.iter().zip(&amounts).enumerate() {
            let converted = step.method != shipment.want.from;
            let plans = shipment.flights.iter().filter_map(|flight| flight.plan.as_ref());
            let largest = if shipment.divisible { step.largest_bundle } else { step.largest_possible() };
            let room = plans.fold(largest, |room, plan| room.saturating_sub(plan.load_on(path, index)));
            if *amount > room {
                if room.total().0 * MAX_CUT < (*amount).min(step.largest_bundle).total().0 {
                    return Err(Unfit::Other(Stuck::ForNow(Full::Value.into())));
                }
                let limit = if converted { HEADROOM.take_from(room) } else { room };
                return Err(Unfit::Size(amount.0.div_ceil(limit.0.max(1)).max(2), too_large()));
            }
            let limit = if converted { HEADROOM.take_from(step.largest_packet) } else { step.largest_packet };
            parts = parts.max(amount.0.div_ceil(limit.0.max(1)));
        }
        let own_lane = path.steps.first().and_then(|step| self.own_lane(step)).zip(amounts.first());
        if parts > MAX_PARTS as u64 || own_lane.is_some_and(|(lane, amount)| is_beyond(lane, *amount, parts))
        {
            return Err(Unfit::Size(2, too_large()));
        }
        let lean = self.lean_of(path, shipment, value, &amounts);
        Ok(Plan { path: path.clone(), value, parts: parts as u16, amounts, delivered, credible, lean })
    }

    fn lean_of(&self, path: &Path, shipment: &Shipment<'_>, value: Amount, amounts: &[Amount]) -> Ppm {
        let Some(all) = shipment.unbegun.filter(|all| *all > value.total()) else { return Ppm(0) };
        let arrivals = stops(self.home, path, &shipment.want).zip([&value].into_iter().chain(amounts));
        let leans = arrivals.filter(|((_, from, to), _)| from != to).map(|((maker, from, to), taken)| {
            let total = all.scale(taken.total(), value.total(), Round::Down).unwrap_or_default();
            self.prices.lean_after(self.cx.now, maker, (from, to), total).0
        });
        Ppm(leans.sum())
    }

    /// Does what each node on the path will do: takes its fee if it relays, then converts. It gives a plan's `amounts`,
    /// `delivered` and `credible`.
    fn price(
        &mut self,
        path: &Path,
        shipment: &Shipment<'_>,
        value: Amount,
    ) -> Result<(Vec<Amount>, Amount, Amount), Unfit> {
        let mut amounts = Vec::with_capacity(path.steps.len() + 1);
        let (mut amount, mut conversions) = (value, Vec::new());
        for (index, (maker, from, to)) in stops(self.home, path, &shipment.want).enumerate() {
            if (1..path.steps.len()).contains(&index) {
                amount = path.steps[index - 1].fee.take_from(amount);
            }
            if from != to {
                let (now, taken, unfit) = (self.cx.now, amount, |error| unfit(maker, error));
                if taken > Amount::ZERO {
                    self.prices.shop_around(now, maker).map_err(unfit)?;
                }
                amount = self.prices.quote(now, maker, from, to, taken).map_err(unfit)?;
                // A maker refuses one bundle whole, but only the first packet of an outside plan leaves.
                let unbegun = shipment.unbegun_cost.or(shipment.unbegun.filter(|all| *all > value.total()));
                if let Some(total) = unbegun.filter(|total| *total > Total::ZERO && taken > Amount::ZERO) {
                    let total = total.scale(taken.total(), value.total(), Round::Down).unwrap_or(Total::MAX);
                    if !self.has_room(&shipment.want, maker, (from, to), total) {
                        return Err(Unfit::NoRoom);
                    }
                }
                if shipment.minimum.is_none() || shipment.is_underwritten || self.is_screened_swap(shipment) {
                    conversions.push(Conversion { index, maker, from, to, taken, given: amount });
                }
            }
            amounts.push(amount);
        }
        let credible = self.vet(path, &conversions, shipment, amount)?;
        if amount == Amount::ZERO && value > Amount::ZERO {
            return Err(Unfit::Nothing(Stuck::ForGood(prices::Refusal::Nothing.into())));
        }
        amounts.pop();
        Ok((amounts, amount, credible))
    }

    /// No review sees such a swap, so others must confirm that its price is no gift, whatever its minimum.
    fn is_screened_swap(&self, shipment: &Shipment<'_>) -> bool {
        shipment.want.to == self.home
            && shipment.own_account.is_some_and(|it| self.accounts.policies.is_screened(it))
    }

    /// Whether the path's `maker` could convert all of `total`, with those that could take its place.
    fn has_room(&mut self, want: &Want<'_>, maker: NodeId, pair: (Method, Method), total: Total) -> bool {
        let among = |counts: &dyn Fn(NodeId) -> bool| self.prices.has_room(self.cx.now, pair, total, counts);
        // The walk through the lanes comes last, as it costs most.
        among(&|it| it == maker)
            || among(&|_| true) && {
                let heard = self.prices.recent_boards(self.cx.now).1.map(|(maker, _)| maker);
                let usable =
                    self.usable_makers.entry(pair).or_insert_with(|| self.reach.makers(want, pair, heard));
                among(&|it| it == maker || usable.contains(&it))
            }
    }

    /// Holds each conversion against other makers' prices, and each run of them too: between two of its own keys, a
    /// liar can choose an asset that no honest maker prices. It gives the credible part of `delivered`.
    fn vet(
        &mut self,
        path: &Path,
        all: &[Conversion],
        shipment: &Shipment<'_>,
        delivered: Amount,
    ) -> Result<Amount, Unfit> {
        let (mut credible, mut going) = (delivered, Amount::ZERO);
        let Settings { quote_band_ppm, trusted_makers: trusted, .. } = self.settings;
        let is_screened = self.is_screened_swap(shipment);
        let needs_backing = shipment.sets_minimum || shipment.is_underwritten || is_screened;
        let may_be_dear = is_screened && !shipment.sets_minimum && !shipment.is_underwritten;
        for run in (1..=all.len()).flat_map(|length| all.windows(length)) {
            let others = run.iter().filter(|it| it.maker != self.home);
            let Some(doubted) = others.max_by_key(|it| !trusted.contains(&it.maker)) else { continue };
            let (first, last, conversions) = (&run[0], &run[run.len() - 1], run.len() as u32);
            let (maker, from, to, given) = (doubted.maker, first.from, last.to, last.given);
            let relays = path.steps[..last.index.min(path.steps.len() - 1)].iter().skip(first.index);
            let mut taken = relays.fold(first.taken, |left, step| step.fee.take_from(left));
            // A run is allowed one spread. That is for the doubted makers, so the others' count as fees do.
            if from != to && !trusted.contains(&maker) {
                let sure = run.iter().filter(|it| it.maker == self.home || trusted.contains(&it.maker));
                taken = sure.fold(taken, |left, it| {
                    self.prices.cost_of(self.cx.now, it.maker, (it.from, it.to)).take_from(left)
                });
            }
            let via = &Vec::from_iter(path.steps[..last.index].iter().map(|step| step.node));
            let quoted = Quoted {
                maker,
                via,
                from,
                to,
                taken,
                given,
                conversions,
                needs_backing,
                may_be_dear,
                is_screened,
            };
            // Or a chain of makers that one party runs could take the whole band at each of them.
            let band = Ppm(quote_band_ppm.0 / all.len() as u32 * conversions);
            // A method's price in itself needs no second opinion, and nor does par.
            let is_plain = from == to || (from.asset() == to.asset() && given == taken);
            let verdict = match is_plain {
                true if !may_be_dear && given < band.take_from(taken) => {
                    Err(prices::Refusal::OffMarket.into())
                }
                true => Ok(()),
                false => self.prices.vet(self.cx.now, &quoted, band, trusted),
            };
            if verdict == Err(prices::Refusal::OffMarket.into()) {
                self.off_market.push((path.clone(), doubted.index));
            }
            verdict.map_err(|error| match error {
                QuoteError::Refused(_) if may_be_dear => Unfit::Other(Stuck::ForNow(may_be_gift(maker))),
                _ => unfit(maker, error),
            })?;
            if given == Amount::ZERO {
                continue;
            }
            let least = match (shipment.sets_minimum, is_plain) {
                (false, _) => Amount::ZERO,
                (true, true) => taken,
                (true, false) => self.prices.going_rate(self.cx.now, &quoted, band, trusted),
            };
            let at = |all: Amount, given_instead: Amount| {
                let scaled = all.total().scale(given_instead.total(), given.total(), Round::Down);
                scaled.unwrap_or(Total::MAX).saturating_amount()
            };
            if conversions == 1 && !is_plain {
                credible = at(credible, self.prices.credible(self.cx.now, &quoted, band, trusted).max(least));
            } else if least > given {
                going = going.max(at(delivered, least));
            }
        }
        Ok(credible.max(going))
    }

    /// Asks for every snapshot that the path lacks at once.
    fn fetch_prices(&mut self, path: &Path, want: &Want<'_>) {
        let via: Vec<_> = path.steps.iter().map(|step| step.node).collect();
        for (index, (node, from, to)) in stops(self.home, path, want).enumerate() {
            if from != to
                && self.prices.quote(self.cx.now, node, from, to, Amount(1)) == Err(QuoteError::Missing)
            {
                self.prices.fetch(self.cx.now, &via[..index]);
            }
        }
    }

    fn needs_reserve(&self, fitted: &Result<Plan, Stuck>) -> bool {
        let first_lane = || {
            let plan = fitted.as_ref().ok()?;
            Some((self.own_lane(plan.path.steps.first()?)?, *plan.amounts.first()?))
        };
        first_lane().is_some_and(|(lane, amount)| lane.needs_reserve(amount.total()))
    }

    fn own_lane(&self, step: &Step) -> Option<&Lane> {
        Some(&self.books[self.own_lane_id(step)?])
    }

    fn own_lane_id(&self, step: &Step) -> Option<LaneId> {
        self.links[self.links.find(step.node)?].lane(step.method)
    }
}

impl Plan {
    /// The most that `value` of it delivers, unless the market moves by more than `band`.
    pub fn most_for(&self, value: Amount, band: Ppm) -> Total {
        let moved = self.credible.total() + self.credible.saturating_sub(band.take_from(self.credible));
        let most = moved.max(self.delivered.total());
        most.scale(value.total(), self.value.total(), Round::Up).unwrap_or_default()
    }

    /// What this bundle puts on the lane by which `path` reaches its step at `index`.
    fn load_on(&self, path: &Path, index: usize) -> Amount {
        let lane = |path: &Path, index: usize| {
            let Step { node, method, .. } = path.steps[index];
            (index.checked_sub(1).map(|before| path.steps[before].node), node, method)
        };
        let shared = (0..self.path.steps.len()).find(|own| lane(&self.path, *own) == lane(path, index));
        shared.map_or(Amount::ZERO, |own| self.amounts[own])
    }

    /// Each other node that converts the bundle, with its pair and what it is sent.
    pub fn swaps(&self, to_method: Method) -> impl Iterator<Item = (NodeId, (Method, Method), Amount)> {
        let gives = self.path.steps.iter().skip(1).map(|next| next.method).chain([to_method]);
        let steps = self.path.steps.iter().zip(self.amounts.iter().copied()).zip(gives);
        steps
            .filter(|((step, _), gives)| step.method != *gives)
            .map(|((step, amount), gives)| (step.node, (step.method, gives), amount))
    }

    pub fn is_dust(&self) -> bool {
        self.value > Amount::ZERO && self.stages().any(|amount| amount < SMALLEST_SAMPLE)
    }

    /// What the payment's last piece of this size may deliver.
    pub fn delivered_last(&self) -> Amount {
        self.lean.take_from(self.delivered)
    }

    fn ends_under_minimum(&self, shipment: &Shipment<'_>) -> bool {
        let last = self.delivered_last();
        shipment.slippage.is_some_and(|slippage| last < slippage.take_from(self.credible))
            || shipment
                .minimum
                .is_some_and(|(least, all)| self.scaled(last, all).is_some_and(|whole| whole < least))
    }

    /// What the bundle is worth at its start, on each lane, and at its end.
    fn stages(&self) -> impl Iterator<Item = Amount> {
        [self.value].into_iter().chain(self.amounts.iter().copied()).chain([self.delivered])
    }

    /// What a minimum may give way for [`Plan::rounding`]. It is at most a millionth, since a route sets its own pieces.
    pub fn allowance(&self, amount: Total, cut: u64) -> Total {
        let most = self.scaled(self.delivered, amount).unwrap_or(Total::MAX).0 / u128::from(Ppm::WHOLE.0);
        self.rounding(amount, cut).min(Total(most))
    }

    /// How much less all of `amount` may deliver than [`Plan::scaled`] says, because each piece is rounded down at
    /// each fee and conversion. That is for pieces as small as one `cut` of this one.
    pub fn rounding(&self, amount: Total, cut: u64) -> Total {
        let changes = self.stages().zip(self.stages().skip(1)).filter(|(before, after)| before != after);
        // A maker that relays rounds twice: its fee in the asset that it takes, and then the swap.
        let makers_fees = self.path.steps.windows(2).zip(&self.amounts).filter_map(|(pair, taken)| {
            (pair[0].method != pair[1].method && pair[0].fee > Ppm(0)).then_some(*taken)
        });
        let rounded = changes.map(|(_, after)| after).chain(makers_fees);
        let per_piece: u128 =
            rounded.map(|amount| self.delivered.total().0.div_ceil(amount.0.max(1).into()) + 1).sum();
        let pieces = amount.0.div_ceil(self.value.0.max(1).into()).saturating_mul(cut.into());
        Total(per_piece.saturating_mul(pieces)).min(Total::MAX)
    }

    /// What `expected`, an amount on this bundle's way, comes to if all of `amount` goes at the same rate.
    pub fn scaled(&self, expected: Amount, amount: Total) -> Option<Total> {
        expected.total().scale(amount, self.value.total(), Round::Down)
    }
}

/// No route that is open will do, but one that is down or not yet known might.
fn for_now(Rejection { reject, cause, .. }: &Rejection) -> Stuck {
    let is_price = reject.code == Code::F04_INSUFFICIENT_DESTINATION_AMOUNT;
    let code = if is_price { Code::T99_APPLICATION_ERROR } else { Code::T04_INSUFFICIENT_LIQUIDITY };
    let waiting = Rejection::new(code, format!("while other routes are down or unknown, {}", reject.message));
    Stuck::ForNow(if is_price || *cause == FailureCause::MakerFull {
        waiting.because(*cause)
    } else {
        waiting
    })
}

fn too_large() -> Stuck {
    let message =
        "the payment is too large to be in flight at once: use the mode auto, or atomic if it names a payee";
    Stuck::ForGood(Rejection::new(Code::F08_AMOUNT_TOO_LARGE, message))
}

/// An announcement gives neither a lane's hold, its count nor its exact cap, but this node knows its own.
fn is_beyond(lane: &Lane, amount: Amount, parts: u64) -> bool {
    let is_beyond = |limits: &Limits| {
        amount.total() > limits.hold.max(lane.exposure()).min(largest_bundle(limits))
            || parts > limits.count.into()
    };
    lane.open_limits().is_some_and(|limits| limits.hold > Total::ZERO && is_beyond(limits))
}

/// Each node from this one to the destination, with the methods in which it takes and gives.
fn stops<'a>(
    home: NodeId,
    path: &'a Path,
    want: &Want<'_>,
) -> impl Iterator<Item = (NodeId, Method, Method)> + use<'a> {
    let takes =
        std::iter::once((home, want.from)).chain(path.steps.iter().map(|step| (step.node, step.method)));
    let gives = path.steps.iter().map(|step| step.method).chain([want.to_method]);
    takes.zip(gives).map(|((node, from), to)| (node, from, to))
}

fn may_be_gift(maker: NodeId) -> Rejection {
    let message = "a screened account swaps only at a price that others confirm: have the operator trust a maker, or check its own feed";
    Rejection::new(Code::T99_APPLICATION_ERROR, message).on_behalf_of(maker)
}

fn unfit(maker: NodeId, error: QuoteError) -> Unfit {
    use prices::Refusal::{NoDepth, NoFunds, Nothing, OverDepth, Overflow, PositionLimit};
    let by_maker = |refusal| Rejection::from(refusal).on_behalf_of(maker);
    match error {
        QuoteError::Missing => Unfit::Unpriced(maker),
        QuoteError::Refused(refusal @ (NoDepth | NoFunds | PositionLimit)) => {
            Unfit::Size(2, Stuck::ForNow(by_maker(refusal)))
        }
        QuoteError::Refused(refusal @ (Overflow | OverDepth)) => {
            Unfit::Size(2, Stuck::ForGood(by_maker(refusal)))
        }
        QuoteError::Refused(refusal @ Nothing) => Unfit::Nothing(Stuck::ForGood(by_maker(refusal))),
        QuoteError::Refused(refusal) => Unfit::Other(Stuck::ForNow(by_maker(refusal))),
    }
}

impl From<Stuck> for Rejection {
    fn from(stuck: Stuck) -> Self {
        match stuck {
            Stuck::Unpriced(..) => prices::Refusal::Stale.into(),
            Stuck::ForNow(rejection) | Stuck::AtFirstLane(.., rejection) | Stuck::ForGood(rejection) => {
                rejection
            }
        }
    }
}

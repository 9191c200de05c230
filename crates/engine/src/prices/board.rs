//! A maker's ladders, and the arithmetic of a swap across two of them.
//!
//! A swap sells one method at its bid ladder and buys another at its ask ladder. Both ladders are measured
//! in value at the mid price, and all share one shape, so a method takes only a few numbers to publish.

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Name, Ppm, Total};
use utoipa::ToSchema;

use super::Price;

/// A board has at most this many ladders and other prices together.
pub const MAX_PRICES: usize = 64;
pub const RUNGS: u32 = 4;
pub(super) const MAX_LEAN: Ppm = Ppm(100_000);
pub(super) const MILLION: u128 = Ppm::WHOLE.0 as u128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Board {
    pub unit: Name,
    pub shape: Shape,
    /// In the order of their methods.
    pub ladders: Vec<Ladder>,
    /// The mid prices of assets that the maker does not trade, for its followers.
    pub others: Vec<(Name, Price)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The widest of any side, so a reader that knows no other is never promised too much.
    pub spread: Ppm,
    pub step: Ppm,
    /// The value that one rung holds.
    pub rung: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ladder {
    pub method: Method,
    /// None while the maker has no price that it believes.
    pub mid: Option<Price>,
    /// All that the maker's position limits and money allow, over any number of repricings.
    pub room: Sides,
    /// What sets the bid's room, and the ask's.
    pub limited_by: [Limit; 2],
    /// From the mid price to the best bid and to the best ask, in place of the shape's. It travels in the extension.
    #[serde(skip)]
    pub spreads: Option<[Ppm; 2]>,
    /// So does this, from which a sender foresees what its own payment does to the prices.
    #[serde(skip)]
    pub leaning: Option<Leaning>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaning {
    /// The position limit, in the maker's unit.
    pub limit: Amount,
    /// The lean there.
    pub most: Ppm,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    #[default]
    Position,
    Funds,
    Loss,
    Pause,
}

/// A value in the maker's unit for each side of a ladder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sides {
    /// The maker takes the method.
    pub bid: Amount,
    /// The maker gives it.
    pub ask: Amount,
}

/// Why a swap is not made. The first seven pass with time, and so does the last.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error, ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[schema(as = SwapRefusal)]
pub enum Refusal {
    #[error("the maker has no live price")]
    Stale,
    #[error("the maker's ladder is not deep enough")]
    NoDepth,
    #[error("the maker is at its position limit")]
    PositionLimit,
    #[error("the maker has used up its loss budget")]
    LossLimit,
    #[error("the maker has paused its quotes")]
    Paused,
    #[error("the maker's price is far from other makers': state a minimum, or widen quote_band_ppm")]
    OffMarket,
    #[error("too few other makers confirm the price: state a minimum, or have the operator trust this maker")]
    Unconfirmed,
    #[error("the maker does not convert between these methods")]
    UnknownPair,
    #[error("the amount converts to nothing")]
    Nothing,
    #[error("the amount converts to more than a packet can carry")]
    Overflow,
    #[error("the amount is more than the maker's whole ladder: send it in pieces")]
    OverDepth,
    #[error("the maker has too little money to pay out")]
    NoFunds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuoteError {
    #[error("no live snapshot of the maker is at hand")]
    Missing,
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// A swap as the ladders price it, whatever their depth.
pub(super) struct Swap {
    pub given: Amount,
    /// The depth that it takes from both ladders.
    pub value: Amount,
    /// Whether both have that much left.
    pub fits: bool,
    pub bid_ladder: usize,
    pub ask_ladder: usize,
}

impl Ladder {
    pub fn new(method: Method, mid: Option<Price>, room: Sides) -> Self {
        Self { method, mid, room, limited_by: Default::default(), spreads: None, leaning: None }
    }
}

impl Shape {
    /// How far from the mid price a rung lies.
    pub(super) fn offset(&self, spread: Ppm, rung: u32) -> u128 {
        u128::from(spread.0) + u128::from(self.step.0) * u128::from(rung)
    }

    /// The value that all rungs hold.
    fn depth(&self) -> Amount {
        Amount(self.rung.0.saturating_mul(RUNGS.into()))
    }

    /// The two sides together never take a whole swap.
    pub(super) fn is_sound(&self) -> bool {
        2 * self.offset(self.spread, RUNGS - 1) < MILLION
    }

    /// The last that is sound, with a step for which any is.
    pub(super) fn widest_spread(step: Ppm) -> u128 {
        MILLION / 2 - 1 - u128::from(step.0) * u128::from(RUNGS - 1)
    }

    /// What is left of `worth` (amount times price) once it is sold at the bids and bought at the asks, rounded
    /// down. `used` is the depth already taken from each of the two ladders.
    pub(super) fn pass_on(&self, spreads: [Ppm; 2], used: [Amount; 2], mut worth: u128) -> u128 {
        const SHARES: u128 = MILLION * MILLION;
        let size = u128::from(self.rung.0) * Price::STEPS;
        let mut places = used.map(|used| u128::from(used.0) * Price::STEPS);
        let (mut whole, mut fraction) = (0, 0);
        while worth > 0 {
            let (mut stretch, mut share) = (worth, 1);
            for (place, spread) in places.into_iter().zip(spreads) {
                let rung = (1..RUNGS).take_while(|rung| size * u128::from(*rung) <= place).count() as u32;
                if rung + 1 < RUNGS {
                    stretch = stretch.min(size * u128::from(rung + 1) - place);
                }
                share *= MILLION - self.offset(spread, rung);
            }
            // In two parts, because the product would not fit.
            let high = stretch / SHARES;
            (whole, fraction) = (whole + high * share, fraction + (stretch - high * SHARES) * share);
            (places, worth) = (places.map(|place| place + stretch), worth - stretch);
        }
        whole + fraction / SHARES
    }
}

impl Board {
    pub(super) fn is_sound(&self) -> bool {
        self.shape.is_sound()
            && self.ladders.len() + self.others.len() <= MAX_PRICES
            && self.ladders.is_sorted_by(|a, b| a.method < b.method)
            && self.ladders.iter().filter_map(|it| it.leaning).all(|it| it.most <= MAX_LEAN)
            && self.ladders.iter().flat_map(|it| self.spreads(it)).all(|spread| spread <= self.shape.spread)
    }

    /// Every asset that has a price, once for each place that it appears in.
    pub fn mids(&self) -> impl Iterator<Item = (Name, Price)> {
        let traded = self.ladders.iter().filter_map(|ladder| Some((ladder.method.asset(), ladder.mid?)));
        traded.chain(self.others.iter().copied()).chain([(self.unit, Price::ONE)])
    }

    /// Whether the maker deals in the asset or prices it, even if it has no price just now.
    pub(super) fn lists(&self, asset: Name) -> bool {
        self.ladders.iter().any(|ladder| ladder.method.asset() == asset)
            || self.mids().any(|(it, _)| it == asset)
    }

    pub(super) fn find(&self, method: Method) -> Result<usize, Refusal> {
        self.ladders.binary_search_by(|ladder| ladder.method.cmp(&method)).or(Err(Refusal::UnknownPair))
    }

    /// From the mid price to a ladder's best bid, and to its best ask.
    pub fn spreads(&self, ladder: &Ladder) -> [Ppm; 2] {
        ladder.spreads.unwrap_or([self.shape.spread; 2])
    }

    /// The same by asset. One that the maker does not trade has its narrowest.
    pub(super) fn spreads_of(&self, asset: Name) -> [Ppm; 2] {
        let own = self.ladders.iter().find(|ladder| ladder.method.asset() == asset);
        let narrowest =
            || self.ladders.iter().map(|it| self.spreads(it)).min_by_key(|[bid, ask]| *bid.max(ask));
        own.map(|it| self.spreads(it)).or_else(narrowest).unwrap_or([self.shape.spread; 2])
    }

    /// What a ladder offers until the next repricing.
    pub fn depth(&self, ladder: &Ladder) -> Sides {
        Sides { bid: ladder.room.bid.min(self.shape.depth()), ask: ladder.room.ask.min(self.shape.depth()) }
    }

    /// The most of `from` that the maker would convert, however slowly it came.
    /// The swaps in `used` are not on the board yet. Each comes off the sides that it took from.
    pub(super) fn room(
        &self,
        from: Method,
        to: Method,
        used: impl Iterator<Item = ((Method, Method), Total)>,
    ) -> Option<Total> {
        let (bid, ask) = (&self.ladders[self.find(from).ok()?], &self.ladders[self.find(to).ok()?]);
        let mut left = [bid.room.bid, ask.room.ask];
        for ((taken_in, given_in), taken) in used {
            let Some(mid) = self.find(taken_in).ok().and_then(|ladder| self.ladders[ladder].mid) else {
                continue;
            };
            let value = Total(taken.0.saturating_mul(mid.steps()) / Price::STEPS).saturating_amount();
            for (room, is_shared) in left.iter_mut().zip([taken_in == from, given_in == to]) {
                if is_shared && *room < Amount::MAX {
                    *room = room.saturating_sub(value);
                }
            }
        }
        let value = left[0].min(left[1]);
        // A room that is too large to state has no bound.
        let room = (value < Amount::MAX).then_some(u128::from(value.0) * Price::STEPS / bid.mid?.steps());
        Some(room.map_or(Total::MAX, |room| Total(room).min(Total::MAX)))
    }

    /// What `amount` buys at the top of the ladders.
    pub fn quote(&self, from: Method, to: Method, amount: Amount) -> Result<Amount, Refusal> {
        let swap = self.swap(from, to, amount, &[])?;
        if swap.fits { Ok(swap.given) } else { Err(self.why_not(&swap)) }
    }

    /// How much more the swap of `amount` would give at the mid prices.
    pub(super) fn spread_of(&self, swap: &Swap, amount: Amount) -> Amount {
        let [from, to] = [swap.bid_ladder, swap.ask_ladder]
            .map(|ladder| self.ladders[ladder].mid.expect("a swap has its prices").steps());
        Total(u128::from(amount.0) * from / to).saturating_amount().saturating_sub(swap.given)
    }

    /// For a swap that does not fit. A ladder that has been drawn down fills again, but never beyond its last rung.
    pub(super) fn why_not(&self, swap: &Swap) -> Refusal {
        let (bid, ask) = (&self.ladders[swap.bid_ladder], &self.ladders[swap.ask_ladder]);
        let limits = [(bid.room.bid, bid.limited_by[0]), (ask.room.ask, ask.limited_by[1])];
        match limits.into_iter().find_map(|(room, limit)| (room < swap.value).then_some(limit)) {
            _ if swap.value > self.shape.depth() => Refusal::OverDepth,
            Some(Limit::Position) => Refusal::PositionLimit,
            Some(Limit::Funds) => Refusal::NoFunds,
            Some(Limit::Loss) => Refusal::LossLimit,
            Some(Limit::Pause) => Refusal::Paused,
            None => Refusal::NoDepth,
        }
    }

    /// `used` is the depth already taken from each ladder. Every rounding favours the maker.
    pub(super) fn swap(
        &self,
        from: Method,
        to: Method,
        amount: Amount,
        used: &[Sides],
    ) -> Result<Swap, Refusal> {
        let (bid_ladder, ask_ladder) = (self.find(from)?, self.find(to)?);
        let (bid, ask) = (&self.ladders[bid_ladder], &self.ladders[ask_ladder]);
        let (from_mid, to_mid) = bid.mid.zip(ask.mid).ok_or(Refusal::Stale)?;
        let used = |ladder: usize| used.get(ladder).copied().unwrap_or_default();
        let (bid_used, ask_used) = (used(bid_ladder).bid, used(ask_ladder).ask);

        let worth = u128::from(amount.0) * from_mid.steps();
        let value = Amount(u64::try_from(worth.div_ceil(Price::STEPS)).or(Err(Refusal::Overflow))?);
        let spreads = [self.spreads(bid)[0], self.spreads(ask)[1]];
        let given = self.shape.pass_on(spreads, [bid_used, ask_used], worth) / to_mid.steps();
        let given = Amount(u64::try_from(given).or(Err(Refusal::Overflow))?);
        if given == Amount::ZERO && amount != Amount::ZERO {
            return Err(Refusal::Nothing);
        }
        let room =
            self.depth(bid).bid.saturating_sub(bid_used).min(self.depth(ask).ask.saturating_sub(ask_used));
        Ok(Swap { given, value, fits: value <= room, bid_ladder, ask_ladder })
    }
}

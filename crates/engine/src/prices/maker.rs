//! The maker's side: reprices, signs, and converts at its own live ladders.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::Urgency;
use tallow_money::{Amount, Method, Name, Ppm, Total};
use tallow_wire::{Now, SecretKey, Time};

use super::Prices;
use super::anchors::Anchors;
use super::board::{Board, Ladder, Leaning, Limit, MAX_PRICES, Refusal, Shape, Sides};
use super::cache::Cache;
use super::port::{Halt, Port, PriceEvent, Record};
use super::price::Reading;
use super::risk::{Adjustment, Fill, Risk, worth};
use super::sequence::Sequence;
use super::settings::MakerSettings;
use super::snapshot::{Head, Held, Snapshot};
use super::source::{Mids, Source};

/// A snapshot is replaced this long before it expires, if there is news.
const HANDOVER: Duration = Duration::from_millis(20);

pub(super) struct Maker {
    key: SecretKey,
    pub settings: Option<MakerSettings>,
    pub risk: Risk,
    pub sequence: Sequence,
    source: Source,
    pub anchors: Anchors,
    /// The last snapshot signed, until it expires.
    pub current: Option<Held>,
    /// The depth taken from each of its ladders.
    pub used: Vec<Sides>,
    /// The terms have changed since `current` was signed.
    is_outdated: bool,
    /// The traded assets that had no price at the last repricing.
    halted: BTreeSet<Name>,
    /// When the next repricing falls on an even beat.
    beat: Time,
    due: Option<Time>,
    /// When the open trades are closed.
    pub trades_due: Option<Time>,
}

impl Maker {
    pub fn new(key: &SecretKey) -> Self {
        Self {
            key: key.clone(),
            settings: None,
            risk: Risk::default(),
            sequence: Sequence::default(),
            source: Source::default(),
            anchors: Anchors::default(),
            current: None,
            used: Vec::new(),
            is_outdated: false,
            halted: BTreeSet::new(),
            beat: Time(0),
            due: None,
            trades_due: None,
        }
    }

    pub fn configure(&mut self, settings: Option<MakerSettings>) {
        if let Some(settings) = &settings {
            self.risk.count_in(settings.unit, None);
        }
        let source = |settings: &MakerSettings| (settings.unit, settings.follow.is_empty());
        if settings.as_ref().map(source) != self.settings.as_ref().map(source) {
            (self.source, self.current) = (Source::default(), None);
        }
        self.settings = settings;
        self.is_outdated = true;
        self.reprice_at_once();
    }

    pub fn adjust(&mut self, adjustment: Adjustment) {
        self.risk.adjust(adjustment);
        if adjustment == Adjustment::Resume {
            self.anchors.accept_strays();
        }
        self.reprice_at_once();
    }

    /// The beat starts again, or each change would push all later repricings back.
    pub fn reprice_at_once(&mut self) {
        (self.beat, self.due) = (Time(0), self.settings.as_ref().map(|_| Time(0)));
    }

    pub fn feed(&mut self, now: Now, reading: Reading) -> Result<(), String> {
        let settings = self.settings.as_ref().ok_or("this node is not a maker")?;
        if self.source.feed(now, settings, reading)? {
            self.note_news();
        }
        Ok(())
    }

    /// News may come half a period before the beat. So repricing falls into step with the source, and a
    /// snapshot starts out with nearly all of its reading's life.
    pub fn note_news(&mut self) {
        let on_beat = self.settings.as_ref().map(|settings| self.beat - settings.period() / 2);
        // Sooner, if the last snapshot would not last until then.
        self.due =
            on_beat.map(|due| self.current.as_ref().map_or(due, |held| due.min(held.until - HANDOVER)));
    }

    pub fn live(&self, now: Time) -> Option<&Held> {
        self.current.as_ref().filter(|held| held.is_live(now))
    }

    pub fn deadline(&self) -> Option<Time> {
        let repricing = self.due.filter(|_| !self.sequence.is_waiting());
        tallow_wire::earliest([
            repricing,
            self.trades_due,
            self.risk.unsaved.then_some(Time(0)),
            self.current.as_ref().map(|held| held.until),
        ])
    }

    /// Returns whether there is a new snapshot.
    pub fn poll(&mut self, now: Now, cache: &Cache, port: &mut impl Port) -> bool {
        // A follower's other leaders may still agree when the snapshot expires.
        let has_expired = self.current.as_ref().is_some_and(|held| !held.is_live(now.time));
        let is_due = self.due.is_some_and(|due| due <= now.time || has_expired)
            && self.sequence.is_ready(now.wall, port);
        let repriced = is_due && self.reprice(now, cache, port);
        if let Some(settings) = self.settings.as_ref().filter(|_| self.is_outdated) {
            self.risk.note_traded(now.wall, settings);
        }
        // Old terms are not traded on, even if new ones cannot be priced.
        let is_outdated = std::mem::take(&mut self.is_outdated) && !repriced;
        if self.current.take_if(|held| is_outdated || !held.is_live(now.time)).is_some() {
            port.event(PriceEvent::Stale);
        }
        if let (None, Some(trades)) = (self.trades_due, &mut self.risk.positions.desk.trades)
            && !trades.open.is_empty()
        {
            (self.trades_due, self.risk.unsaved) = (Some(trades.date(now)), true);
        }
        if std::mem::take(&mut self.risk.unsaved) {
            port.append(Urgency::Soon, Record::Positions(self.risk.positions.clone()));
        }
        if std::mem::take(&mut self.risk.is_cover_unsaved) {
            port.append(Urgency::Soon, Record::Cover(self.risk.cover.clone()));
        }
        if std::mem::take(&mut self.anchors.is_unsaved) {
            port.append(Urgency::Soon, Record::Anchors(self.anchors.set.clone()));
        }
        repriced
    }

    pub fn halts(&self) -> impl Iterator<Item = (Name, Halt)> {
        self.halted.iter().map(|asset| (*asset, self.halt_of(*asset)))
    }

    fn halt_of(&self, asset: Name) -> Halt {
        if self.anchors.is_stray(asset) { Halt::UnapprovedMove } else { self.source.halt_of(asset) }
    }

    fn reprice(&mut self, now: Now, cache: &Cache, port: &mut impl Port) -> bool {
        self.due = None;
        let Some(settings) = &self.settings else { return false };
        let Some(mut mids) = self.source.read(now, settings, cache) else { return false };
        self.risk.count_in(settings.unit, Some(&mids.prices));
        self.source.sift(now.time, settings, &self.risk, &mut mids);
        if port.has_policy() {
            self.anchors.sift(now.wall, settings, &self.risk, &mut mids.prices);
        } else {
            self.anchors.lift();
        }
        let traded = settings.methods.iter().map(Method::asset);
        let halted: BTreeSet<_> = traded.filter(|asset| !mids.prices.contains_key(asset)).collect();
        for &asset in halted.difference(&self.halted) {
            port.event(PriceEvent::Halted { asset, reason: self.halt_of(asset) });
        }
        self.halted = halted;

        let was_over_budget = self.risk.is_over_budget(settings);
        self.risk.revalue(settings, &mids.prices);
        if self.risk.is_over_budget(settings) && !was_over_budget {
            port.event(PriceEvent::LossLimit);
        }

        let head = Head {
            maker: self.key.public(),
            sequence: self.sequence.take(),
            issued: now.wall,
            read_at: mids.read_at,
            expires: (now.wall + mids.until.since(now.time)).min(mids.read_at + settings.validity()),
        };
        self.risk.funds = settings.methods.iter().map(|method| (*method, port.own_funds(*method))).collect();
        let snapshot = Snapshot { head, board: board(settings, &mids, &self.risk) };
        self.used = vec![Sides::default(); snapshot.board.ladders.len()];
        let (bytes, until) = (snapshot.seal(&self.key), mids.until);
        self.current = Some(Held { bytes, snapshot, until, signed_until: until });
        self.beat = self.beat.clamp(now.time, now.time + settings.period() / 2) + settings.period();
        // Without news the ladders are still refilled, for as long as the old reading lives.
        self.due = Some(self.beat + settings.period() / 4);
        true
    }

    /// The fill that `convert` would make, and the ladders that it would take from.
    pub fn price(&self, now: Now, from: Method, to: Method, taken: Amount) -> Result<Priced, Refusal> {
        let settings = self.settings.as_ref().ok_or(Refusal::UnknownPair)?;
        // The monotonic clock stands still while a machine is suspended.
        let Some(Held { snapshot, .. }) = self.live(now.time).filter(|held| !held.is_long_expired(now.wall))
        else {
            let is_traded = settings.methods.contains(&from) && settings.methods.contains(&to);
            return Err(if is_traded { Refusal::Stale } else { Refusal::UnknownPair });
        };
        let swap = snapshot.board.swap(from, to, taken, &self.used)?;
        let fill = Fill {
            from,
            to,
            taken,
            given: swap.given,
            value: swap.value,
            sequence: snapshot.head.sequence,
            spread: snapshot.board.spread_of(&swap, taken),
        };
        self.risk.check(settings, &fill)?;
        if !swap.fits {
            return Err(snapshot.board.why_not(&swap));
        }
        if fill.given.total() > self.risk.payable(to) {
            return Err(Refusal::NoFunds);
        }
        Ok((fill, swap.bid_ladder, swap.ask_ladder))
    }

    pub fn convert(&mut self, now: Now, from: Method, to: Method, taken: Amount) -> Result<Fill, Refusal> {
        let (fill, bid, ask) = self.price(now, from, to, taken)?;
        self.risk.reserve(&fill);
        self.used[bid].bid.0 += fill.value.0;
        self.used[ask].ask.0 += fill.value.0;
        Ok(fill)
    }

    pub fn cancel(&mut self, fill: &Fill) {
        self.risk.release(fill);
        let Some(Held { snapshot, .. }) = &self.current else { return };
        if snapshot.head.sequence == fill.sequence
            && let (Ok(bid), Ok(ask)) = (snapshot.board.find(fill.from), snapshot.board.find(fill.to))
        {
            self.used[bid].bid.0 -= fill.value.0;
            self.used[ask].ask.0 -= fill.value.0;
        }
    }
}

impl Prices {
    /// Reads the node's own money again in each method that it sells, since its ladders may be older than a change.
    pub fn recount_funds(&mut self, own_funds: impl Fn(Method) -> Total) {
        self.maker.risk.funds.iter_mut().for_each(|(method, funds)| *funds = own_funds(*method));
    }
}

type Priced = (Fill, usize, usize);

/// Offers no more than the position limits allow and the maker can pay out.
fn board(settings: &MakerSettings, mids: &Mids, risk: &Risk) -> Board {
    let spreads =
        |method: &Method| settings.quoted_spreads(method.asset(), risk.position(method.asset()), mids);
    let sides = || settings.methods.iter().flat_map(spreads);
    let widest = sides().max().unwrap_or_default();
    let is_uneven = sides().any(|spread| spread < widest);
    let ladder = |&method: &Method| {
        let mid = mids.prices.get(&method.asset()).copied();
        let room = risk.room_in(settings, method);
        let payable = risk.payable(method);
        let stop = risk
            .is_over_budget(settings)
            .then_some(Limit::Loss)
            .or(risk.positions.is_paused.then_some(Limit::Pause));
        let offered = mid.filter(|_| stop.is_none()).map(|mid| {
            let offer = |quantity: Total| worth(quantity, mid).saturating_amount();
            Sides { bid: offer(room.inward), ask: offer(room.outward.min(payable)) }
        });
        let limits = [Limit::Position, if payable < room.outward { Limit::Funds } else { Limit::Position }];
        Ladder {
            method,
            mid,
            room: offered.unwrap_or_default(),
            limited_by: limits.map(|limit| stop.unwrap_or(limit)),
            spreads: is_uneven.then(|| spreads(&method)),
            leaning: mid.filter(|_| settings.lean_ppm > Ppm(0)).map(|mid| Leaning {
                limit: worth(settings.position_limit(method.asset()), mid).saturating_amount(),
                most: settings.lean_ppm,
            }),
        }
    };
    let listed: BTreeSet<_> = settings.methods.iter().map(Method::asset).chain([settings.unit]).collect();
    let others = mids.prices.iter().filter(|(asset, _)| !listed.contains(asset));
    Board {
        unit: settings.unit,
        shape: Shape { spread: widest, ..settings.shape() },
        ladders: settings.methods.iter().map(ladder).collect(),
        others: others.map(|(asset, mid)| (*asset, *mid)).take(MAX_PRICES - settings.methods.len()).collect(),
    }
}

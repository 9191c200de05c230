//! Second opinions for a sender.
//!
//! A minimum that is set as slippage under a quote is only as good as the quote, and a maker can sign any price.
//! So a quote is first held against what a few other makers last said. Keys are free and peers are not, so all the
//! makers behind one peer have one vote, and none that shares a node with the quote's route can vouch for it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_money::{Amount, Method, Name, Ppm, Round, Total};
use tallow_wire::{NodeId, Now, Time, WallTime};

use super::board::{MILLION, QuoteError, Refusal, Shape};
use super::cache::Cache;
use super::price::Price;
use super::settings::MakerSettings;
use super::snapshot::{CLOCK_TOLERANCE, Held, MAX_VALIDITY};

const SEATS: usize = 5;
/// When the nearest makers are silent, split or ignorant of a pair, this many are asked.
const WIDE_SEATS: usize = 16;
/// With opinions from this many peers in, a quote waits for the rest only if they could change its verdict.
const ENOUGH: usize = 3;
/// While the node is paying, the panel is asked again this often, with nobody waiting. A full panel is asked less
/// often: among many makers, the ones that the node uses keep each other honest.
const RENEWAL: Duration = Duration::from_secs(2);
const RENEWAL_OF_MANY: Duration = Duration::from_secs(20);
/// After a lull of two renewals a payment waits for the panel, but only briefly: it could go without.
const SHOPPING_TIME: Duration = Duration::from_millis(100);
/// How long the panel stays wide after a quote has needed that.
const WIDE_FOR: Duration = Duration::from_secs(60);
/// Opinions may clear a quote until the first of them expires, but condemn one only while they are fresh: the market
/// may have moved.
const CONDEMNS_FOR: Duration = Duration::from_secs(1);
/// While quotes are being vetted, the panel is asked again this long before an opinion expires, and no more often.
const LEAD: Duration = Duration::from_millis(600);
/// A snapshot that comes with less life than this is no opinion, or one member could keep every quote waiting.
const MIN_LIFE: Duration = Duration::from_millis(20);
/// A route that a panel of its own has not confirmed gets no other for this long, so that the next route has its turn.
const TURN: Duration = Duration::from_secs(5);
const MAX_UNBACKED: usize = 256;

/// What one maker offers to give for an amount.
#[derive(Clone, Copy, Debug)]
pub struct Quoted<'a> {
    pub maker: NodeId,
    /// The route from a peer of this node to the maker, both included.
    pub via: &'a [NodeId],
    pub from: Method,
    pub to: Method,
    pub taken: Amount,
    pub given: Amount,
    /// Over one, it is the quote of a run of conversions, from its first to its last, and `maker` is one of its makers.
    pub conversions: u32,
    /// Money will move on this quote alone, so a maker that nobody contradicts is not enough, unless it is trusted.
    pub needs_backing: bool,
    /// Only a price that is too good is doubted.
    pub may_be_dear: bool,
    /// It is a screened account's swap, so even a trusted maker may not beat the node's own price by over the band.
    pub is_screened: bool,
}

struct Opinion {
    /// From a peer to the maker. Never empty.
    via: Vec<NodeId>,
    /// In order, each with its mid price, and what that maker itself charges to take it and to give it.
    assets: Vec<(Name, Price, [Ppm; 2])>,
    shape: Shape,
    /// Its snapshot's expiry, by both clocks.
    until: Time,
    expires: WallTime,
    /// What it made of the last quote. One plan asks that up to four times.
    last: Cell<Option<(Swap, Option<Worth>)>>,
}

type Swap = (Amount, Method, Method);

#[derive(Default)]
pub(super) struct Panel {
    home: Option<NodeId>,
    /// Those behind one peer are together, nearest first.
    opinions: Vec<Opinion>,
    /// This node's own prices as a maker.
    own: Option<Opinion>,
    heard: Option<Time>,
    /// How many makers to ask next, if any. Then the same for the last asking, and for the opinions in hand.
    seats_wanted: usize,
    seats_asked: usize,
    seats_heard: usize,
    members: Vec<Vec<NodeId>>,
    unanswered: usize,
    /// How many members may yet add a vote to the opinions in hand.
    unheard: usize,
    /// The makers whose quotes wait for the panel.
    waiting: BTreeSet<NodeId>,
    renewed: Option<Time>,
    /// Until when all payments wait for it.
    shopping_until: Option<Time>,
    wide_until: Time,
    /// The route of the quote that last asked for a wider panel. Only makers off it can confirm that quote. Then the
    /// same for the last asking, and for the opinions in hand.
    pub unconfirmed: Vec<NodeId>,
    route_asked: Vec<NodeId>,
    route_heard: Vec<NodeId>,
    /// What the panels said that were seated round other routes. A plan may need two routes that no one panel confirms.
    earlier: BTreeMap<Vec<NodeId>, Vec<Opinion>>,
    /// Routes that have had their turn, and when it ends.
    unbacked: BTreeMap<Vec<NodeId>, Time>,
}

#[derive(Clone, Copy)]
enum Count {
    /// By the operator's own sources.
    Ruled(Result<(), Refusal>),
    Voted(Votes),
}

impl Count {
    fn verdict(self, quoted: &Quoted<'_>, needs_backing: bool) -> Result<(), Refusal> {
        // Each step of a chain has its own backers, and no one maker need price both ends.
        let fewest = usize::from(quoted.conversions == 1);
        match self {
            Self::Ruled(verdict) => verdict,
            // The maker has a vote too.
            Self::Voted(Votes { backers, against }) if against > backers + 1 => Err(Refusal::OffMarket),
            Self::Voted(Votes { backers, against }) if needs_backing && backers < against.max(fewest) => {
                Err(Refusal::Unconfirmed)
            }
            Self::Voted(_) => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Votes {
    backers: usize,
    against: usize,
}

impl FromIterator<bool> for Votes {
    fn from_iter<I: IntoIterator<Item = bool>>(votes: I) -> Self {
        votes.into_iter().fold(Self::default(), |Self { backers, against }, agrees| Self {
            backers: backers + usize::from(agrees),
            against: against + usize::from(!agrees),
        })
    }
}

impl Opinion {
    fn new(via: Vec<NodeId>, held: &Held) -> Self {
        let board = &held.snapshot.board;
        let (until, expires) = (held.until, held.snapshot.head.expires);
        let mut assets =
            Vec::from_iter(board.mids().map(|(asset, mid)| (asset, mid, board.spreads_of(asset))));
        assets.sort_by_key(|(asset, ..)| *asset);
        Self { via, assets, shape: board.shape, until, expires, last: Cell::default() }
    }

    /// The monotonic clock stands still while a machine is suspended.
    fn is_live(&self, now: Now) -> bool {
        now.time < self.until && now.wall < self.expires + CLOCK_TOLERANCE
    }

    fn maker(&self) -> NodeId {
        self.via[self.via.len() - 1]
    }

    fn is_apart_from(&self, quoted: &Quoted<'_>) -> bool {
        !self.via.iter().any(|node| quoted.via.contains(node))
    }

    fn on(&self, asset: Name) -> Option<&(Name, Price, [Ppm; 2])> {
        self.assets.iter().find(|(it, ..)| *it == asset)
    }

    fn convert(&self, Worth { fair, offered, cost }: Worth, from: Name, to: Name) -> Option<Worth> {
        let ((_, from, [to_take, _]), (_, to, [_, to_give])) = (self.on(from)?, self.on(to)?);
        let spreads = [*to_take, *to_give];
        let fair = (fair.checked_mul(from.steps())? / to.steps()).min(Total::MAX.0);
        let offered =
            self.shape.pass_on(spreads, [Amount::ZERO; 2], offered.checked_mul(from.steps())?) / to.steps();
        Some(Worth { fair, offered: offered.min(fair), cost: cost.max((spreads[0].0 + spreads[1].0).into()) })
    }

    fn worth(&self, quoted: &Quoted<'_>) -> Option<Worth> {
        let swap = (quoted.taken, quoted.from, quoted.to);
        if let Some((_, worth)) = self.last.get().filter(|(last, _)| *last == swap) {
            return worth;
        }
        let worth = self.convert(Worth::of(quoted), quoted.from.asset(), quoted.to.asset());
        self.last.set(Some((swap, worth)));
        worth
    }
}

/// What a quoted amount comes to at another maker's mid prices, and what that one charges, in millionths.
#[derive(Clone, Copy)]
struct Worth {
    fair: u128,
    /// What its own ladders would give.
    offered: u128,
    cost: u128,
}

/// What a trusted maker has left unsaid.
enum Gap {
    /// It may deal in both assets.
    Pair,
    /// It gave half of a price across two sources, which last came to this. That confirms nothing, but the peers may
    /// confirm no less.
    Half(Vec<Worth>),
}

impl Worth {
    fn of(quoted: &Quoted<'_>) -> Self {
        Self { fair: quoted.taken.0.into(), offered: quoted.taken.0.into(), cost: 0 }
    }

    /// By each source that prices the pair, or else by each two that share an asset.
    fn by_sources(sources: &[&Opinion], quoted: &Quoted<'_>) -> Vec<Self> {
        let direct = Vec::from_iter(sources.iter().filter_map(|source| source.worth(quoted)));
        if !direct.is_empty() {
            return direct;
        }
        let across = |one: &Opinion, other: &Opinion| {
            let shared = one.assets.iter().find_map(|(asset, ..)| other.on(*asset))?.0;
            let halfway = one.convert(Self::of(quoted), quoted.from.asset(), shared)?;
            let whole = other.convert(Self { cost: 0, ..halfway }, shared, quoted.to.asset())?;
            Some(Self { cost: halfway.cost + whole.cost, ..whole })
        };
        sources.iter().flat_map(|one| sources.iter().filter_map(|other| across(one, other))).collect()
    }

    fn confirms(self, quoted: &Quoted<'_>, band: Ppm) -> bool {
        !self.is_undercut_by(quoted, band) && !self.is_outbid_by(quoted, band)
    }

    fn is_outbid_by(self, quoted: &Quoted<'_>, band: Ppm) -> bool {
        u128::from(quoted.given.0) > self.fair + self.share(band.0.into())
    }

    /// The cost is allowed once, since a liar chooses how many conversions it makes.
    fn is_undercut_by(self, quoted: &Quoted<'_>, band: Ppm) -> bool {
        let under = self.share(self.cost + u128::from(band.0));
        !quoted.may_be_dear && u128::from(quoted.given.0) < self.fair.saturating_sub(under)
    }

    fn share(self, ppm: u128) -> u128 {
        Round::Up.divide(self.fair * ppm, MILLION) + 1
    }
}

impl Panel {
    pub fn new(home: NodeId) -> Self {
        Self { home: Some(home), ..Self::default() }
    }

    pub fn hear_own(&mut self, home: NodeId, own: &Held) {
        self.own = Some(Opinion::new(vec![home], own));
    }

    pub fn shop_around(&mut self, now: Time, maker: NodeId) -> Result<(), QuoteError> {
        let idle = self.renewed.map_or(Duration::MAX, |renewed| now.since(renewed));
        let renewal = if self.members.len() < SEATS { RENEWAL } else { RENEWAL_OF_MANY };
        if idle >= renewal {
            self.renewed = Some(now);
            self.seats_wanted = self.seats_wanted.max(self.usual_seats(now));
        }
        if idle >= 2 * renewal {
            self.shopping_until = Some(now + SHOPPING_TIME);
        }
        if self.shopping_until.is_none() {
            return Ok(());
        }
        self.waiting.insert(maker);
        Err(QuoteError::Missing)
    }

    pub fn deadline(&self) -> Option<Time> {
        if self.due().is_some() { Some(Time(0)) } else { self.shopping_until }
    }

    /// The makers whose quotes have waited long enough for rivals. Those that need a verdict will wait again.
    pub fn stop_shopping(&mut self, now: Time) -> BTreeSet<NodeId> {
        self.shopping_until
            .take_if(|until| *until <= now)
            .map(|_| std::mem::take(&mut self.waiting))
            .unwrap_or_default()
    }

    /// A quote may not beat the node's own price. While that is missing it waits, or a gift would pass in any gap.
    pub fn rule_out_gift(
        &self,
        now: Now,
        quoted: &Quoted<'_>,
        band: Ppm,
        terms: &MakerSettings,
    ) -> Result<(), Refusal> {
        let is_priced = |asset| asset == terms.unit || terms.methods.iter().any(|it| it.asset() == asset);
        match self.own.as_ref().and_then(|own| Some((own.worth(quoted)?, own.is_live(now)))) {
            Some((worth, true)) if worth.is_outbid_by(quoted, band) => Err(Refusal::OffMarket),
            Some((_, false)) => Err(Refusal::Unconfirmed),
            None if is_priced(quoted.from.asset()) && is_priced(quoted.to.asset()) => {
                Err(Refusal::Unconfirmed)
            }
            _ => Ok(()),
        }
    }

    pub fn vet(
        &mut self,
        now: Now,
        cache: &Cache,
        quoted: &Quoted<'_>,
        band: Ppm,
        trusted: &BTreeSet<NodeId>,
    ) -> Result<(), QuoteError> {
        let own = self.own.as_ref().filter(|own| own.is_live(now)).and_then(|own| own.worth(quoted));
        let own = own.map(|worth| worth.confirms(quoted, band));
        if own == Some(true) {
            return Ok(());
        }
        let age = self.heard.map_or(Duration::MAX, |heard| now.time.since(heard));
        self.keep_fresh(now.time, cache, age);
        // A vote without the dissenters that have expired would be no vote, so all are heard again.
        if age >= MAX_VALIDITY || !self.opinions.iter().all(|opinion| opinion.is_live(now)) {
            return self.wait(quoted, self.usual_seats(now.time));
        }
        let needs_source = quoted.needs_backing && !trusted.contains(&quoted.maker);
        let gap = needs_source.then(|| self.gap_in_sources(cache, trusted, quoted)).flatten();
        if gap.is_some() && self.unanswered > 0 {
            return self.wait(quoted, 0);
        }

        let lacks_source = gap.is_some_and(|gap| match gap {
            Gap::Pair => true,
            Gap::Half(last) => last.iter().any(|worth| worth.is_undercut_by(quoted, band)),
        });
        self.earlier.retain(|_, opinions| opinions.iter().all(|opinion| opinion.is_live(now)));
        let mut count = self.count(now, quoted, band, trusted, (own, lacks_source));
        if count.verdict(quoted, needs_source).is_err() && self.earlier.remove(quoted.via).is_some() {
            count = self.count(now, quoted, band, trusted, (own, lacks_source));
        }
        let verdict = count.verdict(quoted, needs_source);
        if let Count::Voted(Votes { backers, against }) = count
            && needs_source
        {
            let unheard = self.unheard_on(quoted);
            let extremes = [
                Votes { backers: backers + unheard, against },
                Votes { backers, against: against + unheard },
            ];
            if extremes.iter().any(|votes| Count::Voted(*votes).verdict(quoted, true) != verdict) {
                return self.wait(quoted, 0);
            }
            // The nearest makers may be a minority of the peers, so a split among them settles nothing.
            if against > 0 && self.seats_heard < WIDE_SEATS && self.members.len() >= SEATS {
                self.wide_until = now.time + WIDE_FOR;
                return self.wait(quoted, WIDE_SEATS);
            }
        }
        let is_unconfirmed = verdict == Err(Refusal::Unconfirmed);
        if is_unconfirmed {
            self.wide_until = now.time + WIDE_FOR;
        }
        if (is_unconfirmed && self.claim_turn(now.time, quoted.via))
            || (verdict.is_err() && age >= CONDEMNS_FOR)
        {
            return self.wait(quoted, self.usual_seats(now.time));
        }
        Ok(verdict?)
    }

    /// How much of a confirmed quote a minimum may count on: no more than the best mid price of those that confirm it.
    /// A liar could otherwise offer a little more, refuse the bundle, and so put every honest route under the minimum.
    pub fn credible(&self, now: Now, quoted: &Quoted<'_>, band: Ppm, trusted: &BTreeSet<NodeId>) -> Amount {
        let confirmed = |worth: Worth| worth.confirms(quoted, band).then_some(worth.fair);
        let voters = self.opinions_on(quoted).iter().filter(|it| it.is_live(now) && it.is_apart_from(quoted));
        let best = (self.by_sources(now, quoted, trusted).into_iter().filter_map(confirmed).max())
            .or_else(|| voters.filter_map(|it| confirmed(it.worth(quoted)?)).max());
        best.map_or(quoted.given, |best| Total(best).saturating_amount().min(quoted.given))
    }

    /// What most of those that confirm a quote would give themselves, at least. A slippage counts from no less, or a liar
    /// could take the band on top of it. It takes most, so that one liar cannot put honest routes under the minimum.
    pub fn going_rate(&self, now: Now, quoted: &Quoted<'_>, band: Ppm, trusted: &BTreeSet<NodeId>) -> Amount {
        let (mut worths, mut unheard) = (self.by_sources(now, quoted, trusted), 0);
        if worths.is_empty() {
            unheard = self.unheard_on(quoted);
            let vote = |behind: &[Opinion]| {
                let mut voters = behind.iter().filter(|it| it.is_live(now) && it.is_apart_from(quoted));
                voters.find_map(|it| it.worth(quoted))
            };
            worths.extend(by_peer(self.opinions_on(quoted)).filter_map(vote));
        }
        worths.retain(|worth| worth.confirms(quoted, band));
        worths.sort_by_key(|worth| std::cmp::Reverse(worth.offered));
        // Those who are yet to be heard may all give more.
        worths
            .get(worths.len().saturating_sub(unheard) / 2)
            .map_or(Amount::ZERO, |it| Total(it.offered).saturating_amount())
    }

    /// The lowest that the operator's sources make of `amount`, or else the lower median of at least two peers' votes.
    /// So no single peer can put it too high.
    pub fn worth(
        &mut self,
        now: Now,
        waiter: NodeId,
        (from, to): (Name, Name),
        amount: Amount,
        trusted: &BTreeSet<NodeId>,
    ) -> Result<Option<Total>, QuoteError> {
        let age = self.heard.map_or(Duration::MAX, |heard| now.time.since(heard));
        if age >= MAX_VALIDITY || !self.opinions.iter().all(|opinion| opinion.is_live(now)) {
            self.seats_wanted = self.seats_wanted.max(self.usual_seats(now.time));
            self.waiting.insert(waiter);
            return Err(QuoteError::Missing);
        }
        let fair = |it: &Opinion| {
            Some(it.convert(Worth { fair: amount.0.into(), offered: 0, cost: 0 }, from, to)?.fair)
        };
        let sources = trusted.iter().filter_map(|maker| self.opinion_of(*maker)).chain(&self.own);
        let mut votes = Vec::from_iter(by_peer(&self.opinions).filter_map(|it| it.iter().find_map(fair)));
        votes.sort_unstable();
        let voted = (votes.len() >= 2).then(|| votes[(votes.len() - 1) / 2]);
        let by_sources = sources.filter(|it| it.is_live(now)).filter_map(fair).min();
        if by_sources.is_none() && self.unheard > 0 {
            self.waiting.insert(waiter);
            return Err(QuoteError::Missing);
        }
        Ok(by_sources.or(voted).map(Total))
    }

    /// Opinions that have expired count too, as this only decides whether other routes are worth pricing.
    pub fn may_be_beaten(&self, quoted: &Quoted<'_>, band: Ppm) -> bool {
        let worths = Worth::by_sources(&Vec::from_iter(self.opinions.iter().chain(&self.own)), quoted);
        worths.is_empty() || worths.iter().any(|worth| worth.is_undercut_by(quoted, band))
    }

    fn by_sources(&self, now: Now, quoted: &Quoted<'_>, trusted: &BTreeSet<NodeId>) -> Vec<Worth> {
        let sources = trusted.iter().filter_map(|maker| self.opinion_of(*maker)).chain(&self.own);
        Worth::by_sources(&Vec::from_iter(sources.filter(|it| it.is_live(now))), quoted)
    }

    fn opinions_on(&self, quoted: &Quoted<'_>) -> &[Opinion] {
        self.earlier.get(quoted.via).unwrap_or(&self.opinions)
    }

    fn unheard_on(&self, quoted: &Quoted<'_>) -> usize {
        if self.earlier.contains_key(quoted.via) { 0 } else { self.unheard }
    }

    fn opinion_of(&self, maker: NodeId) -> Option<&Opinion> {
        self.opinions.iter().find(|opinion| opinion.maker() == maker)
    }

    /// A trusted maker that is out of reach counts, as a peer can hide the way to it. One that lost its seat to nearer
    /// ones does not.
    fn gap_in_sources(&self, cache: &Cache, trusted: &BTreeSet<NodeId>, quoted: &Quoted<'_>) -> Option<Gap> {
        let is_asked = |maker: &NodeId| self.members.iter().any(|via| via.last() == Some(maker));
        let is_full = trusted.iter().filter(|maker| is_asked(maker)).count() >= WIDE_SEATS;
        let counted =
            trusted.iter().filter(|maker| Some(**maker) != self.home && (is_asked(maker) || !is_full));
        let last = |maker: &NodeId| cache.makers.get(maker)?.held.as_ref();
        let is_missing = |maker: &NodeId| {
            let lists =
                |held: &Held| [quoted.from, quoted.to].iter().all(|it| held.snapshot.board.lists(it.asset()));
            self.opinion_of(*maker).and_then(|it| it.worth(quoted)).is_none() && last(maker).is_none_or(lists)
        };
        if counted.clone().any(is_missing) {
            return Some(Gap::Pair);
        }
        let heard = counted.clone().filter_map(|maker| self.opinion_of(*maker)).chain(&self.own);
        if !Worth::by_sources(&Vec::from_iter(heard), quoted).is_empty() {
            return None;
        }
        let known =
            Vec::from_iter(counted.filter_map(|maker| Some(Opinion::new(vec![*maker], last(maker)?))));
        let worths = Worth::by_sources(&Vec::from_iter(known.iter().chain(&self.own)), quoted);
        (!worths.is_empty()).then_some(Gap::Half(worths))
    }

    fn wait(&mut self, quoted: &Quoted<'_>, seats: usize) -> Result<(), QuoteError> {
        self.seats_wanted = self.seats_wanted.max(seats);
        self.waiting.insert(quoted.maker);
        Err(QuoteError::Missing)
    }

    fn usual_seats(&self, now: Time) -> usize {
        if now < self.wide_until { WIDE_SEATS } else { SEATS }
    }

    /// Replaces opinions that are about to expire, from the cache if it has later ones, and otherwise by asking.
    fn keep_fresh(&mut self, now: Time, cache: &Cache, age: Duration) {
        let is_ending = |opinion: &Opinion| opinion.until < now + LEAD;
        for opinion in self.opinions.iter_mut().filter(|opinion| is_ending(opinion)) {
            if let Some(held) = cache.live(now, opinion.maker()).filter(|held| held.until > opinion.until) {
                *opinion = Opinion::new(std::mem::take(&mut opinion.via), held);
            }
        }
        if age >= LEAD && self.opinions.iter().any(is_ending) {
            self.seats_wanted = self.seats_wanted.max(self.usual_seats(now));
        }
    }

    /// Whether an unconfirmed route should wait for a wide panel that is seated round it.
    fn claim_turn(&mut self, now: Time, via: &[NodeId]) -> bool {
        self.unbacked.retain(|_, until| now < *until);
        if self.unbacked.contains_key(via) || self.unbacked.len() >= MAX_UNBACKED {
            return false;
        }
        let is_seated = self.seats_heard == WIDE_SEATS && self.route_heard == via;
        if is_seated {
            self.unbacked.insert(via.to_vec(), now + TURN);
        } else {
            via.clone_into(&mut self.unconfirmed);
        }
        !is_seated
    }

    fn count(
        &self,
        now: Now,
        quoted: &Quoted<'_>,
        band: Ppm,
        trusted: &BTreeSet<NodeId>,
        (own, lacks_source): (Option<bool>, bool),
    ) -> Count {
        let agrees = |opinion: &Opinion| Some(opinion.worth(quoted)?.confirms(quoted, band));
        let needs_backing = quoted.needs_backing && !trusted.contains(&quoted.maker);
        if needs_backing {
            // The operator's own sources outrank whatever its peers bring.
            match self
                .by_sources(now, quoted, trusted)
                .iter()
                .map(|worth| worth.confirms(quoted, band))
                .collect()
            {
                // A peer can silence a trusted maker, and must not get the decision by that.
                Votes { backers: 0, against: 0 } if lacks_source => {
                    return Count::Ruled(Err(Refusal::Unconfirmed));
                }
                Votes { backers: 0, against: 0 } => {}
                Votes { backers, against } if backers >= against => return Count::Ruled(Ok(())),
                _ => return Count::Ruled(Err(Refusal::OffMarket)),
            }
        }
        let vote = |behind: &[Opinion]| {
            if quoted.via.contains(&behind[0].via[0]) {
                // A peer on the route can only speak against the quote.
                let nearest = behind.iter().take_while(|opinion| opinion.maker() != quoted.maker);
                nearest.filter_map(&agrees).next().filter(|agrees| !agrees)
            } else {
                behind.iter().filter(|it| it.is_apart_from(quoted)).find_map(&agrees)
            }
        };
        Count::Voted(by_peer(self.opinions_on(quoted)).filter_map(vote).chain(own).collect())
    }

    /// How many makers to ask now, if it is time to.
    pub fn due(&self) -> Option<usize> {
        (self.seats_wanted > 0 && self.unanswered == 0).then_some(self.seats_wanted)
    }

    /// The maker at the end of each route is about to be asked.
    pub fn convene(&mut self, mut members: Vec<Vec<NodeId>>) {
        members.sort_by_key(|via| (via[0], via.len()));
        (self.unanswered, self.seats_asked) = (members.len(), self.seats_wanted);
        self.route_asked.clone_from(&self.unconfirmed);
        self.members = members;
    }

    pub fn note_answers(&mut self, count: usize) {
        self.unanswered -= count;
    }

    /// Takes the members' live snapshots as their opinions, if enough are in, and returns who waited for that.
    pub fn conclude(&mut self, now: Time, cache: &Cache) -> BTreeSet<NodeId> {
        if self.unanswered > 0 && self.members.len() - self.unanswered < ENOUGH {
            return BTreeSet::new();
        }
        let opinion =
            |via: &Vec<NodeId>| Some(Opinion::new(via.clone(), cache.live(now + MIN_LIFE, *via.last()?)?));
        let opinions: Vec<_> = self.members.iter().filter_map(opinion).collect();
        if self.unanswered > 0 && by_peer(&opinions).count() < ENOUGH {
            return BTreeSet::new();
        }
        self.unheard = self.unanswered.min(self.members.len() - opinions.len());
        let last = std::mem::replace(&mut self.opinions, opinions);
        let route = std::mem::replace(&mut self.route_heard, self.route_asked.clone());
        self.earlier.extend((!last.is_empty()).then_some((route, last)));
        self.earlier.remove(&self.route_heard);
        self.heard = Some(now);
        (self.seats_heard, self.seats_wanted, self.shopping_until) = (self.seats_asked, 0, None);
        std::mem::take(&mut self.waiting)
    }
}

fn by_peer(opinions: &[Opinion]) -> impl Iterator<Item = &[Opinion]> {
    opinions.chunk_by(|a, b| a.via[0] == b.via[0])
}

//! Second opinions for a sender.
//!
//! A minimum that is set as slippage under a quote is only as good as the quote, and a maker can sign any price.
//! So a quote is first held against what a few other makers last said. Keys are free and peers are not, so all the
//! makers behind one peer have one vote, and none that shares a node with the quote's route can vouch for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_money::{Amount, Method, Name, Ppm, Round};
use tallow_wire::{NodeId, Time};

use super::board::{MILLION, QuoteError, Refusal};
use super::cache::Cache;
use super::price::Price;
use super::snapshot::Held;

const SEATS: usize = 5;
/// When the nearest makers are silent, split or ignorant of a pair, this many are asked.
const WIDE_SEATS: usize = 16;
/// With opinions from this many peers in, nobody waits for the rest.
const ENOUGH: usize = 3;
/// While the node is paying, the panel is asked again this often, with nobody waiting. A full panel is asked less
/// often: among many makers, the ones that the node uses keep each other honest.
const RENEWAL: Duration = Duration::from_secs(2);
const RENEWAL_OF_MANY: Duration = Duration::from_secs(20);
/// After a lull of two renewals a payment waits for the panel, but only briefly: it could go without.
const SHOPPING_TIME: Duration = Duration::from_millis(100);
/// How long the panel stays wide after a quote has needed that.
const WIDE_FOR: Duration = Duration::from_secs(60);
/// Opinions may clear a quote for this long, but condemn one only while they are fresh: the market may have moved.
const CLEARS_FOR: Duration = Duration::from_secs(600);
const CONDEMNS_FOR: Duration = Duration::from_secs(1);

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
    /// Money will move on this quote alone, so a maker that nobody contradicts is not enough, unless it is trusted.
    pub needs_backing: bool,
}

struct Opinion {
    /// From a peer to the maker. Never empty.
    via: Vec<NodeId>,
    mids: BTreeMap<Name, Price>,
    /// What that maker itself charges for a swap, in millionths.
    cost: u128,
}

#[derive(Default)]
pub(super) struct Panel {
    /// Those behind one peer are together, nearest first.
    opinions: Vec<Opinion>,
    /// This node's own prices as a maker, and when they expire.
    own: Option<(Opinion, Time)>,
    heard: Option<Time>,
    /// How many makers to ask next, if any. Then the same for the last asking, and for the opinions in hand.
    seats_wanted: usize,
    seats_asked: usize,
    seats_heard: usize,
    members: Vec<Vec<NodeId>>,
    unanswered: usize,
    /// The makers whose quotes wait for the panel.
    waiting: BTreeSet<NodeId>,
    renewed: Option<Time>,
    /// Until when all payments wait for it.
    shopping_until: Option<Time>,
    wide_until: Time,
    /// The route of the quote that last asked for a wider panel. Only makers off it can confirm that quote.
    pub unconfirmed: Vec<NodeId>,
}

#[derive(Default)]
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
        Self { via, mids: board.mids().collect(), cost: 2 * board.shape.offset(0) }
    }

    fn maker(&self) -> NodeId {
        self.via[self.via.len() - 1]
    }

    fn agrees(&self, quoted: &Quoted<'_>, assets: (Name, Name), band: Ppm) -> Option<bool> {
        let (from, to) = (self.mids.get(&assets.0)?, self.mids.get(&assets.1)?);
        let fair = (u128::from(quoted.taken.0) * from.steps() / to.steps()).min(u64::MAX.into());
        let share = |ppm: u128| Round::Up.divide(fair * ppm, MILLION) + 1;
        let (least, most) =
            (fair.saturating_sub(share(self.cost + u128::from(band.0))), fair + share(band.0.into()));
        Some((least..=most).contains(&quoted.given.0.into()))
    }
}

impl Panel {
    pub fn hear_own(&mut self, home: NodeId, own: &Held) {
        self.own = Some((Opinion::new(vec![home], own), own.until));
    }

    pub fn shop_around(&mut self, now: Time, maker: NodeId) -> Result<(), QuoteError> {
        let idle = self.renewed.map_or(Duration::MAX, |renewed| now.since(renewed));
        let renewal = if self.members.len() < SEATS { RENEWAL } else { RENEWAL_OF_MANY };
        if idle >= renewal {
            self.renewed = Some(now);
            self.seats_wanted = self.seats_wanted.max(if now < self.wide_until { WIDE_SEATS } else { SEATS });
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

    pub fn vet(
        &mut self,
        now: Time,
        quoted: &Quoted<'_>,
        band: Ppm,
        trusted: &BTreeSet<NodeId>,
    ) -> Result<(), QuoteError> {
        let assets = (quoted.from.asset(), quoted.to.asset());
        let agrees = |opinion: &Opinion| opinion.agrees(quoted, assets, band);
        let own = self.own.as_ref().filter(|(_, until)| now < *until).and_then(|(own, _)| agrees(own));
        if own == Some(true) {
            return Ok(());
        }
        let verdict = self.judge(quoted, trusted, own, agrees);
        let seats = if verdict == Err(Refusal::Unconfirmed) { WIDE_SEATS } else { SEATS };

        let age = self.heard.map_or(Duration::MAX, |heard| now.since(heard));
        let must_wait =
            self.seats_heard < seats || age >= if verdict.is_ok() { CLEARS_FOR } else { CONDEMNS_FOR };
        if seats == WIDE_SEATS {
            self.wide_until = now + WIDE_FOR;
        }
        if must_wait {
            if seats == WIDE_SEATS && self.seats_wanted < seats {
                quoted.via.clone_into(&mut self.unconfirmed);
            }
            // Before any have been heard, the nearest may well be enough.
            self.seats_wanted = self.seats_wanted.max(if self.heard.is_some() { seats } else { SEATS });
            self.waiting.insert(quoted.maker);
            return Err(QuoteError::Missing);
        }
        Ok(verdict?)
    }

    fn judge(
        &self,
        quoted: &Quoted<'_>,
        trusted: &BTreeSet<NodeId>,
        own: Option<bool>,
        agrees: impl Fn(&Opinion) -> Option<bool>,
    ) -> Result<(), Refusal> {
        let needs_backing = quoted.needs_backing && !trusted.contains(&quoted.maker);
        if needs_backing {
            // The operator's own sources outrank whatever its peers bring.
            let chosen = self.opinions.iter().filter(|opinion| trusted.contains(&opinion.maker()));
            match chosen.filter_map(&agrees).chain(own).collect() {
                Votes { backers: 0, against: 0 } => {}
                Votes { backers, against } if backers >= against => return Ok(()),
                _ => return Err(Refusal::OffMarket),
            }
        }
        let vote = |behind: &[Opinion]| {
            let is_apart = |opinion: &&Opinion| !opinion.via.iter().any(|node| quoted.via.contains(node));
            if quoted.via.contains(&behind[0].via[0]) {
                // A peer on the route can only speak against the quote.
                let nearest = behind.iter().take_while(|opinion| opinion.maker() != quoted.maker);
                nearest.filter_map(&agrees).next().filter(|agrees| !agrees)
            } else {
                behind.iter().filter(is_apart).find_map(&agrees)
            }
        };
        // The maker has a vote too.
        match by_peer(&self.opinions).filter_map(vote).chain(own).collect() {
            Votes { backers, against } if against > backers + 1 => Err(Refusal::OffMarket),
            Votes { backers, against } if needs_backing && backers < against.max(1) => {
                Err(Refusal::Unconfirmed)
            }
            _ => Ok(()),
        }
    }

    /// How many makers to ask now, if it is time to.
    pub fn due(&self) -> Option<usize> {
        (self.seats_wanted > 0 && self.unanswered == 0).then_some(self.seats_wanted)
    }

    /// The maker at the end of each route is about to be asked.
    pub fn convene(&mut self, mut members: Vec<Vec<NodeId>>) {
        members.sort_by_key(|via| (via[0], via.len()));
        (self.unanswered, self.seats_asked) = (members.len(), self.seats_wanted);
        self.members = members;
    }

    pub fn note_answer(&mut self) {
        self.unanswered -= 1;
    }

    /// Takes the members' live snapshots as their opinions, if enough are in, and returns who waited for that.
    pub fn conclude(&mut self, now: Time, cache: &Cache) -> BTreeSet<NodeId> {
        if self.unanswered > 0 && self.members.len() - self.unanswered < ENOUGH {
            return BTreeSet::new();
        }
        let opinion = |via: &Vec<NodeId>| Some(Opinion::new(via.clone(), cache.live(now, *via.last()?)?));
        let opinions: Vec<_> = self.members.iter().filter_map(opinion).collect();
        if self.unanswered > 0 && by_peer(&opinions).count() < ENOUGH {
            return BTreeSet::new();
        }
        (self.opinions, self.heard) = (opinions, Some(now));
        (self.seats_heard, self.seats_wanted, self.shopping_until) = (self.seats_asked, 0, None);
        std::mem::take(&mut self.waiting)
    }
}

fn by_peer(opinions: &[Opinion]) -> impl Iterator<Item = &[Opinion]> {
    opinions.chunk_by(|a, b| a.via[0] == b.via[0])
}

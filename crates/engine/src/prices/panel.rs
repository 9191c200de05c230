//! Second opinions for a sender.
//!
//! A minimum that is set as slippage under a quote is only as good as the quote, and a maker can sign any price.
//! So a quote is first held against what a few other makers last said.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_money::{Amount, Method, Name, Ppm, Round};
use tallow_wire::{NodeId, Time};

use super::board::MILLION;
use super::cache::Cache;
use super::{Price, QuoteError, Refusal};

const SEATS: usize = 5;
/// When the nearest makers are silent, split or ignorant of a pair, this many are asked.
const WIDE_SEATS: usize = 16;
/// With this many opinions in, nobody waits for the rest.
const ENOUGH: usize = 3;
/// The panel is asked again, with nobody waiting, when its opinions are this old, or sooner if they are few.
const RENEWAL: Duration = Duration::from_secs(60);
const RENEWAL_OF_FEW: Duration = Duration::from_secs(5);
/// Opinions may clear a quote for this long, but condemn one only while they are fresh: the market may have moved.
const CLEARS_FOR: Duration = Duration::from_secs(600);
const CONDEMNS_FOR: Duration = Duration::from_secs(1);

/// What one maker offers to give for an amount.
#[derive(Clone, Copy, Debug)]
pub struct Quoted {
    pub maker: NodeId,
    pub from: Method,
    pub to: Method,
    pub taken: Amount,
    pub given: Amount,
    /// Money will move on this quote alone, so a maker that nobody contradicts is not enough.
    pub needs_backing: bool,
}

struct Opinion {
    maker: NodeId,
    mids: BTreeMap<Name, Price>,
    /// What that maker itself charges for a swap, in millionths.
    cost: u128,
}

#[derive(Default)]
pub(super) struct Panel {
    opinions: Vec<Opinion>,
    heard: Option<Time>,
    /// How many makers to ask next, if any. Then the same for the last asking, and for the opinions in hand.
    seats_wanted: usize,
    seats_asked: usize,
    seats_heard: usize,
    members: Vec<NodeId>,
    unanswered: usize,
    /// The makers whose quotes wait for the panel.
    waiting: BTreeSet<NodeId>,
}

impl Opinion {
    fn agrees(&self, quoted: &Quoted, assets: (Name, Name), band: Ppm) -> Option<bool> {
        let (from, to) = (self.mids.get(&assets.0)?, self.mids.get(&assets.1)?);
        let fair = (u128::from(quoted.taken.0) * from.steps() / to.steps()).min(u64::MAX.into());
        let share = |ppm: u128| Round::Up.divide(fair * ppm, MILLION) + 1;
        let (least, most) =
            (fair.saturating_sub(share(self.cost + u128::from(band.0))), fair + share(band.0.into()));
        Some((least..=most).contains(&quoted.given.0.into()))
    }
}

impl Panel {
    pub fn vet(&mut self, now: Time, quoted: &Quoted, band: Ppm) -> Result<(), QuoteError> {
        let verdict = self.judge(quoted, band);
        let seats = if verdict == Err(Refusal::Unconfirmed) { WIDE_SEATS } else { SEATS };

        let age = self.heard.map_or(Duration::MAX, |heard| now.since(heard));
        let must_wait =
            self.seats_heard < seats || age >= if verdict.is_ok() { CLEARS_FOR } else { CONDEMNS_FOR };
        let is_ageing = age >= if self.opinions.len() < ENOUGH { RENEWAL_OF_FEW } else { RENEWAL };
        if must_wait || (is_ageing && self.unanswered == 0) {
            // Before any have been heard, the nearest may well be enough.
            self.seats_wanted = self.seats_wanted.max(if self.heard.is_some() { seats } else { SEATS });
        }
        if must_wait {
            self.waiting.insert(quoted.maker);
            return Err(QuoteError::Missing);
        }
        Ok(verdict?)
    }

    fn judge(&self, quoted: &Quoted, band: Ppm) -> Result<(), Refusal> {
        let assets = (quoted.from.asset(), quoted.to.asset());
        let others = self.opinions.iter().filter(|opinion| opinion.maker != quoted.maker);
        let mut votes = [0; 2];
        others
            .filter_map(|opinion| opinion.agrees(quoted, assets, band))
            .for_each(|agrees| votes[usize::from(agrees)] += 1);
        // The maker has a vote too.
        match votes {
            [against, backers] if against > backers + 1 => Err(Refusal::OffMarket),
            _ if !quoted.needs_backing => Ok(()),
            [against, backers] if backers >= against.max(1) => Ok(()),
            _ => Err(Refusal::Unconfirmed),
        }
    }

    /// How many makers to ask now, if it is time to.
    pub fn due(&self) -> Option<usize> {
        (self.seats_wanted > 0 && self.unanswered == 0).then_some(self.seats_wanted)
    }

    /// Each member is about to be asked.
    pub fn convene(&mut self, members: Vec<NodeId>) {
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
        let opinion = |&maker: &NodeId| {
            let board = &cache.live(now, maker)?.snapshot.board;
            Some(Opinion { maker, mids: board.mids().collect(), cost: 2 * board.shape.offset(0) })
        };
        let opinions: Vec<_> = self.members.iter().filter_map(opinion).collect();
        if self.unanswered > 0 && opinions.len() < ENOUGH {
            return BTreeSet::new();
        }
        (self.opinions, self.heard) = (opinions, Some(now));
        (self.seats_heard, self.seats_wanted) = (self.seats_asked, 0);
        std::mem::take(&mut self.waiting)
    }
}

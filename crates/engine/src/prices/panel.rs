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

pub const PANEL_SEATS: usize = 5;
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
    is_wanted: bool,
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
        let assets = (quoted.from.asset(), quoted.to.asset());
        let others = self.opinions.iter().filter(|opinion| opinion.maker != quoted.maker);
        let votes = others.filter_map(|opinion| opinion.agrees(quoted, assets, band));
        // The maker has a vote too, and wins a tie.
        let is_outvoted = votes.fold(1, |lead, agrees| if agrees { lead + 1 } else { lead - 1 }) < 0;

        let age = self.heard.map_or(Duration::MAX, |heard| now.since(heard));
        let must_wait = age >= if is_outvoted { CONDEMNS_FOR } else { CLEARS_FOR };
        let is_ageing = age >= if self.opinions.len() < ENOUGH { RENEWAL_OF_FEW } else { RENEWAL };
        self.is_wanted |= must_wait || (is_ageing && self.unanswered == 0);
        if must_wait {
            self.waiting.insert(quoted.maker);
            return Err(QuoteError::Missing);
        }
        if is_outvoted { Err(Refusal::OffMarket.into()) } else { Ok(()) }
    }

    pub fn is_due(&self) -> bool {
        self.is_wanted && self.unanswered == 0
    }

    /// Each member is about to be asked.
    pub fn convene(&mut self, members: Vec<NodeId>) {
        self.unanswered = members.len();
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
        (self.opinions, self.heard, self.is_wanted) = (opinions, Some(now), false);
        std::mem::take(&mut self.waiting)
    }
}

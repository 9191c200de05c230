//! Where a maker's mid prices come from: its own feed, or the makers that it follows.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_money::Name;
use tallow_wire::{Now, Time, WallTime};

use super::cache::Cache;
use super::port::Halt;
use super::price::{BidAsk, Price, Reading};
use super::risk::Risk;
use super::settings::MakerSettings;
use super::snapshot::{CLOCK_TOLERANCE, Held, monotonic};

/// A snapshot with less life would be of little use to a sender.
const SHORT_LIFE: Duration = Duration::from_millis(500);

/// Prices that the maker believes, and for how long.
#[derive(Clone)]
pub(super) struct Mids {
    pub prices: BTreeMap<Name, Price>,
    /// Each holds its mid price. Only a feed gives any.
    pub sides: BTreeMap<Name, BidAsk>,
    pub read_at: WallTime,
    pub until: Time,
}

/// A price beyond the band, and when it was first seen and read.
#[derive(Clone, Copy)]
struct Doubt {
    price: Price,
    since: Time,
    read_at: WallTime,
}

#[derive(Default)]
pub(super) struct Source {
    /// The feed's last one, and when a reading of that date first came.
    reading: Option<(Reading, Now)>,
    /// The last price believed of each asset in the last reading.
    believed: BTreeMap<Name, Price>,
    doubts: BTreeMap<Name, Doubt>,
}

impl Source {
    /// Returns whether the reading is news. A feed that repeats itself has stalled.
    pub fn feed(&mut self, now: Now, settings: &MakerSettings, reading: Reading) -> Result<bool, String> {
        let Reading { mut prices, sides, read_at } = reading;
        let unit = settings.unit;
        let horizon = now.wall + CLOCK_TOLERANCE;
        if !settings.follow.is_empty() {
            return Err("this maker follows other makers and takes no feed".into());
        }
        if *prices.entry(unit).or_insert(Price::ONE) != Price::ONE {
            return Err(format!("the reading is not in {unit}: it gives {unit} a price other than 1"));
        }
        for (asset, sides) in &sides {
            sides.mid(prices.get(asset).copied()).map_err(|cause| format!("for {asset}, {cause}"))?;
        }
        if read_at > horizon {
            let ahead_ms = read_at.since(now.wall).as_millis();
            return Err(format!("the reading is dated {ahead_ms} ms ahead of this node's clock"));
        }
        let (reading, mut arrived) = (Reading { prices, sides, read_at }, now);
        // A last reading beyond the horizon means that the clock has been set back since.
        match self.reading.as_ref().filter(|(last, _)| (read_at..=horizon).contains(&last.read_at)) {
            Some((last, _)) if *last == reading => return Ok(false),
            // A correction lives no longer than what it corrects.
            Some((last, first_arrived)) if last.read_at == read_at => arrived = *first_arrived,
            Some((last, _)) => {
                let behind_ms = last.read_at.since(read_at).as_millis();
                return Err(format!("the reading is dated {behind_ms} ms before the last one"));
            }
            None => {}
        }
        if reading_until(settings, read_at, arrived) <= now.time {
            let age_ms = now.wall.since(read_at).as_millis();
            return Err(format!("the reading is {age_ms} ms old, and valid_ms is {}", settings.valid_ms));
        }
        self.reading = Some((reading, arrived));
        Ok(true)
    }

    /// What the source says now, believed or not.
    pub fn read(&self, now: Now, settings: &MakerSettings, cache: &Cache) -> Option<Mids> {
        let mids = match self.reading.clone() {
            _ if !settings.follow.is_empty() => consensus(now.time, settings, cache),
            reading => reading.map(|(Reading { prices, sides, read_at }, arrived)| Mids {
                prices,
                sides,
                read_at,
                until: reading_until(settings, read_at, arrived),
            }),
        };
        let par = || {
            let prices = [(settings.unit, Price::ONE)].into();
            Mids {
                prices,
                sides: BTreeMap::new(),
                read_at: now.wall,
                until: reading_until(settings, now.wall, now),
            }
        };
        mids.filter(|mids| now.time < mids.until).or_else(|| settings.is_at_par().then(par))
    }

    /// Leaves in `mids` the prices that are near the last ones, and those that later readings have confirmed.
    pub fn sift(&mut self, now: Time, settings: &MakerSettings, risk: &Risk, mids: &mut Mids) {
        let (confirm, read_at) = (Duration::from_millis(settings.confirm_ms.into()), mids.read_at);
        self.believed.retain(|asset, _| mids.prices.contains_key(asset));
        let mut doubts = std::mem::take(&mut self.doubts);
        mids.prices.retain(|&asset, &mut price| {
            let is_near = |other: Price| price.is_within(settings.band_ppm, other);
            let earlier =
                doubts.remove(&asset).filter(|doubt| is_near(doubt.price) && doubt.read_at <= read_at);
            let doubt = earlier.unwrap_or(Doubt { price, since: now, read_at });
            let is_confirmed = now.since(doubt.since).min(read_at.since(doubt.read_at)) >= confirm;
            let is_believed =
                is_confirmed || self.believed.get(&asset).copied().or(risk.mark(asset)).is_none_or(is_near);
            if is_believed {
                self.believed.insert(asset, price);
            } else {
                self.doubts.insert(asset, doubt);
            }
            is_believed
        });
    }

    /// Why [`Source::sift`] left an asset without a price.
    pub fn halt_of(&self, asset: Name) -> Halt {
        if self.doubts.contains_key(&asset) { Halt::UnconfirmedMove } else { Halt::NoPrice }
    }
}

fn reading_until(settings: &MakerSettings, read_at: WallTime, arrived: Now) -> Time {
    monotonic(arrived, read_at.min(arrived.wall) + settings.validity())
}

/// The median of each asset on which most of the followed makers agree. Every live leader has a vote.
fn consensus(now: Time, settings: &MakerSettings, cache: &Cache) -> Option<Mids> {
    let quorum = settings.follow.len() / 2 + 1;
    let live = settings.follow.iter().filter_map(|maker| cache.live(now, *maker));
    let mut leaders: Vec<&Held> = live.filter(|leader| now < until(settings, leader)).collect();
    leaders.sort_by_key(|leader| std::cmp::Reverse(until(settings, leader)));

    // By asset, each price with its leader's place.
    let mut votes: BTreeMap<Name, Vec<(Price, usize)>> = BTreeMap::new();
    for (place, leader) in leaders.iter().enumerate() {
        let mids: BTreeMap<Name, Price> = leader.snapshot.board.mids().collect();
        let Some(&unit) = mids.get(&settings.unit) else { continue };
        for (asset, mid) in mids {
            votes.entry(asset).or_default().extend(mid.per(unit).map(|price| (price, place)));
        }
    }
    // A price lasts for as long as a quorum of those that agree with it does.
    let agreed = |(asset, votes): (Name, Vec<(Price, usize)>)| {
        let mut prices: Vec<_> = votes.iter().map(|(price, _)| *price).collect();
        prices.sort();
        let median = *prices.get(prices.len() / 2)?;
        let mut near = votes.iter().filter(|(price, _)| price.is_within(settings.band_ppm, median));
        Some((asset, median, near.nth(quorum - 1)?.1))
    };
    let mut agreed: Vec<_> = votes.into_iter().filter_map(agreed).collect();

    // All prices expire together, so one that is about to lapse is left out if another would last.
    let traded = |asset: &Name| settings.methods.iter().any(|method| method.asset() == *asset);
    let places =
        || agreed.iter().filter(|(asset, ..)| *asset != settings.unit && traded(asset)).map(|it| it.2);
    let lasting = places().filter(|place| until(settings, leaders[*place]) >= now + SHORT_LIFE);
    let oldest = lasting.max().or(places().min()).unwrap_or(quorum - 1);
    agreed.retain(|(.., place)| *place <= oldest);
    let behind = leaders.get(..=oldest)?;
    Some(Mids {
        prices: agreed.into_iter().map(|(asset, price, _)| (asset, price)).collect(),
        sides: BTreeMap::new(),
        read_at: behind.iter().map(|leader| leader.snapshot.head.read_at).min()?,
        until: until(settings, behind[oldest]),
    })
}

/// A leader's price ends at its own expiry, or sooner if the follower allows a reading less time.
fn until(settings: &MakerSettings, leader: &Held) -> Time {
    let head = leader.snapshot.head;
    leader.until - head.expires.since(head.read_at).saturating_sub(settings.validity())
}

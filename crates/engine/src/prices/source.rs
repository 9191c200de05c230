//! Where a maker's mid prices come from: its own feed, or the makers that it follows.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_money::Name;
use tallow_wire::{Now, Time, WallTime};

use super::cache::Cache;
use super::risk::Risk;
use super::snapshot::{CLOCK_TOLERANCE, Held, monotonic};
use super::{MakerSettings, Price, Reading};

/// Prices that the maker believes, and for how long.
#[derive(Clone)]
pub(super) struct Mids {
    pub prices: BTreeMap<Name, Price>,
    pub read_at: WallTime,
    pub until: Time,
}

#[derive(Default)]
pub(super) struct Source {
    reading: Option<Mids>,
    /// Medians that lie beyond the band, and since when.
    doubts: BTreeMap<Name, (Price, Time)>,
}

impl Source {
    /// Returns whether the reading is news. A feed that repeats itself has stalled.
    pub fn feed(&mut self, now: Now, settings: &MakerSettings, reading: Reading) -> Result<bool, String> {
        let Reading { mut prices, read_at } = reading;
        let unit = settings.unit;
        let horizon = now.wall + CLOCK_TOLERANCE;
        if !settings.follow.is_empty() {
            return Err("this maker follows other makers and takes no feed".into());
        }
        if *prices.entry(unit).or_insert(Price::ONE) != Price::ONE {
            return Err(format!("the reading is not in {unit}: it gives {unit} a price other than 1"));
        }
        if read_at > horizon {
            let ahead_ms = read_at.since(now.wall).as_millis();
            return Err(format!("the reading is dated {ahead_ms} ms ahead of this node's clock"));
        }
        // A last reading beyond the horizon means that the clock has been set back since.
        if self.reading.as_ref().is_some_and(|last| (read_at..=horizon).contains(&last.read_at)) {
            return Ok(false);
        }
        let until = monotonic(now, read_at.min(now.wall) + settings.validity());
        if until <= now.time {
            let age_ms = now.wall.since(read_at).as_millis();
            return Err(format!("the reading is {age_ms} ms old, and valid_ms is {}", settings.valid_ms));
        }
        self.reading = Some(Mids { prices, read_at, until });
        Ok(true)
    }

    pub fn mids(&mut self, now: Time, settings: &MakerSettings, cache: &Cache, risk: &Risk) -> Option<Mids> {
        let mids = if settings.follow.is_empty() {
            self.reading.clone()?
        } else {
            let mut mids = consensus(now, settings, cache)?;
            self.doubts.retain(|asset, _| mids.prices.contains_key(asset));
            mids.prices
                .retain(|asset, median| self.believes(now, settings, *asset, *median, risk.mark(*asset)));
            mids
        };
        (now < mids.until).then_some(mids)
    }

    /// A median near the last price is believed at once, and any other when it has held still for a while.
    fn believes(
        &mut self,
        now: Time,
        settings: &MakerSettings,
        asset: Name,
        median: Price,
        last: Option<Price>,
    ) -> bool {
        let is_near = |other: Price| median.is_within(settings.band_ppm, other);
        let doubt = self.doubts.remove(&asset).filter(|(price, _)| is_near(*price)).unwrap_or((median, now));
        let believed = last.is_none_or(is_near)
            || now.since(doubt.1) >= Duration::from_millis(settings.confirm_ms.into());
        if !believed {
            self.doubts.insert(asset, doubt);
        }
        believed
    }
}

/// The median of each asset on which most of the followed makers agree.
fn consensus(now: Time, settings: &MakerSettings, cache: &Cache) -> Option<Mids> {
    let quorum = settings.follow.len() / 2 + 1;
    let mut leaders: Vec<&Held> =
        settings.follow.iter().filter_map(|maker| cache.live(now, *maker)).collect();
    // The result expires with the oldest leader, so leave out those that would not see the next repricing.
    leaders.sort_by_key(|leader| std::cmp::Reverse(until(settings, leader)));
    let lasting = leaders.partition_point(|leader| until(settings, leader) > now + settings.period() * 3 / 2);
    leaders.truncate(lasting.max(quorum));
    let oldest = leaders.last().filter(|_| leaders.len() >= quorum)?;

    let mut votes: BTreeMap<Name, Vec<Price>> = BTreeMap::new();
    for leader in &leaders {
        let mids: BTreeMap<Name, Price> = leader.snapshot.board.mids().collect();
        let Some(&unit) = mids.get(&settings.unit) else { continue };
        for (asset, mid) in mids {
            votes.entry(asset).or_default().extend(mid.per(unit));
        }
    }
    let agreed = |(asset, mut prices): (Name, Vec<Price>)| {
        prices.sort();
        let median = *prices.get(prices.len() / 2)?;
        let near = prices.iter().filter(|price| price.is_within(settings.band_ppm, median)).count();
        (near >= quorum).then_some((asset, median))
    };
    Some(Mids {
        prices: votes.into_iter().filter_map(agreed).collect(),
        read_at: leaders.iter().map(|leader| leader.snapshot.head.read_at).min()?,
        until: until(settings, oldest),
    })
}

/// A leader's price ends at its own expiry, or sooner if the follower allows a reading less time.
fn until(settings: &MakerSettings, leader: &Held) -> Time {
    let head = leader.snapshot.head;
    leader.until - head.expires.since(head.read_at).saturating_sub(settings.validity())
}

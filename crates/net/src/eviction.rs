//! Chooses which connection gives way when there are too many.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::net::{IpAddr, Ipv6Addr};

/// Where a caller comes from. One IPv6 host has a whole /64 to choose from, so that counts as one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source(IpAddr);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// Connections by who holds them. The victim is the lowest in rank of the holder that has the most, so a flood
/// displaces only itself. Between holders that have equally many, the rank decides too.
pub struct EvictionQueue<Id, Holder, Rank> {
    entries: HashMap<Id, (Holder, Rank)>,
    held: HashMap<Holder, BTreeSet<(Rank, Id)>>,
    /// Each holder's count and its first to go, with the victim first.
    heads: BTreeSet<(Reverse<usize>, Rank, Id)>,
}

impl<Id, Holder, Rank> Default for EvictionQueue<Id, Holder, Rank> {
    fn default() -> Self {
        Self { entries: HashMap::new(), held: HashMap::new(), heads: BTreeSet::new() }
    }
}

impl<Id: Copy + Ord + Hash, Holder: Copy + Eq + Hash, Rank: Copy + Ord> EvictionQueue<Id, Holder, Rank> {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = Id> {
        self.entries.keys().copied()
    }

    pub fn contains(&self, id: Id) -> bool {
        self.entries.contains_key(&id)
    }

    /// Replaces any entry that `id` has.
    pub fn insert(&mut self, id: Id, holder: Holder, rank: Rank) {
        self.remove(id);
        self.entries.insert(id, (holder, rank));
        self.change(holder, |held| held.insert((rank, id)));
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, id: Id) -> bool {
        let Some((holder, rank)) = self.entries.remove(&id) else { return false };
        self.change(holder, |held| held.remove(&(rank, id)));
        true
    }

    pub fn victim(&self) -> Option<Id> {
        self.heads.first().map(|(_, _, id)| *id)
    }

    fn change(&mut self, holder: Holder, change: impl FnOnce(&mut BTreeSet<(Rank, Id)>) -> bool) {
        let head =
            |held: &BTreeSet<(Rank, Id)>| held.first().map(|&(rank, id)| (Reverse(held.len()), rank, id));
        let held = self.held.entry(holder).or_default();
        if let Some(old) = head(held) {
            self.heads.remove(&old);
        }
        change(held);
        self.heads.extend(head(held));
        if held.is_empty() {
            self.held.remove(&holder);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_holder_gives_way_first() {
        let mut queue = EvictionQueue::default();
        for (id, holder) in ["quiet", "flood", "flood", "flood"].into_iter().enumerate() {
            queue.insert(id, holder, id);
        }
        let order: Vec<_> = std::iter::from_fn(|| queue.victim().filter(|id| queue.remove(*id))).collect();
        assert_eq!(order, [1, 2, 0, 3]);
        assert!(queue.held.is_empty() && queue.count() == 0);
    }

    #[test]
    fn an_ipv6_network_is_one_source() {
        let source = |text: &str| Source::from(text.parse::<IpAddr>().unwrap());
        assert_eq!(source("2001:db8::1"), source("2001:db8::ffff:2"));
        assert_ne!(source("2001:db8::1"), source("2001:db8:0:1::1"));
        assert_ne!(source("::ffff:192.0.2.1"), source("::ffff:192.0.2.2"));
    }
}

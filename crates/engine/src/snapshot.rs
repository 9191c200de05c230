//! Maps that may hold an entry for each account. A copy of one is free, and stays as it was while the map changes.

use std::ops::Bound;

pub(crate) use imbl::OrdMap;

const ENTRIES_AT_ONCE: usize = 64;

/// The entries as they are now, to be read at leisure. The map's own `into_iter` visits every leaf before it begins.
pub(crate) fn snapshot<K: Ord + Clone, V: Clone>(
    map: &OrdMap<K, V>,
) -> impl Iterator<Item = (K, V)> + use<K, V> {
    let (map, mut after) = (map.clone(), Bound::Unbounded);
    let next = move || {
        let rest = map.range((after.clone(), Bound::Unbounded)).take(ENTRIES_AT_ONCE);
        let entries: Vec<_> = rest.map(|(key, value)| (key.clone(), value.clone())).collect();
        after = Bound::Excluded(entries.last()?.0.clone());
        Some(entries)
    };
    std::iter::from_fn(next).flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_shows_no_later_change() {
        let mut map: OrdMap<u32, u32> = (0..1000u32).map(|key| (key * 2, 0u32)).collect();
        let mut seen = Vec::new();
        for (key, value) in snapshot(&map) {
            seen.push((key, value));
            map.insert(key + 201, 1);
            map.insert(key + 202, 1);
            map.remove(&(key + 400));
        }
        assert_eq!(seen, (0..1000).map(|key| (key * 2, 0)).collect::<Vec<_>>());
    }
}

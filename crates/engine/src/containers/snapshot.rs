//! Maps that may hold an entry for each account. A copy of one is free, and stays as it was while the map changes.

pub(crate) use imbl::OrdMap;

/// The entries as they are now, to be read at leisure. The map's own `into_iter` visits every leaf before it begins.
///
/// It lets go of each as it passes. Whatever the map has changed meanwhile would otherwise be freed in one long step.
pub(crate) fn snapshot<K: Ord + Clone, V: Clone>(
    map: &OrdMap<K, V>,
) -> impl Iterator<Item = (K, V)> + use<K, V> {
    let mut rest = map.clone();
    std::iter::from_fn(move || {
        let first = rest.get_min()?.0.clone();
        rest.remove_with_key(&first)
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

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

    #[test]
    fn a_snapshot_frees_what_it_has_passed() {
        let value = Arc::new(());
        let mut reading =
            snapshot(&(0..1000u32).map(|key| (key, value.clone())).collect::<OrdMap<u32, Arc<()>>>());
        reading.nth(899);
        assert_eq!(Arc::strong_count(&value), 1 + 100);
    }
}

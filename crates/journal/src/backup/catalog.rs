//! Which slices of the log each point needs, and which points are kept.

use std::collections::BTreeSet;

use super::objects::{Point, Slice};

/// The latest points are kept, so that a reader's is not deleted under it.
const LATEST_KEPT: usize = 12;
/// So is the last of each of these many hours, in case the latest ones share a damaged slice.
const HOURS_KEPT: usize = 4;
const HOUR_MS: u64 = 3_600_000;

#[derive(Clone, Default)]
pub struct Catalog(pub BTreeSet<Slice>);

impl Catalog {
    /// The latest first.
    pub fn points(&self) -> impl Iterator<Item = (Slice, Point)> {
        self.0.iter().rev().filter_map(|slice| Some((*slice, slice.point?)))
    }

    /// All that the point at `last` needs, in order, and in the longest slices that lead there. None if one is missing.
    ///
    /// A point that was never finished leaves slices that are cut elsewhere, and may lead nowhere.
    pub fn chain(&self, last: Slice) -> Option<Vec<Slice>> {
        let (base, mut chain, mut dead_ends) = (last.point?.base, vec![last], BTreeSet::new());
        while let after = chain.last()?.after
            && after > base
        {
            let ends_here = self.0.range(Slice { epoch: last.epoch, tip: after, ..Slice::default() }..);
            let ends_here = ends_here.take_while(|slice| (slice.epoch, slice.tip) == (last.epoch, after));
            match ends_here
                .filter(|it| it.after < after && !dead_ends.contains(&it.after))
                .max_by_key(|it| after - it.after)
            {
                Some(longest) => chain.push(*longest),
                None => {
                    dead_ends.insert(after);
                    chain.pop();
                }
            }
        }
        chain.reverse();
        Some(chain)
    }

    /// Those that no point which is kept needs.
    pub fn unneeded(&self) -> Vec<Slice> {
        let (mut needed, mut hours, mut kept) = (BTreeSet::new(), BTreeSet::new(), 0);
        for (last, point) in self.points() {
            let hour = point.at.0 / HOUR_MS;
            let is_kept = kept < LATEST_KEPT || hours.len() < HOURS_KEPT && !hours.contains(&hour);
            if is_kept && let Some(chain) = self.chain(last) {
                needed.extend(chain);
                hours.insert(hour);
                kept += 1;
            }
        }
        // The latest first, so that no point outlasts what it needs.
        self.0.iter().rev().filter(|slice| !needed.contains(slice)).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use tallow_wire::WallTime;

    use super::*;

    #[test]
    fn an_unfinished_point_does_not_hide_the_one_before_it() {
        let slice = |after, tip| Slice { after, tip, ..Slice::default() };
        let point = Some(Point { at: WallTime(0), base: 0, restored_in: 0, history: Default::default() });
        let whole = vec![slice(0, 4), slice(4, 6), Slice { point, ..slice(6, 8) }];
        // A checkpoint has moved the base to 3, and the store failed after one slice.
        let catalog = Catalog(whole.iter().copied().chain([slice(3, 6)]).collect());
        assert_eq!(catalog.unneeded(), [slice(3, 6)]);
        assert_eq!(catalog.chain(whole[2]), Some(whole));
    }
}

//! What the payments' seats add up to.

use std::collections::BTreeMap;

use tallow_journal::EntryKey;
use tallow_money::Name;

use super::{Admission, CorridorId, Seat};
use crate::recount::{Checked, agree};

impl Admission {
    /// Takes every pending payment.
    pub fn recount<'a>(
        &self,
        payments: impl Iterator<Item = (EntryKey, Name, CorridorId, &'a Seat)>,
    ) -> Checked {
        let (mut in_node, mut in_corridors, mut in_lines) = (0, BTreeMap::new(), BTreeMap::new());
        for (key, account, corridor, seat) in payments {
            in_node += usize::from(seat.admitted_at.is_some());
            if seat.is_in_corridor {
                *in_corridors.entry(corridor).or_default() += 1;
            }
            if let Some((bottleneck, place)) = seat.place {
                in_lines.entry(bottleneck).or_insert_with(BTreeMap::new).insert(place, (key, account));
            }
        }
        agree(format_args!("the node's window"), self.window.under_way(), in_node)?;
        let kept =
            self.corridors.iter().map(|(id, it)| (*id, it.under_way())).filter(|(_, count)| *count > 0);
        agree(format_args!("the corridors' windows"), kept.collect(), in_corridors)?;
        self.lines.values().try_for_each(|line| line.recount())?;
        let kept = self.lines.iter().map(|(bottleneck, line)| (*bottleneck, line.waiting().clone()));
        agree(format_args!("the lines"), kept.collect(), in_lines)
    }
}

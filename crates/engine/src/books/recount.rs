//! Holds each lane to its flights, and to the rules that need no other witness.

use super::{Books, Counters};
use crate::recount::{Checked, Recount, agree};

impl Books {
    pub(crate) fn check(&self, sums: &Recount) -> Checked {
        for (id, lane) in self.iter() {
            let (peer, method) = (lane.peer, lane.method);
            let kept = [lane.flying_in, lane.flying_out, lane.overdue].map(|load| (load.value, load.count));
            let counted = sums.lanes.get(&id.0).copied().unwrap_or_default();
            agree(
                format_args!("what flies in, flies out and is overdue on {peer}'s lane in {method}"),
                kept,
                counted,
            )?;
            let counted = sums.relayed.get(&id.0).copied().unwrap_or_default();
            agree(
                format_args!("what is relayed from {peer}'s lane in {method}"),
                [lane.stakes.open, lane.stakes.overdue],
                counted,
            )?;

            let Counters { earned, released, hold_in, lost_in, .. } = lane.counters;
            if earned + released + lane.flying_in.value > hold_in.funded + lost_in {
                return Err(format!("rule 3: {peer}'s hold does not cover its lane: {lane:?}"));
            }
        }
        Ok(())
    }
}

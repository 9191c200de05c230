//! What a node writes to its journal. A checkpoint is made of the same records.

use serde::{Deserialize, Serialize};
use tallow_journal::{Context, Position, Urgency};
use tallow_wire::encode;

use crate::books::{Counters, LaneId};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Counters(LaneId, Counters),
}

impl Record {
    pub(crate) fn append(&self, cx: &mut Context<'_>, urgency: Urgency) -> Position {
        cx.journal.append(urgency, &encode(self))
    }
}

//! What a node writes to its journal. A checkpoint is made of the same records.
//!
//! The order of variants and fields is the stored format.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tallow_journal::{Context, EntryKey, Position, Urgency};
use tallow_money::{Amount, Method, Name};
use tallow_wire::{PublicKey, WallTime, with_encoded};

use crate::books::{Counters, LaneId};
use crate::frame::BundleId;
use crate::payments::Progress;
use crate::prices::{self, Fill};
use crate::routes::Profile;
use crate::settings::Change;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    /// Rule 4: one record counts both sides of a bundle, and keeps the answer for a peer that asks again.
    Fulfilled(Transfer, #[serde(borrow)] Option<KeptFulfill<'a>>),
    /// Only in checkpoints: an answer whose money is already in the counters.
    Kept(PublicKey, #[serde(borrow)] KeptFulfill<'a>),
    /// Only in checkpoints, where it fixes the lanes' numbers.
    Lane(PublicKey, Method),
    Counters(LaneId, Counters),
    /// Not totals: nothing keeps these two under the largest total that decodes.
    Balance {
        account: Name,
        method: Method,
        credited: u128,
        debited: u128,
    },
    Payment(Cow<'a, Progress>),
    PaymentEnded(EntryKey),
    Change(Cow<'a, Change>),
    /// A change to our copy of the settings file, against which its next version is compared.
    Filed(Cow<'a, Change>),
    Frozen(PublicKey, bool),
    Announced(u64, Cow<'a, Profile>),
    Prices(prices::Record),
    Funding(crate::funding::Record),
    /// Closes every payment to this node that has no receipt, and whose sender gives up by then.
    ClosedUntil(WallTime),
}

/// Money that one fulfilled bundle moved through this node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub from: Party,
    pub taken: Amount,
    pub to: Party,
    pub given: Amount,
    pub fill: Option<Fill>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Party {
    Lane(LaneId),
    Account(Name, Method),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct KeptFulfill<'a> {
    pub id: BundleId,
    #[serde(with = "serde_bytes")]
    pub frame: &'a [u8],
    /// Earlier ones for the same peer that are no longer kept.
    pub dropped: Cow<'a, [BundleId]>,
}

impl Record<'_> {
    pub(crate) fn append(&self, cx: &mut Context<'_>, urgency: Urgency) -> Position {
        with_encoded(self, |record| cx.journal.append(urgency, record))
    }

    /// For a record that is all there is to journal of what happened.
    pub(crate) fn append_alone(&self, cx: &mut Context<'_>, urgency: Urgency) -> Position {
        with_encoded(self, |record| cx.journal.append_alone(urgency, record))
    }
}

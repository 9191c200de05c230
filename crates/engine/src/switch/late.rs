//! Packets that an ILP client may have been given before a restart.
//!
//! A client takes a packet as often as it gets it, so none is given again. The peer sends its bundle again, the client
//! may still send its Fulfill, and whichever comes first waits here for the other. They meet by the condition.

use std::collections::{BTreeMap, VecDeque};

use tallow_ilp::{Fulfill, condition_of};
use tallow_journal::Context;
use tallow_money::Name;

use super::{Parts, Switch};
use crate::frame::BundleId;
use crate::request::Refusal;

/// An account may hold no more than it leaves free.
const MAX_FULFILL_BYTES: usize = 16 << 20;
/// What a Fulfill costs beside its data.
const FULFILL_BYTES: usize = 512;

type Key = (Name, [u8; 32]);

#[derive(Debug, Default)]
pub(super) struct Late {
    bundles: BTreeMap<Key, VecDeque<BundleId>>,
    fulfills: BTreeMap<Key, Vec<Fulfill>>,
    bytes: usize,
    bytes_by_account: BTreeMap<Name, usize>,
}

impl Switch {
    /// For a flight to the account's client that has not been delivered in this run.
    pub(super) fn await_late_fulfill(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        key: Key,
        id: BundleId,
    ) {
        match self.late.fulfills.get_mut(&key).and_then(Vec::pop) {
            Some(fulfill) => self.conclude_for_client(cx, parts, id, &Ok(fulfill)),
            None => self.late.bundles.entry(key).or_default().push_back(id),
        }
    }

    pub(crate) fn on_late_fulfill(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        account: Name,
        fulfill: Fulfill,
    ) -> Result<(), Refusal> {
        if !self.had_clients || !self.is_resuming(cx.now.time) {
            return Err(Refusal::Invalid("no Prepare is waiting for this answer".into()));
        }
        let key = (account, condition_of(&fulfill.preimage));
        while let Some(id) = self.late.bundles.get_mut(&key).and_then(VecDeque::pop_front) {
            if self.flights.get(id).is_some() {
                self.conclude_for_client(cx, parts, id, &Ok(fulfill));
                return Ok(());
            }
        }
        let Late { fulfills, bytes, bytes_by_account, .. } = &mut self.late;
        let (own, charge) =
            (bytes_by_account.entry(account).or_default(), FULFILL_BYTES + fulfill.data.len());
        if *own + *bytes + 2 * charge > MAX_FULFILL_BYTES {
            return Err(Refusal::Busy("too many answers are waiting for their packets"));
        }
        (*own, *bytes) = (*own + charge, *bytes + charge);
        fulfills.entry(key).or_default().push(fulfill);
        Ok(())
    }

    pub(super) fn forget_late(&mut self, cx: &Context<'_>) {
        if !self.is_resuming(cx.now.time) && (self.late.bytes > 0 || !self.late.bundles.is_empty()) {
            self.late = Late::default();
        }
    }
}

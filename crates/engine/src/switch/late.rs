//! Packets that ILP clients had when the last run ended.
//!
//! Each is in flight again as it was, and is not given again. The client's request is forgotten, so its Fulfill finds
//! the flight by the condition.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_ilp::{Fulfill, condition_of};
use tallow_journal::Context;
use tallow_money::Name;

use super::client::not_awaited;
use super::{Downstream, Flight, LONGEST_EXPIRY, Parts, Passage, Switch};
use crate::frame::BundleId;
use crate::store::{Fate, Handed};
use crate::types::request::Refusal;

#[derive(Debug, Default)]
pub(super) struct Late(BTreeMap<(Name, [u8; 32]), Vec<BundleId>>);

impl Switch {
    pub(super) fn revive_handed(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        self.handed.start(cx.now.time);
        let open = self.handed.iter().filter(|(_, handed)| matches!(handed.fate, Fate::Open { .. }));
        for (id, handed) in Vec::from_iter(open.map(|(id, handed)| (id, handed.clone()))) {
            let Handed { account, method, amount, condition, expires, .. } = handed;
            let Fate::Open { source, taken, fill } = handed.fate else { continue };
            let upstream = parts.upstream_of(source);
            fill.into_iter().for_each(|fill| parts.prices.reserve(fill));
            let left = expires.since(cx.now.wall).min(LONGEST_EXPIRY);
            let flight = Flight::new(
                Passage { upstream, taken, given: amount, parts: 1, weight: 1, fill },
                Downstream::Client { account, method },
                (cx.now.time, cx.now.time + left),
                self.conditions.fingerprint([condition].into_iter()),
            );
            self.take_off(parts, id, flight);
            if left > Duration::ZERO {
                self.late.0.entry((account, condition)).or_default().push(id);
            }
        }
    }

    pub(crate) fn on_late_fulfill(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        account: Name,
        fulfill: Fulfill,
    ) -> Result<(), Refusal> {
        let key = (account, condition_of(&fulfill.preimage));
        while let Some(id) = self.late.0.get_mut(&key).and_then(Vec::pop) {
            if self.flights.get(id).is_some_and(Flight::is_of_last_run) {
                return self.conclude_for_client(cx, parts, id, &Ok(fulfill));
            }
        }
        Err(not_awaited())
    }

    pub(super) fn forget_late(&mut self, cx: &Context<'_>) {
        if !self.is_resuming(cx.now.time) {
            self.late.0.clear();
        }
    }
}

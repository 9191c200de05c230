//! Packets that ILP clients had when the last run ended.
//!
//! Each is in flight again as it was, and is not given again. The client's request is forgotten, so its Fulfill finds
//! the flight by the condition.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_ilp::{Fulfill, condition_of};
use tallow_journal::Context;
use tallow_money::Name;
use tallow_wire::Conn;

use super::client::not_awaited;
use super::{Downstream, Flight, LONGEST_EXPIRY, Parts, Passage, Switch};
use crate::frame::BundleId;
use crate::request::Refusal;
use crate::store::{Fate, Handed, Source};
use crate::upstream::Upstream;

/// Until the peer sends its bundle again.
const NO_CONN: Conn = Conn(u64::MAX);

#[derive(Debug, Default)]
pub(super) struct Late(BTreeMap<(Name, [u8; 32]), Vec<BundleId>>);

impl Switch {
    /// Comes before anything else can use the credit that these flights have taken.
    pub(crate) fn revive(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        self.handed.start(cx.now.time);
        self.ask_about_client_packets(cx, parts);
        let open = self.handed.iter().filter(|(_, handed)| matches!(handed.fate, Fate::Open { .. }));
        for (id, handed) in Vec::from_iter(open.map(|(id, handed)| (id, handed.clone()))) {
            let Handed { account, method, amount, condition, expires, .. } = handed;
            let Fate::Open { source, taken, fill } = handed.fate else { continue };
            let upstream = match source {
                Source::Peer { lane, id } => {
                    let link = parts.links.find_or_add(parts.books[lane].peer);
                    Upstream::Peer { link, lane, conn: NO_CONN, id }
                }
                Source::Client { account, method } => Upstream::Client { account, method, ticket: None },
                Source::Payment { account, method, key, number } => {
                    Upstream::Payment { account, method, key, number }
                }
            };
            fill.into_iter().for_each(|fill| parts.prices.reserve(fill));
            let left = expires.since(cx.now.wall).min(LONGEST_EXPIRY);
            let flight = Flight {
                passage: Passage { upstream, taken, given: amount, parts: 1, weight: 1, fill },
                downstream: Downstream::Client { account, method },
                since: cx.now.time,
                deadline: cx.now.time + left,
                held: false,
                is_repeat: false,
                is_question: false,
                delivery: None,
                conditions: self.conditions.fingerprint([condition].into_iter()),
                frame: Vec::new(),
                conn: None,
                path: None,
            };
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
            if self.flights.get(id).is_some_and(|flight| flight.frame.is_empty()) {
                return self.conclude_for_client(cx, parts, id, &Ok(fulfill));
            }
        }
        Err(not_awaited())
    }

    pub(super) fn forget_late(&mut self, cx: &Context<'_>) {
        if !self.is_resuming(cx.now.time) {
            self.late.0.clear();
            self.deferred.forget_asked();
        }
    }
}

impl From<Upstream> for Source {
    fn from(upstream: Upstream) -> Self {
        match upstream {
            Upstream::Peer { lane, id, .. } => Self::Peer { lane, id },
            Upstream::Client { account, method, .. } => Self::Client { account, method },
            Upstream::Payment { account, method, key, number } => {
                Self::Payment { account, method, key, number }
            }
        }
    }
}

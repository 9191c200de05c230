//! Packets from and to an account's own ILP client. This node routes them, and the client retries them.

use tallow_ilp::{Answer, Code, Prepare, Reject, address};
use tallow_journal::{Context, Position};
use tallow_money::{Amount, Method, Name, Total};
use tallow_wire::{NodeId, Time, WallTime};

use super::{Delivery, Flight, MARGIN, Parts, Passage, Switch};
use crate::books::{Full, Load};
use crate::frame::{Bundle, BundleId, Handover, Hop, PacketId, Part, Proof, Rejection, Timing};
use crate::routes::{NoRoute, Path, Want};
use crate::settings::Gateway;
use crate::store::{Fate, Handed, Party};
use crate::types::address::Address;
use crate::types::request::{Output, Refusal, Ticket};
use crate::types::upstream::Upstream;

/// The largest packet with which deployed senders probe a path. They go on until it passes or gets F08, so a T04
/// would stop even a payment that the account can afford.
pub(super) const RATE_PROBE: Amount = Amount::whole(1_000);

/// Requests to one account's URL at once, of Prepares and again of callbacks. Each takes a connection.
pub const MAX_POSTS: u32 = 512;

impl Switch {
    pub(crate) fn on_client_prepare<'b>(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        ticket: Ticket,
        name: Name,
        prepare: &'b Prepare,
    ) -> Result<Option<Delivery<'b>>, Refusal> {
        let method = parts.account(name)?.method;
        let upstream = Upstream::Client { account: name, method, ticket: Some(ticket) };
        Ok(self.admit_client(cx, parts, upstream, name, prepare).unwrap_or_else(|rejection| {
            self.refuse(cx, parts, upstream, rejection);
            None
        }))
    }

    fn admit_client<'b>(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        upstream: Upstream,
        name: Name,
        prepare: &'b Prepare,
    ) -> Result<Option<Delivery<'b>>, Rejection> {
        let (account, amount) = (&parts.settings.accounts[&name], Amount(prepare.amount));
        let method = account.method;
        // These get T04, since a STREAM receiver probes back, and a final code would end its connection.
        let (available, lack) = match parts.accounts.policies.fee(name) {
            _ if parts.accounts.policies.is_frozen(name) => (Total::ZERO, "the account is frozen"),
            // The lost books may have spent the balance, and a packet has no key by which to know its repeat.
            _ if cx.journal.is_restoring() => {
                (Total::ZERO, "the node has been restored, and packets wait for its operator")
            }
            // Its packets would avoid the fee.
            Some(_) => (Total::ZERO, "an account with a fee sends money in payments, and not in packets"),
            None => (
                parts.accounts.available_with(name, method, account.overdraft),
                if parts.accounts.under_way(name, method).unsettled() > Total::ZERO {
                    "the account's balance is too low: packets that had no answer in time stay reserved"
                } else {
                    "the account's balance is too low"
                },
            ),
        };
        let flying_in = parts.accounts.under_way(name, method).flying_in;
        // Senders probe with packets side by side, so those in flight do not lower the limit that they learn.
        let spendable = available + flying_in.value;
        let limit = passable(account.largest_packet, spendable);
        if amount > account.largest_packet || (amount > limit && amount >= RATE_PROBE) {
            return Err(Reject::too_large("", amount.0, limit.0).into());
        }
        if amount.total() > available {
            return Err(Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, lack));
        }
        if flying_in.count >= account.count {
            return Err(Full::Count.into());
        }
        self.check_pace(cx, parts)?;
        // The client's clock is not ours, so it gets a second margin.
        let deadline = cx.now.time + WallTime(prepare.expires_at_ms).since(cx.now.wall) - MARGIN;
        if deadline <= cx.now.time + MARGIN {
            return Err(Rejection::new(Code::R02_INSUFFICIENT_TIMEOUT, "too little time is left"));
        }

        let unreachable = || Rejection::new(Code::F02_UNREACHABLE, "no route covers the destination");
        let (to, to_method) = self.exit_for(parts, name, &prepare.destination).ok_or_else(unreachable)?;
        let path = self.path_for_packet(
            cx,
            parts,
            (name, &prepare.destination),
            &Want { from: method, to, to_method, avoid: &[] },
            amount,
        )?;

        let bundle = Bundle {
            id: self.fresh_id(),
            deadline,
            timing: Timing::Durable,
            handover: Handover::Repeatable,
            method,
            route: path
                .steps
                .iter()
                .map(|step| Hop { node: step.node, method: step.method, least: Amount::ZERO })
                .collect(),
            destination: &prepare.destination,
            parts: vec![Part { amount, condition: prepare.condition, data: &prepare.data }],
        };
        bundle.value().map_err(|limit| Rejection::new(Code::F01_INVALID_PACKET, limit))?;
        let id = bundle.id;
        let delivery = self.forward(cx, parts, upstream, bundle, amount)?;
        if let Some(flight) = self.flights.get_mut(id) {
            flight.path = Some(path);
        }
        Ok(delivery)
    }

    /// A route for a packet of an ILP client, which sets its own minimum and needs no quote.
    fn path_for_packet(
        &mut self,
        cx: &Context<'_>,
        parts: &mut Parts<'_>,
        (account, destination): (Name, &str),
        want: &Want<'_>,
        amount: Amount,
    ) -> Result<Path, Rejection> {
        let mut avoided = Vec::new();
        let mut is_usable = |path: &Path| {
            let first =
                path.steps.first().filter(|step| step.method == want.from).map_or(Amount::ZERO, |_| amount);
            let from = Party::Account(account, want.from);
            if self.check_first_lane(cx, (parts.links, parts.books), path, from, Load::of(first, 1)).is_err()
            {
                return false;
            }
            // These take no turns. If all refuse, the receiver may be away, and gets the best path when it is back.
            let refuses = self.exits.refusals.avoids(cx.now.time, (account, destination), path);
            let since = self.exits.avoided_since(cx.now.time, account, path).or(refuses.then_some(Time(0)));
            avoided.extend(since.map(|since| (since, path.clone())));
            since.is_none()
        };
        let found = parts.routes.find(cx.now, want, &mut is_usable).or_else(|_| {
            match avoided.into_iter().min_by_key(|(since, _)| *since) {
                // Paths that only reject take turns.
                Some((_, path)) => Ok(path),
                // If none has room, the best one is refused with the right code.
                None => parts.routes.find(cx.now, want, &mut |_| true),
            }
        });
        found.map_err(|why| {
            let code = if self.is_final(cx, parts, why) {
                Code::F02_UNREACHABLE
            } else {
                Code::T01_PEER_UNREACHABLE
            };
            Rejection::new(code, why.to_string())
        })
    }

    /// A node that has just started, or is cut off, may know only part of the mesh.
    pub(crate) fn is_final(&self, cx: &Context<'_>, parts: &Parts<'_>, why: NoRoute) -> bool {
        why == NoRoute::Unknown
            && parts.routes.settled(cx.now)
            && !parts.announcer.is_news(cx.now.time)
            && !self.is_resuming(cx.now.time)
            && parts.links.iter().all(|link| !link.wanted || link.is_alive())
    }

    /// The node at which a packet for `destination` leaves the mesh or ends, and its method from there on.
    pub(crate) fn exit_for(
        &self,
        parts: &Parts<'_>,
        sender: Name,
        destination: &str,
    ) -> Option<(NodeId, Method)> {
        if let Some((address, _)) = Address::split(destination) {
            return Some((address.node, address.method));
        }
        match parts.settings.gateway(destination)? {
            Gateway::Node { id, method } => Some((id, method)),
            Gateway::Account(gateway) if gateway == sender => None,
            Gateway::Account(gateway) => Some((parts.id, parts.settings.accounts.get(&gateway)?.method)),
        }
    }

    pub(super) fn check_client_room(
        &mut self,
        parts: &mut Parts<'_>,
        name: Name,
        load: Load,
    ) -> Result<(), Rejection> {
        if parts.accounts.policies.is_screened(name) && load.value > Total::ZERO {
            return Err(Rejection::new(
                Code::F07_CANNOT_RECEIVE,
                "a screened account takes payments, and no packets",
            ));
        }
        let account = &parts.settings.accounts[&name];
        parts.accounts.check_ceiling(name, account, account.method, load.value)?;
        if parts.accounts.under_way(name, account.method).flying_out.count >= account.count {
            return Err(Full::Count.into());
        }
        Ok(())
    }

    /// The flight's bundle has one part.
    pub(super) fn give_to_client(
        &mut self,
        cx: &Context<'_>,
        parts: &mut Parts<'_>,
        account: Name,
        id: BundleId,
    ) {
        let delivery = self.fresh_id();
        self.deliveries.insert(delivery, id);
        let flight = self.flights.get_mut(id).expect("the caller found it");
        flight.delivery = Some(delivery);
        let bundle = flight.bundle();
        let Part { amount, condition, data } = bundle.parts[0];
        let prepare = Prepare {
            amount: amount.0,
            expires_at_ms: (cx.now.wall + flight.deadline.since(cx.now.time)).0,
            condition,
            destination: bundle.destination.into(),
            data: data.into(),
        };
        parts.gate.pass(Output::Deliver { id: delivery, account, prepare });
    }

    pub(crate) fn on_client_answer(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        delivery: BundleId,
        answer: &Answer,
    ) -> Result<(), Refusal> {
        let id = *self.deliveries.get(&delivery).ok_or_else(not_awaited)?;
        self.conclude_for_client(cx, parts, id, answer)
    }

    /// The client may have taken the packet, so it is listed.
    pub(crate) fn on_broken_answer(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        delivery: BundleId,
        reject: Reject,
    ) -> Result<(), Refusal> {
        let id = *self.deliveries.get(&delivery).ok_or_else(not_awaited)?;
        let flight = self.take_awaited(cx, id)?;
        let answer = self.check_answer(parts, &flight, Err(reject.into()));
        self.conclude(cx, parts, id, flight, answer);
        Ok(())
    }

    pub(super) fn conclude_for_client(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        answer: &Answer,
    ) -> Result<(), Refusal> {
        let (flight, is_fulfill) = (self.take_awaited(cx, id)?, answer.is_ok());
        let answer = match answer {
            Ok(fulfill) => Ok(vec![Proof { preimage: fulfill.preimage, data: &fulfill.data }]),
            // Whatever its code. Any stranger's receiver can make a connector say R00, and a row takes disk for good.
            Err(reject) => {
                self.handed.end(cx, id, Some(Fate::Rejected));
                Err(reject.clone().into())
            }
        };
        let answer = self.check_answer(parts, &flight, answer);
        let counts = answer.is_ok() == is_fulfill;
        self.conclude(cx, parts, id, flight, answer);
        counts.then_some(()).ok_or_else(|| Refusal::Invalid("the preimage does not fit".into()))
    }

    fn take_awaited(&mut self, cx: &Context<'_>, id: BundleId) -> Result<Flight, Refusal> {
        self.flights.remove_if(id, |flight| cx.now.time <= flight.deadline).ok_or_else(not_awaited)
    }
}

pub(super) fn not_awaited() -> Refusal {
    Refusal::Invalid("no Prepare is waiting for this answer".into())
}

/// The amount that an F08 names. A sender gives up on a limit of nothing, so then it is left to meet T04.
pub(super) fn passable(largest_packet: Amount, room: Total) -> Amount {
    if room == Total::ZERO { largest_packet } else { largest_packet.min(room.saturating_amount()) }
}

impl Switch {
    /// Lets a bundle go to the account's client. One with money may leave only once its record is durable.
    pub(super) fn record_packet(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        passage: &Passage,
        account: Name,
        bundle: &Bundle<'_>,
        deadline: Time,
    ) -> Result<Option<Position>, Rejection> {
        let Passage { upstream, taken, given, fill, .. } = *passage;
        let (condition, destination) = (bundle.parts[0].condition, bundle.destination);
        let (packet, is_once) = (PacketId::of(&condition), bundle.handover == Handover::Once);
        let is_known = self.handed.knows(cx, bundle.id, account, (packet, destination))
            || (is_once && self.handed.has_unmarked(cx, packet, destination));
        if is_known {
            let cause = "the packet may have been delivered before";
            return Err(Rejection::new(Code::R00_TRANSFER_TIMED_OUT, cause));
        }
        check_is_packet(bundle)?;
        self.check_client_room(parts, account, passage.load_out())?;
        let terms = &parts.settings.accounts[&account];
        let places = if terms.interledger.url.is_some() { terms.count.min(MAX_POSTS) } else { terms.count };
        let flying = parts.accounts.under_way(account, terms.method).flying_out.count;
        if !self.shares.allows_at_client((upstream.party(), account), flying, places) {
            let cause = "the sender has used its share of the packets that the receiver takes at once";
            return Err(Rejection::new(Code::T05_RATE_LIMITED, cause));
        }
        if given == Amount::ZERO {
            return Ok(None);
        }
        if !self.affords_outage(parts, passage, account) {
            let cause = "outages have left the receiver unpaid for too much that came this way: its operator must settle that";
            return Err(Rejection::new(Code::T05_RATE_LIMITED, cause));
        }
        self.afford_listing(cx, upstream, account)?;
        let handed = Handed {
            account,
            method: bundle.method,
            amount: given,
            condition,
            destination: destination.into(),
            expires: cx.now.wall + deadline.since(cx.now.time),
            is_once,
            fate: Fate::Open { source: upstream.into(), taken, fill },
        };
        Ok(Some(self.handed.open(cx, bundle.id, handed)))
    }

    /// Whether the sender's limit still covers what outages have left unpaid, if the next one loses all that is in flight.
    fn affords_outage(&self, parts: &Parts<'_>, passage: &Passage, client: Name) -> bool {
        let (from, taken) = (passage.upstream.party(), passage.taken);
        let lost = self.handed.lost(from);
        match passage.upstream {
            Upstream::Peer { lane, .. } => parts.books[lane].limits.is_none_or(|limits| {
                let own = self.handed.lost_at(from, client);
                let left = limits.bound().saturating_sub(lost - own);
                // Or a sender could use it all up at a client of its own, and shut the others to the lane.
                let spared = if own > Total::ZERO { Total(left.0 / 8) } else { Total::ZERO };
                own + parts.books[lane].flying_in.value + taken <= left - spared
            }),
            Upstream::Client { account, method, .. } => {
                let overdraft = parts.settings.accounts[&account].overdraft;
                lost + taken <= parts.accounts.available_with(account, method, overdraft)
            }
            Upstream::Payment { .. } => true,
        }
    }

    pub(super) fn afford_listing(
        &mut self,
        cx: &Context<'_>,
        from: Upstream,
        account: Name,
    ) -> Result<(), Rejection> {
        let cause = "too many packets that came this way have had no clear answer from the receiver";
        let has_room = self.handed.afford(cx.now.time, from.party(), account);
        has_room.then_some(()).ok_or_else(|| Rejection::new(Code::T05_RATE_LIMITED, cause))
    }
}

/// A client is given only what is one ILP packet. Between Tallow nodes, nothing reads the end of a destination.
fn check_is_packet(bundle: &Bundle<'_>) -> Result<(), Rejection> {
    if bundle.parts.len() > 1 {
        return Err(Rejection::new(Code::F00_BAD_REQUEST, "an ILP client takes one packet at a time"));
    }
    if !address::is_valid(bundle.destination) {
        return Err(Rejection::new(Code::F01_INVALID_PACKET, "the destination is not an ILP address"));
    }
    Ok(())
}

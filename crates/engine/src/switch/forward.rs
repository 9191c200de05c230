//! An admitted bundle: where does it go next, for how much, and does rule 2 let it leave?

use std::time::Duration;

use tallow_ilp::{Code, Reject};
use tallow_journal::Context;
use tallow_money::{Amount, Method, Round, Total};
use tallow_wire::{Time, decode, encode};

use super::admit::{Lack, no_lane};
use super::asking::record_client_packet;
use super::client::{RATE_PROBE, passable};
use super::owed::Debt;
use super::staking::check_stake;
use super::{
    Delivery, Downstream, Flight, LONGEST_EXPIRY, LONGEST_SWAP_EXPIRY, MARGIN, Parts, Passage, Switch,
};
use crate::address::{Address, INVITATION_MARK, PAYMENT_MARK};
use crate::books::{Books, Full, LaneId, Load};
use crate::frame::{Bundle, BundleId, Frame, Handover, Rejection};
use crate::gate::Held;
use crate::link::{LinkId, Links};
use crate::prices::{self, Fill};
use crate::routes::Path;
use crate::upstream::Upstream;

use crate::settings::Gateway;
use crate::store::{Pair, Party};

/// A deadline that has passed on any clock.
pub(super) const PASSED: Time = Time(0);
/// So has this, but no relay passes on a question that has it.
const PASSED_FOR_RELAYS: Time = Time(1);

enum Next {
    Away(Downstream),
    /// This node's own STREAM receiver.
    Local(Address),
    Owed(Box<Debt>),
}

impl Switch {
    /// Takes a bundle of `taken` that has its outgoing id, but is otherwise as it came in. On `Ok` the
    /// upstream party gets exactly one answer, for which a [`Delivery`] must be settled; on `Err` nothing has changed.
    pub(crate) fn forward<'b>(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        upstream: Upstream,
        bundle: Bundle<'b>,
        taken: Amount,
    ) -> Result<Option<Delivery<'b>>, Rejection> {
        let is_own_debt =
            matches!((upstream, bundle.handover), (Upstream::Payment { .. }, Handover::Owed { .. }))
                && bundle.route.is_empty();
        match self.pass_on(cx, parts, upstream, bundle, taken) {
            // This node is the last one, and answers its own payment as it would another's.
            Err(rejection) if is_own_debt => {
                self.reject(cx, parts, upstream, rejection);
                Ok(None)
            }
            passed => passed,
        }
    }

    fn pass_on<'b>(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        upstream: Upstream,
        mut bundle: Bundle<'b>,
        taken: Amount,
    ) -> Result<Option<Delivery<'b>>, Rejection> {
        let is_question = bundle.is_question_for_next_hop();
        if is_question {
            // It names no time, and a next hop that has the first copy in flight answers only when that ends.
            // Each relay waits a margin longer than the next.
            bundle.deadline = self.deferred.resuming_until + MARGIN * (bundle.route.len() as u32 + 3);
        }
        let (next, method, least) = self.next_stop(cx, parts, upstream, &mut bundle)?;
        let relays =
            matches!((upstream, &next), (Upstream::Peer { .. }, Next::Away(Downstream::Peer { .. })));
        let offered = taken;
        let taken = match upstream {
            Upstream::Peer { lane, .. } if relays && bundle.resent && offered > Amount::ZERO => {
                parts.books.match_first_copy(cx, bundle.id, lane, offered.total()).saturating_amount()
            }
            _ => offered,
        };
        let net = if relays { parts.settings.fee_ppm.take_from(taken) } else { taken };
        // A bundle of nothing carries only data, and needs no price.
        let converts = method != bundle.method && net > Amount::ZERO;
        let fill =
            converts.then(|| convert(cx, parts, &bundle, (upstream, &next), (method, net))).transpose()?;
        let given = fill.map_or(net, |fill| fill.given);

        let passage =
            Passage { upstream, taken, given, parts: bundle.parts.len(), weight: bundle.weight(), fill };
        let largest_in = bundle.largest_part();
        bundle.convert(method, offered, given);
        let checked = check_amount(&passage, least).and_then(|()| match next {
            Next::Away(to) => self.check_packet_size(parts, to, largest_in, bundle.largest_part()),
            Next::Local(_) | Next::Owed(_) => Ok(()),
        });
        // The next hop may have taken it at the price of the last run, so it is asked all the same.
        let is_repriced =
            bundle.resent && given < least && matches!(next, Next::Away(Downstream::Peer { .. }));
        let only_asks = is_question || is_repriced || taken < offered || passage.is_recalled();
        let passed = if only_asks { Ok(()) } else { checked }.and_then(|()| match next {
            Next::Local(to) => Ok(Some(Delivery { passage, to, bundle, resent: None })),
            Next::Owed(debt) => self.pay_debt(cx, parts, passage, *debt).map(|()| None),
            Next::Away(downstream) => {
                self.launch(cx, parts, passage, downstream, bundle, only_asks).map(|()| None)
            }
        });
        if let (Err(_), Some(fill)) = (&passed, fill) {
            parts.prices.cancel(fill);
        }
        passed
    }

    /// Takes the next hop off the route, and gives its method and the least that it must get.
    fn next_stop(
        &self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        upstream: Upstream,
        bundle: &mut Bundle<'_>,
    ) -> Result<(Next, Method, Amount), Rejection> {
        if !bundle.route.is_empty() {
            let hop = bundle.route.remove(0);
            let link = parts.links.find(hop.node).ok_or_else(no_lane)?;
            let lane = parts.links[link].lane(hop.method).ok_or_else(no_lane)?;
            return Ok((Next::Away(Downstream::Peer { link, lane }), hop.method, hop.least));
        }
        if let Handover::Owed { sender, packet } = bundle.handover {
            let debt = self.find_debt(cx, parts, upstream, bundle, (sender, packet))?;
            let (method, least) = (debt.packet.method, debt.least);
            return Ok((Next::Owed(debt.into()), method, least));
        }
        Self::recipient(parts, bundle.destination).map(|(next, method)| (next, method, Amount::ZERO))
    }

    /// Who takes a packet for `destination` at this node, and in which method.
    fn recipient(parts: &Parts<'_>, destination: &str) -> Result<(Next, Method), Rejection> {
        let unreachable = |cause| Rejection::new(Code::F02_UNREACHABLE, cause);
        let (account, method) = match Address::split(destination) {
            Some((address, _)) if address.node != parts.id => {
                return Err(unreachable("the route ends at the wrong node"));
            }
            Some((address, rest)) if rest.starts_with(PAYMENT_MARK) || rest.starts_with(INVITATION_MARK) => {
                return Ok((Next::Local(address), address.method));
            }
            Some((address, _)) => (address.account, Some(address.method)),
            None => match parts.settings.gateway(destination) {
                Some(Gateway::Account(account)) => (account, None),
                _ => return Err(unreachable("no route covers the destination")),
            },
        };
        let home = parts.settings.accounts.get(&account).map(|account| account.method);
        let method = home.filter(|home| method.is_none_or(|method| method == *home));
        let method = method.ok_or_else(|| unreachable("there is no such account"))?;
        Ok((Next::Away(Downstream::Client { account, method }), method))
    }

    fn launch(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        passage: Passage,
        downstream: Downstream,
        mut bundle: Bundle<'_>,
        only_asks: bool,
    ) -> Result<(), Rejection> {
        let (now, id) = (cx.now.time, bundle.id);
        let longest = if passage.fill.is_some() { LONGEST_SWAP_EXPIRY } else { LONGEST_EXPIRY };
        // The Fulfill must commit before it goes on, and a far mirror makes that slower.
        let deadline = (bundle.deadline - MARGIN - cx.journal.round_trip()).min(now + longest);
        // A next hop that has fulfilled a re-sent bundle already needs no time to say so again.
        let next_margin = if bundle.resent { Duration::ZERO } else { MARGIN };
        if deadline <= now + next_margin {
            return Err(Rejection::new(Code::R02_INSUFFICIENT_TIMEOUT, "too little time is left to forward"));
        }
        if self.flights.get(id).is_some() {
            return Err(Rejection::new(Code::T00_INTERNAL_ERROR, "two bundles drew the same id"));
        }

        let mut held = matches!(passage.upstream, Upstream::Payment { .. });
        let (conditions, is_repeat) = (self.conditions.of(&bundle), bundle.resent);
        let frame = match downstream {
            Downstream::Peer { link, lane } => {
                if parts.links[link].is_barred(id) {
                    let cause = "the next hop may yet answer an earlier bundle with this id";
                    return Err(Rejection::new(Code::R00_TRANSFER_TIMED_OUT, cause));
                }
                let (from, load) = (passage.upstream.party(), passage.load_out());
                // It had its room in the last run, and the next hop keeps its answer only for a while.
                let is_question = bundle.resent && passage.is_customers_packet(bundle.handover);
                if !is_question {
                    parts.links[link].check(cx, from, load)?;
                    self.exits.check(parts, &passage, parts.links[link].node, &bundle)?;
                    if passage.is_recalled() {
                        // Its first copy had a share, and the best recent rate may only seem to pass that.
                        parts.books.check_send(lane, from, load)?;
                    } else {
                        self.check_room(now, parts.books, from, lane, load)?;
                    }
                }
                // The next hop may have counted a re-sent bundle already, so no reserve may turn it away.
                if matches!(from, Party::Lane(_)) && !bundle.resent {
                    parts.books[lane].can_relay(load).map_err(|full| parts.books.refuse(lane, full))?;
                }
                let mut durable_at = record_client_packet(cx, parts.books, &passage, lane, &bundle);
                let mut passed = (only_asks || is_question).then_some(PASSED);
                if let Some((pair, stake)) = passage.stake(downstream) {
                    match check_stake(cx, parts.books, &bundle, (pair, stake)) {
                        Err(_)
                            if bundle.resent
                                && parts.books.may_ask(id, pair, stake)
                                && self.deferred.begin_asking(id, Lack::Room) =>
                        {
                            passed = Some(PASSED_FOR_RELAYS)
                        }
                        // The next hop knew nothing of it when asked, so it waits until it can be converted.
                        Ok(()) if passage.is_recalled() && !self.deferred.begin_asking(id, Lack::Price) => {
                            return Err(prices::Refusal::Stale.into());
                        }
                        checked => checked?,
                    }
                    durable_at = parts.books.put_at_stake(cx, &bundle, pair, stake);
                    if passage.is_recalled() {
                        parts.books.draw_last_swap(id, pair, stake.taken);
                    }
                }
                let priced = passage.fill.filter(|fill| !fill.is_recalled());
                priced.into_iter().for_each(|fill| parts.books.note_swap(cx, lane, fill));
                bundle.deadline =
                    passed.or(parts.links[link].on_peer_clock(deadline)).expect("the link is alive");
                let frame = encode(&Frame::Prepare(bundle));
                parts.links[link].admit(from, frame.len());
                if let Some(durable_at) = durable_at {
                    parts.gate.hold(durable_at, Held::Launch(id));
                    parts.links[link].promised += frame.len();
                    held = true;
                } else if !held {
                    parts.links[link].send(cx, &frame);
                }
                frame
            }
            Downstream::Client { account, .. } => {
                // A payment lets its bundle leave after a later record of its own.
                if let Some(durable_at) =
                    self.record_packet(cx, parts, &passage, account, &bundle, deadline)?.filter(|_| !held)
                {
                    parts.gate.hold(durable_at, Held::Launch(id));
                    held = true;
                }
                encode(&Frame::Prepare(bundle))
            }
        };
        let conn =
            if let Downstream::Peer { link, .. } = downstream { parts.links[link].conn() } else { None };
        self.take_off(
            parts,
            id,
            Flight {
                passage,
                downstream,
                since: now,
                deadline,
                held,
                is_repeat,
                is_question: false,
                delivery: None,
                conditions,
                frame,
                conn,
                path: None,
            },
        );
        if !held && matches!(downstream, Downstream::Client { .. }) {
            self.send_prepare(cx, parts, id, false);
        }
        Ok(())
    }

    /// A refusal gives the limit in the method that the bundle came in.
    fn check_packet_size(
        &self,
        parts: &Parts<'_>,
        to: Downstream,
        largest_in: Amount,
        largest_out: Amount,
    ) -> Result<(), Rejection> {
        let (limit, room) = match to {
            Downstream::Peer { lane, .. } => {
                let limits = parts.books[lane].open_limits().ok_or(Full::Closed)?;
                (limits.largest_packet, super::largest_bundle(limits).min(limits.hold))
            }
            Downstream::Client { account: name, method } => {
                let account = &parts.settings.accounts[&name];
                // Senders keep to the limit that they learn, and room comes back. But they need a probe to pass.
                let room = if largest_out >= RATE_PROBE {
                    parts.accounts.room(name, account, method)
                } else {
                    Total::MAX
                };
                (account.largest_packet, room)
            }
        };
        if largest_out > limit {
            let limit_in = largest_in.share(passable(limit, room), largest_out, Round::Down);
            return Err(Reject::too_large("", largest_in.0, limit_in.0).into());
        }
        Ok(())
    }

    pub(super) fn take_off(&mut self, parts: &mut Parts<'_>, id: BundleId, flight: Flight) {
        let Flight { passage, downstream, .. } = &flight;
        if let Some(flying) = Self::flying_in(parts, passage.upstream) {
            flying.add(passage.load_in());
        }
        Self::flying_out(parts, *downstream).add(passage.load_out());
        match *downstream {
            Downstream::Peer { link, lane } => {
                self.shares.take(flight.since, (passage.upstream.party(), lane), passage.load_out());
                parts.links.expect_answer(link, flight.since);
            }
            Downstream::Client { account, .. } => {
                self.shares.take_at_client((passage.upstream.party(), account))
            }
        }
        self.flights.insert(id, flight);
    }

    /// Undoes the rest of [`Switch::take_off`], for a flight that has been removed.
    pub(super) fn land(&mut self, parts: &mut Parts<'_>, now: Time, flight: &Flight) {
        let Flight { passage, downstream, .. } = flight;
        if let Some(flying) = Self::flying_in(parts, passage.upstream) {
            flying.remove(passage.load_in());
        }
        Self::flying_out(parts, *downstream).remove(passage.load_out());
        flight.end_hold(parts);
        flight.delivery.inspect(|delivery| _ = self.deliveries.remove(delivery));
        match *downstream {
            Downstream::Peer { link, lane } => {
                let (key, limits) = ((passage.upstream.party(), lane), parts.books[lane].limits.as_ref());
                self.shares.give_back(now, key, limits, passage.load_out(), flight.since);
                parts.links.answered(link);
            }
            Downstream::Client { account, .. } => {
                self.shares.give_back_at_client((passage.upstream.party(), account))
            }
        }
    }

    /// A payment has reserved its whole amount, so its bundles need no count of their own.
    fn flying_in<'a>(parts: &'a mut Parts<'_>, upstream: Upstream) -> Option<&'a mut Load> {
        match upstream {
            Upstream::Peer { lane, .. } => Some(&mut parts.books[lane].flying_in),
            Upstream::Client { account, method, .. } => {
                Some(&mut parts.accounts.under_way_mut(account, method).flying_in)
            }
            Upstream::Payment { .. } => None,
        }
    }

    fn flying_out<'a>(parts: &'a mut Parts<'_>, downstream: Downstream) -> &'a mut Load {
        match downstream {
            Downstream::Peer { lane, .. } => &mut parts.books[lane].flying_out,
            Downstream::Client { account, method } => {
                &mut parts.accounts.under_way_mut(account, method).flying_out
            }
        }
    }

    /// What is journalled of this bundle is durable, so it may leave.
    pub(crate) fn let_leave(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, id: BundleId) {
        if let Some(flight) = self.flights.get_mut(id).filter(|it| it.held && cx.now.time < it.deadline) {
            flight.end_hold(parts);
            flight.held = false;
            self.send_prepare(cx, parts, id, false);
        }
    }

    /// Sends again, oldest first, all that the peer has not answered.
    pub(crate) fn resume(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, link: LinkId) {
        let mut unanswered: Vec<_> = (self.flights.iter())
            .filter(|(_, flight)| flight.awaits(link))
            .map(|(id, flight)| (flight.since, id))
            .collect();
        unanswered.sort_unstable();
        self.backlogs.insert(link, unanswered.into_iter().map(|(_, id)| id).collect());
        self.send_backlog(cx, parts, link);
    }

    /// As much of it as the line has room for. Each Pong makes more.
    pub(super) fn send_backlog(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, link: LinkId) {
        let mut backlog = self.backlogs.remove(&link).unwrap_or_default();
        while let Some(&id) = backlog.front() {
            if self.flights.get(id).is_some_and(|it| it.awaits(link) && it.conn != parts.links[link].conn()) {
                if parts.links[link].is_window_full() {
                    self.backlogs.insert(link, backlog);
                    return;
                }
                self.send_prepare(cx, parts, id, true);
            }
            backlog.pop_front();
        }
    }

    fn send_prepare(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, id: BundleId, again: bool) {
        let flight = self.flights.get_mut(id).expect("the caller found it");
        flight.is_repeat |= again;
        if let Downstream::Client { account, .. } = flight.downstream {
            self.give_to_client(cx, parts, account, id);
        } else if let Downstream::Peer { link, .. } = flight.downstream
            && let Some(deadline) = parts.links[link].on_peer_clock(flight.deadline)
        {
            let conn = parts.links[link].conn();
            if std::mem::replace(&mut flight.conn, conn) == conn {
                return parts.links[link].send(cx, &flight.frame);
            }
            let bundle = flight.bundle();
            let deadline = if bundle.deadline <= PASSED_FOR_RELAYS { bundle.deadline } else { deadline };
            let frame = Frame::Prepare(Bundle { deadline, resent: again || bundle.resent, ..bundle });
            parts.links[link].send(cx, &encode(&frame));
        }
    }
}

impl Switch {
    /// Whether the path's first lane would take `load` now.
    pub fn check_first_lane(
        &mut self,
        cx: &Context<'_>,
        (links, books): (&Links, &mut Books),
        path: &Path,
        from: Party,
        load: Load,
    ) -> Result<(), Rejection> {
        let Some(step) = path.steps.first() else { return Ok(()) };
        let link = &links[links.find(step.node).ok_or_else(no_lane)?];
        link.check(cx, from, load)?;
        self.check_room(cx.now.time, books, from, link.lane(step.method).ok_or_else(no_lane)?, load)
    }

    /// Rule 2, and the party's share of the lane.
    pub fn check_room(
        &mut self,
        now: Time,
        books: &mut Books,
        from: Party,
        id: LaneId,
        load: Load,
    ) -> Result<(), Rejection> {
        books.check_send(id, from, load)?;
        let limits = books[id].open_limits().ok_or(Full::Closed)?;
        let flights =
            self.flights.iter().filter_map(|(_, Flight { passage, downstream, .. })| match downstream {
                Downstream::Peer { lane, .. } => {
                    Some(((passage.upstream.party(), *lane), passage.load_out()))
                }
                Downstream::Client { .. } => None,
            });
        if !self.shares.allows(now, (from, id), limits, (books[id].flying_out, load), flights) {
            return Err(Rejection::new(
                Code::T04_INSUFFICIENT_LIQUIDITY,
                "the sender has used its share of the lane",
            ));
        }
        Ok(())
    }
}

impl Bundle<'_> {
    /// A repeat that only asks, at a relay that has restarted and so cannot answer it.
    pub(super) fn is_question_for_next_hop(&self) -> bool {
        self.resent && self.deadline == PASSED && !self.route.is_empty()
    }
}

impl Flight {
    /// Whether it has left for this peer.
    pub(super) fn awaits(&self, link: LinkId) -> bool {
        !self.held && matches!(self.downstream, Downstream::Peer { link: to, .. } if to == link)
    }

    pub(super) fn bundle(&self) -> Bundle<'_> {
        match decode(&self.frame) {
            Ok(Frame::Prepare(bundle)) => bundle,
            _ => unreachable!("a flight holds the Prepare that this node encoded"),
        }
    }
}

/// The last run may have made a swap that this one would refuse. A question begins nothing, so it needs no price, funds
/// or room, and the next hop is asked at the rate of that run. To refuse a true one would lose all of it.
fn convert(
    cx: &Context<'_>,
    parts: &mut Parts<'_>,
    bundle: &Bundle<'_>,
    (upstream, next): (Upstream, &Next),
    (to, taken): (Method, Amount),
) -> Result<Fill, prices::Refusal> {
    let (from, priced) = (bundle.method, parts.prices.convert(cx.now, bundle.method, to, taken));
    let lane = match next {
        Next::Away(Downstream::Peer { lane, .. }) if bundle.resent => *lane,
        _ => return parts.prices.spare_last_swaps(cx.now.time, priced?),
    };
    priced.or_else(|refusal| {
        let given = parts.books.most_given(from, lane, taken);
        // Any peer can call a bundle re-sent, so none gets more than the last run can have given.
        let may_be_true = match upstream {
            Upstream::Peer { lane: lane_in, .. } => {
                parts.books.may_have_taken(Pair { from: lane_in, to: lane }, taken)
                    && parts.books.may_have_swapped(cx.now.wall, from, lane, given)
            }
            _ => true,
        };
        let has_rate = given > Amount::ZERO && may_be_true;
        has_rate.then(|| parts.prices.recall((from, to), taken, given)).ok_or(refusal)
    })
}

impl Passage {
    pub(super) fn is_recalled(&self) -> bool {
        self.fill.is_some_and(|fill| fill.is_recalled())
    }
}

fn check_amount(passage: &Passage, least: Amount) -> Result<(), Rejection> {
    if passage.given == Amount::ZERO && passage.taken > Amount::ZERO {
        return Err(Rejection::new(Code::R01_INSUFFICIENT_SOURCE_AMOUNT, "the amount rounds to nothing"));
    }
    if passage.given < least {
        return Err(Rejection::new(
            Code::F04_INSUFFICIENT_DESTINATION_AMOUNT,
            "the sender's minimum is out of reach",
        ));
    }
    Ok(())
}

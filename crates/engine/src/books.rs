//! The books: a node's own count of each lane, and the six rules that bound its loss.
//!
//! 1. Fund only up to `credit <= owed + H` ([`Lane::fund_limit`]), and keep the sum of [`Lane::committed`] over a
//!    method's lanes within its capital.
//! 2. Send only within the peer's credit and the cap ([`Lane::can_send`]).
//! 3. Admit only within the credit that the hub has reported, and the cap ([`Lane::can_admit`]).
//! 4. Count a Fulfill once, and let nothing that depends on it out before it is durable (`switch`).
//! 5. Capture up to `earned`; release only what is unused, and journal it first (`Books::release`).
//! 6. Relay only what the bound of the lane that it came from still covers (`stakes`).
//!
//! The counters here run ahead of the disk. Whoever acts on one holds the act until
//! `Journal::flush` has committed.

mod binding;
mod earnings;
mod lane;
mod outages;
mod recount;
mod stakes;
mod unpaid;

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use tallow_journal::{Context, Position, Urgency};
pub use tallow_ledger::Hold;
use tallow_money::{Amount, Method, Signed, Total};
use tallow_wire::PublicKey;

pub use self::binding::{BindingLimit, LimitName};
pub use self::lane::{Full, Lane, Load};
pub use self::stakes::Charge;
use self::stakes::Stakes;
pub use self::unpaid::UnpaidPacket;
use crate::business::{Earnings, Totals};
use crate::containers::slots::Slots;
use crate::settings::Limits;
pub use crate::store::{Counters, LaneId};
use crate::store::{Pair, Party, Record};

/// A bundle was refused for want of credit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shortfall {
    pub lane: LaneId,
    /// The credit at which it would have passed, or zero if it was not this node that lacked any.
    pub needed: Total,
    pub for_customer: bool,
}

#[derive(Debug, Default)]
pub struct Books {
    lanes: Slots<Lane>,
    by_peer: BTreeMap<(PublicKey, Method), LaneId>,
    changed: Vec<LaneId>,
    shortfalls: Vec<Shortfall>,
    pub(crate) outages: outages::Outages,
    /// Only of lanes that have been funded, which are never forgotten.
    pairs: BTreeMap<Pair, Stakes>,
    /// Those that are in no lane's.
    earnings: Totals,
    /// The sum of [`Counters::net`] over each method's lanes.
    net: BTreeMap<Method, Signed>,
    /// What this run has learnt that lost books had earned.
    found: BTreeMap<Method, Signed>,
}

impl Books {
    pub fn find(&self, peer: PublicKey, method: Method) -> Option<LaneId> {
        self.by_peer.get(&(peer, method)).copied()
    }

    /// Every lane that is open, or was ever funded.
    pub fn iter(&self) -> impl Iterator<Item = (LaneId, &Lane)> {
        self.lanes.iter().map(|(number, lane)| (LaneId(number as u32), lane))
    }

    pub fn in_method(&self, method: Method) -> impl Iterator<Item = &Lane> {
        self.iter().map(|(_, lane)| lane).filter(move |lane| lane.method == method)
    }

    /// A lane takes the lowest free number when journalled settings first name it.
    pub(crate) fn find_or_add(&mut self, peer: PublicKey, method: Method) -> LaneId {
        self.find(peer, method).unwrap_or_else(|| {
            let id = LaneId(u32::try_from(self.lanes.next_free()).expect("lanes are added by hand"));
            self.add(id, peer, method);
            id
        })
    }

    pub(crate) fn add(&mut self, id: LaneId, peer: PublicKey, method: Method) {
        self.by_peer.insert((peer, method), id);
        self.lanes.insert(
            id.0 as usize,
            Lane {
                peer,
                method,
                limits: None,
                weight: 1,
                frozen: false,
                agreed: false,
                is_doubted: false,
                peer_lacks_account: false,
                reserved: Total::ZERO,
                packets_sent: 0,
                peak_credit_in: Total::ZERO,
                flying_out: Load::default(),
                flying_in: Load::default(),
                overdue: Load::default(),
                stakes: Stakes::default(),
                answered_at: Position::default(),
                counters: Counters::default(),
                spells: Vec::new(),
                changed: false,
                earnings: Earnings::default(),
            },
        );
    }

    /// P1 counts over the life of a lane, so only one that was never funded may be forgotten.
    pub(crate) fn forget(&mut self, id: LaneId) -> Lane {
        let lane = self.lanes.remove(id.0 as usize);
        assert!(lane.is_blank(), "a lane with counters is kept for good");
        self.by_peer.remove(&(lane.peer, lane.method));
        self.shortfalls.retain(|shortfall| shortfall.lane != id);
        // A replay has left all its changes in the list, and the lane's is near the end.
        if let Some(place) = lane.changed.then(|| self.changed.iter().rposition(|it| *it == id)).flatten() {
            self.changed.remove(place);
        }
        lane
    }

    pub(crate) fn set_limits(&mut self, id: LaneId, limits: Option<Limits>) {
        self[id].limits = limits;
    }

    /// Asks funding to look at this lane.
    pub(crate) fn touch(&mut self, id: LaneId) {
        if !std::mem::replace(&mut self[id].changed, true) {
            self.changed.push(id);
        }
    }

    /// The next lane whose counters or limits have changed since it was last returned.
    pub(crate) fn pop_changed(&mut self) -> Option<LaneId> {
        let id = self.changed.pop()?;
        self[id].changed = false;
        Some(id)
    }

    pub(crate) fn pop_shortfall(&mut self) -> Option<Shortfall> {
        self.shortfalls.pop()
    }

    /// One end of the lane has found too little credit, though this node's own hold may look ample.
    pub(crate) fn starve(&mut self, lane: LaneId) {
        self.shortfalls.push(Shortfall { lane, needed: Total::ZERO, for_customer: false });
        self.touch(lane);
    }

    /// Rule 2. Funding hears of a bundle that only lacked credit.
    pub(crate) fn check_send(&mut self, lane: LaneId, from: Party, load: Load) -> Result<(), Full> {
        let sendable = self[lane].can_send(load);
        if sendable == Err(Full::Credit) {
            let (needed, for_customer) =
                (self[lane].unsettled() + load.value, !matches!(from, Party::Lane(_)));
            self.shortfalls.push(Shortfall { lane, needed, for_customer });
            self.touch(lane);
        }
        sendable.map_err(|full| self.explain(lane, full))
    }

    fn explain(&self, id: LaneId, full: Full) -> Full {
        let hub = self[id].method.hub();
        match full {
            Full::Credit if self.outages.was_down(hub) => Full::Dry(hub),
            Full::Credit if self[id].peer_lacks_account && self[id].sendable() == Total::ZERO => {
                Full::NoAccount
            }
            full => full,
        }
    }

    /// Has funding look at a lane that was full for want of credit.
    pub(crate) fn refuse(&mut self, id: LaneId, full: Full) -> Full {
        if full == Full::Credit {
            self.starve(id);
        }
        self.explain(id, full)
    }

    pub(crate) fn count_owed(&mut self, id: LaneId, amount: Amount) {
        let Counters { owed, withheld, .. } = &mut self[id].counters;
        *owed += amount;
        *withheld = withheld.saturating_sub(amount.total());
        self.count_net(id, -amount.total());
        self.touch(id);
    }

    pub(crate) fn count_due(&mut self, id: LaneId, amount: Amount) {
        self[id].counters.due += amount;
        self.count_net(id, -amount.total());
    }

    pub(crate) fn end_due(&mut self, id: LaneId, amount: Amount) {
        self[id].counters.due -= amount.total();
        self.count_net(id, amount.total().into());
        self.touch(id);
    }

    pub(crate) fn count_earned(&mut self, id: LaneId, amount: Amount) {
        let Counters { earned, released, hold_in, lost_in, .. } = &mut self[id].counters;
        *earned += amount;
        assert!(*earned + *released <= hold_in.funded + *lost_in, "earned more than the peer's hold covers");
        self.count_net(id, amount.total().into());
        self.touch(id);
    }

    /// Rule 1. No order for `total` may leave before this is durable, since the hub may carry it out at any later time.
    pub(crate) fn order(&mut self, cx: &mut Context<'_>, id: LaneId, total: Total) {
        assert!(total <= self[id].fund_limit(), "a top-up breaks rule 1");
        self.amend(cx, id, |counters| counters.ordered = counters.ordered.max(total));
    }

    /// Only once the hub has answered or dropped every order: what it has not funded by then, it never will.
    pub(crate) fn forget_orders(&mut self, cx: &mut Context<'_>, id: LaneId) {
        self.amend(cx, id, |counters| counters.ordered = counters.ordered.min(counters.hold_out.funded));
    }

    /// Keeps the lane's loss from being hidden. Returns whether packets in flight may still add to it.
    pub(crate) fn note_loss(&mut self, cx: &mut Context<'_>, id: LaneId) -> bool {
        let loss = self[id].loss() + self[id].loss_beyond_exposure();
        self.amend(cx, id, |counters| counters.drift = loss);
        self[id].may_hide_loss()
    }

    pub(crate) fn note_withheld(&mut self, cx: &mut Context<'_>, id: LaneId, amount: Total) {
        self.amend(cx, id, |counters| counters.withheld = amount);
    }

    /// Takes the hub's word, and never the peer's, for the hold that this node pays into.
    pub(crate) fn observe_out(&mut self, cx: &mut Context<'_>, id: LaneId, hold: Hold) {
        self.amend(cx, id, |counters| {
            let released = hold.released.saturating_sub(counters.hold_out.released);
            counters.withheld = counters.withheld.saturating_sub(released);
            counters.hold_out = counters.hold_out.merged(hold);
        });
    }

    /// The same for the hold that the peer pays into.
    pub(crate) fn observe_in(&mut self, cx: &mut Context<'_>, id: LaneId, hold: Hold) {
        self.amend(cx, id, |counters| {
            // Books that were lost had earned and given up what the hub shows, and never more than the hold covers.
            let (earned, released) =
                (counters.earned.max(hold.captured), counters.released.max(hold.released));
            if knows_no_credit(counters) && earned + released <= hold.funded {
                (counters.earned, counters.released) = (earned, released);
            }
            counters.hold_in = counters.hold_in.merged(hold);
        });
        let lane = &mut self[id];
        lane.peak_credit_in = lane.peak_credit_in.max(lane.unused() + lane.flying_in.value);
    }

    /// Takes the operator's word that lost books had earned this much of what looks unused.
    pub(crate) fn claim(&mut self, cx: &mut Context<'_>, id: LaneId, amount: Total) {
        assert!(amount <= self[id].unused(), "claimed more than the peer's hold covers");
        self.amend(cx, id, |counters| counters.earned += amount);
    }

    /// Books whose loss is accepted may have used any of the peers' credit, so none counts until a hub shows it again.
    pub(crate) fn start(&mut self, cx: &mut Context<'_>) {
        for id in Vec::from_iter(self.iter().map(|(id, _)| id)) {
            self[id].peak_credit_in = self[id].unused() + self[id].flying_in.value;
            if !cx.journal.has_accepted_loss() {
                continue;
            }
            self.amend(cx, id, |counters| {
                let unused = counters.hold_in.funded.saturating_sub(counters.earned + counters.released);
                counters.hold_in.funded -= unused;
                counters.lost_in += unused;
            });
        }
    }

    /// The hub has lost some of the lane's orders for good. Who owes what stays, so they are found again from that.
    pub(crate) fn rewind(&mut self, cx: &mut Context<'_>, id: LaneId, hold_out: Hold, hold_in: Hold) {
        self.amend(cx, id, |counters| {
            // The node may have lost books too, and this is then the hub's first report.
            if knows_no_credit(counters) {
                counters.earned = counters.earned.max(hold_in.captured);
            }
            counters.lost_in += counters.hold_in.funded.saturating_sub(hold_in.funded);
            (counters.hold_out, counters.ordered, counters.withheld) =
                (hold_out, hold_out.funded, Total::ZERO);
            (counters.hold_in, counters.released) = (hold_in, hold_in.released);
        });
    }

    /// Rule 5: gives up at most `most` of the peer's unused credit, and returns how much.
    pub(crate) fn release(&mut self, cx: &mut Context<'_>, id: LaneId, most: Total) -> Total {
        let amount = most.min(self[id].unused());
        self.amend(cx, id, |counters| counters.released += amount);
        amount
    }

    /// The operator accepts the lane's known loss, which lets rule 1 fund that much again. What is beyond that loss
    /// comes off the lane's blame.
    pub(crate) fn write_off(&mut self, cx: &mut Context<'_>, id: LaneId, amount: Total) {
        assert!(amount <= self.cost(id), "only a known loss is written off");
        self.forgive(cx, id, amount.saturating_sub(self[id].loss()));
        let (amount, overdue) = (amount.min(self[id].loss()), self[id].overdue.value);
        self.amend(cx, id, |counters| {
            counters.owed += amount;
            counters.written_off += amount;
            counters.drift = counters.drift.saturating_sub(amount);
            counters.forgiven = overdue.min(counters.forgiven + amount.saturating_sub(counters.lost));
            counters.lost = counters.lost.saturating_sub(amount);
        });
    }

    /// An overdue flight has ended. If it was fulfilled, what has been written off already is not lost a second time.
    pub(crate) fn end_overdue(
        &mut self,
        cx: &mut Context<'_>,
        id: LaneId,
        given: Amount,
        is_fulfilled: bool,
    ) {
        self[id].overdue.remove(Load::of(given, 1));
        let (overdue, lost) =
            (self[id].overdue.value, if is_fulfilled { given.total() } else { Total::ZERO });
        self.amend(cx, id, |counters| {
            counters.lost += lost.saturating_sub(counters.forgiven);
            counters.forgiven = counters.forgiven.saturating_sub(lost).min(overdue);
        });
        self.touch(id);
    }

    fn amend(&mut self, cx: &mut Context<'_>, id: LaneId, change: impl FnOnce(&mut Counters)) {
        let before = self[id].counters;
        change(&mut self[id].counters);
        if self[id].counters != before {
            self.count_net(id, self[id].counters.net() - before.net());
            Record::Counters(id, self[id].counters).append_alone(cx, Urgency::Soon);
            self.touch(id);
        }
    }

    pub(crate) fn replay(&mut self, id: LaneId, counters: Counters) {
        self.count_net(id, counters.net() - self[id].counters.net());
        self[id].counters = counters;
    }
}

/// True of a lane that is new, or whose loss was accepted. No packet in flight then counts on the peer's hold.
fn knows_no_credit(counters: &Counters) -> bool {
    counters.hold_in.funded <= counters.earned + counters.released
}

impl Index<LaneId> for Books {
    type Output = Lane;
    fn index(&self, id: LaneId) -> &Lane {
        &self.lanes[id.0 as usize]
    }
}

impl IndexMut<LaneId> for Books {
    fn index_mut(&mut self, id: LaneId) -> &mut Lane {
        &mut self.lanes[id.0 as usize]
    }
}

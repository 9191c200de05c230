//! When a payment may try, and what the end of each try says about the mesh.
//!
//! It is told of events, and answers with a [`Verdict`]. It never sees a payment: the sender describes one as an
//! [`Applicant`], and keeps for it a [`Seat`] that only this module can change.
//!
//! Four mechanisms keep an overload from feeding itself:
//!
//! - a congestion window for each corridor, which is also its circuit breaker ([`corridor`]), and one for
//!   the whole node ([`node_window`]);
//! - one retry budget, which deliveries earn;
//! - one admission test, on how long payments have waited ([`line`]) or commits have been late ([`lag`]);
//! - one batching rule, so that a backlog never takes a whole round ([`service`]).

mod applicant;
mod corridor;
mod distance;
mod lag;
mod line;
mod node_window;
mod outcomes;
mod queueing;
mod recount;
mod service;
mod waiting;

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashMapExt};
use tallow_money::{Name, Total};
use tallow_scheduler::Shortage;
use tallow_wire::{Budget, NodeId, Time};

use self::applicant::Closing;
pub(crate) use self::applicant::{Applicant, PROMPT_RETRIES, Seat};
use self::corridor::Corridor;
pub(crate) use self::corridor::{CorridorId, LASTING, MAX_PAUSE, MEMORY, MIN_PAUSE};
use self::lag::Lag;
use self::line::{Line, MAX_DELAY};
use self::node_window::NodeWindow;
pub(crate) use self::outcomes::is_busy;
pub(crate) use self::service::{MAX_SHED, Turn};
use crate::books::LaneId;
use crate::containers::allowance::Allowance;
use crate::types::phases::PaymentPhase;
use crate::types::refusal::Refusal;

/// The retry budget of a node that delivers nothing.
const FREE_RETRIES: Budget = Budget::new(40, 400);
const MAX_SAVED_RETRIES: u32 = 16_000;
/// In one round, of the payments that end at this node. Each takes some microseconds to seal and open.
const MAX_OWN_PARTS: usize = 1_024;
/// How long the payment at the front of a line sleeps, unless room comes sooner.
const RECHECK: Duration = MIN_PAUSE.saturating_mul(2);
pub(crate) const OVERLOADED: Refusal = Refusal::Busy("the node's machine is overloaded");
pub(crate) const CROWDED_OUT: Refusal = Refusal::Busy("the routes to the receiver are full");

#[derive(Debug)]
pub(crate) struct Admission {
    home: NodeId,
    corridors: HashMap<CorridorId, Corridor>,
    window: NodeWindow,
    /// None is empty.
    lines: BTreeMap<Bottleneck, Line>,
    retry_budget: Allowance,
    journal_lag: Lag,
    /// What this round has sent of payments that end at this node.
    own_parts: usize,
    shed_at: Time,
}

/// What a line of payments waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Bottleneck {
    /// Room on one of this node's own lanes.
    Lane(LaneId),
    Retries,
    /// A turn of the node's own time. No lane limits the payments that end at this node.
    Turn,
    /// The receiver's answer to a probe.
    Silence(CorridorId),
    Window(CorridorId),
    /// The window of the whole node.
    Node,
}

impl Bottleneck {
    pub fn phase(self) -> PaymentPhase {
        match self {
            Self::Lane(_) => PaymentPhase::Lane,
            Self::Silence(_) => PaymentPhase::Probe,
            Self::Retries | Self::Turn | Self::Window(_) | Self::Node => PaymentPhase::Line,
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
#[must_use]
pub(crate) enum Verdict {
    Go,
    /// It is in this line, and will be called.
    Wait(Bottleneck),
    /// It is new, and this line is a backlog. Only an applicant that is untouched gets this.
    Refuse(Bottleneck),
}

impl Admission {
    pub fn new(home: NodeId) -> Self {
        Self {
            home,
            corridors: HashMap::new(),
            window: NodeWindow::default(),
            lines: BTreeMap::new(),
            retry_budget: Allowance::new(FREE_RETRIES, 1, MAX_SAVED_RETRIES),
            journal_lag: Lag::default(),
            own_parts: 0,
            shed_at: Time(0),
        }
    }

    pub fn set_shortage(&mut self, shortage: Shortage) {
        self.window.is_machine_full = shortage >= Shortage::Full;
    }

    /// `far_link` gives the round trip of one of the node's far links.
    pub fn begin_round(&mut self, now: Time, far_link: impl FnOnce() -> Duration) {
        self.own_parts = 0;
        self.window.measure_distance(now, far_link);
    }

    /// In an overload most orders end here, so it needs nothing but their account. One with no place in the line may
    /// make it twice as long.
    pub fn check_account(&mut self, now: Time, account: Name) -> Result<(), Refusal> {
        if let Some(longest) = self.window.longest_line(now)
            && let Some(line) = self.lines.get(&Bottleneck::Node)
            && line.len() >= if line.has(account) { longest } else { 2 * longest }
        {
            self.window.refuse(now);
            return Err(OVERLOADED);
        }
        Ok(())
    }

    /// Refuses a new payment that would only add to a backlog of the whole node. `lag` is the journal's.
    pub fn check_order(
        &mut self,
        now: Time,
        account: Name,
        corridor: CorridorId,
        lag: Duration,
    ) -> Result<(), Refusal> {
        if self.journal_lag.is_overloaded(now, crate::switch::lag(lag, self.window.is_machine_full)) {
            return Err(Refusal::Busy("the node's journal is behind"));
        }
        let retries = self.lines.get(&Bottleneck::Retries);
        // A payment that will need no retry adds nothing to their backlog, and earns it budget.
        let is_clear = || self.corridors.get(&corridor).is_some_and(|it| it.is_clear(now));
        if retries.is_some_and(|line| line.is_overloaded(now, account)) && !is_clear() {
            return Err(Refusal::Busy("the mesh is overloaded"));
        }
        Ok(())
    }

    /// Comes before each try. On `Go` the seat has its places, and the try is paid for.
    pub fn ask(&mut self, now: Time, who: &Applicant, seat: &mut Seat) -> Verdict {
        let bottleneck = if self.is_home(who) && self.needs_turn(now, who, seat) {
            Some(Bottleneck::Turn)
        } else if who.needs_route {
            self.take_places(now, who, seat)
        } else {
            None
        };
        let Some(bottleneck) = bottleneck else { return Verdict::Go };
        let cost = match bottleneck {
            // Accounts share the budget itself, whatever their retries are worth.
            Bottleneck::Retries => Total(seat.retry_cost.into()),
            // A window counts payments, so an account's small ones must not all go before another's large one.
            _ => Total(1),
        };
        self.join(now, who, seat, bottleneck, cost)
    }

    /// For a payment with bundles in flight, which joins no line.
    pub fn admits_stripe(&mut self, now: Time, who: &Applicant, seat: &mut Seat) -> bool {
        !seat.met_busy && self.take_places(now, who, seat).is_none()
    }

    /// A try has left for this node's own receiver.
    pub fn on_sent_home(&mut self, parts: usize) {
        self.own_parts += parts;
    }

    /// The payment has nothing to send for a while, or its bundles are overdue. Those keep their place in the node's
    /// window a little longer, or a queue would open it.
    pub fn give_up_places(&mut self, now: Time, who: &Applicant, seat: &mut Seat) {
        if !who.is_flying || now >= who.tried_at + self.window.patience() {
            self.leave_window(now, who, seat);
        }
        if std::mem::take(&mut seat.is_in_corridor) {
            self.corridors.get_mut(&who.corridor).expect("it is in use").leave();
        }
    }

    /// The payment has ended, or has been refused.
    pub fn on_ended(&mut self, now: Time, who: &Applicant, seat: &mut Seat) {
        self.leave_line(seat);
        self.leave_window(now, who, seat);
        self.give_up_places(now, who, seat);
    }

    /// Forgets the corridors on which nothing has happened `since` then.
    pub fn sweep(&mut self, since: Time) {
        self.corridors.retain(|id, corridor| !corridor.is_idle(since) || has_line(&self.lines, *id));
    }

    /// Whether the node's payments are late for its own load, so that their delay says nothing of their routes.
    pub fn is_congested(&self, now: Time) -> bool {
        self.window.is_congested(now)
    }

    /// How long a try must go unanswered before that counts against its route.
    pub fn grace(&self, now: Time) -> Duration {
        self.window.grace(now)
    }

    /// What a bundle gets beyond its usual life.
    pub fn extra_time(&self, now: Time) -> Duration {
        self.window.extra_time(now)
    }

    /// How many orders [`Self::check_account`] has refused.
    pub fn refusals(&self) -> u64 {
        self.window.refusals
    }

    /// Whether a new payment is likely to wait or be refused.
    pub fn has_backlog(&self) -> bool {
        self.lines.contains_key(&Bottleneck::Node) || self.window.was_overloaded()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.lines.values().filter_map(|line| line.wake_at).min()
    }

    /// Returns what the payment must wait for before its next try, if anything.
    fn take_places(&mut self, now: Time, who: &Applicant, seat: &mut Seat) -> Option<Bottleneck> {
        if who.is_closing {
            self.give_up_places(now, who, seat);
            seat.begin_closing();
        }
        let (id, leaves) = (who.corridor, !self.is_home(who));
        let corridor = self.corridors.entry(id).or_default();
        // What is in doubt already may as well look for another route.
        let is_prompt = who.has_tried && (1..=PROMPT_RETRIES).contains(&who.setbacks);
        if corridor.probe_at().is_some() && !is_prompt {
            if seat.closing != Closing::AsProbe {
                return Some(Bottleneck::Silence(id));
            }
            seat.closing = Closing::Begun;
        }
        // A refusal must cost next to nothing, so it does not wait for another search to find the same lane.
        if let Some((lane, _)) = corridor.full_lane.filter(|(_, at)| now < *at + RECHECK)
            && is_refused(now, self.lines.get(&Bottleneck::Lane(lane)), who, seat)
        {
            return Some(Bottleneck::Lane(lane));
        }
        seat.waive_retry_after_disk(who, corridor);
        if !seat.is_in_corridor && !who.is_closing {
            if !who.has_tried && !corridor.has_room(now, who.remaining) {
                return Some(Bottleneck::Window(id));
            }
            let has_turn =
                seat.waits_for() == Some(Bottleneck::Node) || !self.lines.contains_key(&Bottleneck::Node);
            if leaves && !who.has_tried && !(has_turn && self.window.has_room(now)) {
                return Some(Bottleneck::Node);
            }
            corridor.enter();
            seat.is_in_corridor = true;
        }
        if leaves && !who.is_closing && seat.admitted_at.is_none() {
            seat.crowd = self.window.enter(now);
            seat.admitted_at = Some(now);
        }
        if seat.retry_cost > 0
            && (self.lines.contains_key(&Bottleneck::Retries) || !seat.pay_retry(now, &mut self.retry_budget))
        {
            return Some(Bottleneck::Retries);
        }
        None
    }

    /// Whether a payment that ends at this node must wait for a [`Bottleneck::Turn`]. Its first bundle is part of
    /// its request, which has had a turn already.
    fn needs_turn(&self, now: Time, who: &Applicant, seat: &Seat) -> bool {
        let line = self.lines.get(&Bottleneck::Turn);
        let has_turn = seat.waits_for() == Some(Bottleneck::Turn) || who.is_closing;
        let is_crowded = line.is_some() || self.own_parts >= MAX_OWN_PARTS;
        is_refused(now, line, who, seat) || (who.has_tried && is_crowded && !has_turn)
    }

    fn leave_window(&mut self, now: Time, who: &Applicant, seat: &mut Seat) {
        if let Some(since) = seat.admitted_at.take() {
            self.window.leave();
            if who.has_tried && since < now {
                self.window.time(now, now.since(since));
            }
        }
    }

    fn is_home(&self, who: &Applicant) -> bool {
        who.corridor.1 == self.home
    }
}

fn has_line(lines: &BTreeMap<Bottleneck, Line>, id: CorridorId) -> bool {
    [Bottleneck::Window(id), Bottleneck::Silence(id)].iter().any(|of| lines.contains_key(of))
}

fn is_new(now: Time, who: &Applicant) -> bool {
    who.is_untouched && now < who.taken_at + MAX_DELAY
}

fn is_refused(now: Time, line: Option<&Line>, who: &Applicant, seat: &Seat) -> bool {
    seat.place.is_none() && is_new(now, who) && line.is_some_and(|line| line.is_overloaded(now, who.account))
}

//! How much each lane should hold, and who gets the money when it is short.
//!
//! Lanes and a balance go in, and orders for the hub come out. It knows nothing of connections, deposits or single
//! payouts. `targets` says how much each lane should hold, and when money is short the `allocator` shares the income.

mod allocator;
mod capital;
mod loans;
mod money;
mod need;
mod orders;
mod outlook;
mod reclaim;
mod reserve;
mod savings;
mod shares;
mod supply;
mod targets;
mod usage;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tallow_money::{Method, Total};
use tallow_wire::{Time, earliest};

use self::allocator::Allocator;
use self::money::Claimant;
use self::need::PacketSizes;
pub use self::orders::Funds;
use self::reclaim::overdue;
use self::supply::Supply;
pub use self::usage::RELEASE_WITHIN;
use self::usage::{Usage, largest_packet};
use crate::books::{Books, Lane, LaneId, Shortfall};
use crate::types::event::Event;

/// How long earnings stay in a hold while the account has money enough.
const CAPTURE_AFTER: Duration = Duration::from_secs(2);
/// How long a small top-up waits. Each one wakes the peer.
const TOP_UP_AFTER: Duration = Duration::from_secs(10);
/// The first wait after the hub refuses a top-up. It doubles up to [`TOP_UP_AFTER`].
const FIRST_RETRY: Duration = Duration::from_millis(250);

/// The credit of all the lanes in one method.
pub struct Credit {
    method: Method,
    /// The hub keeps the asset to this many. It says so when the node subscribes.
    pub decimals: u8,
    capital: Option<Total>,
    lanes: BTreeMap<LaneId, Usage>,
    aged_at: Time,
    sizes: PacketSizes,
    supply: Supply,
    allocator: Allocator<Claimant>,
    /// Among the lanes that are owed what they gave up.
    repayments: Allocator<Claimant>,
    /// What peers have released since the last batch, or no claim took in it.
    returned: Total,
    /// Of all the lanes, as last seen.
    uncaptured: Total,
    due: Option<Time>,
    /// When even small top-ups go, and refused ones are tried again.
    top_up_all_at: Option<Time>,
    /// A lane is running dry, and there is money for it.
    is_urgent: bool,
    retry_after: Duration,
    short: bool,
    /// At the last batch, the balance did not cover what the lanes could still take of the capital.
    lacks_capital: bool,
    next_reminder: Time,
}

/// One lane's part in a batch.
struct Row {
    id: LaneId,
    is_due: bool,
    /// The top-up that its target, the capital and rule 1 allow.
    want: Total,
    grant: Total,
    /// What it may have ahead of its share.
    advance: Total,
    /// Its grant is a loan or an advance.
    has_borrowed: bool,
    /// What its traffic needs of the capital, and other lanes hold.
    lack: Total,
}

impl Credit {
    pub fn new(method: Method, decimals: u8) -> Self {
        Self {
            method,
            decimals,
            capital: None,
            lanes: BTreeMap::new(),
            aged_at: Time(0),
            sizes: PacketSizes::default(),
            supply: Supply::default(),
            allocator: Allocator::default(),
            repayments: Allocator::default(),
            returned: Total::ZERO,
            uncaptured: Total::ZERO,
            due: None,
            top_up_all_at: None,
            is_urgent: false,
            retry_after: FIRST_RETRY,
            short: false,
            lacks_capital: false,
            next_reminder: Time(0),
        }
    }

    pub fn due(&self) -> Option<Time> {
        earliest([self.due, self.top_up_all_at])
    }

    /// Whether the next batch should not wait for its usual turn. Asking resets it.
    pub fn take_urgency(&mut self) -> bool {
        mem::take(&mut self.is_urgent)
    }

    pub fn wake(&mut self, at: Time) {
        self.due = earliest([self.due, Some(at)]);
    }

    pub fn knows(&self, id: LaneId) -> bool {
        self.lanes.contains_key(&id)
    }

    /// Whether the capital leaves the lane clearly less than its hold limit.
    pub fn is_below_limit(&self, id: LaneId, lane: &Lane) -> bool {
        self.lanes.get(&id).is_some_and(|usage| usage.full(lane).0 < lane.hold_limit().0 / 8 * 7)
    }

    pub fn weight(&self, id: LaneId, lane: &Lane) -> u64 {
        self.lanes.get(&id).map_or(0, |usage| usage.weight(lane))
    }

    pub fn is_short(&self) -> bool {
        self.short
    }

    pub fn capital(&self) -> Option<Total> {
        self.capital
    }

    pub fn lanes(&self) -> impl Iterator<Item = LaneId> {
        self.lanes.keys().copied()
    }

    pub fn set_capital(&mut self, capital: Option<Total>) {
        (self.capital, self.top_up_all_at) = (capital, Some(Time(0)));
    }

    pub fn committed(&self, books: &Books) -> Total {
        self.lanes().map(|id| books[id].committed()).sum()
    }

    pub fn forget(&mut self, id: LaneId) {
        self.lanes.remove(&id);
        self.allocator.forget(Claimant::Lane(id));
        self.repayments.forget(Claimant::Lane(id));
    }

    /// Notes when a lane next needs a batch. The `balance` is unknown until the hub has told it.
    pub fn review(
        &mut self,
        now: Time,
        id: LaneId,
        balance: Option<Total>,
        books: &mut Books,
        events: &mut Vec<Event>,
    ) {
        let (lane, unit) = (&books[id], Total::unit(self.decimals));
        let floor = |capital| crate::credit::targets::floor(capital, books.in_method(self.method).count());
        let least_share = || self.capital.map_or(Total::MAX, floor);
        let is_tight = self.is_tight();
        let usage = self.lanes.entry(id).or_insert_with(|| Usage::new(lane));
        let (sent, released) = usage.observe(now, lane, &mut self.sizes);
        usage.warn(lane, least_share, events);
        self.returned += released;
        if self.short && released > Total::ZERO {
            usage.lent += released;
        }
        self.supply.note_spent(now, sent);
        self.uncaptured += lane.uncaptured();
        self.uncaptured -= mem::replace(&mut usage.uncaptured, lane.uncaptured());

        let counters = lane.counters();
        let uncaptured = lane.uncaptured() >= unit;
        let releases = usage.to_release(lane) >= unit || counters.released > counters.hold_in.released;
        let collect_at = if (self.short && uncaptured) || (lane.limits.is_none() && !usage.postponed) {
            now
        } else {
            now + CAPTURE_AFTER
        };
        let is_low = !usage.refused && is_low(usage, lane, self.capital, is_tight) && lane.room() >= unit;
        let has_news = is_low || released > Total::ZERO;
        let is_overfunded = overdue(lane) >= unit;
        self.due = earliest([
            self.due,
            (uncaptured || releases).then_some(collect_at),
            has_news.then_some(now),
            is_overfunded.then(|| usage.next_ask()),
        ]);
        self.is_urgent |= is_low && !self.short && usage.credit.0 <= usage.filled_to.0 / 2;
        if !is_low && usage.full(lane) >= usage.credit + unit {
            self.top_up_all_at.get_or_insert(now + TOP_UP_AFTER);
        }
        self.ration(now, id, balance, &mut books[id]);
    }

    /// Returns whether it is a new claim on the other lanes' floors in the capital.
    pub fn on_shortfall(&mut self, now: Time, lane: &Lane, shortfall: Shortfall) -> bool {
        let usage = self.lanes.entry(shortfall.lane).or_insert_with(|| Usage::new(lane));
        let is_own = shortfall.needed > Total::ZERO;
        let needed = if is_own { lane.credit_for(shortfall.needed, self.decimals) } else { Total::ZERO };
        self.sizes.note_refusal(needed.min(largest_packet(lane)));
        let is_new = shortfall.for_customer && needed > usage.wanted_by_customers(now);
        usage.note_refusal(now, Shortfall { needed, ..shortfall });
        self.is_urgent |= is_own && !self.short && !usage.refused;
        is_new && self.capital.is_some()
    }

    /// Whether it is short, or is not only because some lanes have yet to ask.
    fn is_tight(&self) -> bool {
        self.short || self.lacks_capital
    }

    /// What peers have given back lies in the balance too, but is no income.
    fn pays_its_way(&self, balance: Option<Total>) -> bool {
        self.supply.pays_its_way(self.uncaptured + balance.unwrap_or_default().saturating_sub(self.returned))
    }

    /// While the account is short and its money drains away, a lane that cannot live on its share keeps a reserve.
    fn ration(&mut self, now: Time, id: LaneId, balance: Option<Total>, lane: &mut Lane) {
        let pays_its_way = self.pays_its_way(balance);
        let usage = self.lanes.get_mut(&id).expect("it has been reviewed");
        // A burst would be over before the next batch finds the account short.
        let deficit = usage.full(lane).saturating_sub(usage.credit);
        if !self.short && balance.is_none_or(|balance| deficit <= balance) {
            return usage.stop_rationing(lane);
        }
        let large = self.sizes.within(largest_packet(lane));
        if pays_its_way || self.supply.is_ample(now, usage.weight(lane), large) {
            usage.stop_rationing(lane);
        } else {
            self.due = earliest([self.due, usage.ration(now, lane, large)]);
        }
    }

    pub fn asked_to_release(&mut self, now: Time, id: LaneId, total: Total) {
        if let Some(usage) = self.lanes.get_mut(&id) {
            (usage.release_to, usage.postponed) = (usage.release_to.max(total), false);
            self.wake(now);
        }
    }

    /// The hub's answer to a top-up. One that is refused for a lasting reason is tried ever less often.
    pub fn topped_up(&mut self, now: Time, id: LaneId, lasting_refusal: bool) {
        let Some(usage) = self.lanes.get_mut(&id) else { return };
        usage.refused = lasting_refusal;
        if lasting_refusal {
            self.top_up_all_at = earliest([self.top_up_all_at, Some(now + self.retry_after)]);
        }
    }
}

/// Whether a lane has refused a bundle, is in debt, or has used enough of its target to be worth a batch and a wake-up of its peer.
/// That is a quarter of a hold limit, but half of a share of the capital, which is smaller and is used up more often.
/// In a tight account it is a quarter of either: a lane has no part in what is shared out before it asks.
fn is_low(usage: &Usage, lane: &Lane, capital: Option<Total>, is_tight: bool) -> bool {
    let full = usage.full(lane).0;
    let step = if capital.is_some() && !is_tight { full / 2 } else { full / 4 };
    usage.starved || lane.debt() > Total::ZERO || (full > 0 && usage.credit.0 <= full - step)
}

//! What a node writes to its journal. A checkpoint is made of the same records.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_journal::{BootTime, Context, EntryKey, Position, Urgency};
use tallow_ledger::{Hold, Mark};
use tallow_money::{Amount, Method, Name, Ppm, Signed, Total};
use tallow_oversight::NamedToken;
use tallow_wire::{ExchangeKey, Malformed, NodeId, PublicKey, TokenHash, WallTime};
use utoipa::ToSchema;

use super::codec::{read_whole, with_written};
use super::{
    Closing, Cover, FlightRecord, Gathering, Handed, Outside, Recourse, Repeat, Restore, Return, Side,
    StakeRecord, Sums, UnpaidList,
};
use crate::business::{ApiTokens, BudgetTerms, Earnings, FirmQuote, Policy, RemittanceState, Review, Tariff};
use crate::frame::{BundleId, Hop, PacketId};
use crate::prices::{self, Fill};
use crate::routes::Profile;
use crate::settings::{Account, Change, Versions};
use crate::types::band::{Move, Watched};
use crate::types::history::{Payment, Payout};
use crate::types::origin::{Recall, Voucher};

#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "a record lives on the stack only until it is written or replayed"
)]
pub(crate) enum Record<'a> {
    /// Rule 4: one record counts both sides of a bundle, keeps the answer for a peer that asks again, and ends the flight.
    Fulfilled(Transfer, Option<KeptAnswer<'a>>, Option<BundleId>),
    /// The same on a notice, which leaves the flight due.
    Proved(Transfer, Option<KeptAnswer<'a>>, BundleId),
    /// An answer that moves no counter: a Reject, or in a checkpoint a Fulfill.
    Kept(PublicKey, KeptAnswer<'a>),
    /// Only in checkpoints, where it fixes the lane's number. Without one, the lane takes the next.
    Lane(PublicKey, Method, Option<LaneId>),
    /// A removed peer's lane that was never funded. Its number is free again.
    LaneForgotten(LaneId),
    Counters(LaneId, Counters),
    /// Money that moved other than in a bundle.
    Posting {
        from: Side,
        to: Side,
        method: Method,
        amount: Total,
    },
    /// What all postings have come to: in a checkpoint, and at the first start of a release that posts.
    Sums(BTreeMap<Method, Sums>),
    /// Only before version 4. Not totals: nothing keeps these two under the largest total that decodes.
    Balance {
        account: Name,
        method: Method,
        credited: u128,
        debited: u128,
    },
    /// Only in checkpoints: accounts with these terms, each with its own token.
    Accounts(Account, Vec<(Name, TokenHash)>),
    /// Only in checkpoints: what each account has been credited and debited in one method.
    Balances(Method, Vec<(Name, (u128, u128))>),
    /// A closed account with nothing in it has left memory.
    AccountArchived(Name),
    /// Whether an ILP client's packets have moved this balance since a row last dated them.
    PacketsMoved(Name, Method, bool),
    Policy(Name, Policy),
    /// Only before version 4.
    Token(Name, Option<NamedToken>),
    /// Named tokens, the policy and approvals, in a format of their own.
    Oversight(&'a [u8]),
    Bookmark(String, Option<String>),
    /// An addition to the node's running totals. In a checkpoint, all of them.
    Earned(Method, Earnings),
    Periods(Periods),
    Review(Review),
    /// This receipt's status is to be sent until then. `None` once its sender has recorded it.
    /// With whether a restore may have lost a later one.
    Untold(EntryKey, Option<WallTime>, bool),
    /// As it begins, and again once it is finished.
    Restore(Restore),
    HeardSinceRestore(PublicKey),
    Exits(super::ExitCount),
    /// The keys that have asked, during a restore, to take a review that came with it.
    Takers(EntryKey, Vec<String>),
    /// The cancellation or return that was asked, during a restore, of such a review from this node. `None` ends it.
    AskedBack(EntryKey, Option<(RemittanceState, String)>),
    Payment(Cow<'a, Progress>),
    PaymentEnded(EntryKey),
    /// In these five, `None` ends the entry.
    Closing(EntryKey, Option<Box<Closing>>),
    Gathering(EntryKey, Option<Gathering>),
    Return(EntryKey, Option<Return>),
    Recourse(EntryKey, Option<Recourse>),
    FirmQuote(EntryKey, Option<Box<FirmQuote>>),
    /// With what has been lost of it.
    Budget(Method, BudgetTerms, Total),
    /// The part of that loss that an account's returns have caused.
    ReturnCosts(Name, Method, Total),
    Change(Cow<'a, Change>),
    /// Of the settings. The first ends a start that took in a file.
    Versions(Versions),
    ApiTokens(ApiTokens),
    /// Only up to version 3, which kept a copy of the settings file: a change to that.
    Filed(Cow<'a, Change>),
    Frozen(PublicKey, bool, WallTime),
    /// With the marks that the announcement had.
    Announced(u64, Cow<'a, Profile>, u8),
    Prices(prices::Record),
    /// The treasury's. `None` ends it.
    Warning(Watched, Option<Move>),
    /// The key of the last hedge that it asked for in an asset, and what money has taken off the position since.
    Advised(Name, String, Signed),
    /// What has moved in answer to the warning that stands.
    Moved(Watched, Total),
    /// A customer's swap whose flight ended late, and which its account answers for.
    LateFill(Fill),
    Funding(FundingRecord),
    /// Closes every payment to this node that has no receipt, and whose sender gives up by then.
    ClosedUntil(WallTime),
    LowFee(LowFee),
    Flight(FlightRecord),
    Stake(StakeRecord),
    /// Only versions 2 and 3 went by this.
    Carried(Vec<PacketId>),
    /// A packet for an ILP client, by its outgoing id. `None` once it is paid, or cannot come again.
    Handed(BundleId, Option<Cow<'a, Handed>>),
    Unpaid(UnpaidList),
    /// The sender's part of what is listed for the account because of this node's own outages.
    LostInOutages(Party, Name, Total),
    /// Only version 3 went by this.
    Inherited(Option<WallTime>),
    /// Whether the route for this prefix was learned from a connector. `None` once there is no route.
    RouteOrigin(String, Option<bool>),
}

/// The quarters of an hour for which totals are kept, numbered from 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Periods {
    pub first: u64,
    pub current: u64,
}

/// The refunds from number `first` up to `end` are rows of the history, which have no owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Spill {
    pub first: u64,
    pub end: u64,
    pub total: Total,
}

/// The fees of a route that was quoted or delivered, from which a slippage is measured for a while.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LowFee {
    pub from: Method,
    pub to: NodeId,
    pub to_method: Method,
    pub fee: Ppm,
    pub largest_bundle: Total,
    pub until: WallTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaneId(pub(crate) u32);

/// What is journalled of a lane. It outlives the link, and every field up to `ordered` only grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counters {
    /// Fulfilled packets that this node sent, and what its operator has written off.
    pub owed: Total,
    /// What it has been paid for on the peer's notice, and will owe once the peer answers.
    #[serde(default)]
    pub due: Total,
    pub written_off: Total,
    /// Fulfilled packets that this node received.
    pub earned: Total,
    /// What this node has decided to release of `hold_in`, whether or not the hub knows yet.
    pub released: Total,
    /// The hold that this node pays into: the highest counters that the hub has reported.
    pub hold_out: Hold,
    /// The same for the hold that the peer pays into.
    pub hold_in: Hold,
    /// The highest total to which an order of this node may yet fund `hold_out`.
    pub ordered: Total,
    /// The most that the peer was seen to have taken beyond its due, less what has been written off.
    #[serde(default)]
    pub drift: Total,
    /// What the peer was twice asked to release, and has not.
    #[serde(default)]
    pub withheld: Total,
    /// What an accepted loss, the hub's or this node's, has taken off `hold_in`. Nothing else lowers a hold's counters.
    #[serde(skip)]
    pub lost_in: Total,
    /// Flights that the peer fulfilled too late to count, less what has been written off.
    #[serde(default)]
    pub lost: Total,
    /// What has been written off beyond `lost`, and overdue flights may yet explain.
    #[serde(skip)]
    pub forgiven: Total,
}

/// Money that one fulfilled bundle moved through this node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transfer {
    pub from: Party,
    pub taken: Amount,
    pub to: Party,
    pub given: Amount,
    pub fill: Option<Fill>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Party {
    Lane(LaneId),
    Account(Name, Method),
}

#[derive(Debug)]
pub(crate) struct KeptAnswer<'a> {
    pub id: BundleId,
    pub frame: &'a [u8],
    /// Earlier ones for the same peer that are no longer kept.
    pub dropped: Cow<'a, [BundleId]>,
}

/// A payment that has not ended.
#[derive(Clone, Debug)]
pub(crate) struct Progress {
    pub payment: Payment,
    /// Kept, so that the payment can go on after a restart before any announcement has come.
    pub receiver: Option<ExchangeKey>,
    /// The bundles in flight.
    pub attempts: Vec<Attempt>,
    /// The most that the receiver can have taken.
    pub reached: Total,
    /// How much of the amount the receiver has accounted for in `payment.delivered`.
    pub told: Total,
    /// When the sender gives up, as it tells the receiver.
    pub date: WallTime,
    pub outside: Option<Box<Outside>>,
    /// The operator's fee as it was when the payment was accepted, and the account that gets it.
    pub charge: Option<Box<(Tariff, Name)>>,
    /// Where the latest volley would end if all its stripes were taken, the refused ones too.
    pub volley_end: Option<Total>,
    /// Of an exact amount: the least that any bundle since `told` last moved had to deliver, and for how much.
    pub worst_rate: Option<(Total, Total)>,
    /// It was stopped before its time, and only tries to close.
    pub is_stopped: bool,
    /// An outside receiver accepted a packet's minimum and then reported less, so the payment cannot be complete.
    pub is_disputed: bool,
    /// Its order asks for what only a remittance has, and its receiver has announced that it knows them.
    pub is_remittance: bool,
    pub cover: Option<Box<Cover>>,
    /// As in its recourse.
    pub is_granted: bool,
    /// Of a firm quote: the most that its relays may take together. Or a dear one would get the cover.
    pub max_fee: Option<Ppm>,
    /// The remittance that it sends back.
    pub recall: Option<Box<Recall>>,
    /// The largest that its receiver has given.
    pub voucher: Option<Box<Voucher>>,
    pub repeat: Repeat,
    /// It was asked for after a restore was finished, and from then on no more repeats are expected. A return has
    /// this only if the lost books may have made it.
    pub repeats_end: Option<WallTime>,
    /// When it stops trying, for a start that still has that clock. The wall clock may have stepped by then.
    pub deadline: Option<BootTime>,
}

#[derive(Clone, Debug)]
pub(crate) struct Attempt {
    pub number: u32,
    pub offset: Total,
    /// A bundle of nothing closes the payment.
    pub value: Amount,
    pub parts: u16,
    pub route: Vec<Hop>,
    /// Without this, the bundle is the only one in flight.
    pub stripe: Option<Stripe>,
    /// It brings all that an exact amount still lacks, or its whole share of what a reimbursement is for.
    pub completes: bool,
}

/// One of several bundles that leave together, with consecutive numbers and the same offset. The answer to one may
/// change what the others were sealed with, so that is kept here.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stripe {
    pub index: u8,
    /// What this bundle by itself must deliver.
    pub least: Total,
    pub date: WallTime,
}

#[derive(Debug)]
pub(crate) enum FundingRecord {
    Progress(Name, HubProgress),
    Payout(Payout),
    /// All that waits to go back to one sender, and is not yet in the outbox.
    Refund(Payout),
    Spill(Method, Spill),
    /// The sum of the statement lines that the books account for.
    Posted(Method, i128),
    /// For each loss of lines that the node had read, how many the hub had left.
    Rewinds(Name, Vec<u64>),
    /// Whether a transfer that was paid is on no line that the node has read.
    Unlisted(Name, EntryKey, bool),
    Loss(Method, Loss),
    /// The end of the trail that is in no row: how many of its steps stay, and those that follow.
    Steps(Name, usize, Vec<super::Step>),
    Stage(Method, EntryKey, PayoutStage),
}

/// What a hub may have done with a pending payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PayoutStage {
    Waiting,
    Unanswered,
    /// It has lost data that had paid it, or may have.
    Again,
    /// It may have paid or refused it to books that a restore has lost.
    Inherited,
}

/// What the lines that a hub has lost mean for one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Loss {
    /// What the books have, and the hub has not.
    pub missing: i128,
    /// The statement has yet to be read to its end since the last loss.
    pub is_counting: bool,
    /// What may have made the loss good on that part of it.
    pub meanwhile: i128,
    /// The last loss came before this release had caught up with the hub.
    pub is_unknown: bool,
    /// Some of the lines were read by an earlier release, so their repeats cannot be recognised.
    pub has_untraced: bool,
}

/// How far the node has got with one hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct HubProgress {
    /// The number of the last batch. It is on disk before the hub sees it, and no peer can move it.
    pub sequence: u64,
    /// The last statement line that was read for customers' deposits.
    pub line: u64,
    /// When the hub booked that line.
    pub line_at: Option<WallTime>,
    /// The last batch that the hub is known to have answered.
    pub confirmed: u64,
    /// The hub's key when it was last retired. No other hub may take its name.
    pub retired_key: Option<PublicKey>,
    /// The hub's latest, with which the node can prove to it that it has gone back.
    pub mark: Option<Mark>,
    /// The lines that were read by a release that kept no trail of them.
    pub untraced_lines: u64,
    pub trail_pages: u64,
    /// Every batch so far was empty, and the node had no account.
    pub is_guest: bool,
    /// The books may have gone back at a start, and this hub has not answered since.
    pub is_awaited: bool,
    pub doubted: DoubtedLines,
    /// The hub may have lost transfers of an earlier release, which have yet to be found.
    pub seeks_payouts: bool,
    /// A loss was accepted, and this hub has not said since how far the lost books got.
    pub may_be_behind: bool,
    /// What came with the mark.
    pub decisions: Option<tallow_ledger::Decisions>,
    /// An earlier release wrote it, which kept no [`PayoutStage`].
    pub lacks_stages: bool,
    /// Its batch numbers carry the count of exits, as those of release 7ee4699c do not.
    pub counts_exits: bool,
    /// The node has had a backup that lacks its account here, and no later one is known to be stored.
    pub is_new_to_backup: bool,
    /// The first lines, which an earlier release read, and which have yet to be searched for failed withdrawals.
    pub unsearched_lines: u64,
}

/// The statement lines that books whose loss was accepted may have acted on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct DoubtedLines {
    pub after: u64,
    /// `u64::MAX` until the hub has said how many there are.
    pub last: u64,
}

impl Counters {
    /// What the lane has brought the node, less what it has cost.
    pub(crate) fn net(&self) -> Signed {
        Signed::from(self.earned) - self.owed - self.due
    }
}

impl HubProgress {
    /// Whether doubted lines have yet to be booked.
    pub fn is_in_doubt(&self) -> bool {
        self.line < self.doubted.last
    }

    pub fn doubt_unread_lines(&mut self) {
        let after = if self.is_in_doubt() { self.doubted.after } else { self.line };
        self.doubted = DoubtedLines { after, last: u64::MAX };
    }

    pub fn has_account(&self) -> bool {
        self.line > 0 || self.confirmed > 0
    }

    /// Whether the hub was ever sent an order, or has shown a statement.
    pub fn has_dealt(&self) -> bool {
        self.has_account() || self.retired_key.is_some() || self.sequence > 0 && !self.is_guest
    }
}

impl<'a> Record<'a> {
    pub(crate) fn read(bytes: &'a [u8]) -> Result<Self, Malformed> {
        read_whole(bytes)
    }

    pub(crate) fn with_bytes<R>(&self, read: impl FnOnce(&[u8]) -> R) -> R {
        with_written(self, read)
    }

    pub(crate) fn append(&self, cx: &mut Context<'_>, urgency: Urgency) -> Position {
        self.with_bytes(|record| cx.journal.append(urgency, record))
    }

    /// For a record that is all there is to journal of what happened.
    pub(crate) fn append_alone(&self, cx: &mut Context<'_>, urgency: Urgency) -> Position {
        self.with_bytes(|record| cx.journal.append_alone(urgency, record))
    }
}

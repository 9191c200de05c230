//! The stored layout of every type, in every version.
//!
//! What has been released is never edited. A new field is marked `#[since(version, default)]`, a new variant takes a
//! new number, and anything else is converted by a `Stored` of its own that asks the reader for its version. The first
//! such change after a release raises `VERSION`.

mod attempts;
mod books;
mod business;
mod desk;
mod flights;
mod funding;
mod handed;
mod history;
mod payments;
mod postings;
mod prices;
mod remittances;
mod requests;
mod restores;
mod settings;
mod stakes;
mod statuses;

use std::borrow::Cow;
use std::collections::BTreeMap;

use tallow_journal::EntryKey;
use tallow_money::{Amount, Method, Name, Ppm, Signed, Total};
use tallow_oversight::NamedToken;
use tallow_wire::{ExchangeKey, Malformed, NodeId, PublicKey, TokenHash, WallTime};

use super::codec::{Reader, Stored};
use super::{
    Closing, Counters, FlightRecord, FundingRecord, Gathering, Handed, KeptAnswer, LaneId, LowFee, Party,
    Periods, Progress, Record, Recourse, Restore, Return, Side, StakeRecord, Sums, Transfer, UnpaidList,
};
use crate::business::{ApiTokens, BudgetTerms, Earnings, FirmQuote, Policy, Review};
use crate::frame::{BundleId, PacketId};
use crate::routes::{Conversions, Offer, Profile};
use crate::settings::{Account, Change, Versions};
use crate::types::band::{Band, Move, MoveAction, Watched};

scalars!(Amount, Ppm, Name, Method, WallTime, PublicKey, ExchangeKey, NodeId, TokenHash, BundleId, PacketId);

/// The limit on what comes in does not apply: a counter that was written must be read.
impl Stored<'_> for Total {
    fn write(&self, out: &mut Vec<u8>) {
        self.0.write(out);
    }

    fn read(from: &mut Reader<'_>) -> Result<Self, Malformed> {
        u128::read(from).map(Self)
    }
}

layout!(enum<'a> Record<'a> {
    0 => Fulfilled(transfer: Transfer, kept: Option<KeptAnswer<'a>>, #[since(4, None)] flight: Option<BundleId>),
    120 => Proved(transfer: Transfer, kept: Option<KeptAnswer<'a>>, flight: BundleId),
    1 => Kept(peer: PublicKey, kept: KeptAnswer<'a>),
    2 => Lane(peer: PublicKey, method: Method, #[since(2, None)] number: Option<LaneId>),
    3 => Counters(lane: LaneId, counters: Counters),
    4 => Balance { account: Name, method: Method, credited: u128, debited: u128 },
    5 => Payment(progress: Cow<'a, Progress>),
    6 => PaymentEnded(key: EntryKey),
    171 => Closing(key: EntryKey, closing: Option<Box<Closing>>),
    7 => Change(change: Cow<'a, Change>),
    8 => Filed(change: Cow<'a, Change>),
    75 => Versions(versions: Versions),
    76 => ApiTokens(tokens: ApiTokens),
    9 => Frozen(peer: PublicKey, frozen: bool, #[since(6, WallTime(0))] at: WallTime),
    // Version 3 had a flag here, which has the byte of the first mark.
    10 => Announced(sequence: u64, profile: Cow<'a, Profile>, #[since(3, 0)] marks: u8),
    11 => Prices(record: crate::prices::Record),
    160 => Warning(watched: Watched, warning: Option<Move>),
    195 => Advised(asset: Name, key: String, moved: Signed),
    233 => Moved(watched: Watched, amount: Total),
    234 => LateFill(fill: crate::prices::Fill),
    12 => Funding(record: FundingRecord),
    13 => ClosedUntil(until: WallTime),
    14 => LaneForgotten(lane: LaneId),
    15 => AccountArchived(account: Name),
    251 => PacketsMoved(account: Name, method: Method, has_moved: bool),
    16 => Policy(account: Name, policy: Policy),
    17 => Accounts(terms: Account, tokens: Vec<(Name, TokenHash)>),
    18 => Balances(method: Method, counters: Vec<(Name, (u128, u128))>),
    19 => Token(name: Name, token: Option<NamedToken>),
    150 => Oversight(record: &'a [u8]),
    30 => Earned(method: Method, earnings: Earnings),
    31 => Periods(periods: Periods),
    32 => Review(review: Review),
    33 => Carried(packets: Vec<PacketId>),
    40 => Handed(id: BundleId, handed: Option<Cow<'a, Handed>>),
    41 => Unpaid(list: UnpaidList),
    42 => Inherited(until: Option<WallTime>),
    43 => LostInOutages(from: Party, account: Name, value: Total),
    50 => Stake(record: StakeRecord),
    60 => Flight(record: FlightRecord),
    47 => RouteOrigin(prefix: String, is_learned: Option<bool>),
    20 => LowFee(fee: LowFee),
    21 => Bookmark(name: String, value: Option<String>),
    206 => Restore(restore: Restore),
    207 => HeardSinceRestore(peer: PublicKey),
    208 => Takers(id: EntryKey, keys: Vec<String>),
    205 => AskedBack(id: EntryKey, decision: Option<(crate::business::RemittanceState, String)>),
    209 => Exits(count: crate::store::ExitCount),
    110 => Untold(id: EntryKey, until: Option<WallTime>, may_be_old: bool),
    85 => Posting { from: Side, to: Side, method: Method, amount: Total },
    86 => Sums(sums: BTreeMap<Method, Sums>),
    95 => Gathering(id: EntryKey, gathering: Option<Gathering>),
    96 => Return(id: EntryKey, back: Option<Return>),
    97 => Recourse(key: EntryKey, recourse: Option<Recourse>),
    98 => FirmQuote(key: EntryKey, quote: Option<Box<FirmQuote>>),
    99 => Budget(method: Method, terms: BudgetTerms, lost: Total),
    172 => ReturnCosts(account: Name, method: Method, costs: Total),
});

layout!(
    struct Profile {
        fee: Ppm,
        lanes: Vec<Offer>,
        converts: Option<Conversions>,
    }
);
layout!(
    struct Offer {
        peer: NodeId,
        method: Method,
        largest_packet: Amount,
        largest_bundle: Amount,
        #[since(2, largest_bundle)]
        largest_bundle_in: Amount,
    }
);
layout!(
    struct Conversions {
        methods: Vec<Method>,
        spread: Ppm,
    }
);

//! All that a node stores: the records of its journal, the rows of its history, and the hashes that name rows.
//!
//! Each begins with the version that wrote it, and every earlier version is read for ever. [`layouts`] fixes the
//! bytes, so the API and the config can spell the same values as they like.

#[macro_use]
mod codec;
mod closed;
mod closings;
mod flights;
mod handed;
mod invoices;
mod layouts;
mod memo;
mod needs;
mod outside;
mod packed;
mod periods;
mod personal;
mod postings;
mod rebalanced;
mod record;
mod remittances;
mod restores;
mod rows;
mod seams;
mod spill;
mod stakes;
#[cfg(test)]
mod tests;
mod trades;
mod trail;
mod unpaid;

pub(crate) use self::closed::ClosedAccounts;
pub(crate) use self::closings::{Closing, ClosingKey};
pub(crate) use self::flights::{Claim, Departure, FlightRecord, Pair};
pub(crate) use self::handed::{Fate, Handed, Source};
pub(crate) use self::memo::Memo;
pub(crate) use self::needs::Needs;
pub use self::needs::stays_on_disk;
pub(crate) use self::outside::{Outside, Stage};
pub(crate) use self::packed::{group, pack_accounts};
pub(crate) use self::postings::{Side, Sums};
pub(crate) use self::record::{
    Attempt, DoubtedLines, FundingRecord, HubProgress, KeptAnswer, Loss, LowFee, Party, PayoutStage, Periods,
    Progress, Record, Spill, Stripe, Transfer,
};
pub use self::record::{Counters, LaneId};
pub(crate) use self::remittances::{Cover, Gathering, Recourse, Return};
pub(crate) use self::restores::{ExitCount, Repeat, Restore, Search};
pub use self::rows::HistoryRow;
pub(crate) use self::rows::entry_key;
pub use self::seams::Numbering;
pub(crate) use self::seams::Seam;
pub(crate) use self::stakes::{ClientPacket, Listed, PairCounters, Stake, StakeRecord};
pub use self::trades::TradePage;
pub(crate) use self::trail::{
    LostLine, LostPayout, OwnDoubt, PayoutDoubt, Question, Step, TrailPage, UntracedOf,
};
pub(crate) use self::unpaid::{Unpaid, UnpaidList};

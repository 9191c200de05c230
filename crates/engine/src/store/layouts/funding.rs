use tallow_ledger::{Decisions, Mark};

use super::*;
use crate::business::HubDeposit;
use crate::store::trail::Untraced;
use crate::store::{
    DoubtedLines, HubProgress, Loss, LostLine, LostPayout, OwnDoubt, PayoutDoubt, PayoutStage, Question,
    Spill, Step, TrailPage,
};
use crate::types::history::{Payout, PayoutState};

layout!(enum FundingRecord {
    0 => Progress(hub: Name, progress: HubProgress),
    1 => Payout(payout: Payout),
    2 => Refund(refund: Payout),
    3 => Spill(method: Method, spill: Spill),
    50 => Posted(method: Method, sum: i128),
    51 => Rewinds(hub: Name, left: Vec<u64>),
    52 => Unlisted(hub: Name, key: EntryKey, is_unlisted: bool),
    53 => Loss(method: Method, loss: Loss),
    54 => Steps(hub: Name, kept: usize, steps: Vec<Step>),
    213 => Stage(method: Method, key: EntryKey, stage: PayoutStage),
});
layout!(enum PayoutStage { 0 => Waiting, 1 => Unanswered, 2 => Again, 7 => Inherited });
layout!(
    struct Loss {
        missing: i128,
        is_counting: bool,
        meanwhile: i128,
        is_unknown: bool,
        has_untraced: bool,
    }
);
layout!(
    struct TrailPage {
        steps: Vec<Step>,
    }
);
layout!(
    struct Step {
        rewinds: u32,
        line: u64,
        at: WallTime,
        name: Option<EntryKey>,
        payout: Option<EntryKey>,
        #[since(5, false)]
        went_back: bool,
    }
);
layout!(
    struct LostLine {
        rewinds: u32,
        line: u64,
        #[since(5, false)]
        went_back: bool,
    }
);
layout!(
    struct LostPayout {
        place: (u32, u64),
        method: Method,
        amount: Total,
        to: Option<PublicKey>,
        memo: Option<Name>,
        is_back: bool,
    }
);
layout!(
    struct Untraced {
        count: u64,
    }
);
layout!(
    struct OwnDoubt {
        change: i128,
        at: WallTime,
    }
);
layout!(enum Question { 0 => Refused, 1 => Unlisted, 2 => Failed(deposit: HubDeposit) });
layout!(
    struct PayoutDoubt {
        payout: EntryKey,
        question: Question,
        at: WallTime,
        is_returned: bool,
    }
);
layout!(
    struct Spill {
        first: u64,
        end: u64,
        total: Total,
    }
);
layout!(
    struct HubProgress {
        sequence: u64,
        line: u64,
        #[since(2, None)]
        line_at: Option<WallTime>,
        #[since(2, 0)]
        confirmed: u64,
        #[since(2, None)]
        retired_key: Option<PublicKey>,
        #[since(3, None)]
        mark: Option<Mark>,
        #[since(3, line)]
        untraced_lines: u64,
        #[since(3, 0)]
        trail_pages: u64,
        #[since(3, false)]
        is_guest: bool,
        #[since(3, false)]
        is_awaited: bool,
        #[since(3, DoubtedLines::default())]
        doubted: DoubtedLines,
        #[since(3, false)]
        seeks_payouts: bool,
        #[since(4, false)]
        may_be_behind: bool,
        #[since(5, None)]
        decisions: Option<Decisions>,
        #[since(5, true)]
        lacks_stages: bool,
        #[since(5, false)]
        counts_exits: bool,
        #[since(5, false)]
        is_new_to_backup: bool,
        #[since(5, line)]
        unsearched_lines: u64,
    }
);
layout!(
    struct Decisions {
        count: u64,
        seal: [u8; 32],
    }
);
layout!(
    struct DoubtedLines {
        after: u64,
        last: u64,
    }
);
layout!(
    struct Mark {
        run: WallTime,
        base: (WallTime, (u64, u128)),
        accepted: Option<(WallTime, (u64, u128))>,
        height: (u64, u128),
        seal: [u8; 32],
    }
);
layout!(
    struct Payout {
        account: Name,
        key: String,
        method: Method,
        amount: Total,
        to: Option<PublicKey>,
        #[since(2, None)]
        memo: Option<Name>,
        at: WallTime,
        state: PayoutState,
    }
);
layout!(enum PayoutState { 0 => Pending, 1 => Paid, 2 => Returned(reason: String) });

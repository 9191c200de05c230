use super::*;
use crate::business::{Id, QuoteId};
use crate::store::Cover;
use crate::types::address::Address;
use crate::types::history::Returned;
use crate::types::origin::{Origin, Recall, Voucher};

layout!(
    struct Gathering {
        source: Party,
        account: Name,
        method: Method,
        total: Total,
        pieces: Total,
        room: Total,
        until: WallTime,
        #[since(5, false)]
        is_inherited: bool,
    }
);
layout!(
    struct Return {
        source: Party,
        origin: Origin,
        method: Method,
        left: Total,
        tries: u32,
        #[since(5, false)]
        is_inherited: bool,
    }
);
layout!(
    struct Recall {
        id: Id,
        ticket: [u8; 16],
    }
);
layout!(
    struct Cover {
        amount: Total,
        share: Ppm,
    }
);
layout!(
    struct Recourse {
        account: Name,
        method: Method,
        cover: Option<Cover>,
        is_waived: bool,
        until: WallTime,
        gain: Signed,
        is_awaited: bool,
        waiting: Total,
        accepted: Option<Total>,
        voucher: Option<Voucher>,
        #[since(5, false)]
        is_granted: bool,
        #[since(5, Total::ZERO)]
        recovered: Total,
        #[since(5, Total::ZERO)]
        unarrived: Total,
    }
);
layout!(
    struct Voucher {
        pieces: Total,
        seal: [u8; 16],
    }
);
layout!(
    struct Returned {
        reached: Total,
        minimum: Total,
        came_back: Total,
        restored: Option<Total>,
        #[since(5, None)]
        fee: Option<Total>,
        #[since(5, Total::ZERO)]
        unarrived: Total,
    }
);
layout!(
    struct BudgetTerms {
        amount: Total,
        cover_ppm: Ppm,
        margin_ppm: Ppm,
    }
);
layout!(
    struct FirmQuote {
        id: QuoteId,
        account: Name,
        key: String,
        from: Method,
        to: Address,
        amount: Total,
        fee: Total,
        delivered: Total,
        rate: Total,
        at: WallTime,
        expires_at: WallTime,
        cover_ppm: Ppm,
        unfunded: bool,
        route_fee: Ppm,
        collector: Option<Name>,
    }
);

use super::*;
use crate::business::{Standing, Totals};
use crate::prices::{
    Desk, Early, EarlyMove, EarlyMoves, Hedge, HedgeSide, Made, OpenTrade, Price, Rebalanced, Trade, Trades,
    Undoable, Valuation,
};

layout!(
    struct Desk {
        trades: Option<Trades>,
        undelivered: BTreeMap<Name, i128>,
        made: BTreeMap<Name, Made>,
        #[since(5, Vec::new())]
        undoable: Vec<Undoable>,
        #[since(5, BTreeMap::new())]
        opposed: BTreeMap<Name, i128>,
    }
);
layout!(
    struct Undoable {
        asset: Name,
        against: Name,
        sides: (i128, i128),
        before: i128,
        mirror: i128,
        counted: i128,
    }
);
layout!(
    struct EarlyMoves {
        moves: Vec<EarlyMove>,
    }
);
layout!(
    struct EarlyMove {
        hedges: Vec<[u8; 16]>,
        payout: Option<[u8; 16]>,
        money: Early,
    }
);
layout!(
    struct Early {
        worked_off: i128,
        spare: i128,
    }
);
layout!(
    struct Trades {
        listed: u64,
        at: WallTime,
        open: BTreeMap<(Method, Method), OpenTrade>,
    }
);
layout!(
    struct OpenTrade {
        swaps: u64,
        bought: Total,
        sold: Total,
        spread: Total,
    }
);
layout!(
    struct Made {
        all: Signed,
        spread: Signed,
        hedging: Signed,
    }
);
layout!(
    struct Trade {
        number: u64,
        at: WallTime,
        from: Method,
        to: Method,
        swaps: u64,
        bought: Total,
        sold: Total,
        spread: Total,
    }
);
layout!(
    struct Hedge {
        key: String,
        at: WallTime,
        side: HedgeSide,
        amount: Total,
        asset: Name,
        price: Price,
        against: Name,
        total: Total,
        settled: bool,
        gain: Signed,
        unit: Name,
    }
);
layout!(enum HedgeSide { 0 => Buy, 1 => Sell });
layout!(
    struct Rebalanced {
        banked: i128,
        worked_off: i128,
        #[since(4, 0)]
        delivered: i128,
    }
);
layout!(
    struct Standing {
        earnings: Totals,
        #[since(4, Valuation::default())]
        valuation: Valuation,
    }
);
layout!(
    struct Valuation {
        made: BTreeMap<Name, Made>,
        prices: BTreeMap<Name, Price>,
    }
);
layout!(
    struct Band {
        min: Total,
        max: Option<Total>,
        notice_s: u32,
    }
);
layout!(
    struct Move {
        key: String,
        action: MoveAction,
        amount: Total,
    }
);
layout!(enum MoveAction { 0 => Deposit, 1 => Withdraw, 2 => Buy, 3 => Sell });
layout!(enum Watched { 0 => Funds(method: Method), 1 => Position(asset: Name) });

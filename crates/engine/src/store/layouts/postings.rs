use super::*;

layout!(enum Side {
    0 => Customer(account: Name),
    1 => Held(account: Name),
    2 => Payouts,
    3 => Lanes,
    4 => Hub,
    5 => HubLoss,
    6 => Fees,
    7 => Equity,
});
layout!(
    struct Sums {
        lanes: Signed,
        hub: Signed,
        hub_loss: Signed,
        customers: Signed,
        held: Signed,
        payouts: Signed,
        fees: Signed,
        equity: Signed,
    }
);

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::prices::{self, Fill, Holding, MakerSettings, Positions, Price};

scalars!(Price);

layout!(enum prices::Record {
    0 => Reserved(sequence: u64),
    1 => Seen { maker: NodeId, sequence: u64 },
    2 => Positions(positions: Positions),
});
layout!(
    struct Fill {
        from: Method,
        to: Method,
        taken: Amount,
        given: Amount,
        value: Amount,
        sequence: u64,
    }
);
layout!(
    struct Positions {
        unit: Option<Name>,
        loss: Total,
        assets: BTreeMap<Name, Holding>,
        flows: BTreeMap<Method, (Total, Total)>,
    }
);
layout!(
    struct Holding {
        quantity: i128,
        value: i128,
        mark: Option<Price>,
    }
);
layout!(
    struct MakerSettings {
        unit: Name,
        methods: BTreeSet<Method>,
        depth: Amount,
        loss_budget: Total,
        position_limits: BTreeMap<Name, Total>,
        spread_ppm: Ppm,
        step_ppm: Ppm,
        reprice_ms: u32,
        valid_ms: u32,
        follow: BTreeSet<NodeId>,
        band_ppm: Ppm,
        confirm_ms: u32,
    }
);

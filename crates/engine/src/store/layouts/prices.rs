use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::prices::{
    self, Anchor, Cover, Fill, Holding, MakerSettings, Positions, Price, Rebalanced, Spreads,
};

scalars!(Price);

layout!(enum prices::Record {
    0 => Reserved(sequence: u64),
    1 => Seen { maker: NodeId, sequence: u64 },
    2 => Positions(positions: Positions),
    3 => Cover(cover: BTreeMap<Name, (Cover, Cover)>),
    196 => Anchors(anchors: BTreeMap<Name, Anchor>),
});
layout!(
    struct Anchor {
        unit: Name,
        price: Price,
        at: WallTime,
    }
);
layout!(
    struct Fill {
        from: Method,
        to: Method,
        taken: Amount,
        given: Amount,
        value: Amount,
        sequence: u64,
        #[since(2, Amount::ZERO)]
        spread: Amount,
    }
);

impl<'a> Stored<'a> for Positions {
    fn write(&self, out: &mut Vec<u8>) {
        let Self { unit, loss, assets, traded_since, is_paused, unbanked, counted, desk, shifted } = self;
        (*unit, *loss).write(out);
        assets.write(out);
        traded_since.write(out);
        is_paused.write(out);
        unbanked.write(out);
        counted.write(out);
        desk.write(out);
        shifted.write(out);
    }

    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        let ((unit, loss), assets) = Stored::read(from)?;
        let mut positions = Self { unit, loss, assets, ..Self::default() };
        if from.version == 1 {
            positions.counted = Stored::read(from)?;
        } else {
            (positions.traded_since, positions.is_paused) = Stored::read(from)?;
        }
        if from.version >= 3 {
            (positions.unbanked, positions.counted) = Stored::read(from)?;
        }
        if from.version >= 4 {
            positions.desk = Stored::read(from)?;
            positions.shifted = Stored::read(from)?;
        }
        Ok(positions)
    }
}

layout!(
    struct Cover {
        worked_off: i128,
        spare: i128,
        #[since(5, Rebalanced::default())]
        taken_over: Rebalanced,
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
        #[since(4, BTreeMap::new())]
        spreads: BTreeMap<Name, Spreads>,
        #[since(4, MakerSettings::USUAL_LEAN)]
        lean_ppm: Ppm,
    }
);
layout!(
    struct Spreads {
        bid_ppm: Option<Ppm>,
        ask_ppm: Option<Ppm>,
    }
);

//! What an operator decides about making prices.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, MAX_LENGTH, Method, Name, Ppm, Total};
use tallow_wire::NodeId;
use utoipa::ToSchema;

use super::Price;
use super::board::{Board, Ladder, MAX_LEAN, MAX_PRICES, RUNGS, Shape, Sides};
use super::snapshot::{MAX_SNAPSHOT_BYTES, MAX_VALIDITY, Snapshot};
use super::spreads::Spreads;

const MAX_FOLLOWED: usize = 15;
pub const MIN_REPRICE_MS: u32 = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MakerSettings {
    /// The asset in which prices, `depth` and `loss_budget` are counted. It need not be traded.
    pub unit: Name,
    /// The maker converts between any two of these.
    pub methods: BTreeSet<Method>,
    /// The value that each side of each ladder offers between two repricings.
    pub depth: Amount,
    /// Swaps stop while the maker is this far under its best result.
    pub loss_budget: Total,
    /// How far each traded asset may be long or short. Each is in that asset, so no false price stretches it.
    pub position_limits: BTreeMap<Name, Total>,
    /// From the mid price to the best bid, and to the best ask. A swap pays both.
    #[serde(default = "defaults::spread")]
    pub spread_ppm: Ppm,
    /// By asset, in place of `spread_ppm`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub spreads: BTreeMap<Name, Spreads>,
    /// How much dearer a swap is for each position that it grows, when that is at its limit. It sets in at a quarter.
    #[serde(default = "defaults::lean")]
    pub lean_ppm: Ppm,
    /// How much worse each further quarter of the depth is.
    #[serde(default = "defaults::step")]
    pub step_ppm: Ppm,
    #[serde(default = "defaults::reprice_ms")]
    pub reprice_ms: u32,
    /// How long after the feed's reading a price may be used.
    #[serde(default = "defaults::valid_ms")]
    pub valid_ms: u32,
    /// The makers whose median is this maker's price. With none, it has its own feed.
    #[serde(default)]
    pub follow: BTreeSet<NodeId>,
    /// A larger move of a price is not believed at once. Most of those followed must also agree this closely.
    #[serde(default = "defaults::band")]
    pub band_ppm: Ppm,
    /// How long later readings must confirm a move beyond the band. The asset is not traded meanwhile.
    #[serde(default = "defaults::confirm_ms")]
    pub confirm_ms: u32,
}

mod defaults {
    use super::Ppm;

    pub fn spread() -> Ppm {
        Ppm(500)
    }
    pub fn lean() -> Ppm {
        super::MakerSettings::USUAL_LEAN
    }
    pub fn step() -> Ppm {
        Ppm(200)
    }
    pub fn reprice_ms() -> u32 {
        1000
    }
    pub fn valid_ms() -> u32 {
        3000
    }
    pub fn band() -> Ppm {
        Ppm(20_000)
    }
    pub fn confirm_ms() -> u32 {
        1500
    }
}

impl MakerSettings {
    pub const USUAL_LEAN: Ppm = Ppm(1000);

    /// A maker with its own feed, and the default spread and times.
    pub fn new(
        unit: Name,
        methods: BTreeSet<Method>,
        depth: Amount,
        loss_budget: Total,
        position_limits: BTreeMap<Name, Total>,
    ) -> Self {
        Self {
            unit,
            methods,
            depth,
            loss_budget,
            position_limits,
            spread_ppm: defaults::spread(),
            spreads: BTreeMap::new(),
            lean_ppm: defaults::lean(),
            step_ppm: defaults::step(),
            reprice_ms: defaults::reprice_ms(),
            valid_ms: defaults::valid_ms(),
            follow: BTreeSet::new(),
            band_ppm: defaults::band(),
            confirm_ms: defaults::confirm_ms(),
        }
    }

    /// Converts one asset between its hubs, up to `limit` at each.
    pub fn at_par(methods: BTreeSet<Method>, limit: Total) -> Result<Self, String> {
        let asset = methods.first().ok_or("name the methods")?.asset();
        let terms = Self::new(asset, methods, limit.saturating_amount(), limit, [(asset, limit)].into());
        let terms = Self { spread_ppm: Ppm(0), step_ppm: Ppm(0), lean_ppm: Ppm(0), ..terms };
        terms.is_at_par().then_some(terms).ok_or_else(|| "the methods must all be of one asset".into())
    }

    /// It trades only its unit, one for one, and so needs no feed.
    pub fn is_at_par(&self) -> bool {
        [self.spread_ppm, self.step_ppm, self.lean_ppm] == [Ppm(0); 3]
            && self.spreads.is_empty()
            && self.methods.iter().all(|it| it.asset() == self.unit)
    }

    /// What a swap at the top of both ladders costs: the spread to announce.
    pub fn swap_cost(&self) -> Ppm {
        Ppm(self.spread_ppm.0.saturating_mul(2))
    }

    pub fn check(&self) -> Result<(), String> {
        let require = |holds: bool, fix: String| if holds { Ok(()) } else { Err(fix) };
        let longest_ms = MAX_VALIDITY.as_millis();
        require(
            (2..=MAX_PRICES).contains(&self.methods.len()),
            format!("a maker needs 2 to {MAX_PRICES} methods"),
        )?;
        require(
            self.longest_snapshot() <= MAX_SNAPSHOT_BYTES,
            format!(
                "its prices could take over {MAX_SNAPSHOT_BYTES} bytes: list fewer methods, or shorter names"
            ),
        )?;
        for asset in self.methods.iter().map(Method::asset) {
            require(self.position_limits.contains_key(&asset), format!("add {asset} to position_limits"))?;
        }
        require(self.depth > Amount::ZERO, "depth must be more than 0".into())?;
        require(self.loss_budget > Total::ZERO, "loss_budget must be more than 0".into())?;
        require(
            self.shape().is_sound(),
            format!("spread_ppm plus {} times step_ppm must be under 500000", RUNGS - 1),
        )?;
        for &asset in self.spreads.keys() {
            let is_traded = self.methods.iter().any(|method| method.asset() == asset);
            require(is_traded, format!("spreads names {asset}, which is in none of the methods"))?;
            require(
                self.spreads_of(asset).into_iter().all(|spread| Shape { spread, ..self.shape() }.is_sound()),
                format!("each spread of {asset} plus {} times step_ppm must be under 500000", RUNGS - 1),
            )?;
        }
        require(self.lean_ppm <= MAX_LEAN, format!("lean_ppm must be at most {}", MAX_LEAN.0))?;
        require(self.reprice_ms >= MIN_REPRICE_MS, format!("reprice_ms must be at least {MIN_REPRICE_MS}"))?;
        require(
            self.reprice_ms < self.valid_ms && self.validity() <= MAX_VALIDITY,
            format!("valid_ms must be more than reprice_ms and at most {longest_ms}"),
        )?;
        require(self.follow.len() <= MAX_FOLLOWED, format!("follow at most {MAX_FOLLOWED} makers"))
    }

    /// With every number at its largest. Prices for followers fill the places that the ladders leave.
    fn longest_snapshot(&self) -> usize {
        let (mid, room) = (Price::MAX, Sides { bid: Amount::MAX, ask: Amount::MAX });
        let ladder = |&method| Ladder::new(method, Some(mid), room);
        let ladders = self.methods.iter().map(ladder).collect();
        let longest_name = "X".repeat(MAX_LENGTH).parse().expect("it is a name");
        let others = vec![(longest_name, mid); MAX_PRICES - self.methods.len()];
        Snapshot::longest_with(Board { unit: self.unit, shape: self.shape(), ladders, others })
    }

    pub(super) fn shape(&self) -> Shape {
        Shape {
            spread: self.spread_ppm,
            step: self.step_ppm,
            rung: Amount(self.depth.0.div_ceil(RUNGS.into())),
        }
    }

    pub(super) fn period(&self) -> Duration {
        Duration::from_millis(self.reprice_ms.into())
    }

    pub(super) fn validity(&self) -> Duration {
        Duration::from_millis(self.valid_ms.into())
    }

    pub(crate) fn position_limit(&self, asset: Name) -> Total {
        self.position_limits.get(&asset).copied().unwrap_or_default()
    }
}

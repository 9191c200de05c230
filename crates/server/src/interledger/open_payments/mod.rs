//! Open Payments: what its messages hold, how they are signed, and the client that pays other servers.

mod client;
mod discovery;
pub(crate) mod signature;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tallow_engine::Bill;
use tallow_money::{Name, Round, SCALE, Total};
use tallow_wire::WallTime;

pub(crate) use self::client::{Opened, Payer, Wish};
pub(crate) use self::discovery::Resolved;

/// The only kind of access that needs no person's consent.
pub const INCOMING_PAYMENT: &str = "incoming-payment";

pub type Metadata = Map<String, Value>;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct WalletAddress {
    pub id: String,
    pub asset_code: String,
    pub asset_scale: u8,
    pub auth_server: String,
    pub resource_server: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Money {
    /// A 64-bit number.
    pub value: String,
    pub asset_code: String,
    pub asset_scale: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct NewIncomingPayment {
    pub wallet_address: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub incoming_amount: Option<Money>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metadata: Option<Metadata>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct IncomingPayment {
    pub id: String,
    pub wallet_address: String,
    pub completed: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub incoming_amount: Option<Money>,
    pub received_amount: Money,
    pub created_at: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metadata: Option<Metadata>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub methods: Option<Vec<PaymentMethod>>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", rename_all_fields = "camelCase")]
pub enum PaymentMethod {
    Ilp {
        ilp_address: String,
        shared_secret: String,
    },
    #[serde(other)]
    Other,
}

impl IncomingPayment {
    /// What it still lacks, if it has an amount.
    fn due(&self) -> anyhow::Result<Option<Total>> {
        let Some(amount) = &self.incoming_amount else { return Ok(None) };
        ensure!(
            amount.asset_code == self.received_amount.asset_code,
            "the incoming payment names two assets"
        );
        Ok(Some(amount.total()?.saturating_sub(self.received_amount.total()?)))
    }
}

fn bill(asset_code: &str, scale: u8, due: Option<Total>) -> anyhow::Result<Bill> {
    let asset =
        asset_code.parse().ok().with_context(|| format!("{asset_code:.16?} is no name for an asset"))?;
    Ok(Bill { asset, scale, due })
}

impl Money {
    /// In billionths, as the node's STREAM receiver counts.
    pub fn of(amount: Total, asset: Name) -> Option<Self> {
        Self::at_scale(amount, asset.as_str(), SCALE)
    }

    /// `None` unless the scale can say exactly this.
    fn at_scale(amount: Total, asset: &str, asset_scale: u8) -> Option<Self> {
        let value = u64::try_from(amount.scale(ten_to(asset_scale)?, ten_to(SCALE)?, Round::Down)?.0).ok()?;
        let money = Self { value: value.to_string(), asset_code: asset.into(), asset_scale };
        (money.total().ok()? == amount).then_some(money)
    }

    /// Rounded up to billionths.
    pub fn total(&self) -> anyhow::Result<Total> {
        let value: u64 = self.value.parse().ok().context("an amount's value is a 64-bit number, as text")?;
        let total = || Total(value.into()).scale(ten_to(SCALE)?, ten_to(self.asset_scale)?, Round::Up);
        total().context("the amount's scale is too fine")
    }
}

fn ten_to(power: u8) -> Option<Total> {
    10u64.checked_pow(power.into()).map(|it| Total(it.into()))
}

pub fn timestamp(at: WallTime) -> Timestamp {
    Timestamp::from_millisecond(at.0 as i64).unwrap_or(Timestamp::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amount_is_never_rounded_to_fit_a_scale() {
        let value =
            |text: &str, scale| Money::at_scale(text.parse().unwrap(), "USD", scale).map(|it| it.value);
        assert_eq!([value("1.25", 2), value("1.25", 12)], ["125", "1250000000000"].map(|it| Some(it.into())));
        assert_eq!([value("1.255", 2), value("20000000000", 9), value("1", 255)], [None, None, None]);
    }
}

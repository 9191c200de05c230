//! The hub's signed word on one member's day. Anyone can check it, with no hub at hand.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Signed, Total};
use tallow_wire::{PublicKey, SecretKey, Signature, WallTime, encode};
use utoipa::ToSchema;

use super::Date;

pub(super) const LINES_PER_PAGE: usize = 512;
const PURPOSE: &str = "hub statement 1";

/// It comes in pages, each with its own signature. The whole has all their `lines` and `signatures`, in order.
// Signatures cover the fields of these three types in their order, so none may change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DayStatement {
    pub hub: PublicKey,
    pub hub_name: Option<Name>,
    pub member: PublicKey,
    pub name: Option<Name>,
    #[schema(value_type = String, format = Date)]
    pub day: Date,
    /// It begins at the close of this day, or else with the account.
    #[schema(value_type = Option<String>, format = Date)]
    pub previous: Option<Date>,
    pub closed_at: WallTime,
    pub assets: Vec<AssetDay>,
    /// On all its pages, which have 512 each.
    pub line_count: u64,
    pub lines: Vec<DayLine>,
    pub signatures: Vec<Signature>,
}

/// `opening + lines - funded + released + captured = closing`, exactly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AssetDay {
    pub asset: Name,
    pub opening: Total,
    /// The sum of the day's lines.
    pub lines: Signed,
    /// What the member put into holds, and what their payees released back to it.
    pub funded: Total,
    pub released: Total,
    /// What it took from others' holds.
    pub captured: Total,
    pub closing: Total,
    /// What lay in its holds at the close, beside `closing`.
    pub in_holds: Total,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DayLine {
    pub number: u64,
    pub at: WallTime,
    pub asset: Name,
    pub amount: Signed,
    /// Absent for money that came from outside the hub, or left it.
    pub counterparty: Option<PublicKey>,
    pub memo: Option<Name>,
    pub reference: Option<String>,
}

impl DayStatement {
    pub fn pages(&self) -> u64 {
        self.line_count.div_ceil(LINES_PER_PAGE as u64).max(1)
    }

    pub fn add_page(&mut self, next: Self) {
        self.lines.extend(next.lines);
        self.signatures.extend(next.signatures);
    }

    pub(super) fn signed(self, key: &SecretKey, page: u64) -> Self {
        Self { signatures: vec![key.sign(PURPOSE, &self.signed_bytes(page, &self.lines))], ..self }
    }

    /// For a single page.
    pub fn is_signed_as(&self, page: u64) -> bool {
        matches!(&self.signatures[..], [it] if self.hub.verifies(PURPOSE, &self.signed_bytes(page, &self.lines), it))
    }

    /// Whether the key in `hub` has signed all of it, and it adds up.
    pub fn verify(&self) -> Result<(), String> {
        if (self.lines.len() as u64, self.signatures.len() as u64) != (self.line_count, self.pages()) {
            return Err("it is not whole: it lacks lines or pages, or has too many".into());
        }
        let mut pages = self.lines.chunks(LINES_PER_PAGE);
        for (page, signature) in (0..).zip(&self.signatures) {
            if !self.hub.verifies(
                PURPOSE,
                &self.signed_bytes(page, pages.next().unwrap_or_default()),
                signature,
            ) {
                return Err("the hub has not signed this: it is forged, or was changed".into());
            }
        }
        let mut sums = BTreeMap::<Name, i128>::new();
        for line in &self.lines {
            let sum = sums.entry(line.asset).or_default();
            *sum = sum.checked_add(line.amount.0).ok_or("its lines are too large to add up")?;
        }
        let mut adds_up = |it: &AssetDay| {
            sums.remove(&it.asset).unwrap_or(0) == it.lines.0
                && it.lines + it.opening + it.released + it.captured - it.funded == it.closing.into()
        };
        let wrong = self.assets.iter().find(|it| !adds_up(it)).map(|it| it.asset).or(sums.into_keys().next());
        wrong.map_or(Ok(()), |asset| Err(format!("the hub has signed this, but its {asset} does not add up")))
    }

    fn signed_bytes(&self, page: u64, lines: &[DayLine]) -> Vec<u8> {
        let Self {
            hub,
            hub_name,
            member,
            name,
            day,
            previous,
            closed_at,
            assets,
            line_count,
            lines: _,
            signatures: _,
        } = self;
        encode(&(hub, hub_name, member, name, day, previous, closed_at, assets, line_count, page, lines))
    }
}

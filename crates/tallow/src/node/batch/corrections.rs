//! Without a `key` column a row is known by its receiver and amount, so one whose amount was corrected would be paid again.

use std::collections::{HashMap, HashSet};

use anyhow::bail;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tallow_engine::{Activity, Address, Payment};
use tallow_server::api::{Destination, HistoryPage};

use super::tries;
use crate::node::remote::{Node, explain};
use crate::node::sheet::{Digest, Row, digest, plain_key};

/// The receiver of each row that has moved money or may do so, by the row's key. Both are digests, as there may be millions.
#[derive(Default)]
pub struct PaidRows(HashMap<Digest, Digest>);

impl PaidRows {
    pub async fn read(node: &Node, batch: &str) -> anyhow::Result<Self> {
        let mut paid = Self::default();
        // These come first, so that one which ends meanwhile is in the history.
        let pending = node.client.pending(node.account, usize::MAX).await.map_err(explain)?;
        pending.iter().for_each(|payment| paid.note(batch, payment));
        let name = utf8_percent_encode(batch, NON_ALPHANUMERIC);
        let search = format!("/history?kind=sent&limit=10000&reference={name}%2F");
        let mut before = Some(String::new());
        while let Some(cursor) = before {
            let HistoryPage { entries, next } =
                node.get(&node.account_path(&format!("{search}{cursor}"))).await?;
            for entry in entries {
                if let Activity::Sent(payment) = entry {
                    paid.note(batch, &payment);
                }
            }
            before = next.map(|next| format!("&before={next}"));
        }
        Ok(paid)
    }

    /// Rows that have `deliver`, and repeats of a row, are left to the file's fingerprint.
    fn note(&mut self, batch: &str, Payment { order, state, .. }: &Payment) {
        let Some(to) = order.to.address().filter(|_| !state.is_void()) else { return };
        let key = plain_key(batch, to, order.amount, order.from);
        if tries::is_try_of(&order.key, &key) {
            self.0.insert(digest(&key), receiver(to));
        }
    }

    pub fn check(mut self, batch: &str, rows: impl Iterator<Item = Row>) -> anyhow::Result<()> {
        let mut new = Vec::new();
        for Row { line, from, payment } in rows.filter(|row| row.payment.deliver.is_none()) {
            if let Destination::Address(to) = &payment.to
                && payment.key == plain_key(batch, to, payment.amount, from)
                && self.0.remove(&digest(&payment.key)).is_none()
            {
                new.push((line, receiver(to)));
            }
        }
        let have_lost_a_row: HashSet<_> = self.0.into_values().collect();
        if let Some((line, _)) = new.iter().find(|(_, to)| have_lost_a_row.contains(to)) {
            bail!(
                "line {line}: this receiver was paid another amount under this --key, by a row that has gone, so this \
                 one would pay it again. Put the paid row back, and add a row for any difference"
            );
        }
        Ok(())
    }
}

/// Whatever currency it is paid in.
fn receiver(to: &Address) -> Digest {
    digest(&format!("{} {}", to.node, to.account))
}

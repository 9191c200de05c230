//! Without a `key` column a row is known by its receiver and amount, so one whose amount was corrected would be paid again.

use std::collections::{HashMap, HashSet};

use anyhow::bail;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tallow_engine::{Activity, Address, Edition, Order, Payment};
use tallow_server::api::{Cause, ClientError, Destination, HistoryPage};

use super::tries;
use crate::exit::Exit;
use crate::node::remote::{Node, explain};
use crate::node::sheet::{Digest, Row, Sheet, digest, plain_key};

pub struct Run {
    /// Some file has been run under its key before.
    pub has_forerunner: bool,
    pub is_dry: bool,
}

/// Refuses a file that corrects a row which may move money. Otherwise gives the edition for its rows to name.
///
/// Once an edition has begun, the node takes no new row of an earlier one. So a check that follows that misses nothing.
pub async fn check(node: &Node, batch: &str, sheet: &Sheet<'_>, run: Run) -> anyhow::Result<Option<Edition>> {
    let file = format!("{batch}/");
    let edition = async |rows| match node.client.file_edition(node.account, &file, rows).await {
        // An earlier run may have paid it, with the role that the token now lacks.
        Err(ClientError::Refused(it)) if it.code == Cause::Forbidden && run.has_forerunner => {
            Err(Exit::unheard(it.message))
        }
        answer => answer.map_err(explain),
    };
    let check = async || PaidRows::read(node, batch).await?.check(batch, sheet.rows());
    // This comes first too, so that a file which is refused does not stop a run that is under way.
    let checked = edition(None).await?.map_or(0, |it| it.number);
    if run.has_forerunner || checked > 0 {
        check().await?;
    }
    if run.is_dry {
        return Ok(None);
    }
    let own = edition(Some(sheet.fingerprint.of_all_rows())).await?;
    if own.as_ref().is_some_and(|own| own.number != checked.max(1)) {
        check().await?;
    }
    Ok(own)
}

/// The receiver of each row that has moved money or may do so, by the row's key. Both are digests, as there may be millions.
#[derive(Default)]
struct PaidRows(HashMap<Digest, Digest>);

impl PaidRows {
    async fn read(node: &Node, batch: &str) -> anyhow::Result<Self> {
        let mut paid = Self::default();
        // In the order of a payment's life, so that one which moves on meanwhile is not missed.
        let waiting = node.client.waiting(node.account, usize::MAX).await.map_err(explain)?;
        waiting.iter().for_each(|waiting| paid.note_order(batch, &waiting.order));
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

    fn note(&mut self, batch: &str, payment @ Payment { order, .. }: &Payment) {
        if !payment.standing().is_void() {
            self.note_order(batch, order);
        }
    }

    /// Rows that have `deliver`, and repeats of a row, are left to the file's fingerprint.
    fn note_order(&mut self, batch: &str, order: &Order) {
        let Some(to) = order.to.address() else { return };
        let key = plain_key(batch, to, order.amount, order.from);
        if tries::is_try_of(&order.key, &key) {
            self.0.insert(digest(&key), receiver(to));
        }
    }

    fn check(mut self, batch: &str, rows: impl Iterator<Item = Row>) -> anyhow::Result<()> {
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
                 one would pay it again. Put the paid row back, and add a row for any difference. If that row only \
                 waits for approval, you can `tallow reject` it instead"
            );
        }
        Ok(())
    }
}

/// Whatever currency it is paid in.
fn receiver(to: &Address) -> Digest {
    digest(&format!("{} {}", to.node, to.account))
}

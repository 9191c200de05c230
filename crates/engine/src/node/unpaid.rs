//! Packets that an ILP client may have taken without being paid. Only the operator can find out, and settles each.

use tallow_journal::Context;
use tallow_money::Amount;

use super::Node;
use crate::books::UnpaidPacket;
use crate::business::Id;
use crate::store::{Unpaid, entry_key};
use crate::types::history::Activity;
use crate::types::request::Refusal;

/// A page looks past no more packets that were settled since its cursor was given.
const MAX_SKIPPED: usize = 10_000;

impl Node {
    /// Oldest first.
    pub(super) fn unpaid_packets(
        &self,
        cx: &mut Context<'_>,
        after: Option<Id>,
        limit: usize,
    ) -> Result<Vec<UnpaidPacket>, Refusal> {
        let stale =
            || Refusal::Invalid("the cursor is unknown or out of date: start from the first page".into());
        let mut next = match after {
            Some(id) => Unpaid::find(cx, id).ok_or_else(stale)?.newer,
            None => self.switch.handed.unpaid.oldest,
        };
        let (mut page, mut skips) = (Vec::new(), 0..MAX_SKIPPED);
        while let Some(row) = next.filter(|_| page.len() < limit).and_then(|id| Unpaid::find(cx, id)) {
            next = row.newer;
            if row.is_listed() {
                page.push(view(row));
            } else {
                skips.next().ok_or_else(stale)?;
            }
        }
        Ok(page)
    }

    /// It is paid from the operator's own money, as any credit is. A later reimbursement then stays with the node.
    pub(super) fn settle_packet(&mut self, cx: &mut Context<'_>, id: Id, pays: bool) -> Result<(), Refusal> {
        let unknown = || {
            Refusal::NotFound(format!(
                "no packet with the id {id} is unpaid: it was settled, or is listed again with another copy"
            ))
        };
        let (mut row, key) = (Unpaid::find(cx, id).ok_or_else(unknown)?, format!("packet-{id}"));
        if !row.is_listed() {
            let is_repeat = pays && Activity::find(cx, &entry_key("credit", row.account, &key)).is_some();
            return is_repeat.then_some(()).ok_or_else(unknown);
        }
        if pays {
            self.credit(cx, row.account, key, row.method, row.due.total())?;
            row.advanced = row.due;
        }
        self.switch.handed.put_unpaid(cx, Unpaid { due: Amount::ZERO, ..row });
        Ok(())
    }
}

fn view(Unpaid { id, account, method, due, condition, destination, expires, .. }: Unpaid) -> UnpaidPacket {
    let condition = data_encoding::HEXLOWER.encode(&condition);
    UnpaidPacket { id, account, method, amount: due, condition, destination, expired_at: expires }
}

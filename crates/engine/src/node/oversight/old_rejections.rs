//! Finds the keys of the requests that release 7ee4699c rejected. See [`OldRejections`](tallow_oversight::OldRejections).

use tallow_journal::Context;
use tallow_money::Name;
use tallow_oversight::{Approval, OldRejections};

use crate::node::Node;
use crate::node::tries::note_rejected_try;
use crate::store::{Needs, entry_key};
use crate::types::history::own_account;

impl Node {
    pub(in crate::node) fn close_rejected_keys(&mut self, cx: &mut Context<'_>) {
        // Lost books may have paid such a key after all, which only its repeat can show.
        if matches!(self.old_rejections, OldRejections::Unread)
            && self.payments.restore.expects_repeats(cx.now.wall)
        {
            return;
        }
        let fetch = |cx: &mut Context<'_>, rejected: &Approval| {
            key_of(rejected)
                .is_none_or(|(kind, account, key)| Needs::default().row(cx, entry_key(kind, account, &key)))
        };
        for rejected in self.old_rejections.read_on(cx, &self.oversight, fetch) {
            let Some((kind, account, key)) = key_of(&rejected) else { continue };
            let row = entry_key(kind, account, &key);
            if !self.is_used(cx, row) && self.oversight.close_key(cx, &row, &rejected) && kind == "sent" {
                note_rejected_try(cx, account, &key);
            }
        }
    }
}

fn key_of(rejected: &Approval) -> Option<(&'static str, Name, String)> {
    let (kind, account) = scope_of(rejected)?;
    Some((kind, account, rejected.quoted("key")?))
}

/// The kind and the account of its key, by that release's words.
fn scope_of(Approval { summary, .. }: &Approval) -> Option<(&'static str, Name)> {
    let (kind, account) = match Vec::from_iter(summary.split(' '))[..] {
        ["Pay", _, _, "from", account, ..] => ("sent", account),
        ["Credit", _, _, "to", account] => ("credit", account),
        ["Move", _, _, "from", "the", "node's", ..] => return Some(("payout", own_account())),
        ["Move", _, _, "from", account, ..] => ("payout", account),
        _ => return None,
    };
    Some((kind, account.parse().ok()?))
}

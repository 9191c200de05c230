//! Members' lists of arrears, which come a page at a time, and what the hub tells their payees of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tallow_journal::Context;
use tallow_money::Total;
use tallow_wire::{Conn, PublicKey};

use super::{Arrears, PACE};
use crate::{Hub, LARGEST_BATCH, Line, MovementKey, Order, PAGE, Posting, Promise};

/// It ends with its connection. A new list replaces it page by page, so that a long one is always whole.
pub(super) struct List {
    pub conn: Conn,
    pages: Vec<Page>,
}

#[derive(Default)]
struct Page {
    orders: Vec<Order>,
    /// Its transfers that have been neither made nor refused for good.
    open: BTreeSet<MovementKey>,
    by_payee: BTreeMap<PublicKey, Vec<Promise>>,
}

impl List {
    pub fn orders(&self) -> impl Iterator<Item = Order> {
        self.pages.iter().flat_map(|page| {
            page.orders
                .iter()
                .copied()
                .filter(|it| it.movement().is_none_or(|(key, _)| page.open.contains(&key)))
        })
    }

    fn promises_to(&self, payee: PublicKey) -> impl Iterator<Item = Promise> {
        self.pages.iter().flat_map(move |page| {
            page.by_payee
                .get(&payee)
                .into_iter()
                .flatten()
                .copied()
                .filter(|it| page.open.contains(&it.line.key))
        })
    }
}

impl Arrears {
    pub fn strike(&mut self, member: PublicKey, key: MovementKey) {
        let pages = self.lists.get_mut(&member).into_iter().flat_map(|list| &mut list.pages);
        pages.for_each(|page| _ = page.open.remove(&key));
    }

    /// Sees that it is not set off after all. False if there is no room to remember it.
    pub fn note_refused(&mut self, member: PublicKey, key: MovementKey) -> bool {
        let refused = self.refused.entry(member).or_default();
        let has_room = refused.len() < LARGEST_BATCH;
        if has_room {
            refused.insert(key);
            self.strike(member, key);
        }
        has_room
    }
}

impl Hub {
    /// Returns the same page of the transfers that others have listed for the caller.
    pub(crate) fn list_arrears(
        &mut self,
        cx: &mut Context<'_>,
        (conn, caller): (Conn, PublicKey),
        number: usize,
        orders: Vec<Order>,
    ) -> Vec<Promise> {
        let (is_last, page) = (orders.len() < LARGEST_BATCH, self.page_of(cx, caller, orders));
        let old = self.arrears.lists.remove(&caller).filter(|list| list.conn == conn);
        let mut pages = old.map_or_else(Vec::new, |list| list.pages);
        if number <= pages.len() {
            let end = if is_last { pages.len() } else { pages.len().min(number + 1) };
            pages.splice(number..end, [page]);
        }
        self.arrears.lists.insert(caller, List { conn, pages });
        self.arrears.due = Some(self.arrears.settled_at + PACE);

        let lists = self.arrears.lists.values().filter(|list| self.sessions.subscribes(list.conn));
        let mut payers = VecDeque::from_iter(lists.map(|list| list.promises_to(caller)));
        // Payers take turns, so that a long list crowds out no short one.
        let in_turn = std::iter::from_fn(|| {
            loop {
                let mut own = payers.pop_front()?;
                if let Some(promise) = own.next() {
                    payers.push_back(own);
                    return Some(promise);
                }
            }
        });
        in_turn.skip(number * PAGE).take(PAGE).collect()
    }

    fn page_of(&mut self, cx: &mut Context<'_>, payer: PublicKey, orders: Vec<Order>) -> Page {
        let refused = self.arrears.refused.remove(&payer).unwrap_or_default();
        let (mut page, mut doubts) = (Page { orders, ..Page::default() }, BTreeMap::new());
        for (key, movement) in page.orders.iter().filter_map(Order::movement) {
            if let Ok(posting @ Posting { to: Some(payee), asset, .. }) = self.posting(payer, movement)
                && !refused.contains(&key)
                && self.done(cx.journal, payer, key).is_none()
                && page.open.insert(key)
            {
                // Until the finish, a payer may only be waiting for a lost deposit. That brings back nothing that it has
                // taken out since.
                let doubted = *doubts.entry(asset).or_insert_with(|| {
                    if cx.journal.is_restoring() {
                        self.withdrawn_again(cx, payer, asset)
                    } else {
                        Total::MAX
                    }
                });
                let line = Line { memo: movement.memo(), ..Line::new(cx.now.wall, key, posting) };
                page.by_payee.entry(payee).or_default().push(Promise { line, doubted });
            }
        }
        page
    }

    /// Whether a node that has no account is asking after what it has lost.
    pub(crate) fn has_lost_account_of(&self, node: PublicKey) -> bool {
        let is_asking = self.arrears.lists.get(&node).is_some_and(|list| self.sessions.subscribes(list.conn));
        is_asking && self.ledger.account(node).is_none()
    }
}

//! The receiver of an atomic payment keeps its pieces in the node's own account, until the last one credits them all.
//!
//! A gathering ends in one round, by that credit or by the beginning of its return. Either closes its receipt.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Total};
use tallow_wire::WallTime;

use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::envelope::Pieces;
use crate::payments::host::Host;
use crate::payments::remit::table::{Entry, Share};
use crate::store::{Gathering, Party, Record, Return};
use crate::types::address::Address;
use crate::types::history::{Activity, Receipt};
use crate::types::request::MAX_TIMEOUT_S;

/// Each may become a pending payment of the node's own account. A source has no more of them than it leaves free.
const PLACES: usize = 65_536;
/// For a piece that left just before its sender's timeout.
const GRACE: Duration = Duration::from_secs(30);

impl Entry for Gathering {
    fn record(key: EntryKey, entry: Option<Self>) -> Record<'static> {
        Record::Gathering(key, entry)
    }

    fn share(&self) -> Share {
        Share {
            holder: self.source,
            room: self.room,
            apart: self.pieces,
            ..Share::of(self.account, self.method)
        }
    }

    fn due(&self) -> Option<WallTime> {
        Some(self.until)
    }
}

impl Payments {
    /// For a piece that makes the receipt's sum `delivered`. The first needs room for the total.
    pub(super) fn check_room_for_piece(
        &self,
        host: &Host<'_>,
        (id, to): (&EntryKey, &Address),
        source: Party,
        (total, delivered): (Total, Total),
    ) -> Result<(), Rejection> {
        let (gatherings, returns) = (&self.remittances.gatherings, &self.remittances.returns);
        let needed = match gatherings.get(id) {
            Some(gathering) => delivered.saturating_sub(gathering.room),
            None if gatherings.crowd(source) + returns.crowd(source) < PLACES => total.max(delivered),
            None => {
                let cause = "too many payments over this lane are still in pieces at the receiver";
                return Err(Rejection::new(Code::T05_RATE_LIMITED, cause));
            }
        };
        self.check_ceiling(host, to, needed)
    }

    /// The receipt has just taken a piece that is not its last.
    pub(super) fn gather(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (id, receipt): (EntryKey, Receipt),
        (source, Pieces { total, timeout_s }): (Party, Pieces),
        credit: Amount,
    ) {
        let Receipt { account, method, delivered: pieces, .. } = receipt;
        let until = cx.now.wall + Duration::from_secs(timeout_s.into());
        let until = until.min(receipt.at + Duration::from_secs(MAX_TIMEOUT_S.into())) + GRACE;
        let so_far = self.remittances.gatherings.get(&id).copied().unwrap_or_else(|| {
            let first = Gathering {
                source,
                account,
                method,
                total,
                pieces,
                room: Total::ZERO,
                until,
                is_inherited: false,
            };
            Gathering { room: total.min(self.share_of_room(host, &first)), ..first }
        });
        let gathering = Gathering { pieces, room: so_far.room.max(pieces), until, ..so_far };
        self.remittances.gatherings.put(cx, host.parts.accounts, id, gathering);
        host.parts.accounts.book_apart(cx, (id, receipt), credit);
    }

    /// A first piece may be dust. So beyond their pieces, one source's gatherings hold no more room than they leave free.
    fn share_of_room(&self, host: &Host<'_>, new: &Gathering) -> Total {
        let terms = &host.parts.settings.accounts[&new.account];
        if terms.ceiling.is_none() {
            return Total::ZERO;
        }
        let free = host.parts.accounts.room(new.account, terms, new.method).saturating_sub(new.pieces);
        let promised = self.remittances.gatherings.promised(new.source, (new.account, new.method));
        new.pieces + Total(free.saturating_sub(promised).0 / 2)
    }

    /// Its sender has closed it short, or its date has passed.
    pub(in crate::payments) fn end_gathering(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        id: EntryKey,
    ) {
        let (
            Some(Gathering { source, method, pieces, is_inherited, .. }),
            Some(Activity::Received(mut receipt)),
        ) = (self.remittances.gatherings.remove(cx, host.parts.accounts, id), Activity::find(cx, &id))
        else {
            unreachable!("a gathering commits with its receipt");
        };
        let origin = **receipt.origin.as_ref().expect("a piece names its origin");
        receipt.close();
        Activity::Received(receipt).archive(cx, id);
        let back = Return { source, origin, method, left: pieces, tries: 0, is_inherited };
        self.remittances.returns.put(cx, host.parts.accounts, id, back);
    }
}

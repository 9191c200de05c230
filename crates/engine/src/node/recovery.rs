//! From the journal to the node's state, and back as a checkpoint.

use std::borrow::Cow;

use tallow_journal::Checkpoint;

use crate::frame::BundleId;
use crate::node::Node;
use crate::settings::{Account, Change, OpenAccounts, Settings};
use crate::store::{FlightRecord, KeptAnswer, Party, Record, Transfer, pack_accounts};

impl Node {
    pub(super) fn replay_record(&mut self, record: Record<'_>) {
        match record {
            Record::Fulfilled(transfer, kept, flight) => self.replay_fulfill(transfer, kept, flight, false),
            Record::Proved(transfer, kept, id) => self.replay_fulfill(transfer, kept, Some(id), true),
            Record::Kept(peer, kept) => {
                let link = self.links.find_or_add(peer);
                self.links[link].replies.replay(kept);
            }
            Record::Lane(peer, method, number) => {
                number.into_iter().for_each(|id| self.books.add(id, peer, method));
                self.lane(peer, method);
            }
            Record::Flight(record) => self.switch.replay(&mut self.books, record),
            Record::Stake(record) => self.switch.replay_stake(&mut self.books, record),
            Record::LaneForgotten(lane) => self.forget_lane(lane),
            Record::Counters(lane, counters) => self.books.replay(lane, counters),
            Record::Posting { .. }
            | Record::Sums(_)
            | Record::Balance { .. }
            | Record::Balances(..)
            | Record::Review(_) => self.accounts.replay(record),
            Record::Accounts(terms, tokens) => {
                for (name, token_sha256) in tokens {
                    let opening = Change::Account(name, Some(Account { token_sha256, ..terms.clone() }));
                    self.replay_record(Record::Change(Cow::Owned(opening)));
                }
            }
            Record::AccountArchived(account) => self.accounts.forget(account),
            Record::PacketsMoved(account, method, has_moved) => {
                self.accounts.replay_packets((account, method), has_moved)
            }
            Record::Policy(account, policy) => self.accounts.policies.replay(account, policy),
            Record::Earned(method, earnings) => self.books.replay_earnings(method, earnings),
            Record::Untold(id, until, may_be_old) => {
                self.payments.status_outbox.replay(id, until, may_be_old)
            }
            Record::Restore(_)
            | Record::HeardSinceRestore(_)
            | Record::Takers(..)
            | Record::AskedBack(..)
            | Record::Exits(_) => self.payments.restore.replay(record),
            Record::Periods(periods) => self.periods = Some(periods),
            Record::Token(name, token) => self.oversight.replay_token(name, token),
            Record::Oversight(_) => unreachable!("its replay can fail, so the caller does that"),
            Record::Bookmark(name, value) => self.bookmarks.replay(name, value),
            Record::Carried(_) | Record::Inherited(_) => {}
            Record::RouteOrigin(prefix, is_learned) => self.replay_origin(prefix, is_learned),
            Record::LostInOutages(from, account, value) => {
                self.switch.handed.replay_lost((from, account), value)
            }
            Record::Unpaid(list) => self.switch.handed.unpaid = list,
            Record::Handed(id, handed) => self.switch.handed.replay(id, handed.map(Cow::into_owned)),
            Record::Payment(progress) => self.payments.replay(progress.into_owned()),
            Record::PaymentEnded(key) => self.payments.replay_end(&key),
            Record::Closing(key, it) => self.payments.closings.owed.replay(key, it),
            Record::Gathering(id, it) => self.payments.remittances.gatherings.replay(id, it),
            Record::Return(id, it) => self.payments.remittances.returns.replay(id, it),
            Record::Recourse(key, it) => self.payments.remittances.recourses.replay(key, it),
            Record::FirmQuote(key, it) => self.payments.remittances.quotes.replay(key, it),
            Record::Budget(method, terms, lost) => self.accounts.budgets.replay(method, terms, lost),
            Record::ReturnCosts(account, method, costs) => {
                self.accounts.budgets.replay_costs((account, method), costs)
            }
            Record::ClosedUntil(until) => self.payments.dust.closed_until = until,
            Record::LowFee(fee) => self.payments.fees.replay(fee),
            Record::Change(change) => {
                self.apply(change.into_owned());
            }
            Record::Versions(versions) => self.versions = versions,
            Record::ApiTokens(tokens) => self.api_tokens = Some(tokens),
            Record::Filed(change) => self.unstarted.replay_filed(change.into_owned()),
            Record::Frozen(peer, frozen, at) => self.set_frozen(peer, frozen, at),
            Record::Announced(sequence, profile, marks) => {
                self.announcer.marks = marks;
                self.announcer.last = Some((sequence, profile.into_owned()))
            }
            Record::Warning(watched, warning) => self.treasury.warnings.replay(watched, warning),
            Record::Moved(watched, amount) => self.treasury.warnings.replay_moved(watched, amount),
            Record::LateFill(fill) => self.prices.count_late(fill),
            Record::Advised(asset, key, moved) => self.treasury.warnings.replay_advised(asset, key, moved),
            Record::Prices(record) => self.prices.replay(record),
            Record::Funding(record) => self.funding.replay(record),
        }
    }

    fn replay_fulfill(
        &mut self,
        transfer: Transfer,
        kept: Option<KeptAnswer<'_>>,
        flight: Option<BundleId>,
        is_due: bool,
    ) {
        let payer = flight.and_then(|id| self.switch.replayed_payer(id));
        if let Some(id) = flight {
            self.switch.replay(&mut self.books, FlightRecord::Ended(id));
        }
        self.with_switch(|switch, parts| switch.count(parts, &transfer, payer, flight.filter(|_| is_due)));
        if let Some(fill) = transfer.fill {
            self.prices.replay_fill(fill);
        }
        if let (Party::Lane(lane), Some(kept)) = (transfer.from, kept) {
            self.replay_record(Record::Kept(self.books[lane].peer, kept));
        }
    }

    /// All but the [`Node::account_records`].
    pub(super) fn write_checkpoint(&self, out: &mut Checkpoint<'_>) {
        let mut write = |record: Record<'_>| record.with_bytes(&mut *out);
        for (id, lane) in self.books.iter() {
            write(Record::Lane(lane.peer, lane.method, Some(id)));
            write(Record::Counters(id, *lane.counters()));
        }
        self.books.blame_records().chain(self.switch.checkpoint()).map(Record::Flight).for_each(&mut write);
        self.switch.old_doubts.checkpoint().map(Record::Stake).for_each(&mut write);
        let others = Settings { accounts: OpenAccounts::default(), ..self.settings.clone() };
        others
            .changes_since(&Settings::default())
            .into_iter()
            .for_each(|it| write(Record::Change(Cow::Owned(it))));
        write(Record::Versions(self.versions));
        self.api_tokens.map(Record::ApiTokens).into_iter().for_each(&mut write);
        for link in self.links.iter() {
            link.frozen
                .then_some(Record::Frozen(link.key, true, link.frozen_at))
                .into_iter()
                .for_each(&mut write);
            link.replies.iter().map(|kept| Record::Kept(link.key, kept)).for_each(&mut write);
        }
        if let Some((sequence, profile)) = &self.announcer.last {
            write(Record::Announced(*sequence, Cow::Borrowed(profile), self.announcer.marks));
        }
        self.payments
            .checkpoint()
            .map(|progress| Record::Payment(Cow::Borrowed(progress)))
            .for_each(&mut write);
        self.payments.remittances.checkpoint().chain(self.accounts.budgets.checkpoint()).for_each(&mut write);
        self.oversight.checkpoint().for_each(|record| write(Record::Oversight(&record)));
        self.switch.handed.checkpoint().for_each(&mut write);
        self.bookmarks.checkpoint().for_each(&mut write);
        self.payments.closings.owed.checkpoint().for_each(&mut write);
        self.payments.status_outbox.checkpoint().for_each(&mut write);
        self.payments.restore.checkpoint().for_each(&mut write);
        for (prefix, is_learned) in &self.route_origins {
            write(Record::RouteOrigin(prefix.clone(), Some(*is_learned)));
        }
        self.books
            .earned()
            .into_iter()
            .for_each(|(method, earnings)| write(Record::Earned(method, earnings)));
        self.periods.into_iter().map(Record::Periods).for_each(&mut write);
        write(Record::ClosedUntil(self.payments.dust.closed_until));
        self.payments.fees.checkpoint().into_iter().map(Record::LowFee).for_each(&mut write);
        self.treasury.warnings.checkpoint().for_each(&mut write);
        self.prices.checkpoint().map(Record::Prices).for_each(&mut write);
        self.funding.checkpoint().map(Record::Funding).for_each(&mut write);
    }

    /// There may be millions, so they are made from a snapshot, as the journal has room for them.
    pub(super) fn account_records(&self) -> impl Iterator<Item = Record<'static>> + use<> {
        pack_accounts(self.settings.accounts.snapshot())
            .chain(self.accounts.checkpoint())
            .chain(self.accounts.policies.checkpoint())
            .chain(self.accounts.reviews.checkpoint())
    }
}

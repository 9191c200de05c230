//! Takes the lines of the hub's statement into the books, and squares the books with the hub at its end.

use tallow_journal::{Context, Urgency};
use tallow_ledger::{Line, Posting, Trace};
use tallow_money::{Name, Signed};
use tallow_wire::{PublicKey, earliest};

use super::HubClient;
use crate::accounts::Cause;
use crate::business::HubDeposit;
use crate::funding::deposits::{FirstOutcome, Owner};
use crate::funding::outbox::{NoRoom, key_of};
use crate::funding::refunds::line_of;
use crate::funding::trail::Kept;
use crate::funding::{OwnLine, Parts, Record, lost_payouts, own_doubts, retirement};
use crate::store::{DoubtedLines, HubProgress, Needs, Question, Side};
use crate::types::history::{Payout, own_account};

impl HubClient {
    /// Once the hub has said how long the statement is. The lost books may also have sent back what these hold, or
    /// have added to a refund that these owe.
    pub(super) fn doubted_lines(&self, parts: &Parts<'_>) -> DoubtedLines {
        let HubProgress { line, doubted, .. } = self.progress;
        if !self.progress.is_in_doubt() {
            return doubted;
        }
        let owed = self.accounts.values().flat_map(|account| account.outbox.refunds.iter()).map(line_of);
        let open = owed.chain(parts.accounts.reviews.first_held_line(self.hub));
        let after = open.map(|first| first.saturating_sub(1)).fold(doubted.after.min(line), u64::min);
        DoubtedLines { after, last: doubted.last.min(self.deposits.last_line) }
    }

    /// Whether books that were lost may have sent back the deposit on this line, and these have yet to book that.
    pub fn may_have_returned(&self, line: u64) -> bool {
        let known = &self.deposits.lost_refunds;
        self.progress.is_in_doubt() && (!self.is_up() || known.next().is_some() || known.contains(line))
    }

    pub(super) fn on_statement(
        &mut self,
        cx: &mut Context<'_>,
        own: PublicKey,
        (after, lines): (u64, &[Line]),
        parts: &mut Parts<'_>,
    ) -> Result<(), String> {
        let in_order = lines.iter().zip(after + 1..).all(|(line, number)| line.number == number);
        if lines.is_empty() || !in_order {
            return Err("its statement has a gap".into());
        }
        if let Some(search) = &mut self.deposits.search {
            search.read(own, lines);
            return Ok(());
        }
        if self.deposits.lost_refunds.next().is_some() {
            self.deposits.lost_refunds.read(own, (self.hub, self.trail.rewinds()), lines);
            return Ok(());
        }
        for (index, line) in lines.iter().enumerate() {
            let Ok(kept) = self.on_line(cx, own, line, parts) else {
                // To skip the line would lose a deposit, and to hang up would stop the lanes' top-ups.
                tracing::warn!(hub = %self.hub, line = line.number, "deposits wait behind one that the node has no room for");
                self.deposits.pause(cx.now.time);
                if self.planned.is_empty() {
                    self.planned = self
                        .deposits
                        .unnameable_refunds((self.hub, &self.trail), own, &lines[index..])
                        .into();
                }
                break;
            };
            self.trail.note(cx, line, kept);
            (self.progress.line, self.progress.line_at) = (line.number, Some(line.at));
            self.deposits.owes_report |= line.trace.is_some() && line.posting.to == Some(own);
        }
        let is_flood = self.crumbs.book(cx, parts);
        self.trail.end_page(cx, &mut self.progress);
        self.deposits.page_ended(cx.now.time, lines.len(), is_flood);
        Record::Progress(self.hub, self.progress).append(cx, Urgency::Soon);
        self.reconcile(cx, parts, |_| true);
        Ok(())
    }

    /// A round's share. What it finds is sent again with the transfers of the trail.
    pub(super) fn search_history(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        let Some(search) = self.deposits.search.as_mut().filter(|search| search.next().is_none()) else {
            return;
        };
        if !search.is_at_hand(cx) {
            return self.deposits.pause(cx.now.time);
        }
        self.deposits.next_request = cx.now.time;
        let Some(lost) = search.find_more(cx, self.hub) else {
            (self.deposits.search, self.progress.seeks_payouts) = (None, false);
            Record::Progress(self.hub, self.progress).append(cx, Urgency::Soon);
            return self.reconcile(cx, parts, |_| true);
        };
        for payout in lost {
            let key = key_of(&payout);
            if self.accounts.get(&payout.method.asset()).is_none_or(|account| !account.outbox.owes(key)) {
                self.trail.set_unlisted(cx, key, true);
            }
        }
    }

    fn on_line(
        &mut self,
        cx: &mut Context<'_>,
        own: PublicKey,
        line: &Line,
        parts: &mut Parts<'_>,
    ) -> Result<Kept, NoRoom> {
        let is_receipt = line.posting.to == Some(own) && line.posting.from.is_some();
        let Some(method) = self.method_of(line.posting.asset) else {
            let is_settled = !is_receipt || line.memo.is_none() || self.deposits.take_sent_back(line.number);
            return if is_settled { Ok(Kept::default()) } else { Err(NoRoom) };
        };
        let (now, Posting { to, amount, .. }) = (cx.now.time, line.posting);
        let change = if to == Some(own) { amount.0.cast_signed() } else { -amount.0.cast_signed() };
        let payout = (to != Some(own)).then(|| Payout::find(cx, &line.key)).flatten();
        let payout = payout.filter(|it| (it.method, it.amount, it.to) == (method, amount, to));
        let is_unread = matches!(line.trace, Some(Trace::Returns(key)) if !Needs::default().row(cx, key));
        let returns_again = !is_unread
            && matches!(line.trace, Some(Trace::Returns(key))
            if is_receipt && Payout::find(cx, &key).is_some_and(|it| it.is_back() && it.to == line.posting.from));
        let is_to_stranger = payout.is_none() && to.is_some_and(|to| to != own);
        let mut is_posted = payout.is_some();
        let is_outside = line.posting.from.is_none() || to.is_none();
        let loss = self.accounts.get(&method.asset()).map(|account| account.outbox.loss);
        let is_in_doubt = is_outside
            && payout.is_none()
            && !line.makes_good()
            && loss.is_some_and(|loss| loss.may_be_repeated_by(change));
        if (is_in_doubt || is_unread) && !parts.accounts.reviews.has_room(own_account(), method) {
            return Err(NoRoom);
        }
        let first = self.deposits.first_outcome(cx, parts, (self.hub, &self.trail), line);
        let owner = if first == Some(FirstOutcome::Booked) {
            Owner::Repeat
        } else if is_receipt {
            self.open_account(method)?;
            is_posted = true;
            let outbox = &mut self.accounts.get_mut(&method.asset()).expect("it is open").outbox;
            let line = (line, first == Some(FirstOutcome::WentBack));
            self.deposits.book(cx, parts, (outbox, &mut self.crumbs, &self.trail), method, line)?
        } else if let Some(Trace::Returns(withdrawal)) = line.trace.filter(|_| change > 0)
            && let Some(account) = self.accounts.get_mut(&method.asset())
            && let deposit = (HubDeposit { line: line.number, from: None, rewinds: self.trail.rewinds() })
            && account.outbox.came_back(cx, parts, withdrawal, (method, amount), deposit)
        {
            is_posted = true;
            Owner::Customer
        } else if is_to_stranger && parts.accounts.note_lost_return(cx, method, line) {
            (self.deposits.owes_report, is_posted) = (true, true);
            Owner::Sender
        } else if is_to_stranger && self.deposits.lost_refunds.contains(line.number) {
            self.deposits.owes_report = true;
            Owner::Sender
        } else if payout.as_ref().is_none_or(Payout::is_capital) {
            Owner::Node
        } else {
            Owner::Customer
        };
        let is_unknown = payout.is_none() && owner == Owner::Node;
        // The lost books may have sent one again, whose first line the hub has lost.
        let is_lost_payout = (is_unknown || (payout.is_none() && owner == Owner::Repeat))
            && change < 0
            && line.number <= self.progress.doubted.last;
        if is_lost_payout {
            lost_payouts::note(cx, &self.trail, method, line);
        } else if is_unknown && change > 0 {
            lost_payouts::note_return(cx, method, line);
        }
        let sent = (payout.is_some() || is_lost_payout).then_some(line.key);
        let went_back = is_receipt && owner == Owner::Sender;
        let is_named = sent.is_some()
            || went_back
            || (payout.is_none() && matches!(owner, Owner::Customer | Owner::Node));
        let mut own_money = if owner == Owner::Node { change } else { 0 };
        let may_repeat = is_receipt
            && owner == Owner::Node
            && self.trail.take_untraced(cx, self.progress.untraced_lines, own_account(), (method, amount));
        if let Some(account) = self.accounts.get_mut(&method.asset()).filter(|_| payout.is_none()) {
            if !is_posted {
                parts.accounts.post(cx, Side::Hub, Side::Equity, (method, Signed(change)), Cause::Line);
            }
            let loss = &mut account.outbox.loss;
            // On a doubted line, the loss that is made good may be one that only the lost books had counted.
            if owner == Owner::Repeat || (line.makes_good() && line.number > self.progress.doubted.last) {
                loss.apply(cx, parts.accounts, method, change);
                own_money = 0;
            } else if (is_in_doubt || is_unread && change > 0) && owner == Owner::Node {
                own_doubts::hold(cx, parts.accounts, (self.trail.rewinds(), line), method, change, is_unread);
                own_money = 0;
            } else if line.makes_good() || may_repeat || (loss.has_untraced && returns_again) {
                own_money = loss.make_good(cx, parts.accounts, method, change);
            }
        }
        if own_money != 0 {
            let payout = match line.trace {
                Some(Trace::Returns(key)) if change > 0 => Some(key),
                _ => sent,
            };
            self.own_money.push(OwnLine { method, change: own_money, at: line.at, payout });
        }
        let was_retired = self.progress.retired_key.is_some();
        let guessed = payout.as_ref().filter(|_| was_retired && retirement::take_guess(cx, line.key));
        if let Some(guessed) = guessed {
            parts.accounts.post(cx, Side::Equity, Side::Hub, (method, amount), Cause::LostRecords);
            if guessed.is_back() && !guessed.is_capital() {
                own_doubts::note_paid_twice(cx, parts.accounts, guessed);
            }
        }
        if self.accounts.contains_key(&method.asset()) {
            self.with_account(method, |account| {
                // The line is how the node hears of a payout whose answer was lost. Any other has been posted.
                let change_at_hub = match payout.as_ref().filter(|_| guessed.is_none()) {
                    Some(_) => -account.outbox.answered(cx, parts, line.key, Ok(amount)).0.cast_signed(),
                    None => change,
                };
                account.count_line(cx, change_at_hub);
                if change > 0 && owner != Owner::Sender {
                    account.outbox.note_deposit(now, amount);
                }
                account.reconsider(now);
            });
        }
        Ok(Kept { name: is_named.then(|| self.deposits.name_of(self.hub, line)), payout: sent, went_back })
    }

    pub(super) fn reconcile(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        has_news: impl Fn(Name) -> bool,
    ) {
        if !self.is_current() || !self.trail.has_unlisted_at_hand(cx) {
            return;
        }
        let is_counting = self.accounts.values().any(|account| account.outbox.loss.is_counting);
        self.deposits.owes_report |= is_counting;
        for payout in self.trail.take_unlisted(cx) {
            let Some(account) = self.accounts.get_mut(&payout.method.asset()) else { continue };
            if self.progress.retired_key.is_some() && retirement::take_guess(cx, key_of(&payout)) {
                Question::Unlisted.ask(cx, parts.accounts, &payout);
            } else if is_counting {
                account.outbox.send_again(cx, parts, &self.trail, payout);
            }
        }
        for (_, account) in self.accounts.iter_mut().filter(|(asset, _)| is_counting || has_news(**asset)) {
            account.outbox.drop_lost_refunds(cx, parts, &self.trail);
            let own_money = account.reconcile(cx, parts.books, parts.accounts);
            let line = OwnLine { method: account.method, change: own_money, at: cx.now.wall, payout: None };
            self.own_money.extend((own_money != 0).then_some(line));
            if is_counting {
                account.reconsider(cx.now.time);
                self.due = earliest([self.due, account.credit.due()]);
            }
        }
    }
}

//! Counts the payments whose repeat nobody would recognize, so that restored books know how many they lack.

use tallow_journal::{BackedUp, Context, Urgency};
use tallow_wire::WallTime;

use crate::funding::ExitsAtHubs;
use crate::store::{ExitCount, Record, Search};

/// An exit is a payment that leaves Tallow, or a later try, of which an earlier try's receiver may know nothing.
/// So is a return. A hub has its number before it leaves, or else the store has its key.
/// Until restored books have found as many as the hubs have counted, nothing goes by itself that could repeat one.
#[derive(Debug, Default)]
pub(super) struct Exits {
    state: ExitCount,
    /// The highest number that the hubs are to hear.
    to_tell: u32,
    /// As of the last round.
    hubs: ExitsAtHubs,
}

impl Exits {
    pub fn replay(&mut self, state: ExitCount) {
        // The last run may have let one go that no hub has heard of.
        (self.state, self.to_tell) = (state, state.last.unwrap_or(0));
    }

    pub fn checkpoint(&self) -> Option<Record<'static>> {
        (self.state != ExitCount::default()).then_some(Record::Exits(self.state))
    }

    fn write(&mut self, cx: &mut Context<'_>, state: ExitCount) {
        if std::mem::replace(&mut self.state, state) != state {
            Record::Exits(state).append(cx, Urgency::Now);
        }
    }

    fn amend(&mut self, cx: &mut Context<'_>, change: impl FnOnce(Search) -> Search) {
        self.write(cx, ExitCount { search: self.state.search.map(change), ..self.state });
    }

    pub fn next_number(&mut self, cx: &mut Context<'_>) -> Option<u32> {
        let last = Some(self.last(cx)?.saturating_add(1));
        self.write(cx, ExitCount { last, ..self.state });
        last
    }

    fn last(&self, cx: &Context<'_>) -> Option<u32> {
        self.state.last.or(cx.journal.has_backup().then_some(0))
    }

    pub fn to_tell(&self, cx: &Context<'_>) -> Option<u32> {
        self.last(cx).map(|_| self.to_tell)
    }

    pub fn tell_hubs(&mut self, number: u32) -> BackedUp {
        self.to_tell = self.to_tell.max(number);
        match self.hubs {
            ExitsAtHubs { kept, .. } if kept >= number => BackedUp::Yes,
            ExitsAtHubs { is_stalled: true, .. } => BackedUp::StoreIsDown,
            _ => BackedUp::Soon,
        }
    }

    pub fn begin_search(&mut self, cx: &mut Context<'_>, is_counted: bool) {
        let known = self.state.last.unwrap_or(0);
        let is_counted = is_counted && known < u32::MAX && !self.may_be_missing(None);
        let search = Search { found: known, shown: known, is_counted, ended_at: None };
        self.write(cx, ExitCount { search: Some(search), ..self.state });
    }

    pub fn hear_hubs(&mut self, cx: &mut Context<'_>, hubs: ExitsAtHubs) {
        self.hubs = hubs;
        let (news, mut search) = (hubs.news, self.state.search);
        if let Some(it) = &mut search {
            it.is_counted &= !news.may_be_higher && news.count < u32::MAX;
            if news.count > it.shown {
                (it.shown, it.ended_at) = (news.count, None);
            }
            if !it.is_counted && cx.journal.is_restoring() {
                it.ended_at = None;
            }
            if it.is_counted && it.found >= it.shown && hubs.have_all_answered {
                it.ended_at.get_or_insert(cx.now.wall);
            }
        }
        let last = self.last(cx).max(Some(news.count).filter(|count| *count > 0));
        self.write(cx, ExitCount { last, search });
    }

    pub fn note_found(&mut self, cx: &mut Context<'_>) {
        self.amend(cx, |it| Search { found: it.found.saturating_add(1), ..it });
    }

    /// By the operator's word. A hub that shows more later opens it again.
    pub fn end_search(&mut self, cx: &mut Context<'_>) {
        let now = Some(cx.now.wall);
        self.amend(cx, |it| Search {
            found: it.shown,
            is_counted: true,
            ended_at: it.ended_at.or(now),
            ..it
        });
    }

    /// Now, or when a request was made that has waited for approval since.
    pub fn may_be_missing(&self, asked_at: Option<WallTime>) -> bool {
        let search = self.state.search;
        search.is_some_and(|it| it.ended_at.is_none_or(|end| asked_at.is_some_and(|at| at <= end)))
    }

    pub fn problem(&self) -> Option<String> {
        let search = self.state.search.filter(|it| it.ended_at.is_none())?;
        let how_many = match search.shown.saturating_sub(search.found) {
            _ if !search.is_counted => "nobody knows how many".into(),
            0 => "a hub has yet to say how many".into(),
            count => format!("{count} not yet booked"),
        };
        Some(format!(
            "the restore may have lost outside payments, retries or returns ({how_many}), so no new outside payment, payroll, \
             batch or refund goes by itself: repeat them, or run `tallow restore --all-repeated` if none is left"
        ))
    }
}

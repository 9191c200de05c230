//! When the postings are checked, and what the maker hears of them.

use tallow_journal::Context;

use super::Node;
use crate::funding::Counts;

impl Node {
    /// Recounts the money from every account, review and lane, and says where the postings differ. Only between rounds.
    pub(super) fn recount_money(&self) -> Result<(), String> {
        self.counts().recount()
    }

    /// The same for books that have only been replayed, as a backup's are.
    pub fn check_books(&self) -> Result<(), String> {
        if self.accounts.has_sums() { self.recount_money() } else { Ok(()) }
    }

    /// Holds the replay to the postings. Earlier releases stored no sums, so theirs begin as they are counted.
    pub(super) fn open_sums(&mut self, cx: &mut Context<'_>) {
        if !self.accounts.has_sums() {
            let counted = self.counts().count_all();
            self.accounts.begin_sums(cx, counted);
        }
        assert_eq!(self.recount_money(), Ok(()));
    }

    /// It comes before the round's commit, so a node that halts here starts again from books that balance.
    pub(super) fn assert_equity(&self) {
        assert_eq!(self.counts().check(), Ok(()));
    }

    /// A maker sells nothing that the operator has just credited or withdrawn.
    pub(super) fn tell_maker(&mut self) {
        for (method, credited) in self.accounts.take_news_for_maker() {
            self.prices.note_credit(method, credited.0);
            *self.treasury.credited.entry(method).or_default() += credited;
            self.recount_own_money();
            self.auditor.hurry();
        }
    }

    fn counts(&self) -> Counts<'_> {
        Counts { books: &self.books, accounts: &self.accounts, funding: &self.funding }
    }
}

//! The maker's own money that moves while hedges wait for approval. It would have delivered them, had they been recorded.

use tallow_journal::EntryKey;

use super::hedges::up_to;
use super::risk::Rebalanced;

/// What such money did instead, with its sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Early {
    pub worked_off: i128,
    /// It found no position, and was taken for capital.
    pub spare: i128,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct EarlyMove {
    /// Those that waited for money in its direction. The first to be approved gets it.
    pub hedges: Vec<EntryKey>,
    /// A withdrawal may come back.
    pub payout: Option<EntryKey>,
    pub money: Early,
}

/// In one asset, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct EarlyMoves {
    pub moves: Vec<EarlyMove>,
}

impl Early {
    pub fn of(change: i128, done: Rebalanced) -> Self {
        Self { worked_off: done.worked_off, spare: change - done.banked - done.delivered - done.worked_off }
    }

    pub fn total(self) -> i128 {
        self.worked_off + self.spare
    }

    /// At most `amount` of it. What has moved the position comes first.
    pub fn part(self, amount: i128) -> Self {
        let worked_off = up_to(self.worked_off, amount);
        Self { worked_off, spare: up_to(self.spare, amount - worked_off) }
    }

    fn add(&mut self, other: Self, sign: i128) {
        self.worked_off += sign * other.worked_off;
        self.spare += sign * other.spare;
    }
}

impl EarlyMoves {
    /// Forgets what no hedge waits for.
    pub fn keep_for(&mut self, waiting: &[EntryKey]) {
        self.moves.retain(|it| it.money.total() != 0 && it.hedges.iter().any(|it| waiting.contains(it)));
    }

    pub fn add(&mut self, new: EarlyMove) {
        // Anyone can send the node a cent, so deposits are summed.
        match self.moves.iter_mut().find(|it| (&it.hedges, it.payout) == (&new.hedges, new.payout)) {
            Some(same) => same.money.add(new.money, 1),
            None => self.moves.push(new),
        }
    }

    /// A withdrawal has come back, and spare ones have worked off `taken_over` in its place.
    pub fn undo(&mut self, payout: EntryKey, mut taken_over: i128) {
        self.moves.retain(|it| it.payout != Some(payout));
        for EarlyMove { money, .. } in self.moves.iter_mut().rev() {
            let part = up_to(money.spare, taken_over);
            money.add(Early { worked_off: part, spare: -part }, 1);
            taken_over -= part;
        }
    }

    /// Up to one side of a hedge.
    pub fn take(&mut self, hedge: EntryKey, side: i128) -> Early {
        let mut taken = Early::default();
        for EarlyMove { money, .. } in self.moves.iter_mut().filter(|it| it.hedges.contains(&hedge)) {
            let part = money.part(side - taken.total());
            money.add(part, -1);
            taken.add(part, 1);
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: EntryKey = [1; 16];
    const SECOND: EntryKey = [2; 16];

    fn moved(hedges: &[EntryKey], payout: Option<EntryKey>, worked_off: i128, spare: i128) -> EarlyMove {
        EarlyMove { hedges: hedges.into(), payout, money: Early { worked_off, spare } }
    }

    #[test]
    fn money_goes_once_to_a_hedge_that_waited_when_it_moved() {
        let mut early = EarlyMoves::default();
        early.add(moved(&[FIRST], None, 300, 0));
        early.add(moved(&[FIRST, SECOND], None, 400, 0));
        early.add(moved(&[FIRST, SECOND], None, 100, 200));
        assert_eq!(early.clone().take(SECOND, 900), Early { worked_off: 500, spare: 200 });
        assert_eq!(early.take(FIRST, -600), Early::default());
        assert_eq!(early.take(FIRST, 600), Early { worked_off: 600, spare: 0 });
        assert_eq!(early.take(SECOND, 900), Early { worked_off: 200, spare: 200 });
    }

    #[test]
    fn a_withdrawal_that_came_back_delivers_nothing() {
        let mut early = EarlyMoves::default();
        early.add(moved(&[FIRST], Some([3; 16]), -800, 0));
        early.add(moved(&[FIRST], Some([4; 16]), 0, -500));
        early.undo([3; 16], -500);
        assert_eq!(early.take(FIRST, -800), Early { worked_off: -500, spare: 0 });
    }
}

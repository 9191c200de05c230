//! The warnings that stand. They are journalled, so that a restart repeats each as it was and asks for no second move.

use std::collections::{BTreeMap, BTreeSet};

use tallow_journal::{Context, Urgency};
use tallow_money::{Name, Signed, Total};

use crate::store::Record;
use crate::types::band::{Move, MoveAction, Watched};

#[derive(Debug, Default)]
pub(crate) struct Warnings {
    standing: BTreeMap<Watched, Move>,
    /// The key of the last hedge that was asked for in each asset, and what money has taken off the position since.
    advised: BTreeMap<Name, (String, Signed)>,
    /// How many this run has given.
    count: u64,
    /// Those whose event this run has raised.
    told: BTreeSet<Watched>,
    /// What has moved in answer to each.
    moved: BTreeMap<Watched, Total>,
    /// Those that were given under another band or limit, and stand only if they are due under the new one.
    outdated: BTreeSet<Watched>,
}

/// What one look at funds or a position has found.
#[derive(Clone, Copy, Default)]
pub(super) struct Need {
    /// What would bring it to its target.
    pub change: Signed,
    pub is_due: bool,
}

impl Warnings {
    /// The move that is due now. A warning stands until half of its need has gone, so that funds which hover at an edge
    /// ask for one move and not for many.
    pub(super) fn judge(&mut self, cx: &mut Context<'_>, watched: Watched, need: Need) -> Option<Move> {
        let (adds, amount) =
            (need.change > Signed::ZERO, Total(need.change.0.unsigned_abs()).min(Total::MAX));
        let is_due = need.is_due && amount > Total::ZERO;
        let lingers = !self.outdated.remove(&watched);
        let stands =
            |it: &Move| it.action.adds() == adds && (is_due || (lingers && amount + amount > it.amount));
        if self.standing.get(&watched).is_some_and(|it| !stands(it)) {
            self.set(cx, watched, None);
        }
        if let Some(warning) = self.standing.get(&watched).filter(|_| !lingers) {
            // Or a replay of the change would outdate it again.
            Record::Warning(watched, Some(warning.clone())).append(cx, Urgency::Now);
            self.moved.get(&watched).inspect(|it| _ = Record::Moved(watched, **it).append(cx, Urgency::Now));
        }
        if is_due && !self.standing.contains_key(&watched) {
            let (action, subject) = match watched {
                Watched::Funds(it) => {
                    (if adds { MoveAction::Deposit } else { MoveAction::Withdraw }, it.asset())
                }
                Watched::Position(it) => (if adds { MoveAction::Buy } else { MoveAction::Sell }, it),
            };
            // With the time, it is new even to books that were restored, and differs from other nodes' at one hub.
            self.count += 1;
            let key = format!("{}-{subject}-{}-{}", action.verb(), cx.now.wall.0, self.count);
            if let Watched::Position(asset) = watched {
                self.set_advised(cx, asset, key.clone(), Signed::ZERO);
            }
            self.set(cx, watched, Some(Move { key, action, amount }));
        }
        self.standing.get(&watched).map(|it| Move { amount, ..it.clone() })
    }

    /// A warning also ends once nearly all that it asked for has moved, and the next look may give a new one. Less must
    /// not end it: anyone can send the node a cent, and a script would answer each new warning with a deposit.
    pub fn note_move(&mut self, cx: &mut Context<'_>, watched: Watched, adds: bool, amount: Total) {
        let Some(warning) = self.standing.get(&watched).filter(|it| it.action.adds() == adds) else { return };
        let moved = self.moved.entry(watched).or_default();
        *moved += amount;
        if moved.0 * 10 >= warning.amount.0 * 9 {
            self.set(cx, watched, None);
        } else {
            Record::Moved(watched, *moved).append(cx, Urgency::Now);
        }
    }

    pub fn replay_moved(&mut self, watched: Watched, amount: Total) {
        self.moved.insert(watched, amount);
    }

    pub fn note_worked_off(&mut self, cx: &mut Context<'_>, asset: Name, change: Signed) {
        if let Some((key, moved)) = self.advised.get(&asset).filter(|_| change != Signed::ZERO).cloned() {
            self.set_advised(cx, asset, key, moved + change);
        }
    }

    /// The money that has overtaken the hedge with this key, if a warning asked for that.
    pub fn moved_ahead_of(&self, asset: Name, key: &str) -> Option<Signed> {
        self.advised.get(&asset).filter(|it| it.0 == key).map(|it| it.1)
    }

    pub(super) fn outdate(&mut self, is_outdated: impl Fn(Watched, &Move) -> bool) {
        self.outdated.extend(self.standing.iter().filter(|it| is_outdated(*it.0, it.1)).map(|it| *it.0));
    }

    pub(super) fn keep_only(&mut self, cx: &mut Context<'_>, is_watched: impl Fn(Watched) -> bool) {
        let gone = Vec::from_iter(self.standing.keys().copied().filter(|it| !is_watched(*it)));
        gone.into_iter().for_each(|watched| self.set(cx, watched, None));
    }

    /// The warning as it was first given, unless this run has told of it.
    pub(super) fn untold(&mut self, watched: Watched) -> Option<Move> {
        self.standing.get(&watched).filter(|_| self.told.insert(watched)).cloned()
    }

    pub fn replay(&mut self, watched: Watched, warning: Option<Move>) {
        self.told.remove(&watched);
        self.moved.remove(&watched);
        self.outdated.remove(&watched);
        match warning {
            Some(warning) => self.standing.insert(watched, warning),
            None => self.standing.remove(&watched),
        };
    }

    pub fn replay_advised(&mut self, asset: Name, key: String, moved: Signed) {
        self.advised.insert(asset, (key, moved));
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        let advised =
            self.advised.iter().map(|(asset, (key, moved))| Record::Advised(*asset, key.clone(), *moved));
        self.standing
            .iter()
            .map(|(watched, warning)| Record::Warning(*watched, Some(warning.clone())))
            .chain(self.moved.iter().map(|(watched, amount)| Record::Moved(*watched, *amount)))
            .chain(advised)
    }

    fn set_advised(&mut self, cx: &mut Context<'_>, asset: Name, key: String, moved: Signed) {
        Record::Advised(asset, key.clone(), moved).append(cx, Urgency::Now);
        self.replay_advised(asset, key, moved);
    }

    fn set(&mut self, cx: &mut Context<'_>, watched: Watched, warning: Option<Move>) {
        Record::Warning(watched, warning.clone()).append(cx, Urgency::Now);
        self.replay(watched, warning);
    }
}

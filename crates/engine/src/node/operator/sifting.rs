//! Which of a config's values are edits. A start, a takeover and a reload all ask here.
//!
//! A value is an edit if it has changed in this file, and the journal has not taken that change from another
//! instance's file already. So each edit counts once, and a value that was left alone never counts, however old it is.

use std::collections::{BTreeSet, VecDeque};

use tallow_journal::Context;
use tallow_money::Name;

use super::traces::{Filings, MAX_FORMER_VALUES, Trace};
use crate::node::Node;
use crate::settings::{
    Change, Edit, Marks, PRESENCE, Settings, SettingsFile, Since, TOKEN, Taken, Trail, mark,
};
use crate::store::Memo;

/// One config on its way into the journal, a step at a time.
pub(super) struct Sifting {
    pub file: Settings,
    pub receipt: Taken,
    /// With this one.
    pub filings: Filings,
    /// It was edited from the journal's copy, so every difference from that is an edit.
    pub is_whole: bool,
    /// The journal may have taken other files after this filing.
    others_since: Option<u64>,
    /// Each edit came between the reading that found it and the one before.
    readings: Vec<u64>,
    /// `None` stands for an entry that has not changed.
    unseen: Box<dyn Iterator<Item = Option<(Change, Trail)>>>,
    /// With those of their fields that go back to a former value, and the reading in which each did.
    found: VecDeque<(Edit, Vec<(usize, u64)>)>,
    /// A folder that lacks its instance's last reading was restored. The config that it next found may be older than
    /// itself, so up to that reading no former value is an edit.
    restored_until: u64,
    /// These found an old file in the config's place, as a revoked token shows. Its former values are no edits.
    old_readings: BTreeSet<u64>,
    /// Such a token is still in the file. Its folder gets no receipt, so the right file can be put back unnoticed.
    pub is_old: bool,
}

#[expect(clippy::large_enum_variant, reason = "it is only returned")]
pub(super) enum Sifted {
    Edit(Edit),
    Nothing,
    End,
}

impl Node {
    /// The config's own tokens are put in force at once: one that has leaked must not share the fate of other edits.
    pub(super) fn begin_sifting(
        &mut self,
        cx: &mut Context<'_>,
        file: SettingsFile,
        is_first_upgrade: bool,
    ) -> Sifting {
        let known = Memo::<Filings>::new(Trace::Filings.key()).find(cx);
        let (last, stamps) = (known.as_ref().map(|(last, _)| *last), &file.stamps);
        let is_new = self.filed == Settings::default() && self.settings == self.filed;
        let (has_gone_back, others_since) = match stamps.since {
            Since::Filing(own) => {
                (last.is_some_and(|last| last < own), Some(own).filter(|_| last != Some(own)))
            }
            // It has missed its first receipt, and the journal has taken no file but its own.
            Since::Time(_)
                if known.iter().flat_map(|(_, readings)| readings).all(|(instance, (reading, _))| {
                    *instance == file.instance && stamps.readings.contains(reading)
                }) && known.is_some() =>
            {
                (false, None)
            }
            Since::Time(time) => (false, Some(time.0)),
            Since::Always => (true, None),
        };
        let is_whole = is_new || has_gone_back || (is_first_upgrade && stamps.is_of_first_format);
        let (settings, filed, reading) = (file.settings.clone(), self.filed.clone(), stamps.reading());
        let unseen: Box<dyn Iterator<Item = _>> = if is_whole {
            Box::new(settings.compare_with(&filed).fuse().map(move |entry| {
                let before = filed.entry(&entry.as_ref()?.at()).marks();
                Some((entry?, vec![(before, reading)]))
            }))
        } else {
            let trails = stamps.trails.clone();
            Box::new((0..trails.len()).map(move |index| {
                let (place, trail) = &trails[index];
                (!settings.lacks_peer_of(place)).then(|| (settings.entry(place), trail.clone()))
            }))
        };
        let old_readings = self.take_api_tokens(cx, &file);
        let is_old = stamps.api_tokens.last().is_some_and(|(_, reading)| old_readings.contains(reading));
        let (mut readings, filing) = (known.unwrap_or_default().1, cx.now.wall.0.max(last.unwrap_or(0) + 1));
        let restored_until = match readings.get(&file.instance).filter(|_| !is_whole) {
            Some((last, restored_until)) if stamps.readings.contains(last) => *restored_until,
            Some((last, _)) => stamps.readings.iter().copied().find(|it| it > last).unwrap_or(reading),
            None => 0,
        };
        readings.insert(file.instance, (reading, restored_until));
        Sifting {
            is_old,
            restored_until,
            receipt: Taken { reading, filing },
            filings: (filing, readings),
            others_since: others_since.filter(|_| !is_whole),
            readings: file.stamps.readings,
            file: file.settings,
            found: VecDeque::new(),
            is_whole,
            unseen,
            old_readings,
        }
    }

    /// Gives no edit until it has seen them all, since the last may show the file to be old.
    pub(super) fn sift(&self, cx: &mut Context<'_>, sifting: &mut Sifting) -> Sifted {
        match sifting.unseen.next() {
            Some(Some((entry, trail))) => self.weigh(cx, sifting, entry, &trail),
            Some(None) => {}
            None => {
                let Some((mut edit, returning)) = sifting.found.pop_front() else { return Sifted::End };
                // It is left whole, to be refused.
                if self.revives_token(cx, &edit) {
                    sifting.is_old = true;
                    return Sifted::Edit(edit);
                }
                for (field, _) in
                    returning.iter().filter(|(_, reading)| sifting.old_readings.contains(reading))
                {
                    edit.fields &= !(1 << field);
                }
                if edit.fields != 0 {
                    return Sifted::Edit(edit);
                }
            }
        }
        Sifted::Nothing
    }

    fn weigh(&self, cx: &mut Context<'_>, sifting: &mut Sifting, entry: Change, trail: &Trail) {
        let (place, marks) = (entry.at(), entry.marks());
        let former: Trail = Memo::new(Trace::Former(&place).key()).find(cx).unwrap_or_default();
        let filed = self.filed.entry(&place).marks();
        let (mut edit, mut returning) = (Edit { entry, fields: 0 }, Vec::new());
        for field in PRESENCE..marks.len().max(PRESENCE + 1) {
            let of = |marks: &Marks| marks.get(field).copied();
            let steps = steps_of(trail, &marks, field);
            let mut taken = sifting.others_since.map_or(Vec::new(), |_| steps_of(&former, &filed, field));
            let earlier = taken.partition_point(|(_, filing)| Some(*filing) <= sifting.others_since);
            taken.drain(..earlier.saturating_sub(1));
            let ((base, met_at), untaken) = pass_over(&steps, &taken, &sifting.readings);
            if let (Change::Account(name, _), TOKEN) = (&edit.entry, field) {
                let revived = untaken
                    .iter()
                    .filter(|(token, _)| token.is_some_and(|it| self.is_revoked(cx, *name, it)));
                sifting.old_readings.extend(revived.map(|(_, reading)| reading));
            }
            // So many filings have passed this file by that the journal cannot say which values it has had.
            let is_forgotten = former.len() == MAX_FORMER_VALUES
                && sifting.others_since.is_some_and(|since| former[0].1 > since)
                && base != of(&filed);
            // A slip that was taken back does not make the value before it a later edit.
            let (value, last) = steps[steps.len() - 1];
            let reading = steps.iter().find(|it| it.0 == value && it.1 > met_at).map_or(last, |it| it.1);
            let returns = value.is_none() || former.iter().any(|(marks, _)| of(marks) == value);
            let is_restored = returns && (1..=sifting.restored_until).contains(&reading);
            if value != base && !is_forgotten && !is_restored {
                edit.fields |= 1 << field;
                returning.extend(returns.then_some((field, reading)));
            }
        }
        if edit.fields != 0 {
            sifting.found.push_back((edit, returning));
        }
    }

    /// Whether the edit would give an account a token that was taken from it.
    pub(super) fn revives_token(&self, cx: &mut Context<'_>, edit: &Edit) -> bool {
        let Change::Account(name, Some(account)) = &edit.entry else { return false };
        edit.has(TOKEN) && self.is_revoked(cx, *name, mark(&account.token_sha256))
    }

    fn is_revoked(&self, cx: &mut Context<'_>, name: Name, token: u64) -> bool {
        self.settings.accounts.get(&name).is_none_or(|account| mark(&account.token_sha256) != token)
            && Trace::Token(name, token).is_there(cx)
    }
}

/// A field's value, and the reading or filing that brought it.
type Step = (Option<u64>, u64);

fn steps_of(trail: &Trail, now: &Marks, field: usize) -> Vec<Step> {
    let values = trail.iter().map(|(marks, _)| marks).chain([now]).map(|marks| marks.get(field).copied());
    let mut steps = Vec::from_iter(values.zip([0].into_iter().chain(trail.iter().map(|(_, until)| *until))));
    steps.dedup_by_key(|(value, _)| *value);
    steps
}

/// Follows a field's steps in the file through those that the journal has taken, both in order. Returns the last step
/// on which the two met, and the steps away from such values.
fn pass_over(steps: &[Step], mut taken: &[Step], readings: &[u64]) -> (Step, Vec<Step>) {
    let (mut base, mut untaken) = (steps[0], Vec::new());
    for (next, &(value, reading)) in (2..).zip(&steps[1..]) {
        // A value that the journal had left again before this edit was made came from an earlier one.
        let made_after = readings.iter().rfind(|it| **it < reading);
        taken = &taken[taken.partition_point(|(_, filing)| Some(filing) <= made_after).saturating_sub(1)..];
        // A slip that was taken back is not the edit that another file made later.
        let until = steps.get(next).map_or(u64::MAX, |(_, reading)| *reading);
        match taken.iter().position(|&(it, filing)| it == value && filing <= until) {
            Some(index) => (base, taken) = ((value, reading), &taken[index + 1..]),
            None if value != base.0 => untaken.push((value, reading)),
            None => {}
        }
    }
    (base, untaken)
}

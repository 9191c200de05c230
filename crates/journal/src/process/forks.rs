//! No log is written over a copy that has committed what it lacks.
//!
//! A later epoch holds all that an earlier one committed, unless it began on copies that had all gone back. Its log is
//! then the furthest, and would replace the right one when that is brought back. But a crash too leaves batches that
//! a later log lacks. They count as committed if a run has learnt that its books are old, or if the copy says so of one
//! of them: in its last batch, or in a data folder's note. A copy that keeps no such note is also believed if a start in
//! doubt heard that very copy without them. Otherwise they are saved to a file, and overwritten.

use tallow_wire::PublicKey;

use super::batch::committed_in;
use super::copies::Copies;
use super::roster::{Cut, Doubt, Roster};
use super::running::Running;
use super::tails::saving;
use crate::Disk;
use crate::failure::Failure;
use crate::log::{Log, Mark, Tail};
use crate::protocol::Request;
use crate::seal::{Sealer, sealed_by};

const REFUSAL: &str = "it holds confirmed records that this journal lacks, so it is left as it is: \
                       start from its books, or empty it to give them up";

/// How far it is known that a mirror's log may be replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Vetting {
    Due,
    /// The batches after those that it shares have been asked for.
    Reading {
        shared: u64,
    },
    Saving,
    Done,
}

/// The last batch that a copy may share with `log`, if it has more. A start with `accept_loss` has given those up.
fn parting(log: &Log, roster: &Roster, cuts: &[Cut], copy: Mark) -> Option<u64> {
    let shared = log.base + log.batches.partition_point(|batch| sealed_by(batch) <= Some(copy.epoch)) as u64;
    // A checkpoint may have dropped the batch at which they part.
    let doubts = roster.doubts().iter().filter(|doubt| doubt.missed(copy));
    let shared = doubts.map(|doubt| doubt.adopted.tip).fold(shared, u64::min);
    (shared < copy.tip && cuts.iter().all(|cut| cut.epoch <= copy.epoch)).then_some(shared)
}

#[derive(PartialEq, Eq)]
enum Fork {
    /// One bad voter and a crash can look the same.
    Possible,
    Proven,
}

/// Whether any of the batches that a copy has beyond the shared ones may have been confirmed.
fn fork_in(
    sealer: &Sealer,
    roster: &Roster,
    (holder, noted): (PublicKey, Option<u64>),
    tail: &Tail<'_>,
    shared: u64,
) -> Option<Fork> {
    let copy = tail.mark();
    let committed = tail.batches.last().and_then(|last| committed_in(sealer, copy.tip, last));
    let was_heard_without = |doubt: &Doubt| doubt.missed(copy) && doubt.heard.contains(&holder);
    if Some(copy.epoch) < roster.found_old || committed.max(noted) > Some(shared) {
        return Some(Fork::Proven);
    }
    (noted.is_none() && roster.doubts().iter().any(was_heard_without)).then_some(Fork::Possible)
}

impl Copies {
    /// Comes before `log` takes the own disk's place.
    pub fn vet_own(
        &mut self,
        disk: &mut dyn Disk,
        sealer: &Sealer,
        (log, archive_end): (&Log, u64),
        instance: PublicKey,
    ) -> Result<(), Failure> {
        let roster = &self.mirrors.roster;
        let Some(own) = self.own().log() else { return Ok(()) };
        let Some(shared) = parting(log, roster, roster.cuts(), own.mark()) else { return Ok(()) };
        let tail = own.tail(Some(Mark { tip: shared, ..own.mark() }));
        if fork_in(sealer, roster, (instance, self.store.noted), &tail, shared).is_some() {
            return Err(Failure::Forked("the data folder".into()));
        }
        let write = saving(tail, log, archive_end);
        self.store.save_tail(disk, write);
        Ok(())
    }

    /// A start stops at a mirror that must not be written to, unless its fork is unproven and witnesses vouch for
    /// the log. It then goes on without that mirror, as a process that serves does.
    pub fn vet_mirrors(&mut self, disk: &mut dyn Disk, running: &Running) -> Result<(), Failure> {
        let (sealer, is_witnessed) = (&running.sealer, self.mirrors.is_witnessed);
        let (store, serves, roster) = (&mut self.store, self.mirrors.serves, &self.mirrors.roster);
        for to in self.mirrors.links.iter_mut().flat_map(|link| &mut link.connection) {
            let Some((copy, log)) = to.granted().zip(store.replica(self.key).and_then(|own| own.log()))
            else {
                continue;
            };
            match to.vetting {
                Vetting::Due => {
                    // A start accepts the loss of what it cannot reach, and of nothing that it can.
                    let cuts = roster.cuts();
                    let cuts = &cuts[..cuts.partition_point(|cut| serves || cut.epoch < log.epoch)];
                    to.vetting = Vetting::Done;
                    if let Some(mark) = copy.log
                        && let Some(shared) = parting(log, roster, cuts, mark)
                    {
                        to.log_pieces.clear();
                        to.channel.queue(&Request::ReadLog(Some(Mark { tip: shared, ..mark })));
                        to.vetting = Vetting::Reading { shared };
                    }
                }
                Vetting::Reading { shared } if to.log_pieces.back().is_some_and(|(_, is_last)| *is_last) => {
                    to.vetting = Vetting::Done;
                    let Some(tail) = to.log_pieces.drain(..).filter_map(|(tail, _)| tail).reduce(joined)
                    else {
                        continue;
                    };
                    let fork = fork_in(sealer, roster, (to.mirror, None), &tail, shared);
                    if fork.is_none() {
                        let write = saving(tail, log, running.archive.end());
                        store.save_tail(disk, write);
                        to.vetting = Vetting::Saving;
                    } else if serves || is_witnessed && fork == Some(Fork::Possible) {
                        tracing::error!(mirror = %to.mirror, "{REFUSAL}");
                        to.refusal = Some(REFUSAL.into());
                    } else {
                        return Err(Failure::Forked(format!("mirror {}", to.mirror)));
                    }
                }
                Vetting::Saving if !store.is_saving_tail() => to.vetting = Vetting::Done,
                Vetting::Reading { .. } | Vetting::Saving | Vetting::Done => {}
            }
        }
        Ok(())
    }
}

fn joined(mut tail: Tail<'static>, next: Tail<'static>) -> Tail<'static> {
    if next.after != tail.mark().tip {
        return next;
    }
    tail.batches.to_mut().extend_from_slice(&next.batches);
    tail
}

//! No log is written over a copy that has committed what it lacks.
//!
//! A later epoch holds all that an earlier one committed, unless it began on copies that had all gone back. Its log is
//! then the furthest, and would replace the right one when that is brought back. But a crash too leaves batches that
//! a later log lacks. They count as committed if a start in doubt heard that very copy without them, if a run has
//! learnt that its books are old, or if the copy's last batch says so of one of them.

use bytes::Bytes;
use tallow_wire::PublicKey;

use super::batch::committed_in;
use super::copies::Copies;
use super::roster::{Cut, Roster};
use crate::failure::Failure;
use crate::log::{Log, Mark};
use crate::protocol::Request;
use crate::seal::{Sealer, sealed_by};

const REFUSAL: &str = "it holds confirmed records that this journal lacks, so it is left as it is: \
                       start from its books, or empty it to give them up";

/// How far it is known that a mirror's log may be replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Vetting {
    Due,
    /// Its last batch, which says what was committed, has been asked for.
    Reading {
        shared: u64,
    },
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

fn commits_beyond(
    sealer: &Sealer,
    roster: &Roster,
    (holder, copy, last): (PublicKey, Mark, Option<&Bytes>),
    shared: u64,
) -> bool {
    roster.doubts().iter().any(|doubt| doubt.missed(copy) && doubt.heard.contains(&holder))
        || Some(copy.epoch) < roster.found_old
        || last.and_then(|last| committed_in(sealer, copy.tip, last)) > Some(shared)
}

impl Copies {
    /// Comes before `log` takes the own disk's place.
    pub fn vet_own(&self, sealer: &Sealer, log: &Log, instance: PublicKey) -> Result<(), Failure> {
        let roster = &self.mirrors.roster;
        let is_forked = |own: &Log| {
            parting(log, roster, roster.cuts(), own.mark()).is_some_and(|shared| {
                commits_beyond(sealer, roster, (instance, own.mark(), own.batches.last()), shared)
            })
        };
        if self.own().log().is_some_and(is_forked) {
            Err(Failure::Forked("the data folder".into()))
        } else {
            Ok(())
        }
    }

    /// A start stops at a mirror that must not be written to. A process that serves goes on without it.
    pub fn vet_mirrors(&mut self, sealer: &Sealer) -> Result<(), Failure> {
        let (Some(log), serves) =
            (self.store.replica(self.key).and_then(|own| own.log()), self.mirrors.serves)
        else {
            return Ok(());
        };
        // A start accepts the loss of what it cannot reach, and of nothing that it can.
        let (roster, cuts) = (&self.mirrors.roster, self.mirrors.roster.cuts());
        let cuts = &cuts[..cuts.partition_point(|cut| serves || cut.epoch < log.epoch)];
        for to in self.mirrors.links.iter_mut().flat_map(|link| &mut link.connection) {
            let Some(copy) = to.granted() else { continue };
            match to.vetting {
                Vetting::Due => {
                    to.vetting = Vetting::Done;
                    if let Some(mark) = copy.log
                        && let Some(shared) = parting(log, roster, cuts, mark)
                    {
                        to.channel.queue(&Request::ReadLog(Some(Mark { tip: mark.tip - 1, ..mark })));
                        to.vetting = Vetting::Reading { shared };
                    }
                }
                Vetting::Reading { shared } => {
                    let Some((tail, _)) = to.log_pieces.drain(..).find(|(_, is_last)| *is_last) else {
                        continue;
                    };
                    to.vetting = Vetting::Done;
                    if tail.is_some_and(|it| {
                        commits_beyond(sealer, roster, (to.mirror, it.mark(), it.batches.last()), shared)
                    }) {
                        if !serves {
                            return Err(Failure::Forked(format!("mirror {}", to.mirror)));
                        }
                        tracing::error!(mirror = %to.mirror, "{REFUSAL}");
                        to.refusal = Some(REFUSAL.into());
                    }
                }
                Vetting::Done => {}
            }
        }
        Ok(())
    }
}

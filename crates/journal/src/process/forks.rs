//! No log is written over a copy that has committed what it lacks.
//!
//! A later epoch holds all that an earlier one committed, unless it began on copies that had all gone back. A hub
//! halts such a run, but its log stays the furthest, and would replace the right one when that is brought back.
//! So the run says in its log that its books are old, and then any batch that an earlier copy has beyond them counts
//! as committed. Without that word, only those count that the copy's last batch shows to have been everywhere.

use bytes::Bytes;

use super::batch::everywhere_in;
use super::copies::Copies;
use super::roster::Cut;
use crate::epoch::Epoch;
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
fn parting(log: &Log, cuts: &[Cut], copy: Mark) -> Option<u64> {
    let shared = log.base + log.batches.partition_point(|batch| sealed_by(batch) <= Some(copy.epoch)) as u64;
    (shared < copy.tip && cuts.iter().all(|cut| cut.epoch <= copy.epoch)).then_some(shared)
}

fn commits_beyond(
    sealer: &Sealer,
    found_old: Option<Epoch>,
    (copy, last): (Mark, Option<&Bytes>),
    shared: u64,
) -> bool {
    Some(copy.epoch) < found_old || last.and_then(|last| everywhere_in(sealer, copy.tip, last)) > Some(shared)
}

impl Copies {
    /// Comes before `log` takes the own disk's place.
    pub fn vet_own(&self, sealer: &Sealer, log: &Log) -> Result<(), Failure> {
        let found_old = self.mirrors.roster.found_old;
        let is_forked = |own: &Log| {
            parting(log, self.mirrors.roster.cuts(), own.mark()).is_some_and(|shared| {
                commits_beyond(sealer, found_old, (own.mark(), own.batches.last()), shared)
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
        let (cuts, found_old) = (self.mirrors.roster.cuts(), self.mirrors.roster.found_old);
        let cuts = &cuts[..cuts.partition_point(|cut| serves || cut.epoch < log.epoch)];
        for to in self.mirrors.links.iter_mut().flat_map(|link| &mut link.connection) {
            let Some(copy) = to.granted() else { continue };
            match to.vetting {
                Vetting::Due => {
                    to.vetting = Vetting::Done;
                    if let Some(mark) = copy.log
                        && let Some(shared) = parting(log, cuts, mark)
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
                        commits_beyond(sealer, found_old, (it.mark(), it.batches.last()), shared)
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

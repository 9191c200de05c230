//! Carries out the signed orders about payments that may repeat what a restore has lost.

use futures_util::future::join_all;
use tallow_engine::business::Id;
use tallow_engine::{Paid, Payment, PendingCursor, Reply, Request, Ruling};

use super::{Api, ApiError, Cause};

pub fn undecided_problem(count: usize) -> Option<String> {
    (count > 0).then(|| {
        format!("payments may repeat what the restore lost, and wait for you: `tallow restore --undecided` lists {count}")
    })
}

impl Api {
    pub(super) async fn undecided(
        &self,
        after: Option<PendingCursor>,
    ) -> Result<(Vec<Payment>, Option<PendingCursor>), ApiError> {
        let Reply::Pending(payments, next) = self.ask(Request::Undecided { after }).await? else {
            unreachable!("a list is answered with a list");
        };
        Ok((payments, next))
    }

    pub(super) async fn lost_exits(&self) -> Result<Option<String>, ApiError> {
        let Reply::Status(status) = self.ask(Request::Status).await? else {
            unreachable!("it is answered with the status");
        };
        Ok(status.lost_exits)
    }

    pub(super) async fn decide(
        &self,
        lines: Vec<(Id, Paid)>,
        was_paid: bool,
    ) -> Result<(usize, Vec<String>), ApiError> {
        let ask = |(id, paid)| {
            self.ask(Request::Decide {
                id,
                ruling: if was_paid { Ruling::Charge(paid) } else { Ruling::Send },
            })
        };
        let (mut decided, mut refusals) = (0, Vec::new());
        for answer in join_all(lines.into_iter().map(ask)).await {
            match answer {
                Ok(_) => decided += 1,
                Err(error) if error.error.code == Cause::NotFound => {}
                Err(error) if was_paid && error.error.code == Cause::Invalid => {
                    refusals.push(error.error.to_string())
                }
                Err(error) => return Err(error),
            }
        }
        Ok((decided, refusals))
    }
}

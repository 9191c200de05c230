//! Carries out the signed orders about outside payments that may repeat what a restore has lost.

use futures_util::future::try_join_all;
use tallow_engine::business::Id;
use tallow_engine::{Payment, PendingCursor, Reply, Request};

use super::{Api, ApiError, Cause};

pub fn undecided_problem(count: usize) -> Option<String> {
    (count > 0).then(|| {
        format!("outside payments may repeat what the restore lost, and wait for you: `tallow restore --undecided` lists {count}")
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

    pub(super) async fn decide(&self, ids: Vec<Id>, was_paid: bool) -> Result<usize, ApiError> {
        let count = async |id| match self.ask(Request::Decide { id, was_paid }).await {
            Err(error) if error.error.code == Cause::NotFound => Ok(0),
            answer => answer.map(|_| 1),
        };
        Ok(try_join_all(ids.into_iter().map(count)).await?.into_iter().sum())
    }
}

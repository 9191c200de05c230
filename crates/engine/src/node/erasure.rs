//! What stands in the way of erasing personal details.

use tallow_wire::WallTime;

use super::Node;
use crate::types::request::Request;

impl Node {
    /// What is still open keeps its details in the log, and needs them.
    pub fn check_erasure(&self, now: WallTime, before: WallTime) -> Result<(), String> {
        if before > now {
            return Err("only days that are over can be erased".into());
        }
        let mut reviews = self.accounts.reviews.all_open();
        if let Some(it) = reviews.find(|it| it.at < before && (it.payer.is_some() || it.payee.is_some())) {
            return Err(format!(
                "review {} of account {} is older than that, and still open: settle it first",
                it.id, it.account
            ));
        }
        let names_someone = |stored| {
            Request::from_stored(stored).order().is_some_and(|it| it.payer.is_some() || it.payee.is_some())
        };
        let mut waiting = self.oversight.requests(None);
        if let Some(id) = waiting.find(|it| it.at < before && names_someone(it.request)).map(|it| it.id) {
            return Err(format!("approval {id} is older than that, and still waits: decide it first"));
        }
        let mut orders =
            self.payments.checkpoint().filter(|it| it.payment.at < before).map(|it| &it.payment.order);
        match orders.find(|it| it.payer.is_some() || it.payee.is_some()) {
            Some(it) => Err(format!(
                "payment {:?} of account {} is older than that, and still open: settle it first",
                it.key, it.account
            )),
            None => Ok(()),
        }
    }
}

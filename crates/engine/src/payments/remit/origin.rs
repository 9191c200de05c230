//! How the receiver of a remittance reaches its sender, and how the sender knows which payment is meant.
//!
//! The ticket is the payment's key, hidden under a pad that depends on the payment's id and on its receiver's key. So
//! the sender stores nothing for it, and it is of no use to a relay, which sees the id.

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_wire::{ExchangeKey, NodeId};

use crate::frame::Rejection;
use crate::payments::host::Host;
use crate::payments::plan::Stuck;
use crate::payments::{Payments, Progress};
use crate::types::address::Address;
use crate::types::cause::{PAST_COVER, TAKES_NO_PAYEE};
use crate::types::history::{Activity, Payment, Receipt, own_account};
use crate::types::order::{Mode, Order};
use crate::types::origin::{Origin, Recall};

impl Origin {
    /// Where notes and returns go.
    pub fn address(&self) -> Address {
        Address { node: self.node, method: self.method, account: own_account() }
    }
}

impl Receipt {
    pub(crate) fn recall(&self) -> Option<Recall> {
        Some(Recall { id: self.id?, ticket: self.origin.as_ref()?.ticket })
    }
}

impl Order {
    /// Whether it asks for more than a receiver of 0873548 can do.
    pub fn is_remittance(&self) -> bool {
        self.mode == Mode::Atomic || self.payee.is_some()
    }
}

impl Progress {
    /// It is never `atomic`.
    pub(in crate::payments) fn mode(&self) -> Mode {
        self.payment.order.mode.on_the_way(|| self.is_remittance)
    }

    /// Whether its receiver keeps its pieces apart.
    pub(in crate::payments) fn is_gathered(&self) -> bool {
        self.payment.order.mode == Mode::Atomic && self.is_remittance
    }

    /// A planner's advice is for a payment whose sender chose its limit and may let it stop partway.
    pub(in crate::payments) fn explain(&self, mut stuck: Stuck) -> Stuck {
        if let Stuck::ForGood(Rejection { reject, cause, .. }) = &mut stuck {
            let order = &self.payment.order;
            if reject.code == Code::F08_AMOUNT_TOO_LARGE && order.mode == Mode::Atomic && !self.is_remittance
            {
                reject.message = "the payment is too large for one bundle, and its receiver's release takes no atomic pieces".into();
            } else if reject.code == Code::F04_INSUFFICIENT_DESTINATION_AMOUNT && order.firm_quote().is_some()
            {
                (*cause, reject.message) = (PAST_COVER.cause, PAST_COVER.message.into());
            }
        }
        stuck
    }
}

impl Host<'_> {
    /// `None` until the node's announcement has come.
    pub(in crate::payments) fn knows_remittances(&mut self, node: NodeId) -> Option<bool> {
        Some(node == self.parts.id || self.parts.routes.knows_remittances(node)?)
    }

    /// A receiver of 0873548 would take the money, and never see whom it is for.
    pub(in crate::payments) fn check_takes_payee(&mut self, progress: &mut Progress) -> Result<(), Stuck> {
        if progress.is_remittance || progress.payment.order.payee.is_none() {
            return Ok(());
        }
        Err(match self.knows_remittances(progress.exit().0) {
            Some(false) => {
                // Nor can lost books have sent it, so there is nothing to close.
                progress.reached = progress.payment.sent;
                Stuck::ForGood(TAKES_NO_PAYEE.into())
            }
            _ => Stuck::ForNow(Rejection::new(
                Code::T01_PEER_UNREACHABLE,
                "the receiver has not announced itself",
            )),
        })
    }

    /// Before each plan. What the first bundle was sealed with holds for all.
    pub(in crate::payments) fn learn_receiver(&mut self, progress: &mut Progress) {
        if progress.payment.attempts == 0 && progress.payment.order.is_remittance() {
            progress.is_remittance = self.knows_remittances(progress.exit().0) == Some(true);
        }
    }
}

impl Payments {
    /// `None` unless the payment is a remittance that has its keys.
    pub(in crate::payments) fn origin_of(&self, progress: &Progress, key: EntryKey) -> Option<Origin> {
        let (id, receiver) = progress.payment.id.zip(progress.receiver).filter(|_| progress.is_remittance)?;
        let ticket = self.seals.pad(id, &receiver, key);
        Some(Origin { node: self.secrets.home, method: progress.payment.order.from, ticket })
    }

    /// The payment, pending or ended, if `from` is its receiver.
    pub(super) fn recalled(
        &self,
        cx: &mut Context<'_>,
        from: &ExchangeKey,
        recall: &Recall,
    ) -> Option<(EntryKey, Box<Payment>)> {
        let key = self.seals.pad(recall.id, from, recall.ticket);
        let payment = match self.sending.get(&key) {
            Some(sending) => sending.progress.payment.clone().into(),
            // A stranger chose the ticket, so it may name a row that is no activity.
            None => match Activity::open(&cx.journal.find(&key)?, cx.journal.day_keys()) {
                Ok(Activity::Sent(payment)) => payment,
                _ => return None,
            },
        };
        (payment.id == Some(recall.id)).then_some((key, payment))
    }
}

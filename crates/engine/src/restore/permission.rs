//! Whether a new order may move money, given that the lost books may have had it too.

use tallow_wire::WallTime;

use super::RestoreState;
use crate::types::cause::{QUOTE_LOST, REJECTED, Stock, UNFOUND, UNFOUND_AGAIN};
use crate::types::order::Purpose;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Permission {
    Send(LostTwin),
    /// It sends nothing, and books what its receiver has under its key. If that is nothing, it fails with this cause.
    OnlyAsk(Stock),
    /// Its receiver cannot be asked. If the operator says that it was not paid, it fails with this cause, or else is sent.
    AwaitOperator(Option<Stock>),
}

/// Whether the lost books may have had a payment under the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LostTwin {
    None,
    Possible,
    /// And may have made it at a price that is gone, or before its invoice expired. Only its receipt would show that.
    PossibleOnOtherTerms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    /// Another node, which knows a repeat by its key.
    Mesh,
    /// This node, which has lost the receipt together with the payment.
    Home,
    Outside,
}

/// All that a [`Permission`] depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NewOrder {
    pub to: Destination,
    pub purpose: Purpose,
    /// A repeat that found nothing has left the key to it.
    pub is_key_used: bool,
    /// An earlier order under its key was refused for lack of money while exits were missing.
    pub is_key_doubted: bool,
    /// It was rejected or taken back while it waited for approval.
    pub is_turned_down: bool,
    pub is_rejected: bool,
    /// A new quote would promise something other than what arrived.
    pub is_quote_gone: bool,
    pub may_be_try: bool,
    /// It is a refund or a return.
    pub is_way_back: bool,
    pub is_swap: bool,
    pub pays_invoice: bool,
}

impl RestoreState {
    /// `describe` is called only at a node that has been restored.
    pub fn permit(&self, now: WallTime, describe: impl FnOnce() -> NewOrder) -> Permission {
        if !self.was_restored() {
            return Permission::Send(LostTwin::None);
        }
        let (order, expects_repeats) = (describe(), self.expects_repeats(now));
        let bar = self.why_only_ask(&order);
        let cause = bar.or((order.is_quote_gone && expects_repeats).then_some(QUOTE_LOST));
        match (order.to, cause) {
            (Destination::Outside, _) if self.may_pay_twice() || order.is_key_doubted => {
                Permission::AwaitOperator(cause)
            }
            // To ask this node would only use up the key.
            (Destination::Home, Some(_)) if bar.is_none() || !order.only_clears_way() => {
                Permission::AwaitOperator(cause)
            }
            (_, Some(cause)) => Permission::OnlyAsk(cause),
            (Destination::Home, None) if self.was_asked_before_finish() && order.is_perishable() => {
                Permission::Send(LostTwin::PossibleOnOtherTerms)
            }
            (Destination::Mesh | Destination::Home, None) if expects_repeats => {
                Permission::Send(LostTwin::Possible)
            }
            (_, None) => Permission::Send(LostTwin::None),
        }
    }

    fn why_only_ask(&self, order: &NewOrder) -> Option<Stock> {
        // Until then a repeat goes on from this try to the later ones.
        if order.is_rejected && !self.may_pay_twice() {
            return Some(REJECTED);
        }
        if order.is_key_used || order.purpose == Purpose::Lost {
            return Some(if order.is_key_used { UNFOUND_AGAIN } else { UNFOUND });
        }
        let (is_row, is_early) = (order.purpose == Purpose::Row, self.was_asked_before_finish());
        let is_barred = match order.to {
            Destination::Outside => is_row && is_early,
            // It may have failed or been refused for a cause that is gone, and then been corrected or paid otherwise.
            _ if is_row => true,
            // A refund has only one amount, so in its turn it ends as it did. Later, a missing exit may be its retry.
            Destination::Home => order.is_refund_by_swap() || order.may_be_try && !is_early,
            Destination::Mesh => order.is_way_back || order.may_be_try && self.may_lack_exits(),
        };
        (is_barred && self.may_pay_twice()).then_some(UNFOUND)
    }
}

impl NewOrder {
    fn is_refund_by_swap(&self) -> bool {
        self.is_way_back && self.is_swap
    }

    fn is_perishable(&self) -> bool {
        self.pays_invoice || self.is_swap && !self.may_be_try
    }

    /// For one that only asks: whether its failure merely leads to the next try, which then stands for it. The command
    /// puts such questions under keys that nobody may have used.
    fn only_clears_way(&self) -> bool {
        let is_question = self.purpose == Purpose::Lost && (self.is_key_used || self.may_be_try);
        !self.is_turned_down && (self.is_refund_by_swap() || is_question)
    }
}

//! Releases up to 40d0345f stored and sent a cause only as a message. This alone reads one, as their data comes in.

use tallow_money::Name;

use super::cause::FailureCause::{self, *};
use super::cause::{Giver, STOCK};
use super::failure::LoggedAttempt;
use super::history::Payment;

/// A hub's name goes between these.
const HUB_DOWN: [&str; 2] = ["the lane has too little credit while the hub ", " is down"];

/// A peer of such a release reads the hub from these words.
pub(crate) fn hub_is_down(hub: Name) -> String {
    HUB_DOWN.join(hub.as_str())
}

pub(crate) fn down_hub_in(message: &str) -> Option<Name> {
    message.strip_prefix(HUB_DOWN[0])?.strip_suffix(HUB_DOWN[1])?.parse().ok()
}

pub(crate) fn cause_in(code: &[u8], message: &str) -> FailureCause {
    let says = |words| message.contains(words);
    match code {
        _ if let Some(stock) = STOCK.iter().find(|it| it.code.0 == code && it.message == message) => {
            stock.cause
        }
        b"F02" | b"F07" if says("no such account") => NoSuchAccount,
        b"F07" if says("invoice") => InvoiceNotPayable,
        b"T04" if down_hub_in(message).is_some() => HubDown,
        b"T04" if says("ceiling") || says("review") => ReceiverFull,
        b"T04" if says("maker") => MakerFull,
        b"T99" if says("minimum") => NeedsMinimum,
        b"T99" if says("no live price") => NoLivePrice,
        _ => FailureCause::of_code(code),
    }
}

impl LoggedAttempt {
    pub(crate) fn earlier_cause(&self, code: &str) -> FailureCause {
        let cause = cause_in(code.as_bytes(), &self.message);
        if self.refused_by.is_some() { as_hearsay(cause, code) } else { cause }
    }
}

fn as_hearsay(cause: FailureCause, code: &str) -> FailureCause {
    cause.number().map_or(FailureCause::of_code(code.as_bytes()), |_| cause)
}

impl Payment {
    pub(crate) fn with_failure_attributed(mut self) -> Self {
        self.attribute_earlier_failure();
        self
    }

    /// For one whose failure has only its words. Another may have used this node's, and the attempts then show that.
    fn attribute_earlier_failure(&mut self) {
        let Some(failure) = &mut self.failure else { return };
        let (receiver, is_final) = (self.order.to.address().map(|to| to.node), failure.code == "F00");
        let is_same = |code: &Option<String>, message: &str| {
            code.as_ref() == Some(&failure.code) && message == failure.message
        };
        let Some(attempt) = self.attempt_log.iter().rfind(|it| is_same(&it.code, &it.message)) else {
            return;
        };
        // A final Reject from outside was logged as the node's own. The node logs none of its own but a barred account's.
        let is_barred = failure.cause == AccountBarred && attempt.route.is_empty();
        if attempt.refused_by.is_none() && !(receiver.is_none() && is_final && !is_barred) {
            return;
        }
        failure.cause = as_hearsay(failure.cause, &failure.code);
        if let Some(receiver) = receiver {
            failure.refused_by = attempt.refused_by;
            failure.given_by =
                if attempt.refused_by == Some(receiver) { Giver::Receiver } else { Giver::Relay };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_stock_sentence_gives_its_cause_and_only_with_its_code() {
        for stock in STOCK {
            assert_eq!(cause_in(&stock.code.0, stock.message), stock.cause);
            assert_eq!(cause_in(b"F99", stock.message), Other);
        }
        assert_eq!(cause_in(b"F00", "the wallet is closed"), Other);
    }
}

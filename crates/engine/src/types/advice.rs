//! What a payment's owner should do next. It is shown with the payment, and never stored.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use super::cause::FailureCause;
use super::failure::AdvisedFailure;
use super::history::{Payment, PaymentOutcome, PaymentState};

/// What the owner of a payment that fell short should do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NextStep {
    /// Under a new key, once the cause is gone.
    PayAgain,
    /// Part has arrived.
    PayRest,
    /// It is a refund or a return, and must not be finished by hand.
    AskAgain,
    /// It has arrived, or still may.
    DoNotPay,
    /// Ask the operator or the receiver first.
    FindOut,
}

#[derive(Clone, Copy)]
pub(super) struct Advice {
    pub step: NextStep,
    pub words: &'static str,
}

impl NextStep {
    const fn by(self, words: &'static str) -> Advice {
        Advice { step: self, words }
    }
}

impl Advice {
    /// For a payment of which nothing has arrived. It keeps its key, so paying again always takes a new one.
    pub fn of(cause: FailureCause) -> Self {
        use FailureCause::*;
        use NextStep::{DoNotPay, FindOut, PayAgain};
        match cause {
            Cancelled | StoppedByRestore | RejectedByApprover => PayAgain.by("To pay after all, use a new key."),
            TakenBack => PayAgain.by(
                "To pay after all, use a new key. But a file's row is not stopped: its next try asks for approval anew.",
            ),
            Superseded | PaidElsewhere => {
                DoNotPay.by("Do not pay under a new key: it has been paid. To book it, repeat the run that paid it.")
            }
            HadNotArrived | HadNotArrivedAgain => FindOut.by(
                "Repeat any later tries that were made. If none had arrived, try again once the restore is finished.",
            ),
            AwaitsOperator => DoNotPay.by("Wait for the node's operator, and do not pay under a new key."),
            AccountBarred => FindOut.by("Ask the node's operator about the account."),
            NoRoute => FindOut.by("Check the address. If it is right, ask the node's operator for a peer that reaches it."),
            PastCover | QuoteExpired => PayAgain.by("Get a new quote, and pay it under a new key."),
            UnderMinimum => {
                PayAgain.by("Get a new quote, and pay under a new key with a lower minimum or a larger amount.")
            }
            InvoiceNotPayable => FindOut.by("Ask the receiver whether the invoice is still due, and for how much."),
            TakesNoPayee => PayAgain.by("Pay under a new key without a payee, or ask the receiver to upgrade."),
            NoSuchAccount | NotAccepted => FindOut.by("Ask the receiver for its present address."),
            TooLarge => PayAgain.by("Pay under a new key in the mode auto, or atomic for all or nothing, or pay less."),
            TooSmall => PayAgain.by("Pay a larger amount, under a new key."),
            AwaitsStore => PayAgain.by(
                "Ask the node's operator to mend the store. If the payment has failed by then, pay under a new key.",
            ),
            HubDown => PayAgain.by("Pay under a new key once the hub is back, or pay less."),
            NoHubAccount => PayAgain.by(
                "A node on the way has no account at its hub. If that is the receiver's, ask it to open one, and then pay \
                 under a new key.",
            ),
            ReceiverFull => PayAgain.by("Ask the receiver to make room in its account, and then pay under a new key."),
            MakerFull => PayAgain.by(
                "Pay less, or pay later when the maker has room, under a new key. The mode auto uses several makers.",
            ),
            NoRoom => PayAgain.by(
                "Pay under a new key in the mode auto, or later. If it keeps happening, ask the node's operator \
                 for larger or better funded lanes.",
            ),
            NeedsMinimum => PayAgain.by("State a minimum, and pay under a new key."),
            NoLivePrice => PayAgain.by(
                "Pay under a new key when a maker quotes these assets again. If one does, ask the node's operator \
                 to check its clock, which must be within half a second of the maker's.",
            ),
            NoPrice => PayAgain.by("Pay under a new key when a maker quotes these assets again."),
            Unreachable | UnknownNode | NotDelivered | TimedOut | Overtaken => {
                PayAgain.by("Pay under a new key once the receiver is reachable, or with a longer timeout.")
            }
            AwaitsHub | NotBackedUp | NoCover | Temporary => PayAgain.by("Pay again later, under a new key."),
            Other => FindOut.by("Show this payment to the node's operator."),
        }
    }

    /// A payment that names a payee cannot use the mode auto.
    fn for_remittance(cause: FailureCause) -> Self {
        NextStep::PayAgain.by(match cause {
            FailureCause::TooLarge => "Pay under a new key in the mode atomic, or pay less.",
            FailureCause::MakerFull => "Pay less, or pay later when the maker has room, under a new key.",
            FailureCause::NoRoom => {
                "Pay less, or later, under a new key. If it keeps happening, ask the node's operator for larger or \
                 better funded lanes."
            }
            _ => return Self::of(cause),
        })
    }
}

impl Payment {
    pub fn advice(&self) -> Option<&'static str> {
        self.next_step().map(|advice| advice.words)
    }

    /// That of its failure is right only if nothing has arrived, and nothing may.
    fn next_step(&self) -> Option<Advice> {
        use NextStep::{AskAgain, DoNotPay, PayAgain, PayRest};
        Some(match self.standing() {
            PaymentState::Partial | PaymentState::Failed if self.order.is_way_back() => {
                AskAgain.by("Ask for it again, with a minimum or another address if need be. Only what is left goes.")
            }
            PaymentState::Complete => return None,
            PaymentState::Pending => DoNotPay.by("Do not pay again: it may still arrive."),
            PaymentState::Abandoned => DoNotPay.by("Do not pay again until the receiver has said how much arrived."),
            PaymentState::Partial => PayRest.by("Part has arrived, so pay only the rest, under a new key."),
            PaymentState::Returning => PayAgain.by(
                "The receiver gets nothing, and what was sent is on its way back. To pay again, use a new key.",
            ),
            PaymentState::Returned => PayAgain.by("The receiver got nothing. To pay again, use a new key."),
            PaymentState::Failed if self.order.payee.is_some() => Advice::for_remittance(self.failure.as_ref()?.cause),
            PaymentState::Failed => Advice::of(self.failure.as_ref()?.cause),
        })
    }
}

impl Serialize for Payment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Advised<'a> {
            #[serde(flatten, with = "Payment")]
            payment: &'a Payment,
            outcome: PaymentOutcome,
            #[serde(skip_serializing_if = "Option::is_none")]
            failure: Option<AdvisedFailure>,
        }

        let advice = self.next_step().unwrap_or(NextStep::DoNotPay.by(""));
        let failure = self.failure.clone().map(|failure| failure.advised(advice));
        Advised { payment: self, outcome: self.outcome(), failure }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Payment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)
    }
}

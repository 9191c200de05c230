//! Where the personal details are, in all that a caller is shown.

use super::history::{Activity, Payment, Receipt};
use super::order::Order;
use super::refusal::Refusal;
use super::request::Reply;
use super::view::AccountView;
use crate::business::{Personal, Review};

macro_rules! payer_and_payee {
    ($($type:ty),*) => {$(
        impl Personal for $type {
            fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
                self.payer.iter_mut().for_each(|it| it.each_detail(visit));
                self.payee.iter_mut().for_each(|it| it.each_detail(visit));
            }
        }
    )*};
}
payer_and_payee!(Order, Receipt, Review);

impl Personal for Payment {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        self.order.each_detail(visit);
        self.status.iter_mut().for_each(|status| status.receipt.payee.each_detail(visit));
    }
}

impl Personal for AccountView {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        self.holder.iter_mut().for_each(visit);
    }
}

/// The order of the details is a stored format.
impl Personal for Activity {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        match self {
            Self::Sent(payment) => payment.each_detail(visit),
            Self::Received(receipt) => receipt.each_detail(visit),
            Self::Review(review) => review.each_detail(visit),
            // An action is recorded without them, and so is an approval.
            Self::Action(_) | Self::Oversight(_) => {}
            Self::Credit(_)
            | Self::Payout(_)
            | Self::Reversal(_)
            | Self::Fee(_)
            | Self::Return(_)
            | Self::Invoice(_)
            | Self::Trade(_)
            | Self::Hedge(_)
            | Self::Packets(..) => {}
        }
    }
}

/// It has no default, so a new reply does not compile until it is classed.
impl Personal for Reply {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        match self {
            Self::Payment(payment) => payment.each_detail(visit),
            Self::Pending(payments, _) | Self::Awaited(payments, _) => {
                payments.iter_mut().for_each(|it| it.each_detail(visit));
            }
            Self::WaitingPayments((waiting, _)) => {
                waiting.iter_mut().for_each(|it| it.order.each_detail(visit))
            }
            Self::Receipt(receipt) => receipt.each_detail(visit),
            Self::Review(review) => review.each_detail(visit),
            Self::Reviews(reviews) => reviews.iter_mut().for_each(|it| it.each_detail(visit)),
            Self::OpenChecks(checks) => checks.iter_mut().for_each(|it| it.payee.each_detail(visit)),
            Self::Account(account) => account.each_detail(visit),
            Self::Accounts(accounts) => accounts.iter_mut().for_each(|it| it.each_detail(visit)),
            // A receiver tells a close name to any payer that has nearly got it. Asking takes the right to pay.
            Self::Check(_) | Self::CheckedQuote(..) | Self::Quote(_) => {}
            // It is put together for the roles of whoever asks.
            Self::Oversight(_) => {}
            // No caller is shown it.
            Self::Unresolved(_) => {}
            Self::Done
            | Self::Place(_)
            | Self::Edition(_)
            | Self::FirmQuote(_)
            | Self::Budgets(_)
            | Self::Credit(_)
            | Self::Books(_)
            | Self::Income(_)
            | Self::Profit(_)
            | Self::LastTrade(_)
            | Self::Hedge(_)
            | Self::Treasury(_)
            | Self::Balance(_)
            | Self::Fingerprint(_)
            | Self::Invoice(_)
            | Self::Payout(_)
            | Self::Packet(_)
            | Self::UnpaidPackets(_)
            | Self::Status(_)
            | Self::Peers(_)
            | Self::Nodes(_)
            | Self::Prices(_)
            | Self::Settings(_)
            | Self::Terms(_)
            | Self::Routes(_)
            | Self::Bookmarks(_)
            | Self::Difference(_)
            | Self::Phases(_)
            | Self::Export(..) => {}
        }
    }
}

impl Personal for Result<Reply, Refusal> {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        match self {
            Ok(reply) => reply.each_detail(visit),
            Err(Refusal::PaymentWaits(_, order)) => order.each_detail(visit),
            Err(_) => {}
        }
    }
}

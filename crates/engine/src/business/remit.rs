//! What an account asks about the remittances that it sends, or pays out.

use std::time::Duration;

use tallow_money::{Method, Total};

use super::{Finding, FirmOrder, Id, PayeeDetails, RemittanceState, ReviewCursor, WayBack};
use crate::types::address::Address;

#[derive(Clone, Debug)]
pub enum Remit {
    /// The name that checks are held against.
    SetHolder(Option<String>),
    /// Whether what arrives later waits to be paid out.
    SetPaysOut(bool),
    /// Without a payee, it asks only whether the account exists. Answers [`crate::Reply::Check`].
    Check {
        from: Method,
        to: Address,
        payee: Option<PayeeDetails>,
    },
    /// That check, and then a firm quote unless there is no such account.
    /// Answers [`crate::Reply::CheckedQuote`], or without a payee [`crate::Reply::FirmQuote`].
    Quote(Box<FirmOrder>, Option<PayeeDetails>),
    /// Asks the receiver for the status of the payment with this key. Answers [`crate::Reply::Payment`].
    Refresh(String),
    /// Answers [`crate::Reply::OpenChecks`] as soon as there is one, or after this long.
    OpenChecks(Duration),
    AnswerCheck(Id, Finding),
    /// A page of those that wait, are taken or may need returning again, oldest first. Answers [`crate::Reply::Reviews`].
    List {
        after: Option<ReviewCursor>,
        limit: usize,
    },
    /// This and the next answer [`crate::Reply::Review`].
    Take {
        id: Id,
        key: String,
        amount: Option<Total>,
    },
    PaidOut {
        id: Id,
        reference: String,
    },
    /// Answered as [`super::Request::Return`] is.
    Return {
        id: Id,
        reason: String,
        way: WayBack,
        /// The state in which its asker saw it. It is refused if that has changed.
        seen: Option<RemittanceState>,
        wait: Duration,
    },
}

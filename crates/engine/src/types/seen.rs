//! What the maker of a change saw before it.

use tallow_money::{Method, Name, Total};
use tallow_wire::WallTime;

use super::request::Request;
use crate::business::{BudgetTerms, Remit, Request as Business};
use crate::settings::Change;

/// One thing that a request can change, with its value.
#[derive(Clone, Debug, PartialEq)]
pub enum Seen {
    Setting(Change),
    Budget(Method, Option<BudgetTerms>),
    /// What has been lost of a budget.
    BudgetLoss(Method, Total),
    Holder(Name, Option<String>),
    /// When it was last ordered, if it is in force. So one that was lifted and ordered again is another.
    Stop(Stop, Option<WallTime>),
    /// The least that the return of a payment must bring.
    LeastBack {
        account: Name,
        key: String,
        minimum: Option<Total>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    PeerFrozen(Name),
    AccountFrozen(Name),
    Screened(Name),
}

impl Request {
    /// What would be seen after it.
    pub(crate) fn leaves(&self) -> Option<Seen> {
        Some(match self {
            Self::Change(change) => Seen::Setting(change.clone()),
            Self::Freeze { peer, frozen: false } => Seen::Stop(Stop::PeerFrozen(*peer), None),
            Self::Remit(account, Remit::SetHolder(holder)) => Seen::Holder(*account, holder.clone()),
            Self::Business(request) => match *request {
                Business::SetBudget(method, terms) => Seen::Budget(method, Some(terms)),
                Business::RenewBudget(method) => Seen::BudgetLoss(method, Total::ZERO),
                Business::Freeze { account, frozen: false } => Seen::Stop(Stop::AccountFrozen(account), None),
                Business::Screen { account, screened: false } => Seen::Stop(Stop::Screened(account), None),
                Business::Accept { account, ref key, minimum } => {
                    Seen::LeastBack { account, key: key.clone(), minimum: Some(minimum) }
                }
                _ => return None,
            },
            _ => return None,
        })
    }

    pub(crate) fn orders_stop(&self) -> bool {
        matches!(
            self,
            Self::Freeze { frozen: true, .. }
                | Self::Business(
                    Business::Freeze { frozen: true, .. } | Business::Screen { screened: true, .. }
                )
        )
    }
}

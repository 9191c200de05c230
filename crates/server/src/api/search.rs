//! What a page of history may be narrowed to.

use tallow_engine::statement::{Kind, State};
use tallow_engine::{Activity, fold};
use tallow_money::Total;

/// The texts are [folded](fold).
#[derive(Default)]
pub struct Search {
    pub kind: Option<Kind>,
    pub state: Option<State>,
    pub reference: Option<String>,
    pub counterparty: Option<String>,
    pub either: Option<String>,
    /// Ids and keys that `either` stands for too, since only the caller knows its names for them.
    pub aliases: Vec<String>,
}

impl Search {
    pub fn is_empty(&self) -> bool {
        matches!(
            self,
            Self { kind: None, state: None, reference: None, counterparty: None, either: None, .. }
        )
    }

    /// Whether this version of an entry, or a later one, could match.
    pub(super) fn may_match(&self, activity: &Activity) -> bool {
        let is_final = matches!(activity.state(), State::Complete | State::Partial | State::Failed)
            && !matches!(activity.kind(), Kind::Payout | Kind::Invoice)
            && !matches!(activity, Activity::Sent(payment) if payment.order.is_remittance())
            // Screening may yet release the rest.
            && (activity.kind(), activity.state()) != (Kind::Received, State::Partial);
        self.fits_words(activity) && (!is_final || self.fits_state(activity))
    }

    pub fn matches(&self, activity: &Activity) -> bool {
        activity.kind() != Kind::Packets && self.fits_state(activity) && self.fits_words(activity)
    }

    fn fits_state(&self, activity: &Activity) -> bool {
        self.state.is_none_or(|state| state == activity.state())
    }

    fn fits_words(&self, activity: &Activity) -> bool {
        let in_counterparty = |wanted: &str| has(&activity.counterparty(), wanted);
        let in_reference = |wanted: &str| {
            has(&activity.reference(), wanted)
                || has(activity.description(), wanted)
                || other_names(activity).iter().flatten().any(|name| has(name, wanted))
        };
        self.kind.is_none_or(|kind| kind == activity.kind())
            && self.counterparty.as_deref().is_none_or(in_counterparty)
            && self.reference.as_deref().is_none_or(in_reference)
            && self.either.as_deref().is_none_or(|wanted| {
                in_reference(wanted)
                    || in_counterparty(wanted)
                    || payouts_note(activity).is_some_and(|note| has(note, wanted))
                    || self.aliases.iter().any(|alias| in_counterparty(alias))
                    || amounts(activity).into_iter().flatten().any(|amount| reads_as(amount, wanted))
            })
    }
}

/// Keys, ids and most other texts are folded already, and need no copy.
fn has(text: &str, wanted: &str) -> bool {
    match text.bytes().fold(true, |is_lower, byte| is_lower & byte.is_ascii() & !byte.is_ascii_uppercase()) {
        true => text.contains(wanted),
        false => fold(text).contains(wanted),
    }
}

fn amounts(activity: &Activity) -> [Option<Total>; 2] {
    match activity {
        Activity::Sent(payment) => [Some(payment.order.amount), Some(payment.sent)],
        Activity::Received(receipt) => {
            [Some(receipt.delivered), Some(receipt.delivered.saturating_sub(receipt.withheld))]
        }
        Activity::Credit(it) | Activity::Reversal(it) | Activity::Fee(it) | Activity::Return(it) => {
            [Some(it.amount), None]
        }
        Activity::Payout(payout) => [Some(payout.amount), None],
        Activity::Review(review) => [Some(review.amount), None],
        Activity::Invoice(invoice) => [invoice.amount, Some(invoice.received)],
        _ => [None, None],
    }
}

/// As a list shows it, with or without its sign, commas and currency, and with its later decimals cut off.
fn reads_as(amount: Total, wanted: &str) -> bool {
    let number = wanted.trim_start_matches(['+', '-', '−']).split(' ').next().unwrap_or_default();
    number.starts_with(|first: char| first.is_ascii_digit())
        && amount
            .to_string()
            .strip_prefix(&number.replace(',', ""))
            .is_some_and(|rest| number.contains('.') || rest.starts_with('.'))
}

/// A payout's reference, or a return's reason.
fn payouts_note(activity: &Activity) -> Option<&str> {
    match activity {
        Activity::Sent(payment) => Some(&payment.status.as_ref()?.receipt.note),
        Activity::Review(review) => Some(&review.payout.as_ref()?.note),
        _ => None,
    }
}

fn other_names(activity: &Activity) -> [Option<String>; 2] {
    match activity {
        Activity::Sent(payment) => [payment.id, payment.order.invoice].map(|id| id.map(String::from)),
        Activity::Received(receipt) => [receipt.invoice.map(String::from), None],
        Activity::Invoice(invoice) => [Some(invoice.key.clone()), None],
        _ => [None, None],
    }
}

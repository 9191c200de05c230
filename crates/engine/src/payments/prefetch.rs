//! Asks for a payment's memory a little before it is needed.
//!
//! An order was written on another core, and at a busy sender megabytes pass through the cache while a bundle is away.
//! So each of the payment's allocations would
//! be a miss of its own, one after another.

use branches::prefetch_read_data;

use super::Payments;
use crate::request::Request;
use crate::switch::Switch;

/// In outcomes. The payment is asked for first, and what it points to once it has come.
const PAYMENT_AHEAD: usize = 4;
const REST_AHEAD: usize = 2;
const CACHE_LINE: usize = 64;

impl Payments {
    pub(super) fn prefetch_outcomes(&self, switch: &Switch) {
        let ahead = |place| self.sending.get(switch.outcome_key(place)?).map(Box::as_ref);
        ahead(PAYMENT_AHEAD).into_iter().for_each(prefetch);
        let Some(sending) = ahead(REST_AHEAD) else { return };
        prefetch(&sending.flights[..]);
        prefetch(&sending.progress.attempts[..]);
        prefetch(&sending.waiters[..]);
        prefetch(sending.progress.payment.order.key.as_str());
        sending.envelope.as_deref().into_iter().for_each(prefetch);
        let plans = ahead(0).into_iter().flat_map(|next| &next.flights).flat_map(|flight| &flight.plan);
        for plan in plans {
            prefetch(&*plan.path.steps);
            prefetch(&plan.amounts[..]);
        }
    }
}

impl Request {
    /// For a caller with many in hand, before each: the two that follow it.
    pub fn prefetch(next: Option<&Self>, after_next: Option<&Self>) {
        if let Some(Self::PayPrepared { order, .. }) = after_next {
            prefetch(&**order);
        }
        let Some(Self::PayPrepared { order, .. }) = next else { return };
        prefetch(order.order.key.as_str());
        if let Some(sealing) = &order.sealing {
            prefetch(&*sealing.envelope);
            prefetch(&sealing.later_parts[..]);
        }
    }
}

fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..start.addr() % CACHE_LINE + size_of_val(value)).step_by(CACHE_LINE) {
        prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}

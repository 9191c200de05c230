//! Asks for a payment's memory a little before it is needed.
//!
//! An order was written on another core, and at a busy sender megabytes pass through the cache while a bundle is away.
//! So each of the payment's allocations would
//! be a miss of its own, one after another.

use branches::prefetch_read_data;

use crate::payments::Payments;
use crate::switch::Switch;
use crate::types::request::Request;

/// In outcomes. The payment is asked for first, and what it points to once it has come.
const PAYMENT_AHEAD: usize = 4;
const REST_AHEAD: usize = 2;
const CACHE_LINE: usize = 64;

impl Payments {
    pub(super) fn prefetch_outcomes(&self, switch: &Switch) {
        let ahead = |place| self.sending.get(switch.outcome_key(place)?).map(Box::as_ref);
        ahead(PAYMENT_AHEAD).into_iter().for_each(prefetch);
        let Some(sending) = ahead(REST_AHEAD) else { return };
        prefetch(sending.flights());
        prefetch(&sending.progress.attempts[..]);
        prefetch(&sending.waiters[..]);
        prefetch(sending.progress.payment.order.key.as_str());
        sending.envelope.as_deref().into_iter().for_each(prefetch);
        let plans = ahead(0).into_iter().flat_map(|next| next.flights()).flat_map(|flight| &flight.plan);
        for plan in plans {
            prefetch(&*plan.path.steps);
            prefetch(&plan.amounts[..]);
        }
    }
}

impl Request {
    /// For a caller with many in hand, before it takes the first of them.
    pub fn prefetch<'a>(waiting: impl Iterator<Item = &'a Self>) {
        for (place, request) in waiting.take(3).enumerate() {
            let Self::PayPrepared { order, .. } = request.inner() else { continue };
            // Each step follows pointers that the one before has fetched.
            match place {
                2 => prefetch(&**order),
                1 => order.sealing.iter().for_each(|sealing| {
                    prefetch(order.order.key.as_str());
                    prefetch(&*sealing.envelope);
                }),
                _ => order.sealing.iter().for_each(|sealing| {
                    prefetch(sealing.envelope.0.as_str());
                }),
            }
        }
    }
}

fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..start.addr() % CACHE_LINE + size_of_val(value)).step_by(CACHE_LINE) {
        prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}

//! How many of a file's rows are sent together.
//!
//! Rows that wait for room in a lane can time out, and a row that has failed needs a new key. So no more is under way,
//! in number or in value, than was paid in the last second. A file starts slowly, and speeds up while its rows end well.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;
use std::time::{Duration, Instant};

use tallow_money::{Method, Total};

use crate::node::sheet::Row;

/// Requests that are under way together. Each has at least one row.
pub const REQUESTS_AT_ONCE: usize = 32;
const MAX_ROWS_PER_REQUEST: usize = 128;
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pace {
    /// What was paid within [`MEMORY`], oldest first, and its sum.
    paid: VecDeque<(Instant, Method, Total)>,
    value: BTreeMap<Method, Total>,
}

impl Pace {
    pub fn note_paid(&mut self, now: Instant, method: Method, amount: Total) {
        self.paid.push_back((now, method, amount));
        *self.value.entry(method).or_default() += amount;
    }

    /// The rows of the next request. There are none only at the end of the file.
    pub fn take(&mut self, now: Instant, rows: &mut Peekable<impl Iterator<Item = Row>>) -> Vec<Row> {
        while let Some((_, method, amount)) = self.paid.pop_front_if(|(at, ..)| now >= *at + MEMORY) {
            *self.value.entry(method).or_default() -= amount;
        }
        let count = (self.paid.len() / REQUESTS_AT_ONCE).clamp(1, MAX_ROWS_PER_REQUEST);
        let (mut taken, mut value) = (Vec::new(), BTreeMap::<Method, Total>::new());
        while taken.len() < count
            && let Some(row) = rows.peek()
        {
            let value = value.entry(row.from).or_default();
            *value += row.payment.amount;
            let share = self.value.get(&row.from).map_or(0, |paid| paid.0 / REQUESTS_AT_ONCE as u128);
            if value.0 > share && !taken.is_empty() {
                break;
            }
            taken.extend(rows.next());
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use tallow_server::api::{Destination, NewPayment};

    use super::*;

    #[test]
    fn no_more_is_under_way_than_was_paid_in_the_last_second() {
        let (from, now, mut pace) = ("KES@nairobi".parse().unwrap(), Instant::now(), Pace::default());
        let rows_of = |amount| {
            let payment = NewPayment::new("key", Destination::Own(from), Total::whole(amount));
            (0..1000).map(move |line| Row { line, from, payment: payment.clone() }).peekable()
        };
        assert_eq!(pace.take(now, &mut rows_of(1)).len(), 1);

        (0..10 * REQUESTS_AT_ONCE).for_each(|_| pace.note_paid(now, from, Total::whole(2)));
        let sizes = [1, 2, 5, 1000].map(|amount| pace.take(now, &mut rows_of(amount)).len());
        assert_eq!(sizes, [10, 10, 4, 1]);
        assert_eq!(pace.take(now + MEMORY, &mut rows_of(1)).len(), 1);
    }
}

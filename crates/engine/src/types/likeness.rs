//! Whether two orders are for the same payment, though their words differ.

use tallow_money::Total;

use crate::business::{CheckResult, PayeeDetails, QuoteId, compare_names};
use crate::types::folding::{fold, fold_case};
use crate::types::history::Payment;
use crate::types::order::Order;

/// The sides of a payment that its order fixes. The other moves with the price.
#[derive(Clone, Copy)]
pub struct Sums {
    paid: Option<Total>,
    delivered: Option<Total>,
}

/// Two bytes for each side of [`Sums`]. They are zero if it is not fixed.
pub(crate) type Mark = [u8; 4];

pub(crate) fn marks_agree(one: Mark, other: Mark) -> bool {
    one.chunks(2).zip(other.chunks(2)).any(|(one, other)| one == other && one != [0, 0])
}

impl Sums {
    /// The amount of an exact payment is only a limit, unless a firm quote has fixed it.
    pub fn of(amount: Total, exact: Option<Total>, quote: Option<&QuoteId>) -> Self {
        let is_fixed = exact.is_none() || quote.is_some_and(QuoteId::is_firm);
        Self { paid: is_fixed.then_some(amount), delivered: exact }
    }

    /// All that a receiver keeps of them. Without the sender's `hash` it says nothing, not even the fee.
    pub(crate) fn mark(self, hash: impl Fn(Total) -> u64) -> Mark {
        let [[a, b], [c, d]] = [self.paid, self.delivered]
            .map(|side| side.map_or(0, |it| (hash(it) as u16).max(1)).to_le_bytes());
        [a, b, c, d]
    }

    /// Either side of a firm quote may be the one that its payer chose.
    pub fn is_as_much_as(self, other: Self) -> bool {
        let agree = |one: Option<Total>, other| one.is_some() && one == other;
        agree(self.paid, other.paid) || agree(self.delivered, other.delivered)
    }
}

impl Order {
    pub fn sums(&self) -> Sums {
        Sums::of(self.amount, self.exact(), self.quote.as_deref())
    }

    /// Whether its payer may have meant it as that payment. A wrong yes costs only a question.
    pub fn may_repeat(&self, Payment { order: other, sent, delivered, .. }: &Payment) -> bool {
        let (own, theirs) = (self.sums(), other.sums());
        let is_same_asset = self.from.asset() == other.from.asset();
        let own = Sums { paid: own.paid.filter(|_| is_same_asset), ..own };
        // Where one fixes what is paid and the other what arrives, only the limit and the outcome can be compared.
        let outcome =
            Sums { paid: theirs.paid.or(Some(*sent)), delivered: theirs.delivered.or(Some(*delivered)) };
        let meets_limit =
            is_same_asset && own.paid.is_some() != theirs.paid.is_some() && self.amount == other.amount;
        let is_unconverted =
            is_same_asset && self.to.address().is_some_and(|to| to.method.asset() == self.from.asset());
        let names_same_sum = is_unconverted && own.paid.or(own.delivered) == theirs.paid.or(theirs.delivered);
        self.to == other.to
            && (own.is_as_much_as(outcome) || meets_limit || names_same_sum)
            && self.payee.as_ref().zip(other.payee.as_ref()).is_none_or(|(one, other)| one.may_be(other))
    }
}

impl PayeeDetails {
    /// Whether they differ only in how they are written. A wrong yes would call someone paid who was not.
    pub fn is(&self, other: &Self) -> bool {
        let account = self.bare_account();
        // Only in a number do signs and case surely mean nothing.
        let is_same_account = self.account == other.account
            || (account == other.bare_account() && account.bytes().all(|it| it.is_ascii_digit()));
        is_same_account
            && (fold_case(&self.name) == fold_case(&other.name)
                || (!account.is_empty() && compare_names(&self.name, &other.name) == CheckResult::Match))
    }

    fn may_be(&self, other: &Self) -> bool {
        match [self, other].map(Self::bare_account) {
            [one, other] if !one.is_empty() && !other.is_empty() => one == other,
            _ => compare_names(&self.name, &other.name) != CheckResult::None,
        }
    }

    fn bare_account(&self) -> String {
        fold(&self.account).replace(|it: char| it.is_whitespace() || "+-()".contains(it), "")
    }
}

#[cfg(test)]
mod tests {
    use tallow_wire::WallTime;

    use super::*;
    use crate::types::address::Address;
    use crate::types::order::Minimum;
    use crate::types::request::WaitingPayment;

    fn plain(amount: u64) -> Order {
        let to: Address = "g.tallow.aaaaaaaaaaaaaaaaaaaaaaaaaa.KES.nairobi.bureau".parse().unwrap();
        Order::new(to.account, "key", "USD@york".parse().unwrap(), to, Total::whole(amount))
    }

    fn exact(limit: u64, delivered: u64) -> Order {
        Order { minimum: Minimum::Exact(Total::whole(delivered)), ..plain(limit) }
    }

    fn firm(amount: u64, delivered: u64) -> Order {
        let (tariff, minimum, expires_at) = (Default::default(), Total::whole(delivered), WallTime(0));
        let quote = QuoteId { tariff, minimum, is_exact: true, expires_at, seal: [0; 16], is_firm: true };
        Order { quote: Some(quote.into()), ..exact(amount, delivered) }
    }

    fn named(name: &str, account: &str) -> Order {
        Order { payee: Some(PayeeDetails { name: name.into(), account: account.into() }.into()), ..plain(20) }
    }

    #[test]
    fn a_payee_is_the_same_only_beyond_doubt() {
        for (one, other, is_same) in [
            (named("Văn Hùng", ""), named("VĂN  Hu\u{300}ng", ""), true),
            (named("Văn Hùng", ""), named("Văn Hưng", ""), false),
            (named("Ali Hassan", ""), named("Hassan Ali", ""), false),
            (named("José Paz", "+254 700-1"), named("PAZ, Jose", "2547001"), true),
            (named("José Paz", "1"), named("Amina Paz", "1"), false),
            (named("José Paz", "j-paz@example.org"), named("José Paz", "jpaz@example.org"), false),
        ] {
            let (one, other) = (one.payee.unwrap(), other.payee.unwrap());
            assert_eq!([one.is(&other), other.is(&one)], [is_same; 2], "{one} and {other}");
        }
    }

    #[test]
    fn a_repeat_is_known_at_any_price_and_in_any_spelling() {
        for (one, other, is_repeat) in [
            (firm(20, 2_490), firm(20, 2_480), true),
            (firm(20, 2_490), firm(21, 2_490), true),
            (firm(20, 2_490), plain(20), true),
            (firm(20, 2_490), exact(25, 2_490), true),
            (exact(20, 2_490), exact(25, 2_490), true),
            (exact(20, 2_490), plain(20), true),
            (exact(20, 2_490), exact(20, 1_000), false),
            (firm(20, 2_490), firm(21, 2_600), false),
            (plain(20), plain(21), false),
            (named("Bruno Otieno", ""), plain(20), true),
            (named("Bruno Otieno", "0700"), named("OTEINO, bruno", ""), true),
            (named("Bruno", "+254 700-1"), named("Mr Otieno", "2547001"), true),
            (named("Bruno Otieno", "1"), named("Bruno Otieno", "2"), false),
            (named("Bruno Otieno", ""), named("Amina Otieno", ""), false),
        ] {
            for (new, order) in [(&one, other.clone()), (&other, one.clone())] {
                let earlier = WaitingPayment { approval: order.account, at: WallTime(0), order }.into();
                assert_eq!(new.may_repeat(&earlier), is_repeat, "{new:?} after {earlier:?}");
            }
        }
    }
}

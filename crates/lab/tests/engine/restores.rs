//! Restored books do not take themselves for the latest. Node 0 pays node 1, and one of them goes back.

use tallow_engine::business::{
    FeeSchedule, Id, PayeeDetails, Remit, RemittanceState, Request as Business, WayBack,
};
use tallow_engine::{
    Account, Change, Minimum, Mode, Order, Payment, PaymentState, Refusal, Reply, Request, key_of_try,
};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Ppm, Total};

use crate::support::SECOND;

struct Pair {
    rig: Rig,
    site: [Process; 3],
}

fn order(key: &str) -> Order {
    Order { timeout_s: 3, ..Order::new(customer(), key, Rig::method(), Rig::address(1), Total::whole(100)) }
}

impl Pair {
    fn new(lost: usize) -> Self {
        let mut layout = Layout::new(&[(0, 1)]);
        layout.apart = Some(lost);
        Self { rig: layout.start(1), site: [Process::Node(lost), Process::Mirror(2), Process::Mirror(3)] }
    }

    fn copy(&mut self) {
        self.rig.run(2 * SECOND);
        self.site.iter().for_each(|it| self.rig.mesh.copy_disk((*it).into()));
    }

    fn restore(&mut self) {
        self.rig.run(2 * SECOND);
        self.site.iter().for_each(|it| self.rig.kill(*it, Disk::Old));
        self.rig.mesh.accept_loss(self.site[0].into());
        self.site.iter().for_each(|it| self.rig.heal(*it));
        self.rig.run(10 * SECOND);
    }

    fn finish(&mut self) {
        self.rig.mesh.finish_restore(self.site[0].into());
        self.rig.run(3 * SECOND);
    }

    fn payment(&mut self, node: usize, request: impl Into<Request>) -> Payment {
        let ticket = self.rig.send(node, request.into());
        self.rig.payment(ticket)
    }

    fn pay(&mut self, order: &Order) -> Payment {
        self.payment(0, Request::Pay { order: order.clone(), wait: 10 * SECOND })
    }

    fn remit(&mut self, key: &str, has_payee: bool) -> Id {
        self.clerk(Remit::SetPaysOut(true)).unwrap();
        let payee = has_payee.then(|| PayeeDetails { name: "Bruno".into(), account: String::new() }.into());
        self.pay(&Order { payee, mode: Mode::Atomic, ..order(key) }).id.unwrap()
    }

    fn clerk(&mut self, request: Remit) -> Result<Reply, Refusal> {
        self.rig.ask(1, Request::Remit(customer(), request))
    }

    fn takes(&mut self, id: Id, key: &str) -> bool {
        self.clerk(Remit::Take { id, key: key.into(), amount: None }).is_ok()
    }
}

#[test]
fn a_payment_that_came_with_a_restore_sends_nothing() {
    let (mut pair, rent) = (Pair::new(0), Order { timeout_s: 600, ..order("rent") });
    pair.rig.kill(Process::Node(1), Disk::Kept);
    assert_eq!(pair.pay(&rent).state, PaymentState::Pending);
    pair.copy();
    pair.restore();
    pair.finish();
    pair.rig.heal(Process::Node(1));
    pair.rig.run(20 * SECOND);
    assert_eq!(pair.pay(&rent).state, PaymentState::Failed);
}

#[test]
fn a_repeat_after_the_finish_fails_only_by_its_receivers_word() {
    let mut pair = Pair::new(0);
    pair.copy();
    pair.pay(&order("rent"));
    pair.rig.kill(Process::Node(1), Disk::Kept);
    pair.restore();
    pair.finish();
    assert_eq!(pair.pay(&order("rent")).state, PaymentState::Pending);
    pair.rig.heal(Process::Node(1));
    pair.rig.run(20 * SECOND);
    assert_eq!(pair.pay(&order("rent")).state, PaymentState::Complete);
}

#[test]
fn a_repeat_is_complete_whatever_the_fee_has_become() {
    for mode in [Mode::Whole, Mode::Auto, Mode::Streamed, Mode::Atomic] {
        for later_ppm in [0, 10_000, 30_000] {
            let (mut pair, till, rent) =
                (Pair::new(0), "till".parse().unwrap(), Order { mode, ..order("rent") });
            let set_fee = |pair: &mut Pair, ppm| {
                let fee =
                    Some(FeeSchedule { fixed: Default::default(), share_ppm: Ppm(ppm), credit_to: till });
                pair.rig.ask(0, Business::SetFee { account: customer(), fee }.into()).unwrap();
            };
            let open = Change::Account(till, Some(Account::new(Rig::method(), "till")));
            pair.rig.ask(0, Request::Change(open)).unwrap();
            pair.copy();
            set_fee(&mut pair, 20_000);
            let first = pair.pay(&rent);
            pair.restore();
            set_fee(&mut pair, later_ppm);
            let again = pair.pay(&rent);
            assert_eq!(
                (again.state, again.delivered),
                (PaymentState::Complete, first.delivered),
                "{again:?}"
            );
            assert!(again.sent - again.fee == first.sent - first.fee && again.fee <= first.fee, "{again:?}");
        }
    }
}

#[test]
fn a_lost_try_closes_the_earlier_ones_of_its_row() {
    for row in ["may/17".to_owned(), "é".repeat(64)] {
        let mut pair = Pair::new(0);
        pair.copy();
        pair.pay(&order(&key_of_try(&row, 12)));
        pair.restore();
        for key in [row.clone(), key_of_try(&row, 2), key_of_try(&row, 11)] {
            assert!(pair.pay(&order(&key)).is_superseded(), "{key}");
        }
        for key in [key_of_try(&row, 12), "may/18".into()] {
            assert_eq!(pair.pay(&order(&key)).state, PaymentState::Complete);
        }
    }
}

#[test]
fn a_repeat_for_too_little_leaves_its_key_to_the_order_that_arrived() {
    for mode in [Mode::Whole, Mode::Auto, Mode::Streamed, Mode::Atomic] {
        let (mut pair, wage) = (Pair::new(0), Order { mode, ..order(&key_of_try("may/17", 3)) });
        pair.copy();
        let first = pair.pay(&wage);
        pair.restore();
        let wrong = pair.pay(&Order { amount: Total::whole(80), ..wage.clone() });
        assert!(wrong.is_paid_otherwise() && wrong.sent == Total::ZERO, "{wrong:?}");
        let again = pair.pay(&wage);
        assert_eq!((again.state, again.sent, again.id), (PaymentState::Complete, first.sent, first.id));
    }
}

#[test]
fn a_lost_try_closes_the_earlier_ones_of_its_refund() {
    let mut pair = Pair::new(1);
    let id = pair.pay(&Order { refundable: true, ..order("shoes") }).id.unwrap();
    let refund = |minimum| Business::Refund {
        account: customer(),
        id,
        way: WayBack { to: None, minimum },
        wait: 60 * SECOND,
    };
    pair.copy();
    assert_eq!(pair.payment(1, refund(Some(Minimum::Amount(Total::whole(101))))).state, PaymentState::Failed);
    let first = pair.payment(1, refund(None));
    pair.restore();
    assert!(pair.payment(1, refund(None)).is_superseded());
    let again = pair.payment(1, refund(None));
    assert_eq!((again.state, again.id), (PaymentState::Complete, first.id));
}

#[test]
fn a_restored_sender_asks_for_the_statuses_that_it_may_have_lost() {
    let mut pair = Pair::new(0);
    let known = pair.remit("known", true);
    pair.copy();
    for id in [known, pair.remit("early", true), pair.remit("late", true)] {
        assert!(pair.takes(id, "counter"));
        pair.clerk(Remit::PaidOut { id, reference: "slip".into() }).unwrap();
    }
    pair.restore();
    pair.remit("early", true);
    pair.finish();
    pair.remit("late", true);
    pair.rig.run(3 * SECOND);
    for key in ["known", "early", "late"] {
        let status = pair.payment(0, Request::Payment { account: customer(), key: key.into() }).status;
        assert_eq!(status.map(|it| it.state), Some(RemittanceState::PaidOut), "{key}");
    }
}

#[test]
fn without_a_backup_only_the_operator_frees_what_waited_and_a_lost_take_keeps_its_key() {
    let mut pair = Pair::new(1);
    let [plain, named, waiting] =
        [("plain", false), ("named", true), ("waiting", true)].map(|it| pair.remit(it.0, it.1));
    pair.copy();
    assert!(pair.takes(plain, "first") && pair.takes(named, "first"));
    pair.restore();
    assert!(!pair.takes(plain, "first") && !pair.takes(named, "first"));
    pair.finish();
    assert!(!pair.takes(waiting, "second"));
    for id in [plain, waiting] {
        pair.rig.ask(1, Business::Release { account: customer(), id, amount: None }.into()).unwrap();
    }
    assert!(pair.takes(waiting, "second"));
    assert!([plain, named].iter().all(|id| !pair.takes(*id, "second") && pair.takes(*id, "first")));
}

#[test]
fn only_a_restored_node_claims_from_its_peer() {
    let mut pair = Pair::new(1);
    let (peer, method, owed) = (Process::Node(0).name(), Rig::method(), Total::whole(100));
    let claim = Request::Claim { key: "restore".into(), peer, method, owed };
    pair.copy();
    assert!(matches!(pair.rig.ask(1, claim.clone()), Err(Refusal::Invalid(_))));
    pair.pay(&order("rent"));
    pair.restore();
    pair.rig.ask(1, claim).unwrap();
}

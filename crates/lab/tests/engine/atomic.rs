//! All or nothing, returns and firm quotes. Node 0 pays dollars over three relays to a maker, and node 5 gets euros.

use tallow_engine::business::{
    Budget, BudgetTerms, FeeSchedule, FirmOrder, FirmQuote, Fixed, InvoiceState, Request as Business, Review,
    ReviewState, USUAL_COVER, USUAL_MARGIN, WayBack,
};
use tallow_engine::frame::{Frame, Rejection};
use tallow_engine::prices::{Adjustment, MakerSettings};
use tallow_engine::{
    Account, Address, BalanceView, Change, Engine, Event, Limits, Minimum, Mode, Order, Output, Payment,
    PaymentState, Refusal, Reply, Request, own_account,
};
use tallow_ilp::Code;
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Method, Name, Ppm, Signed, Total};
use tallow_wire::WallTime;

use crate::support::*;
use crate::swaps::{euros, price_the_euro_at};

const MAKER: usize = 4;
const RECEIVER: usize = 5;

struct Corridor {
    rig: Rig,
    price: &'static str,
}

fn sum(text: &str) -> Total {
    text.parse().unwrap()
}

fn till() -> Name {
    "till".parse().unwrap()
}

fn payee() -> Address {
    Address { method: euros(), ..Rig::address(RECEIVER) }
}

fn atomic(key: &str, amount: u64) -> Order {
    Order { mode: Mode::Atomic, ..Order::new(customer(), key, Rig::method(), payee(), Total::whole(amount)) }
}

fn paying(key: &str, quote: &FirmQuote) -> Order {
    let (amount, minimum) = (quote.amount, Minimum::Exact(quote.delivered));
    Order { amount, minimum, quote: Some(quote.id.clone().into()), ..atomic(key, 0) }
}

fn restored(payment: &Payment) -> Total {
    payment.returned.as_ref().unwrap().restored.unwrap()
}

impl Corridor {
    fn new(seed: u64, budget: u64) -> Self {
        Self::with(seed, budget, |layout| layout)
    }

    /// Each link, mirror and hub is 10 to 20 ms away.
    fn far(seed: u64) -> Self {
        Self::with(seed, 10_000, |mut layout| {
            layout.hardware.delay = SECOND / 80;
            layout
        })
    }

    fn with(seed: u64, budget: u64, change: impl FnOnce(Layout) -> Layout) -> Self {
        let mut layout = Layout::new(&[(0, 1), (0, 2), (0, 3), (1, 4), (2, 4), (3, 4), (4, 5)]);
        for (node, peer) in [(MAKER, RECEIVER), (RECEIVER, MAKER)] {
            let peer = layout.settings[node].peers.get_mut(&Process::Node(peer).name()).unwrap();
            peer.lanes = [(euros(), Limits::for_hold(Total::whole(10_000)))].into();
        }
        let methods = [Rig::method(), euros()];
        let positions = methods.map(|method| (method.asset(), Total::whole(200_000))).into();
        let maker = MakerSettings::new(
            methods[0].asset(),
            methods.into(),
            units(100_000),
            Total::whole(50_000),
            positions,
        );
        layout.settings[MAKER].maker = Some(MakerSettings { band_ppm: Ppm(300_000), ..maker });
        layout.settings[0].trusted_makers.insert(Rig::address(MAKER).node);
        layout.funds = Rig::FUNDS + Rig::FUNDS;
        let mut corridor = Self { rig: change(layout).start(seed), price: "1.25" };
        corridor
            .rig
            .ask(0, Request::Change(Change::Account(till(), Some(Account::new(Rig::method(), "till")))))
            .unwrap();
        let fee = FeeSchedule {
            fixed: [(Rig::method(), sum("1"))].into(),
            share_ppm: Ppm(3_333),
            credit_to: till(),
        };
        corridor.ask(0, Business::SetFee { account: customer(), fee: Some(fee) }).unwrap();
        if budget > 0 {
            corridor.set_budget(budget).unwrap();
        }
        corridor.run(1);
        corridor
    }

    fn set_budget(&mut self, amount: u64) -> Result<Reply, Refusal> {
        let terms =
            BudgetTerms { amount: Total::whole(amount), cover_ppm: USUAL_COVER, margin_ppm: USUAL_MARGIN };
        self.ask(0, Business::SetBudget(Rig::method(), terms))
    }

    fn ask(&mut self, node: usize, request: Business) -> Result<Reply, Refusal> {
        self.rig.ask(node, request.into())
    }

    /// The maker's feed goes on, and both ends' running totals are checked.
    fn step(&mut self) {
        price_the_euro_at(&mut self.rig, MAKER, self.price);
        self.rig.run(SECOND / 20);
        for node in [0, RECEIVER].into_iter().filter(|node| self.rig.mesh.is_ready(Process::Node(*node))) {
            assert_eq!(self.rig.mesh.node(node).node().check_invariants(), Ok(()));
        }
    }

    fn run(&mut self, seconds: u32) {
        (0..seconds * 20).for_each(|_| self.step());
    }

    fn begin(&mut self, order: &Order) -> Result<Reply, Refusal> {
        self.rig.ask(0, Request::Pay { order: order.clone(), wait: Default::default() })
    }

    fn read(&mut self, key: &str) -> Payment {
        let ticket = self.rig.send(0, Request::Payment { account: customer(), key: key.into() });
        self.rig.payment(ticket)
    }

    #[track_caller]
    fn until(&mut self, key: &str, holds: impl Fn(&Payment) -> bool) -> Payment {
        for _ in 0..4_000 {
            if let Some(payment) = Some(self.read(key)).filter(&holds) {
                return payment;
            }
            self.step();
        }
        panic!("waited in vain: {:?}", self.read(key));
    }

    fn pay(&mut self, order: &Order) -> Payment {
        self.begin(order).unwrap();
        self.until(&order.key, |it| it.state != PaymentState::Pending)
    }

    /// The maker pauses once this much has been sent, and the payment falls short.
    fn stop_at(&mut self, order: &Order, sent: u64) -> Payment {
        self.begin(order).unwrap();
        while self.read(&order.key).sent < Total::whole(sent) {
            price_the_euro_at(&mut self.rig, MAKER, self.price);
        }
        self.rig.ask(MAKER, Request::Adjust(Adjustment::Pause)).unwrap();
        let payment = self.until(&order.key, |it| it.state != PaymentState::Pending);
        assert_eq!(
            (payment.state, payment.delivered, self.got()),
            (PaymentState::Returning, Total::ZERO, Total::ZERO)
        );
        payment
    }

    fn resume(&mut self) {
        self.rig.ask(MAKER, Request::Adjust(Adjustment::Resume)).unwrap();
    }

    fn crash(&mut self, node: usize) {
        self.rig.kill(Process::Node(node), Disk::UnsyncedLost);
        self.rig.heal(Process::Node(node));
    }

    fn view(&mut self, node: usize, account: Name, method: Method) -> Option<BalanceView> {
        let Ok(Reply::Account(view)) = self.rig.ask(node, Request::Account(account)) else { return None };
        view.balances.into_iter().find(|it| it.method == method)
    }

    fn balance(&mut self, node: usize, account: Name, method: Method) -> Total {
        self.view(node, account, method).map_or(Total::ZERO, |it| it.balance + it.held)
    }

    fn got(&mut self) -> Total {
        self.balance(RECEIVER, customer(), euros())
    }

    fn budget(&mut self) -> Budget {
        let Ok(Reply::Budgets(all)) = self.ask(0, Business::Budgets) else { panic!("no budgets") };
        all[0]
    }

    fn underwriting(&mut self) -> Signed {
        let all = Business::Income { since: WallTime(0), until: WallTime(u64::MAX) };
        let Ok(Reply::Income(income)) = self.ask(0, all) else { panic!("no income") };
        income.methods[0].earnings.underwriting
    }

    fn quote(&mut self, key: &str, fixed: Fixed) -> Result<FirmQuote, Refusal> {
        let (account, from, to) = (customer(), Rig::method(), payee());
        let order =
            FirmOrder { account, key: key.into(), from, to, fixed, expires_in_s: 1_800, unfunded: false };
        let Reply::FirmQuote(quote) = self.ask(0, Business::QuoteFirm(order.into()))? else {
            panic!("no quote")
        };
        Ok(*quote)
    }

    fn reviews(&mut self, node: usize) -> Vec<Review> {
        let Ok(Reply::Reviews(all)) = self.ask(node, Business::Reviews { after: None, limit: 9 }) else {
            panic!("no list")
        };
        all
    }

    #[track_caller]
    fn assert_all_is_back(&mut self, key: &str) {
        let payment = self.until(key, Payment::is_restored);
        self.run(1);
        assert_eq!((restored(&payment), gain(&mut self.rig, 0), self.got()), (payment.sent, 0, Total::ZERO));
        let left = [
            (0, till(), Rig::method()),
            (0, own_account(), Rig::method()),
            (RECEIVER, own_account(), euros()),
        ];
        assert_eq!(left.map(|(node, account, method)| self.balance(node, account, method)), [Total::ZERO; 3]);
        let Budget { lost, reserved, .. } = self.budget();
        assert_eq!((-lost, reserved), (self.underwriting(), Total::ZERO));
        assert!(Total::ZERO < lost && lost.0 < payment.sent.0 * 3 / 100, "{lost}");
    }
}

#[test]
fn fifty_lanes_worth_arrives_at_one_stroke() {
    let mut corridor = Corridor::new(1, 0);
    corridor.begin(&atomic("big", 50_000)).unwrap();
    let mut first_seen = Total::ZERO;
    while first_seen == Total::ZERO {
        assert!(corridor.read("big").returned.is_none());
        corridor.step();
        first_seen = corridor.got();
    }
    let payment = corridor.until("big", |it| it.state == PaymentState::Complete);
    assert!(payment.attempts > 100 && payment.delivered == first_seen, "{first_seen} of {payment:?}");
}

#[test]
fn fifty_lanes_worth_comes_back_whole_wherever_the_maker_stops() {
    for (seed, sent) in (0..).zip([1, 19_801, 35_000, 46_000]) {
        let mut corridor = Corridor::new(seed, 5_000);
        corridor.stop_at(&Order { timeout_s: 20, ..atomic("big", 50_000) }, sent);
        corridor.resume();
        corridor.assert_all_is_back("big");
    }
}

#[test]
fn the_customer_has_every_cent_back_wherever_the_maker_stops_and_whoever_crashes() {
    for (seed, sent) in (0..24).zip([1, 2_000, 6_000].into_iter().cycle()) {
        let mut corridor = Corridor::new(seed, 1_000);
        corridor.stop_at(&Order { timeout_s: 6, ..atomic("big", 10_000) }, sent);
        corridor.resume();
        corridor.rig.run_until(|rig| status(rig, RECEIVER).pending_payments > 0);
        corridor.rig.run(SECOND / 500 * seed as u32);
        corridor.crash([0, RECEIVER][seed as usize % 2]);
        corridor.assert_all_is_back("big");
    }
}

#[test]
fn a_crash_of_either_end_among_the_pieces_costs_only_time() {
    for moment in 0..16 {
        let mut corridor = Corridor::new(2, 1_000);
        corridor.begin(&atomic("big", 3_000)).unwrap();
        corridor.rig.run(SECOND / 300 * moment);
        corridor.crash([0, RECEIVER][moment as usize % 2]);
        let payment = corridor.until("big", |it| it.state != PaymentState::Pending);
        assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, corridor.got()));
        assert_eq!(corridor.budget().free, Total::whole(1_000));
    }
}

#[test]
fn with_no_budget_the_customer_bears_the_round_trip_and_may_accept_less() {
    let mut corridor = Corridor::new(3, 0);
    let payment = corridor.stop_at(&Order { timeout_s: 3, ..atomic("big", 10_000) }, 2_000);
    corridor.price = "1.15";
    corridor.run(4);
    corridor.resume();
    corridor.run(20);
    let Ok(Reply::Awaited(listed, _)) = corridor.ask(0, Business::Awaited { after: None, limit: 9 }) else {
        panic!()
    };
    assert!(!payment.covered && listed == [payment.clone()], "{listed:?}");

    let minimum = Total(payment.sent.0 * 9 / 10);
    corridor.ask(0, Business::Accept { account: customer(), key: "big".into(), minimum }).unwrap();
    let payment = corridor.until("big", Payment::is_restored);
    let fee_back = restored(&payment) - payment.returned.as_ref().unwrap().came_back;
    assert_eq!(fee_back.0 * 100 / payment.fee.0, 94, "92% came back, of the 97% that earns the whole fee");
    assert_eq!(gain(&mut corridor.rig, 0), (Signed::from(restored(&payment)) - payment.sent).0);
    assert_eq!(corridor.underwriting(), Signed::ZERO);
}

#[test]
fn a_customer_who_gives_up_on_its_return_gets_no_cover_and_later_what_arrives() {
    let mut corridor = Corridor::new(4, 1_000);
    corridor.stop_at(&Order { timeout_s: 3, ..atomic("big", 10_000) }, 2_000);
    corridor
        .ask(0, Business::Accept { account: customer(), key: "big".into(), minimum: Total::ZERO })
        .unwrap();
    assert_eq!((restored(&corridor.read("big")), corridor.budget().free), (Total::ZERO, Total::whole(1_000)));
    corridor.resume();
    let payment = corridor.until("big", |it| restored(it) > Total::ZERO);
    let came_back = payment.returned.as_ref().unwrap().came_back;
    // 97% earns the whole fee.
    let whole = Total((payment.sent - payment.fee).0 * 97 / 100);
    let fee = payment.fee.share(came_back.min(whole), whole, tallow_money::Round::Down);
    assert_eq!((restored(&payment), corridor.underwriting()), (came_back + fee, Signed::ZERO));
}

#[test]
fn pieces_whose_sender_has_gone_become_the_nodes_own_review_and_can_still_go_back() {
    let mut corridor = Corridor::new(5, 1_000);
    corridor.begin(&Order { timeout_s: 3, ..atomic("big", 10_000) }).unwrap();
    corridor.until("big", |it| it.sent > Total::ZERO);
    corridor.rig.kill(Process::Node(0), Disk::Kept);
    corridor.run(40);
    corridor.rig.mesh.jump(3_600 * SECOND);
    corridor.run(20);
    let [Review { account, id, state: ReviewState::Held, .. }] = corridor.reviews(RECEIVER)[..] else {
        panic!("no review")
    };
    assert_eq!((account, corridor.got()), (own_account(), Total::ZERO));
    assert!(corridor.ask(RECEIVER, Business::Release { account, id, amount: None }).is_err());

    corridor.rig.heal(Process::Node(0));
    let back =
        |to| Business::Return { account, id, amount: None, way: WayBack { to, minimum: None }, wait: SECOND };
    corridor.ask(RECEIVER, back(None)).unwrap();
    assert!(corridor.ask(RECEIVER, back(Some(payee()))).is_err());
    corridor.assert_all_is_back("big");
    assert_eq!(corridor.reviews(RECEIVER), []);
}

#[test]
fn pieces_that_a_restore_has_lost_become_a_review_and_go_back_once() {
    for known in [0, 500] {
        let mut corridor = Corridor::with(5, 1_000, |mut layout| {
            layout.apart = Some(RECEIVER);
            layout
        });
        let site = [Process::Node(RECEIVER), Process::Mirror(2), Process::Mirror(3)];
        let order = Order { timeout_s: 3, ..atomic("big", 10_000) };
        if known > 0 {
            corridor.begin(&order).unwrap();
            while corridor.read("big").sent < Total::whole(known) {}
        }
        site.iter().for_each(|it| corridor.rig.mesh.copy_disk((*it).into()));
        let reached = corridor.stop_at(&order, 4_000).returned.unwrap().reached;
        corridor.run(5);
        site.iter().for_each(|it| corridor.rig.kill(*it, Disk::Old));
        corridor.rig.mesh.accept_loss(site[0].into());
        site.iter().for_each(|it| corridor.rig.heal(*it));
        corridor.resume();
        corridor.run(65);
        let [Review { account, id, amount, .. }] = corridor.reviews(RECEIVER)[..] else {
            panic!("no review")
        };
        assert_eq!((account, amount), (own_account(), reached));
        corridor.run(35);
        assert_eq!(corridor.balance(RECEIVER, account, euros()), reached, "a second reminder adds nothing");

        let back = Business::Return { account, id, amount: None, way: WayBack::default(), wait: SECOND };
        corridor.ask(RECEIVER, back).unwrap();
        corridor.rig.mesh.finish_restore(site[0].into());
        corridor.assert_all_is_back("big");
    }
}

#[test]
fn pieces_that_came_with_a_restore_become_one_review_that_a_reminder_adds_to() {
    let mut corridor = Corridor::with(5, 1_000, |mut layout| {
        layout.apart = Some(RECEIVER);
        layout
    });
    let site = [Process::Node(RECEIVER), Process::Mirror(2), Process::Mirror(3)];
    let order = Order { timeout_s: 3, ..atomic("big", 10_000) };
    corridor.begin(&order).unwrap();
    while corridor.read("big").sent < Total::whole(500) {}
    site.iter().for_each(|it| corridor.rig.mesh.copy_disk((*it).into()));
    let reached = corridor.stop_at(&order, 4_000).returned.unwrap().reached;
    corridor.rig.kill(Process::Node(0), Disk::Kept);
    site.iter().for_each(|it| corridor.rig.kill(*it, Disk::Old));
    corridor.rig.mesh.accept_loss(site[0].into());
    site.iter().for_each(|it| corridor.rig.heal(*it));
    corridor.run(5);
    corridor.rig.mesh.finish_restore(site[0].into());
    corridor.run(60);
    assert!(matches!(&corridor.reviews(RECEIVER)[..], [review] if review.amount < reached));
    corridor.rig.heal(Process::Node(0));
    corridor.run(65);
    assert!(matches!(&corridor.reviews(RECEIVER)[..], [review] if review.amount == reached));
}

#[test]
fn an_invoice_is_paid_once_by_two_payments_in_pieces() {
    let mut corridor = Corridor::new(6, 1_000);
    let (account, amount) = (customer(), Total::whole(2_000));
    let open = Business::OpenInvoice {
        account,
        key: "i".into(),
        method: euros(),
        amount,
        reference: String::new(),
        expires_in_s: 600,
    };
    let Ok(Reply::Invoice(invoice)) = corridor.ask(RECEIVER, open) else { panic!("no invoice") };
    for key in ["one", "two"] {
        corridor
            .begin(&Order {
                invoice: Some(invoice.id),
                minimum: Minimum::Exact(amount),
                ..atomic(key, 2_600)
            })
            .unwrap();
    }
    let mut ended = ["one", "two"]
        .map(|key| corridor.until(key, |it| it.state == PaymentState::Complete || it.is_restored()));
    ended.sort_by_key(Payment::is_restored);
    let [paid, other] = ended;
    assert_eq!((paid.delivered, corridor.got(), restored(&other)), (amount, amount, other.sent));
    let Ok(Reply::Invoice(invoice)) = corridor.ask(RECEIVER, Business::Invoice { account, id: invoice.id })
    else {
        panic!()
    };
    assert_eq!((invoice.state, invoice.received, invoice.payment), (InvoiceState::Paid, amount, paid.id));
}

#[test]
fn the_first_piece_needs_room_for_all_and_keeps_it() {
    let mut corridor = Corridor::new(7, 0);
    let terms = Account { ceiling: Some(Total::whole(20_000)), ..Account::new(euros(), "token") };
    corridor.rig.ask(RECEIVER, Request::Change(Change::Account(customer(), Some(terms)))).unwrap();
    assert_eq!(corridor.pay(&Order { timeout_s: 2, ..atomic("over", 26_000) }).state, PaymentState::Failed);

    corridor.begin(&atomic("fits", 12_000)).unwrap();
    corridor.until("fits", |it| it.sent > Total::ZERO);
    let credit = |amount| Request::Credit {
        account: customer(),
        key: "c".into(),
        method: euros(),
        amount: Total::whole(amount),
    };
    assert!(
        corridor.rig.ask(RECEIVER, credit(11_000)).is_err()
            && corridor.rig.ask(RECEIVER, credit(10_000)).is_ok()
    );
    corridor.until("fits", |it| it.state == PaymentState::Complete);
}

#[test]
fn a_screened_account_has_one_review_of_the_whole_which_goes_back_without_an_address() {
    let mut corridor = Corridor::new(8, 0);
    corridor.ask(RECEIVER, Business::Screen { account: customer(), screened: true }).unwrap();
    let payment = corridor.pay(&atomic("big", 3_000));
    let [Review { account, id, amount, .. }] = corridor.reviews(RECEIVER)[..] else { panic!("no review") };
    assert_eq!(amount, payment.delivered);
    // The payer's account has no room for it.
    let full = Account { ceiling: Some(corridor.rig.balance(0)), ..full_account() };
    corridor.rig.ask(0, Request::Change(Change::Account(account, Some(full)))).unwrap();
    corridor
        .ask(RECEIVER, Business::Return { account, id, amount: None, way: WayBack::default(), wait: SECOND })
        .unwrap();
    let payment = corridor.until("big", Payment::is_restored);
    let [Review { id, amount, .. }] = corridor.reviews(0)[..] else { panic!("no review") };
    assert_eq!((payment.state, amount), (PaymentState::Complete, restored(&payment)));
    corridor.rig.ask(0, Request::Change(Change::Account(account, Some(full_account())))).unwrap();
    corridor.ask(0, Business::Release { account, id, amount: None }).unwrap();
    assert_eq!(corridor.rig.balance(0), Rig::FUNDS - payment.sent + amount);
}

#[test]
fn a_firm_quote_holds_through_a_crash_while_the_market_moves_within_two_covers() {
    for (price, amount, is_gain) in [("1.24", "200", true), ("1.28", "200", false), ("1.32", "5000", false)] {
        let mut corridor = Corridor::new(9, 1_000);
        let quote = corridor.quote("q", Fixed::Paid(sum(amount))).unwrap();
        assert_eq!(corridor.quote("q", Fixed::Paid(sum(amount))).as_ref(), Ok(&quote));
        assert!([quote.fee, quote.delivered].iter().all(|it| it.0 % Total::unit(2).0 == 0), "{quote:?}");
        corridor.crash(0);
        corridor.price = price;
        corridor.run(5);
        assert_eq!(corridor.view(0, customer(), Rig::method()).unwrap().reserved, quote.amount);

        let payment = corridor.pay(&paying("p", &quote));
        assert_eq!(
            (payment.state, payment.sent, payment.fee),
            (PaymentState::Complete, quote.amount, quote.fee)
        );
        assert_eq!((corridor.rig.balance(0), corridor.got()), (Rig::FUNDS - quote.amount, quote.delivered));
        let (result, budget) = (corridor.underwriting(), corridor.budget());
        assert_eq!(
            (result.0 > 0, (-budget.lost).0, budget.reserved),
            (is_gain, result.0.min(0), Total::ZERO)
        );
        assert!(corridor.begin(&paying("again", &quote)).is_err());
    }
}

#[test]
fn a_firm_quote_keeps_its_fee_and_its_collector_when_the_accounts_fee_is_removed() {
    let mut corridor = Corridor::new(9, 1_000);
    let quote = corridor.quote("q", Fixed::Paid(sum("200"))).unwrap();
    corridor.ask(0, Business::SetFee { account: customer(), fee: None }).unwrap();
    corridor.crash(0);
    corridor.run(5);
    assert!(corridor.rig.ask(0, Request::Change(Change::Account(till(), None))).is_err());
    assert_eq!(corridor.pay(&paying("p", &quote)).fee, quote.fee);
    assert_eq!(corridor.view(0, till(), Rig::method()).unwrap().balance, quote.fee);
}

#[test]
fn a_firm_quote_goes_at_its_first_try_though_a_little_less_arrives_than_was_planned() {
    let mut corridor = Corridor::far(9);
    let quote = corridor.quote("q", Fixed::Paid(sum("200"))).unwrap();
    for relay in 1..MAKER {
        corridor.rig.send(relay, Request::Change(Change::Fee(Ppm(150))));
    }
    let payment = corridor.pay(&paying("p", &quote));
    assert_eq!((payment.attempts, payment.sent, corridor.got()), (1, quote.amount, quote.delivered));
}

#[test]
fn past_its_cover_a_firm_quote_moves_nothing_and_stays_open_until_it_expires() {
    let mut corridor = Corridor::new(10, 1_000);
    let quote = corridor.quote("q", Fixed::Delivered(sum("2000"))).unwrap();
    corridor.price = "1.40";
    corridor.run(4);
    let payment = corridor.pay(&paying("p", &quote));
    assert!(payment.state == PaymentState::Failed && payment.failure.unwrap().message.contains("cover"));
    assert_eq!(
        (gain(&mut corridor.rig, 0), corridor.quote("q", Fixed::Delivered(sum("2000")))),
        (0, Ok(quote.clone()))
    );
    assert!(
        corridor.begin(&Order { amount: quote.amount + quote.amount, ..paying("more", &quote) }).is_err()
    );

    corridor.rig.mesh.jump(1_800 * SECOND);
    corridor.run(1);
    assert!(corridor.begin(&paying("late", &quote)).is_err());
    assert_eq!(
        (corridor.view(0, customer(), Rig::method()).unwrap().reserved, corridor.budget().reserved),
        Default::default()
    );
}

#[test]
fn a_firm_quote_that_falls_short_comes_back_whole() {
    let mut corridor = Corridor::new(11, 1_000);
    let quote = corridor.quote("q", Fixed::Paid(sum("5000"))).unwrap();
    corridor.stop_at(&Order { timeout_s: 3, ..paying("p", &quote) }, 1_000);
    corridor.resume();
    corridor.assert_all_is_back("p");
}

#[test]
fn a_firm_quote_is_paid_only_at_a_confirmed_price() {
    let mut corridor = Corridor::new(12, 1_000);
    let quote = corridor.quote("q", Fixed::Paid(sum("200"))).unwrap();
    corridor.rig.ask(0, Request::Change(Change::TrustedMakers([].into()))).unwrap();
    assert_eq!(corridor.pay(&Order { timeout_s: 2, ..paying("p", &quote) }).state, PaymentState::Failed);
    assert!(corridor.quote("other", Fixed::Paid(sum("200"))).is_err());
}

#[test]
fn a_customer_who_pays_only_the_quotes_that_favour_it_costs_at_most_the_budget() {
    let mut corridor = Corridor::new(13, 0);
    assert!(corridor.quote("q", Fixed::Paid(sum("200"))).is_err());
    assert!(matches!(corridor.set_budget(1_000_001), Err(Refusal::NoEquity { .. })));
    corridor.set_budget(50).unwrap();
    assert!(corridor.quote("q", Fixed::Paid(sum("200.001"))).is_err());
    let (key, method, amount) = ("w".into(), Rig::method(), Total::whole(999_951));
    let withdrawal = corridor.ask(0, Business::WithdrawCapital { key, method, amount, to: None, memo: None });
    assert!(matches!(withdrawal, Err(Refusal::NoEquity { .. })));

    let mut paid = 0;
    while let Ok(quote) = corridor.quote("q", Fixed::Paid(sum("200"))) {
        corridor.price = "1.29";
        corridor.run(4);
        paid += 1;
        assert_eq!(corridor.pay(&paying(&paid.to_string(), &quote)).state, PaymentState::Complete);
        corridor.price = "1.25";
        corridor.run(4);
    }
    let lost = corridor.budget().lost;
    assert!(paid > 5 && lost <= sum("50") && corridor.underwriting() == -lost, "{paid} cost {lost}");
    let is_notice = |(_, output): &&(usize, Output)| matches!(output, Output::Event(Event::BudgetLow { .. }));
    assert_eq!(corridor.rig.outputs.iter().filter(is_notice).count(), 1);
    corridor.ask(0, Business::RenewBudget(method)).unwrap();
    corridor.quote("q", Fixed::Paid(sum("200"))).unwrap();
}

#[test]
fn a_firm_quote_goes_side_by_side_and_for_as_long_as_its_pieces_arrive() {
    let took = |amount, is_firm| {
        let mut corridor = Corridor::far(14);
        let quote = corridor.quote("q", Fixed::Paid(Total::whole(amount))).unwrap();
        let order = if is_firm { paying("p", &quote) } else { atomic("p", amount) };
        let payment = corridor.pay(&Order { timeout_s: 2, ..order });
        assert_eq!(payment.state, PaymentState::Complete);
        payment.ended_at.unwrap().since(payment.at)
    };
    assert!(took(1_200, true) < took(1_200, false) * 3 / 2);
    let long = took(150_000, false);
    assert!(long > 33 * SECOND, "{long:?}");
}

#[test]
fn no_relay_makes_a_firm_quote_arrive_short_or_twice() {
    let lies: [fn(&mut Frame<'_>) -> bool; 3] = [
        |frame| {
            if let Frame::Fulfill(id, ..) = frame {
                *frame = Frame::Reject(*id, Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, "no"));
            }
            true
        },
        |frame| {
            if let Frame::Fulfill(_, _, proofs) = frame {
                proofs.iter_mut().for_each(|proof| proof.data = &[]);
            }
            true
        },
        // It leaves a crumb lacking.
        |frame| {
            if let Frame::Prepare(bundle) = frame {
                bundle.parts[0].amount.0 = bundle.parts[0].amount.0.saturating_sub(3);
            }
            true
        },
    ];
    for (lie, liar) in lies.into_iter().flat_map(|lie| [1, 2, 3].map(|liar| (lie, liar))) {
        for amount in ["1200", "4000"] {
            let mut corridor =
                Corridor::with(15, 1_000, |layout| layout.bare_layer(liar, move || Tamper(lie)));
            let quote = corridor.quote("q", Fixed::Paid(sum(amount))).unwrap();
            let payment = corridor.pay(&paying("p", &quote));
            assert_eq!(
                (payment.state, corridor.got()),
                (PaymentState::Complete, quote.delivered),
                "{payment:?}"
            );
            assert!(corridor.underwriting().0 > (quote.amount.0 * 4 / 1_000) as i128, "{payment:?}");
        }
    }
}

#[test]
fn a_dear_relay_does_not_get_the_cover() {
    let mut corridor = Corridor::with(16, 1_000, |mut layout| {
        layout.settings[3].fee_ppm = Ppm(15_000);
        layout
    });
    let quote = corridor.quote("q", Fixed::Paid(sum("200"))).unwrap();
    [1, 2].into_iter().for_each(|relay| corridor.rig.kill(Process::Node(relay), Disk::Kept));
    corridor.run(1);
    assert_eq!(corridor.pay(&Order { timeout_s: 2, ..paying("p", &quote) }).state, PaymentState::Failed);
}

#[test]
fn a_sender_that_never_closes_a_return_keeps_its_place_for_an_hour() {
    let mut corridor = Corridor::new(17, 0);
    corridor.stop_at(&Order { timeout_s: 3, ..atomic("big", 10_000) }, 6_000);
    corridor.resume();
    while corridor.balance(0, own_account(), Rig::method()) == Total::ZERO {
        price_the_euro_at(&mut corridor.rig, MAKER, corridor.price);
    }
    corridor.rig.kill(Process::Node(0), Disk::Kept);
    corridor.run(40);
    assert_eq!(status(&mut corridor.rig, RECEIVER).pending_payments, 1);
    corridor.rig.mesh.jump(3_600 * SECOND);
    corridor.run(1);
    let [Review { amount, .. }] = corridor.reviews(RECEIVER)[..] else { panic!("no review") };
    assert_eq!(
        (status(&mut corridor.rig, RECEIVER).pending_payments, amount),
        (0, corridor.balance(RECEIVER, own_account(), euros()))
    );
}

#[test]
fn a_return_keeps_the_money_of_a_flight_that_is_rejected_after_an_hour() {
    thread_local!(static IS_HEARD: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    let swallows = || {
        // Its questions are lost too, until the crash.
        Tamper(|frame| match frame {
            Frame::Prepare(bundle) => bundle.value() == Ok(units(0)),
            Frame::Open(page) => page.is_last || IS_HEARD.get(),
            _ => true,
        })
    };
    let mut corridor = Corridor::with(18, 0, |layout| layout.layer(RECEIVER, swallows));
    corridor.stop_at(&Order { timeout_s: 3, ..atomic("big", 10_000) }, 1_000);
    let pieces = corridor.balance(RECEIVER, own_account(), euros());
    corridor.resume();
    corridor.run(40);
    assert!(corridor.view(RECEIVER, own_account(), euros()).unwrap().overdue > Total::ZERO);
    corridor.rig.mesh.jump(3_600 * SECOND);
    corridor.run(1);
    IS_HEARD.set(true);
    corridor.crash(RECEIVER);
    corridor.run(5);
    let own = corridor.view(RECEIVER, own_account(), euros()).unwrap();
    assert_eq!(own.reserved + own.held, pieces);
}

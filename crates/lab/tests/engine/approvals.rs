//! No one token does what the policy reserves for two.

use std::time::Duration;

use tallow_engine::business::{self, FeeSchedule, Keep, WayBack};
use tallow_engine::prices::Adjustment;
use tallow_engine::{
    Account, Address, Change, Gateway, Limits, Order, PaymentState, Peer, Proviso, Refusal, Reply, Request,
    Settings, Webhook,
};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Amount, Name, Ppm, Total};
use tallow_oversight::Request::{Approval, Approve, RevokeToken, SetPolicy, SetToken};
use tallow_oversight::Role::{Accounts, Approver, Payments, Treasury};
use tallow_oversight::{self as oversight, ApprovalState, Caller, NamedToken, Policy, Role, Roles};
use tallow_wire::TokenHash;

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn caller(who: &str) -> Caller {
    match who {
        "admin" => Caller::Admin(business::Role::Admin.hash(who)),
        _ => Caller::Named(name(who), TokenHash::of(who)),
    }
}

fn token(who: &str, roles: &[Role]) -> oversight::Request {
    SetToken {
        name: name(who),
        token: NamedToken { hash: TokenHash::of(who), roles: Roles::of(roles) },
        is_unseen: true,
    }
}

fn policy(moves: u64) -> oversight::Request {
    SetPolicy(Some(Policy { moves: [(name("USD"), Total::whole(moves))].into(), ..Policy::default() }))
}

fn lane(hold: u64) -> Request {
    Request::Change(Change::Lane(name("node1"), Rig::method(), Some(Limits::for_hold(Total::whole(hold)))))
}

fn credit() -> Request {
    Request::Credit {
        account: customer(),
        key: "cash".into(),
        method: Rig::method(),
        amount: Total::whole(7),
    }
}

fn pay(order: Order) -> Request {
    Request::Pay { order, wait: Duration::from_secs(60) }
}

/// Staff may move 10 USD alone. Ann may do everything, Bob only approves, and Pat only pays.
struct Firm(Rig);

impl Firm {
    fn new() -> Self {
        let mut firm = Self(Rig::line(2).start(1));
        firm.0.ask(0, Request::ResetTokens(vec![(business::Role::Admin, Some("admin".into()))])).unwrap();
        let ann = token("ann", &[Payments, Accounts, Treasury, Approver]);
        for request in [ann, token("bob", &[Approver]), token("pat", &[Payments]), policy(10)] {
            firm.oversee("admin", request).unwrap();
        }
        firm
    }

    fn ask(&mut self, who: &str, request: impl Into<Request>) -> Result<Reply, Refusal> {
        self.0.ask(0, Request::By(caller(who), request.into().into()))
    }

    fn oversee(&mut self, who: &str, request: oversight::Request) -> Result<Reply, Refusal> {
        self.ask(who, Request::Oversight(request))
    }

    #[track_caller]
    fn waits(&mut self, who: &str, request: impl Into<Request>) -> Name {
        let request = request.into();
        match self.ask(who, request.clone()) {
            Err(Refusal::Waits(id)) => id,
            other => panic!("{request:?} got {other:?}"),
        }
    }

    fn shown(&mut self, id: Name) -> oversight::Approval {
        let Ok(Reply::Oversight(oversight::Reply::Approval(it))) = self.oversee("bob", Approval(id)) else {
            panic!()
        };
        *it
    }

    fn settings(&mut self) -> Settings {
        let Ok(Reply::Settings(settings)) = self.0.ask(0, Request::Settings) else { panic!() };
        *settings
    }

    fn restart(&mut self) {
        self.0.kill(Process::Node(0), Disk::UnsyncedLost);
        self.0.heal(Process::Node(0));
    }
}

#[test]
fn whatever_raises_waits_for_another_and_outlasts_a_crash() {
    use business::Request as Business;
    let (mut firm, account, method, amount) = (Firm::new(), customer(), Rig::method(), Total::whole(11));
    let (terms, stranger) = (Account::new(method, "token"), Rig::endpoint(Process::Node(7)));
    firm.0.ask(0, Request::Change(Change::Account(name("old"), Some(terms.clone())))).unwrap();
    let stops = [
        Request::Freeze { peer: name("node1"), frozen: true },
        Business::Freeze { account, frozen: true }.into(),
        Business::Screen { account, screened: true }.into(),
        Request::Change(Change::Capital(method, Some(Total::whole(5_000)))),
        Request::Change(Change::Account(name("old"), None)),
        Request::Adjust(Adjustment::Pause),
        lane(900),
    ];
    stops.into_iter().for_each(|request| drop(firm.ask("ann", request).unwrap()));

    let hook = Webhook {
        url: "https://u:p-w@hook.example/x".into(),
        secret: "p-w".repeat(8),
        account: None,
        after: None,
    };
    let changes = [
        Change::Peer(name("new"), Some(Peer::new(stranger.key, None))),
        Change::Hub(name("other"), Some(Rig::endpoint(Process::Hub(7)))),
        Change::Capital(method, None),
        Change::QuoteBand(Ppm(90_000)),
        Change::TrustedMakers([stranger.key.node_id()].into()),
        Change::Route("g.other".into(), Some(Gateway::Account(account))),
        Change::Webhook(name("hook"), Some(hook)),
        Change::Webhook(name("hook"), None),
        Change::Account(name("client"), Some(terms.clone())),
        Change::Account(name("client"), Some(Account { overdraft: amount, ..terms.clone() })),
    ];
    let fee = FeeSchedule { fixed: [].into(), share_ppm: Ppm(9), credit_to: name("client") };
    let budget = business::BudgetTerms { amount: Total::ZERO, cover_ppm: Ppm(9), margin_ppm: Ppm(9) };
    let others = [
        lane(901),
        credit(),
        Request::Freeze { peer: name("node1"), frozen: false },
        Business::Freeze { account, frozen: false }.into(),
        Business::Screen { account, screened: false }.into(),
        Request::Payout { account, key: "out".into(), method, amount, to: None, memo: None },
        Business::Reverse { account, key: "cash".into() }.into(),
        Business::ReplaceToken { account, token: TokenHash::of("mine") }.into(),
        Business::SetAccount { account: name("old"), terms, keep: Keep { past: true, ..Keep::default() } }
            .into(),
        Business::SetFee { account, fee: Some(fee) }.into(),
        Business::SetBudget(method, budget).into(),
        Business::RenewBudget(method).into(),
        Request::Adjust(Adjustment::ResetLoss),
        Request::Oversight(policy(11)),
        Request::Oversight(SetPolicy(None)),
    ];
    for request in changes.map(Request::Change).into_iter().chain(others) {
        let before = (firm.settings(), firm.0.balance(0));
        let id = firm.waits("ann", request.clone());
        firm.restart();
        firm.0.run(Duration::from_secs(2));
        assert_eq!(firm.waits("ann", request.clone()), id);
        for who in ["ann", "pat", "admin"] {
            assert!(matches!(firm.oversee(who, Approve(id)), Err(Refusal::Forbidden(_))), "{who}");
        }
        assert_eq!((firm.settings(), firm.0.balance(0)), before);
        assert!(!format!("{:?}", firm.shown(id)).contains("p-w"));
        firm.oversee("bob", Approve(id)).unwrap_or_else(|refusal| panic!("{request:?}: {refusal}"));
        if let Request::Change(change) = request {
            assert_eq!(firm.settings().counterpart(&change), change);
        }
    }
    assert_eq!(firm.0.balance(0), Rig::FUNDS - amount);
}

#[test]
fn a_sum_in_pieces_counts_as_one_for_a_day_over_all_tokens_and_restarts() {
    let mut firm = Firm::new();
    let [first, second, third, fourth] = [(); 4].map(|()| firm.0.order(1, Amount::whole(4)));
    for (who, order) in [("pat", &first), ("pat", &first), ("ann", &second)] {
        firm.ask(who, pay(order.clone())).unwrap();
    }
    firm.restart();
    let id = firm.waits("admin", Request::Defaulted(pay(third.clone()).into()));
    assert_eq!(firm.0.pay(0, 1, Amount::whole(50)).state, PaymentState::Complete, "its owner is not bound");
    for _ in 0..2 {
        firm.oversee("bob", Approve(id)).unwrap();
    }
    assert!(
        matches!(firm.ask("admin", pay(third)), Ok(Reply::Payment(it)) if it.state == PaymentState::Complete)
    );
    assert_eq!(firm.0.balance(0), Rig::FUNDS - Total::whole(62));

    firm.0.mesh.jump(Duration::from_secs(23 * 3600));
    let id = firm.waits("pat", pay(fourth.clone()));
    firm.0.mesh.jump(Duration::from_secs(7 * 24 * 3600));
    assert!(firm.oversee("bob", Approve(id)).is_err());
    assert_eq!(firm.shown(id).state, ApprovalState::Expired);
    firm.0.run(Duration::from_secs(60));
    firm.ask("pat", pay(fourth)).unwrap();
}

#[test]
fn an_approval_does_nothing_once_its_words_are_untrue_or_its_token_is_gone() {
    let mut firm = Firm::new();
    let (raise, cash) = (firm.waits("ann", lane(1_001)), firm.waits("ann", credit()));
    firm.ask("ann", lane(10)).unwrap();
    assert!(firm.oversee("bob", Approve(raise)).is_err());
    firm.oversee("admin", RevokeToken(name("ann"))).unwrap();
    assert!(firm.oversee("bob", Approve(cash)).is_err());
    assert_eq!(
        [raise, cash].map(|id| firm.shown(id).state),
        [ApprovalState::Stale, ApprovalState::Cancelled]
    );
    assert_eq!(firm.0.balance(0), Rig::FUNDS);
    assert_eq!(firm.settings().peers[&name("node1")].lanes[&Rig::method()].hold, Total::whole(10));
    assert!(matches!(firm.ask("ann", lane(9)), Err(Refusal::Forbidden(_))));
}

#[test]
fn the_admin_cannot_make_itself_a_second_person() {
    let mut firm = Firm::new();
    let own = NamedToken { hash: TokenHash::of("own"), roles: Roles::of(&[Approver]) };
    firm.waits("admin", Request::Oversight(token("puppet", &[Approver])));
    firm.waits("admin", Request::Oversight(SetToken { name: name("bob"), token: own, is_unseen: true }));
    let seen =
        SetToken { name: name("eve"), token: NamedToken { roles: Roles::OPERATOR, ..own }, is_unseen: false };
    assert!(matches!(firm.oversee("admin", seen), Err(Refusal::Invalid(_))));
    for approver in ["ann", "bob"] {
        firm.oversee("admin", RevokeToken(name(approver))).unwrap();
    }
    firm.waits("admin", credit());
    for request in [Request::ResetPolicy, Request::By(caller("admin"), credit().into())] {
        assert!(matches!(firm.ask("admin", request), Err(Refusal::Forbidden(_))));
    }
    firm.0.ask(0, Request::ResetPolicy).unwrap();
    firm.ask("admin", credit()).unwrap();
    let repeat = firm.ask("pat", credit());
    assert!(matches!(repeat, Err(Refusal::ForbiddenRepeat(_))), "roles hold with no policy too");
}

#[test]
fn a_file_waits_whole_if_any_of_it_raises() {
    let mut firm = Firm::new();
    let (before, apply) = (firm.settings(), |it: &Settings| Request::Apply(Box::new(it.clone().into())));
    let with_hold = |hold, fee| {
        let (mut file, Request::Change(change)) =
            (Settings { fee_ppm: Ppm(fee), ..before.clone() }, lane(hold))
        else {
            panic!()
        };
        file.apply(change);
        file
    };
    let (higher, lower) = (with_hold(2_000, 7), with_hold(500, 8));
    let id = firm.waits("ann", apply(&higher));
    assert_eq!(firm.settings(), before);
    assert!(firm.shown(id).details.contains(&"peers.node1.lanes.USD@hub.hold: 1000.00 → 2000.00".into()));
    firm.oversee("bob", Approve(id)).unwrap();
    assert_eq!(firm.settings(), higher);
    assert!(matches!(firm.ask("pat", apply(&lower)), Err(Refusal::Forbidden(_))));
    firm.ask("ann", apply(&lower)).unwrap();
    assert_eq!(firm.settings(), lower);
}

#[test]
fn a_refund_goes_elsewhere_only_with_approval_even_after_a_forged_first_try() {
    let (mut firm, account, wait) = (Firm::new(), customer(), Duration::ZERO);
    firm.0
        .ask(0, Request::Change(Change::Account(name("own"), Some(Account::new(Rig::method(), "own")))))
        .unwrap();
    let order = Order { refundable: true, ..firm.0.order(0, Amount::whole(5)) };
    let ticket = firm.0.begin(1, order);
    let (id, own) = (firm.0.payment(ticket).id.unwrap(), Address { account: name("own"), ..Rig::address(0) });
    firm.waits(
        "pat",
        business::Request::Refund { account, id, way: WayBack { to: Some(own), minimum: None }, wait },
    );
    firm.ask("pat", pay(Order::new(account, format!("refund:{id}:1"), Rig::method(), own, Amount::whole(1))))
        .unwrap();
    firm.waits("pat", business::Request::Refund { account, id, way: WayBack::default(), wait });
}

#[test]
fn a_file_is_approved_as_it_was_seen_and_each_row_is_paid_once_through_a_crash() {
    let mut firm = Firm::new();
    let row = |number: u32, amount| {
        pay(Order::new(
            customer(),
            format!("may/{number}"),
            Rig::method(),
            Rig::address(1),
            Amount::whole(amount),
        ))
    };
    let listed = |firm: &mut Firm| match firm
        .oversee("bob", oversight::Request::Overview { after: None, file: None })
    {
        Ok(Reply::Oversight(oversight::Reply::Overview(page))) => page.waiting,
        other => panic!("{other:?}"),
    };
    (0..400).for_each(|number| _ = firm.waits("ann", row(number, 11)));
    for amount in [1, 12] {
        assert!(matches!(firm.ask("ann", row(0, amount)), Err(Refusal::KeyReused(_))));
    }
    let [file] = &listed(&mut firm)[..] else { panic!() };
    assert!(file.summary.contains("400 payments") && file.summary.contains("4400.00 USD"), "{file:?}");
    let slipped_in = firm.waits("ann", row(400, 99));
    assert!(matches!(firm.oversee("ann", Approve(file.id)), Err(Refusal::Forbidden(_))));
    firm.oversee("bob", Approve(file.id)).unwrap();
    firm.restart();
    firm.oversee("bob", Approve(file.id)).unwrap();
    firm.0.run(Duration::from_secs(60));
    assert_eq!(firm.0.balance(1), Rig::FUNDS + Total::whole(4_400));
    assert_eq!(Vec::from_iter(listed(&mut firm).iter().map(|it| it.id)), [slipped_in]);
}

#[test]
fn rows_that_wait_again_join_no_file_that_was_shown_without_them() {
    let mut firm = Firm::new();
    let ask = |firm: &mut Firm, rows: std::ops::Range<u32>| {
        let row =
            |n| Order::new(customer(), format!("may/{n}"), Rig::method(), Rig::address(1), Amount::whole(11));
        let ids = Vec::from_iter(rows.map(|number| firm.waits("pat", pay(row(number)))));
        name(&format!("file-{}", ids.last().unwrap()))
    };
    firm.0.kill(Process::Node(1), Disk::UnsyncedLost);
    let first = ask(&mut firm, 0..400);
    firm.oversee("bob", Approve(first)).unwrap();
    let second = ask(&mut firm, 400..402);
    let shown = firm.shown(second);
    firm.oversee("admin", RevokeToken(name("bob"))).unwrap();
    for _ in 0..2 {
        assert_eq!((firm.shown(first).state, &firm.shown(second)), (ApprovalState::Waiting, &shown));
        firm.restart();
    }
}

#[test]
fn a_quote_that_was_named_in_time_lasts_until_the_approval() {
    let mut firm = Firm::new();
    let order = firm.0.order(1, Amount::whole(11));
    let Order { account, from, amount, mode, .. } = order;
    let asked = business::Request::Quote { account, from, to: Rig::address(1), amount, mode };
    let Ok(Reply::Quote(quote)) = firm.ask("pat", asked) else { panic!() };
    let order = Order { quote: Some(quote.terms.id.into()), ..order };
    let id = firm.waits("pat", pay(order.clone()));
    firm.0.run(Duration::from_secs(400));
    let late = firm.ask("pat", pay(Order { key: "late".into(), ..order }));
    assert!(late.unwrap_err().to_string().contains("the quote has expired"));
    firm.oversee("bob", Approve(id)).unwrap();
    firm.0.run(Duration::from_secs(60));
    assert_eq!(firm.0.balance(1), Rig::FUNDS + amount);
}

#[test]
fn a_key_that_waits_or_was_rejected_is_the_same_to_its_owner() {
    let mut firm = Firm::new();
    let order = firm.0.order(1, Amount::whole(11));
    let (id, key) = (firm.waits("pat", pay(order.clone())), order.key.clone());
    let lookup = Request::Payment { account: customer(), key: key.clone() };
    let corrected = pay(Order { amount: Total::whole(1), ..order.clone() });
    let answers = |firm: &mut Firm| {
        [pay(order.clone()), corrected.clone(), lookup.clone()].map(|it| firm.0.ask(0, it).unwrap_err())
    };
    let shown = Refusal::PaymentWaits(id, order.clone().into());
    assert_eq!(answers(&mut firm), [Refusal::Waits(id), Refusal::KeyReused(key.clone()), shown]);

    let cancel =
        business::Request::Cancel { account: customer(), key, keeps_cover: false, wait: Duration::ZERO };
    assert!(matches!(firm.ask("bob", cancel.clone()), Err(Refusal::Forbidden(_))));
    assert!(
        matches!(firm.0.ask(0, cancel.into()), Ok(Reply::Payment(it)) if it.state == PaymentState::Failed)
    );
    firm.0.ask(0, Request::ResetPolicy).unwrap();
    firm.restart();
    assert_eq!(answers(&mut firm), [(); 3].map(|()| Refusal::Rejected(id)));
    assert_eq!(firm.0.balance(0), Rig::FUNDS);
}

#[test]
fn a_token_that_was_replaced_is_given_to_nobody_and_does_nothing_more() {
    let (mut firm, account, first) = (Firm::new(), customer(), TokenHash::of("token"));
    let replace =
        |text| Request::from(business::Request::ReplaceToken { account, token: TokenHash::of(text) });
    firm.0.ask(0, replace("second")).unwrap();
    firm.oversee("admin", RevokeToken(name("pat"))).unwrap();
    firm.restart();
    for dead in ["token", "pat"] {
        let as_admin = Request::ResetTokens(vec![(business::Role::Admin, Some(dead.into()))]);
        for answer in
            [firm.0.ask(0, replace(dead)), firm.0.ask(0, as_admin), firm.oversee("admin", token(dead, &[]))]
        {
            assert!(answer.unwrap_err().to_string().contains("never works again"), "{dead}");
        }
    }
    let late = pay(firm.0.order(1, Amount::whole(1))).provided(Proviso::Token(account, first));
    assert_eq!(firm.0.ask(0, late).unwrap_err(), Refusal::Unauthorized);
}

#[test]
fn only_a_revocation_stops_an_approved_file_and_its_entry_says_so() {
    let by = |who, request| Request::By(caller(who), Request::Oversight(request).into());
    for (meanwhile, state) in [
        (Request::ResetPolicy, ApprovalState::Approved),
        (by("admin", token("pat", &[])), ApprovalState::Approved),
        (by("admin", RevokeToken(name("pat"))), ApprovalState::Cancelled),
        (by("admin", RevokeToken(name("bob"))), ApprovalState::Waiting),
    ] {
        let mut firm = Firm::new();
        let row = |n| {
            pay(Order::new(customer(), format!("may/{n}"), Rig::method(), Rig::address(1), Amount::whole(11)))
        };
        let ids = Vec::from_iter((0..400).map(|number| firm.waits("pat", row(number))));
        let file = name(&format!("file-{}", ids[399]));
        firm.oversee("bob", Approve(file)).unwrap();
        firm.0.ask(0, meanwhile).unwrap();
        firm.0.run(Duration::from_secs(60));
        let is_paid = firm.0.balance(1) == Rig::FUNDS + Total::whole(4_400);
        assert_eq!((firm.shown(file).state, is_paid), (state, state == ApprovalState::Approved));
    }
}

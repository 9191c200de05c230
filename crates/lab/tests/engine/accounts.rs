//! Customers' accounts: their names, their ceilings, and what closing one does.

use tallow_engine::business::{self, FeeSchedule};
use tallow_engine::{
    Account, AccountView, Change, Invitations, Limits, Mode, Order, Payee, PaymentState, Refusal, Reply,
    Request, Settings,
};
use tallow_journal::Machine;
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Name, Ppm, Total};

use crate::support::*;

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn terms() -> Account {
    Account::new(Rig::method(), "another token")
}

fn change(rig: &mut Rig, change: Change) -> Result<Reply, Refusal> {
    rig.ask(0, Request::Change(change))
}

#[track_caller]
fn assert_invalid(reply: Result<Reply, Refusal>, words: &str) {
    assert!(matches!(&reply, Err(Refusal::Invalid(cause)) if cause.contains(words)), "{reply:?}");
}

fn listed(rig: &mut Rig) -> Vec<AccountView> {
    let Ok(Reply::Accounts(all)) = rig.ask(0, Request::Accounts { after: None }) else { panic!("no list") };
    all
}

fn forced(file: tallow_engine::Settings) -> Request {
    Request::Apply(Box::new(tallow_engine::Proposal { force: true, ..file.into() }))
}

#[test]
fn a_name_that_differs_only_in_case_is_refused() {
    let layout = Rig::line(2);
    let mut file = layout.settings[0].clone();
    let mut rig = layout.start(1);
    change(&mut rig, Change::Account(name("amina"), Some(terms()))).unwrap();
    assert_invalid(change(&mut rig, Change::Account(name("Amina"), Some(terms()))), "taken for amina");
    assert_invalid(rig.ask(0, Request::Reopen(name("Amina"), terms())), "taken for amina");
    ["amina", "AMINA"].into_iter().for_each(|it| file.accounts.insert(name(it), terms()));
    assert_invalid(rig.ask(0, forced(file)), "taken for amina");

    // Those who paid a closed account still have its address.
    change(&mut rig, Change::Account(customer(), None)).unwrap();
    let twin = name(&customer().as_str().to_uppercase());
    assert_invalid(change(&mut rig, Change::Account(twin, Some(terms()))), "taken for");
    assert_invalid(
        change(&mut rig, Change::Hub(name("Hub"), Some(Rig::endpoint(Process::Hub(1))))),
        "taken for",
    );
}

#[test]
fn a_method_that_no_joined_hub_keeps_is_refused() {
    let layout = Rig::line(2);
    let file = layout.settings[0].clone();
    let mut rig = layout.start(2);
    for (method, cause) in [("USD@yrok", "no hub named yrok"), ("UDS@hub", "does not keep UDS")] {
        let (method, mut file) = (method.parse().unwrap(), file.clone());
        for account in [name("amina"), customer()] {
            assert_invalid(
                change(&mut rig, Change::Account(account, Some(Account { method, ..terms() }))),
                cause,
            );
        }
        let lane = Change::Lane(Process::Node(1).name(), method, Some(Limits::for_hold(Rig::HOLD)));
        assert_invalid(change(&mut rig, lane), cause);
        file.accounts.insert(name("amina"), Account { method, ..terms() });
        assert_invalid(rig.ask(0, Request::Apply(Box::new(file.into()))), cause);
    }

    change(&mut rig, Change::Hub(name("york"), Some(Rig::endpoint(Process::Hub(1))))).unwrap();
    let account = Account { method: "USD@york".parse().unwrap(), ..terms() };
    change(&mut rig, Change::Account(name("amina"), Some(account))).unwrap();
    assert_invalid(change(&mut rig, Change::Hub(name("york"), None)), "an account in USD@york uses");
}

#[test]
fn a_closed_accounts_money_stays_listed_and_no_file_hands_it_over() {
    let layout = Rig::line(2);
    let mut file = layout.settings[0].clone();
    let mut rig = layout.start(3);
    change(&mut rig, Change::Account(name("empty"), Some(terms()))).unwrap();
    for account in [customer(), name("empty")] {
        change(&mut rig, Change::Account(account, None)).unwrap();
    }
    file.accounts.insert(customer(), terms());
    assert_invalid(rig.ask(0, forced(file)), "reopen");

    let [view] = &listed(&mut rig)[..] else { panic!("only the account with money is listed") };
    assert_eq!((view.name, view.closed, view.balances[0].balance), (customer(), true, Rig::FUNDS));
}

/// Whether the node's memory, all of which a checkpoint shows, has anything under this name.
fn remembers(rig: &Rig, account: Name) -> bool {
    let (name, mut found) = (account.as_str().as_bytes(), false);
    rig.mesh.node(0).checkpoint(&mut |record| found |= record.windows(name.len()).any(|part| part == name));
    found
}

#[test]
fn an_emptied_and_closed_account_leaves_memory_and_keeps_its_name_and_keys() {
    // It is emptied before it is closed, or by a payment that is in flight by then.
    for (seed, waits) in [(6, true), (7, false)] {
        let (mut rig, amina) = (Rig::line(2).start(seed), name("amina"));
        let credit = Request::Credit {
            account: amina,
            key: "opening".into(),
            method: Rig::method(),
            amount: Total::whole(5),
        };
        change(&mut rig, Change::Account(amina, Some(terms()))).unwrap();
        rig.ask(0, credit.clone()).unwrap();
        rig.pay(0, 1, units(1));
        let order = Order { account: amina, ..rig.order(1, units(5)) };
        let emptying = Request::Pay { order, wait: SECOND * 60 };
        let ticket = rig.send(0, emptying.clone());
        rig.run(if waits { SECOND } else { SECOND / 1000 });
        assert!(remembers(&rig, amina));
        change(&mut rig, Change::Account(amina, None)).unwrap();
        assert_eq!(rig.payment(ticket).state, PaymentState::Complete);

        for disk in [Disk::UnsyncedLost, Disk::Empty] {
            rig.run(SECOND * 5);
            assert!(!remembers(&rig, amina));
            rig.kill(Process::Node(0), disk);
            rig.heal(Process::Node(0));
            rig.run(SECOND * 5);
            assert_invalid(change(&mut rig, Change::Account(amina, Some(terms()))), "reopen");
            assert_invalid(rig.ask(0, Request::Reopen(name("Amina"), terms())), "taken for amina");
            let Ok(Reply::Account(view)) = rig.ask(0, Request::Account(amina)) else {
                panic!("it is not shown")
            };
            assert_eq!(
                (view.closed, view.address.method, view.balances[0].balance),
                (true, Rig::method(), Total::ZERO)
            );
            assert_eq!(listed(&mut rig).len(), 1);
        }

        rig.ask(0, Request::Reopen(amina, terms())).unwrap();
        assert!(rig.ask(0, credit).is_ok() && rig.ask(0, emptying).is_ok());
        assert_eq!((remembers(&rig, amina), gain(&mut rig, 1)), (true, units(6).0.into()));
        change(&mut rig, Change::Account(amina, None)).unwrap();
        assert!(!remembers(&rig, amina), "a repeated key credits nothing");
        assert_invalid(change(&mut rig, Change::Account(amina, Some(terms()))), "reopen");
    }
}

/// The simulator's checkpoints are frequent and their pieces small, so each spans many of these changes.
#[test]
fn accounts_that_change_during_a_checkpoint_are_right_after_a_restart() {
    let mut rig = Rig::line(2).start(8);
    let numbered = |number: u64| name(&format!("c{}", number * 7919 % 2500));
    for step in 0..5000 {
        let (account, method, amount) = (numbered(step), Rig::method(), Total::whole(step + 1));
        rig.send(0, Request::Reopen(account, Account { count: step as u32 % 7 + 1, ..terms() }));
        if step % 5 != 0 {
            rig.send(0, Request::Credit { account, key: step.to_string(), method, amount });
        }
        let order = Order { account: numbered(step / 2), ..rig.order(1, units(1)) };
        rig.send(0, Request::Pay { order, wait: SECOND });
        if step % 3 == 0 {
            rig.send(0, Request::Change(Change::Account(numbered(step / 3), None)));
        }
        rig.run(SECOND / 100);
        if step % 500 == 499 {
            rig.run(SECOND * 2);
            let before = state(&mut rig);
            rig.kill(Process::Node(0), Disk::UnsyncedLost);
            rig.heal(Process::Node(0));
            rig.run(SECOND * 5);
            assert!(state(&mut rig) == before, "after {step} steps");
        }
    }
    let (settings, listed) = state(&mut rig);
    assert!(listed.len() > 2000 && listed.is_sorted_by(|one, next| one.name < next.name));
    assert_eq!(listed.iter().filter(|view| !view.closed).count(), settings.accounts.len());
}

fn state(rig: &mut Rig) -> (Box<Settings>, Vec<AccountView>) {
    let Ok(Reply::Settings(settings)) = rig.ask(0, Request::Settings) else { panic!("no settings") };
    let mut all = Vec::<AccountView>::new();
    while let Ok(Reply::Accounts(page)) =
        rig.ask(0, Request::Accounts { after: all.last().map(|last| last.name) })
        && !page.is_empty()
    {
        all.extend(page);
    }
    (settings, all)
}

#[test]
fn nothing_more_leaves_a_closed_account() {
    for restarts in [false, true] {
        let mut rig = Rig::line(2).start(4);
        rig.kill(Process::Node(1), Disk::Kept);
        rig.run(SECOND * 2);
        let order = Order { timeout_s: 600, ..rig.order(1, units(250)) };
        let find = Request::Payment { account: customer(), key: order.key.clone() };
        rig.ask(0, Request::Pay { order, wait: SECOND }).unwrap();
        change(&mut rig, Change::Account(customer(), None)).unwrap();
        if restarts {
            rig.kill(Process::Node(0), Disk::UnsyncedLost);
            rig.heal(Process::Node(0));
        }
        rig.heal(Process::Node(1));
        rig.run(SECOND * 30);

        let Ok(Reply::Payment(payment)) = rig.ask(0, find) else { panic!("the payment is not found") };
        assert_eq!(payment.state, PaymentState::Failed);
        assert_eq!(payment.failure.unwrap().message, "the account was closed");
        assert_eq!((gain(&mut rig, 0), gain(&mut rig, 1)), (0, 0));
    }
}

#[test]
fn a_ceiling_holds_for_native_and_stream_payments() {
    let mut rig = Rig::line(2).start(5);
    let capped = Account { ceiling: Some(Rig::FUNDS + Total::whole(300)), ..terms() };
    rig.ask(1, Request::Change(Change::Account(customer(), Some(capped)))).unwrap();

    let order = Order { timeout_s: 2, ..rig.order(1, units(400)) };
    let native = pay(&mut rig, 0, order);
    assert_eq!((native.state, code(&native), gain(&mut rig, 1)), (PaymentState::Failed, "T04", 0));
    assert_eq!(rig.pay(0, 1, units(100)).state, PaymentState::Complete);

    let details =
        Invitations::new(&Rig::secret_key(Process::Node(1))).invite(&Rig::address(1), [1; 16]).into();
    let order = Order {
        to: Payee::Outside("$wallet.example".into()),
        mode: Mode::Streamed,
        timeout_s: 5,
        ..rig.order(1, units(400))
    };
    let ticket = rig.send(0, Request::PayOutside { order, details, wait: SECOND * 60 });
    let streamed = rig.payment(ticket);
    assert_eq!((streamed.state, code(&streamed)), (PaymentState::Partial, "T04"));
    assert_eq!(gain(&mut rig, 1), units(300).0.into());
}

#[test]
fn no_fee_takes_its_collector_past_a_ceiling() {
    let (mut rig, credit_to) = (Rig::line(2).start(9), name("fees"));
    let open = |ceiling| Change::Account(credit_to, Some(Account { ceiling, ..terms() }));
    let fee = FeeSchedule { fixed: [(Rig::method(), Total::whole(5))].into(), share_ppm: Ppm(0), credit_to };
    let charge = Request::Business(business::Request::SetFee { account: customer(), fee: Some(fee) });
    change(&mut rig, open(Some(Total::whole(1)))).unwrap();
    assert_invalid(rig.ask(0, charge.clone()), "cannot collect fees");
    change(&mut rig, open(None)).unwrap();
    rig.ask(0, charge).unwrap();
    assert_invalid(change(&mut rig, open(Some(Total::whole(1)))), "cannot have a ceiling");
}

#[test]
fn a_bundle_that_its_own_node_declined_is_counted_if_its_repeat_is_taken() {
    let (mut rig, till): (_, Name) = (Rig::line(2).start(1), "till".parse().unwrap());
    let set_ceiling = |rig: &mut Rig, ceiling| {
        let terms = Account { ceiling, ..Account::new(Rig::method(), "till") };
        rig.ask(0, Request::Change(Change::Account(till, Some(terms)))).unwrap();
    };
    set_ceiling(&mut rig, Some(Total::ZERO));
    let to = tallow_engine::Address { account: till, ..Rig::address(0) }.into();
    let order = Order { to, timeout_s: 600, ..rig.order(0, units(400)) };
    rig.begin(0, order.clone());
    rig.run(SECOND * 20);
    set_ceiling(&mut rig, None);
    rig.kill(Process::Node(0), Disk::Kept);
    rig.heal(Process::Node(0));
    rig.run(SECOND * 10);
    let (payment, all) = (pay(&mut rig, 0, order), units(400).total());
    assert_eq!((payment.state, payment.sent, payment.delivered), (PaymentState::Complete, all, all));
    assert_eq!((payment.packets, rig.balance(0)), (1, Rig::FUNDS - all));
}

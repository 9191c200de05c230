//! A hub that is lost for good.

use tallow_engine::business::{self, LostPayouts};
use tallow_engine::{Change, Order, PayoutState, Refusal, Reply, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Total;
use tallow_wire::Endpoint;

use crate::support::*;

const HUB: Process = Process::Hub(0);

fn retire(rig: &mut Rig, payouts: Option<LostPayouts>) -> Result<Reply, Refusal> {
    retire_with(rig, payouts, &[])
}

fn retire_with(rig: &mut Rig, payouts: Option<LostPayouts>, paid: &[&str]) -> Result<Reply, Refusal> {
    let paid = paid.iter().map(|key| format!("{}/{key}", customer())).collect();
    rig.ask(0, Request::Business(business::Request::RetireHub { hub: Rig::method().hub(), payouts, paid }))
}

fn pay_out(rig: &mut Rig) -> PayoutState {
    pay_out_under(rig, "rent")
}

fn pay_out_under(rig: &mut Rig, key: &str) -> PayoutState {
    let (account, method, amount) = (customer(), Rig::method(), Total::whole(7));
    match rig.ask(0, Request::Payout { account, key: key.into(), method, amount, to: None, memo: None }) {
        Ok(Reply::Payout(view)) => view.payout.state,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_retired_hub_carries_nothing_more_and_only_it_can_have_its_name_again() {
    for (payouts, lost) in [(LostPayouts::Paid, 7), (LostPayouts::Returned, 0)] {
        let layout = Rig::line(2);
        let (file, hub) = (layout.settings[0].clone(), Rig::method().hub());
        let account = file.accounts[&customer()].clone();
        let mut rig = layout.start(1);
        rig.ask(0, Request::Change(Change::Capital(Rig::method(), Some(Rig::HOLD)))).unwrap();
        assert!(retire(&mut rig, None).unwrap_err().to_string().contains("is up"));
        rig.kill(HUB, Disk::Kept);
        rig.run(SECOND);
        assert_eq!(pay_out(&mut rig), PayoutState::Pending);
        assert!(retire(&mut rig, None).unwrap_err().to_string().contains("may have paid"));
        assert!(retire(&mut rig, Some(payouts)).unwrap_err().to_string().contains("an account in"));
        rig.ask(0, Request::Change(Change::Account(customer(), None))).unwrap();
        retire(&mut rig, Some(payouts)).unwrap();

        rig.kill(Process::Node(0), Disk::UnsyncedLost);
        rig.heal(Process::Node(0));
        retire(&mut rig, None).expect("a repeat changes nothing");
        assert_eq!(gain(&mut rig, 0), -i128::from(units(lost).0));
        assert!(rig.lane(0, 1).limits.is_none() && status(&mut rig, 0).hub_accounts.is_empty());
        let towards_it = Order { timeout_s: 2, ..rig.order(0, units(1)) };
        rig.begin(1, towards_it);
        rig.run(SECOND * 10);
        assert_eq!(gain(&mut rig, 1), 0);

        let Ok(Reply::Export(file, version, _)) = rig.ask(0, Request::Export) else { panic!("no settings") };
        let file = tallow_engine::Proposal { version: Some(version), ..(*file).into() };
        rig.ask(0, Request::Apply(Box::new(file))).expect("its capital stays, and is no fault in a file");

        let namesake = Endpoint { key: Rig::endpoint(Process::Node(9)).key, ..Rig::endpoint(HUB) };
        assert!(rig.ask(0, Request::Change(Change::Hub(hub, Some(namesake)))).is_err());
        let renamed = Change::Hub("renamed".parse().unwrap(), Some(Rig::endpoint(HUB)));
        assert!(rig.ask(0, Request::Change(renamed)).unwrap_err().to_string().contains("retired as hub"));
        rig.heal(HUB);
        rig.ask(0, Request::Change(Change::Hub(hub, Some(Rig::endpoint(HUB))))).unwrap();
        rig.ask(0, Request::Reopen(customer(), account)).unwrap();
        rig.run(SECOND * 5);
        assert!(status(&mut rig, 0).hub_accounts[0].hub_up);
        assert_eq!(status(&mut rig, 0).hub_accounts[0].capital, Some(Rig::HOLD));
        assert_eq!(pay_out(&mut rig) == PayoutState::Paid, payouts == LostPayouts::Paid);
        assert_eq!(gain(&mut rig, 0), -i128::from(units(lost).0));
    }
}

#[test]
fn each_payout_that_a_lost_hub_never_answered_can_be_decided_by_itself() {
    let mut rig = Rig::line(2).start(1);
    rig.kill(HUB, Disk::Kept);
    rig.run(SECOND);
    ["rent", "fees", "wages"].into_iter().for_each(|key| _ = pay_out_under(&mut rig, key));
    rig.ask(0, Request::Change(Change::Account(customer(), None))).unwrap();
    assert!(retire_with(&mut rig, None, &["rent"]).unwrap_err().to_string().contains("/wages"));
    assert!(retire_with(&mut rig, Some(LostPayouts::Returned), &["rant"]).is_err());
    retire_with(&mut rig, Some(LostPayouts::Returned), &["rent"]).unwrap();
    assert_eq!(gain(&mut rig, 0), -i128::from(units(7).0));
}

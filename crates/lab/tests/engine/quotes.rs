//! Quotes that wait for a maker's price.

use tallow_engine::business::Request::Quote;
use tallow_engine::{Account, Address, Change, Mode, Refusal, Request, Ticket};
use tallow_lab::plan::customer;
use tallow_lab::sim::Rig;
use tallow_money::{Name, Total};

use crate::swaps::{euros, market_layout, price_the_euro};

fn ask(rig: &mut Rig, account: Name, to: Address) -> Ticket {
    let (from, amount, mode) = (Rig::method(), Total::whole(1), Mode::Whole);
    rig.send(0, Request::Business(Quote { account, from, to, amount, mode }))
}

#[test]
fn one_accounts_waiting_quotes_leave_room_for_the_others() {
    let (mut rig, other) = (market_layout().start(1), "other".parse().unwrap());
    rig.ask(0, Request::Change(Change::Account(other, Some(Account::new(Rig::method(), "token"))))).unwrap();
    price_the_euro(&mut rig, "1.25");
    let in_euros = Address { method: euros(), ..Rig::address(2) };

    let flood: Vec<_> = (0..5_000).map(|_| ask(&mut rig, customer(), in_euros)).collect();
    let (priced, plain) = (ask(&mut rig, other, in_euros), ask(&mut rig, customer(), Rig::address(2)));
    rig.wait(priced).expect("another account gets a place");
    rig.wait(plain).expect("a quote that needs no price needs no place");
    let refused = flood.into_iter().filter(|ticket| matches!(rig.wait(*ticket), Err(Refusal::Busy(_))));
    assert_eq!(refused.count(), 5_000 - 2_048);
}

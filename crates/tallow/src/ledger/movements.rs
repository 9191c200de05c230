//! Money that comes into the hub, and leaves it.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Args;
use serde_json::json;
use tallow_engine::Payout;
use tallow_ledger::office::{self, MAKE_GOOD, keys_of_reference};
use tallow_ledger::{CustomerDeposit, Fate, Movement, MovementKey, Order, Refusal, Request};
use tallow_money::{Name, Total};
use tallow_server::{HubError, office};
use tallow_wire::PublicKey;

use super::Operator;
use crate::exit::Exit;
use crate::key::Key;
use crate::output::{remark, spinner_with_key};
use crate::setup::Invite;
use crate::sum::SumWords;

/// How long a node has to connect, or to say what became of a deposit.
const NODE_PATIENCE: Duration = Duration::from_secs(5);
const POLL_EVERY: Duration = Duration::from_millis(25);
/// No two real keys begin or end with this many bytes in common.
const TELLING_BYTES: usize = 12;

#[derive(Args)]
pub struct MovementArgs {
    /// A member's name, a node's invite, or any public key
    #[arg(value_parser = Who::read)]
    owner: Who,
    #[command(flatten)]
    sum: SumWords,
    #[command(flatten)]
    key: Key,
}

#[derive(Clone, Copy)]
pub struct Owner {
    pub key: PublicKey,
    /// It came from an invite, which has a checksum.
    is_checked: bool,
}

/// A member, as a command names it.
#[derive(Clone, Copy)]
pub enum Who {
    Key(Owner),
    Name(Name),
}

impl Who {
    pub fn read(text: &str) -> anyhow::Result<Self> {
        if let Some(name) = text.parse().ok().filter(|_| !text.starts_with("tallow-")) {
            return Ok(Self::Name(name));
        }
        let is_checked = text.contains('-');
        let key = if is_checked { Invite::of_node(text)?.endpoint.key } else { text.parse()? };
        Ok(Self::Key(Owner { key, is_checked }))
    }
}

struct Booking {
    owner: Owner,
    asset: Name,
    amount: Total,
    key: String,
}

impl Booking {
    fn explain(&self, error: HubError) -> anyhow::Error {
        match error {
            HubError::Refused(refusal) if refusal == Refusal::restoring() => Exit::Refused
                .because("the hub has been restored: new withdrawals wait for `tallow restore --finish`. If this one was booked before the restore, add --again"),
            // A hub that is busy or stopped has not looked at the key, under which an earlier try may have been booked.
            HubError::Refused(refusal)
                if !matches!(refusal, Refusal::Busy | Refusal::Other { temporary: true, .. }) =>
            {
                Exit::Refused.because(refusal)
            }
            HubError::Refused(Refusal::Busy) => Exit::unknown(
                "the hub takes no orders now, and `tallow status` says if it waits for something",
                &self.key,
            ),
            HubError::Declined(_) => super::explain(error),
            other => Exit::unknown(other, &self.key),
        }
    }

    fn movement_key(&self) -> MovementKey {
        keys_of_reference(&self.key)[0]
    }

    fn json(&self) -> serde_json::Value {
        json!({"key": self.key, "account": self.owner.key, "asset": self.asset, "amount": self.amount})
    }

    fn text(&self, verb: &str) -> String {
        format!("{verb} {} {} for {}", self.amount, self.asset, self.owner.key)
    }
}

impl Operator {
    pub(super) fn deposit(&mut self, args: MovementArgs) -> anyhow::Result<()> {
        let booking @ Booking { owner, asset, amount, .. } = &self.booking(args)?;
        if !owner.is_checked
            && let Some(meant) = self.near_miss(owner.key).map_err(|error| booking.explain(error))?
        {
            return Err(
                Exit::Refused.because(format!("that key has no account, and looks like a slip for {meant}"))
            );
        }
        let movement = Movement::Deposit { account: owner.key, asset: *asset, amount: *amount };
        self.make(booking, "Deposited", Order::Move { key: booking.movement_key(), movement })
    }

    pub(super) fn withdraw(&mut self, args: MovementArgs, again: bool) -> anyhow::Result<()> {
        let booking = self.booking(args)?;
        let Booking { owner, asset, amount, .. } = booking;
        let (key, movement) =
            (booking.movement_key(), Movement::Withdraw { account: owner.key, asset, amount });
        if !again {
            return self.make(&booking, "Withdrew", Order::Move { key, movement });
        }
        self.make(&booking, "Withdrew", Order::MoveAgain { key, movement })?;
        remark("It may have been paid before the restore: check your records before you hand it out");
        Ok(())
    }

    pub(super) fn deposit_for(&mut self, args: MovementArgs, customer: Name) -> anyhow::Result<()> {
        let booking = self.booking(args)?;
        ensure!(
            !booking.key.starts_with(MAKE_GOOD),
            "a key that begins with {MAKE_GOOD} takes no --customer, whose balance has stood through the loss"
        );
        let waiting = spinner_with_key("Recording", &booking.key);
        let [deposit_key, transfer_key] = keys_of_reference(&booking.key);
        let fate = self.follow(CustomerDeposit {
            deposit_key,
            transfer_key,
            node: booking.owner.key,
            customer,
            asset: booking.asset,
            amount: booking.amount,
            key_is_checked: booking.owner.is_checked,
        });
        let is_back = matches!(fate, Ok(Fate::Booked)) && self.went_back_untracked(&booking);
        drop(waiting);
        let refused = format!(
            "the node has no account named {customer}, or none with room for this, or has screened it out"
        );
        let (fate, note) = match fate {
            Ok(fate @ Fate::Credited) => (fate, format!("the node has credited {customer}")),
            Ok(fate @ Fate::Held) => (
                fate,
                format!(
                    "the node holds it for review, and will credit {customer} or return it. To ask again, run the command with --key {:?}",
                    booking.key
                ),
            ),
            Ok(Fate::Booked) if is_back => {
                return Err(Exit::Refused.because(format!(
                    "{refused}. The deposit was returned to the operator's account at the hub"
                )));
            }
            Ok(fate @ (Fate::Booked | Fate::Unread)) => (
                fate,
                format!(
                    "the node has not said whether it credited {customer}. To ask again, run the command with --key {:?}",
                    booking.key
                ),
            ),
            Ok(Fate::Returned) => {
                return Err(Exit::Refused
                    .because(format!("{refused}. The deposit was returned, and you owe it to its payer: see `tallow ledger withdrawals`")));
            }
            Ok(Fate::Returning) => {
                return Err(Exit::Refused.because(format!(
                    "{refused}. The deposit will be returned once the node has the money free, and is then listed by `tallow ledger withdrawals`"
                )));
            }
            Err(HubError::Refused(Refusal::NoCounterparty)) => {
                return Err(Exit::Refused.because(
                    "no account or connected node has that key: check it, or give the node's invite in its place",
                ));
            }
            Err(error) => return Err(booking.explain(error)),
        };
        let mut done = booking.json();
        done["state"] = json!(fate);
        self.format.show(&done, |_| format!("{}: {note}", booking.text("Deposited")))
    }

    /// Books the deposit, and asks again until its fate is settled or the node has had its time.
    fn follow(&mut self, deposit: CustomerDeposit) -> Result<Fate, HubError> {
        let (mut known, give_up) = (self.hub.deposit_for(deposit), Instant::now() + NODE_PATIENCE);
        while matches!(
            known,
            Ok(Fate::Unread | Fate::Returning) | Err(HubError::Refused(Refusal::NoCounterparty))
        ) && Instant::now() < give_up
        {
            thread::sleep(POLL_EVERY);
            match self.hub.deposit_for(deposit) {
                // What is booked stays booked, whatever has become of the hub.
                Err(_) if known.is_ok() => break,
                answer => known = answer,
            }
        }
        known
    }

    /// The first release tracked no deposit, but the node's statement has the refund, under a key made from its line.
    fn went_back_untracked(&mut self, booking: &Booking) -> bool {
        let (Some(hub), [_, key]) = (self.name, keys_of_reference(&booking.key)) else { return false };
        let mut lines = self.hub.statement_pages(booking.owner.key, 0).map_while(Result::ok).flatten();
        // Its lines come before any that is traced.
        let deposit = lines.find(|line| line.key == key || line.trace.is_some());
        let refund =
            deposit.filter(|line| line.trace.is_none()).map(|line| Payout::refund_key(hub, 0, line.number));
        refund.is_some_and(|refund| lines.any(|line| line.key == refund))
    }

    pub(super) fn find(&mut self, who: Who) -> anyhow::Result<Owner> {
        match who {
            Who::Key(owner) => Ok(owner),
            Who::Name(name) => {
                let member =
                    office!(self.hub, office::Request::Member(name) => Member).map_err(super::explain)?;
                Ok(Owner { key: member.key, is_checked: true })
            }
        }
    }

    fn booking(&mut self, args: MovementArgs) -> anyhow::Result<Booking> {
        let (sum, is_reference) = (args.sum.sum()?, args.key.given().is_some());
        ensure!(sum.currency.hub.is_none() || sum.currency.hub == self.name, "that method is on another hub");
        let booking = Booking {
            owner: self.find(args.owner)?,
            asset: sum.currency.asset,
            amount: sum.total,
            key: args.key.or_new(),
        };
        let note = Request::Office(office::Request::NoteReference(booking.key.clone()));
        match self.hub.request(if is_reference { note } else { Request::Ping }) {
            // No order has left, and nothing is known of an earlier run's.
            Err(error @ HubError::UnknownToken) => Err(error.into()),
            // A hub of the release before keeps no references.
            Ok(_) | Err(HubError::Refused(Refusal::Unsupported)) => Ok(booking),
            Err(error) => Err(booking.explain(error)),
        }
    }

    fn make(&mut self, booking: &Booking, verb: &str, order: Order) -> anyhow::Result<()> {
        let waiting = spinner_with_key("Recording", &booking.key);
        self.hub.order(order).map_err(|error| booking.explain(error))?;
        drop(waiting);
        self.format.show(&booking.json(), |_| booking.text(verb))
    }

    /// If the key has no account: an account whose key is nearly the same.
    fn near_miss(&mut self, key: PublicKey) -> Result<Option<PublicKey>, HubError> {
        if !self.hub.balances(Some(key))?.is_empty() {
            return Ok(None);
        }
        let (start, end) = (&key.0[..TELLING_BYTES], &key.0[key.0.len() - TELLING_BYTES..]);
        // Another command may open this very account meanwhile.
        let is_near =
            |other: &PublicKey| *other != key && (other.0.starts_with(start) || other.0.ends_with(end));
        for page in self.hub.balance_pages(None) {
            if let Some(other) = page?.into_iter().map(|((account, _), _)| account).find(is_near) {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }
}

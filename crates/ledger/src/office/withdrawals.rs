//! Money that a member has taken off the ledger, and that the operator owes it outside until it confirms or fails that.

use std::collections::{BTreeMap, BTreeSet};

use data_encoding::HEXLOWER;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tallow_journal::Context;
use tallow_money::{Name, Total};
use tallow_oversight::Refusal;
use tallow_wire::{PublicKey, WallTime, encode, sha256};
use utoipa::ToSchema;

use super::{LONGEST_REFERENCE, Record};
use crate::store::office::{self, Ending, Exit, Remark};
use crate::{Hub, Line, MovementKey, Posting, Trace};

const WITHDRAWALS_PER_PAGE: usize = 512;
const MAY_BE_PAID: &str = "may have been paid or failed before the restore: check your records";
const WAITS_TO_FAIL: &str = "do not pay it: it waits to be given back";
const MILLION: u64 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Withdrawal {
    /// They count from 1, and jump far ahead at each restore.
    pub number: u64,
    pub member: PublicKey,
    pub name: Option<Name>,
    /// The member's idempotency key, which another member may use too. A node's events have it as the payout's `subject`.
    /// For a deposit that was sent back, it is the deposit's.
    pub key: String,
    /// No other withdrawal has it, and it stays the same if this one is listed again after a restore.
    #[serde(with = "crate::wire::unsent")]
    pub fingerprint: String,
    pub asset: Name,
    pub amount: Total,
    pub at: WallTime,
    /// If it is a deposit that the node has sent back: its reference, which may be empty. It is owed to whoever paid it in.
    pub returns: Option<String>,
    pub state: WithdrawalState,
    /// The bank's reference, or why it failed. A pending one has a note only if it must not be paid unchecked: it may have
    /// been paid before a restore, or its failure waits for approval.
    pub note: String,
    pub ended_at: Option<WallTime>,
}

impl Withdrawal {
    /// A client of release 7ee4699c would show it as one to pay.
    fn has_warning(&self) -> bool {
        self.state == WithdrawalState::Pending && !self.note.is_empty()
    }

    pub(super) fn check_shown(&self, shows_notes: Option<()>) -> Result<(), Refusal> {
        if shows_notes.is_some() || !self.has_warning() {
            return Ok(());
        }
        let Self { number, note, .. } = self;
        Err(Refusal::Invalid(format!(
            "upgrade this command, which would hide the note on withdrawal {number}: {note}"
        )))
    }
}

fn fingerprint(member: PublicKey, key: &str) -> String {
    HEXLOWER.encode(&sha256(&encode(&("withdrawal", member, key)))[..16])
}

impl Serialize for Withdrawal {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

impl<'de> Deserialize<'de> for Withdrawal {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::deserialize(from).map(|it| Self { fingerprint: fingerprint(it.member, &it.key), ..it })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalState {
    Pending,
    Confirmed,
    /// The member has the money back.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WithdrawalPage {
    /// Oldest first.
    pub withdrawals: Vec<Withdrawal>,
    /// The `after` of the next page.
    pub next: Option<u64>,
    /// What all that are pending come to, by asset.
    pub owed: BTreeMap<Name, Total>,
}

impl Hub {
    /// For the member's last line.
    pub(crate) fn list_withdrawal(
        &mut self,
        cx: &mut Context<'_>,
        (member, key): (PublicKey, MovementKey),
        Posting { asset, amount, .. }: Posting,
        returns: Option<String>,
    ) {
        let number = self.ledger.office.withdrawals + 1;
        office::exit(number)
            .keep(cx, &Exit { member, key, asset, amount, at: cx.now.wall, returns, ending: None });
        self.remark(cx, member, Remark::Withdrawal(number));
        self.record(cx, Record::Pending(number, number));
        self.record(cx, Record::Owed(asset, self.owed(asset) + amount));
        self.exits.last = cx.journal.flush();
    }

    /// For the start that accepts a loss. The lost data has given numbers too, and so may an earlier restore of this copy.
    pub(crate) fn doubt_withdrawals(&mut self, cx: &mut Context<'_>) {
        let last = self.ledger.office.withdrawals;
        let dice =
            u64::from_le_bytes(*sha256(&encode(&cx.now.wall)).first_chunk().expect("a hash is longer"));
        self.record(cx, Record::Restored(last));
        self.record(cx, Record::Withdrawals((last / MILLION + 1_000 + dice % MILLION) * MILLION));
    }

    /// Notes that the withdrawal which `order` lists, if any, may have been listed before a restore.
    pub(crate) fn as_repeat<T>(
        &mut self,
        cx: &mut Context<'_>,
        order: impl FnOnce(&mut Self, &mut Context<'_>) -> T,
    ) -> T {
        let (before, outcome) = (self.ledger.office.withdrawals, order(self, cx));
        for number in before + 1..=self.ledger.office.withdrawals {
            office::repeat(number).keep(cx, &());
            // A deposit that goes back was never the member's to pay others with.
            let exit =
                office::exit(number).find(cx).filter(|it| it.returns.as_ref().is_none_or(String::is_empty));
            if let Some(Exit { member, asset, amount, .. }) = exit {
                let sum = (self.withdrawn_again(cx, member, asset) + amount).min(Total::MAX);
                office::repeated_sum(self.ledger.office.restored, member, asset).keep(cx, &sum);
            }
        }
        outcome
    }

    /// What the member has taken out since the last restore, on its own word that it had done so before.
    pub(crate) fn withdrawn_again(&self, cx: &mut Context<'_>, member: PublicKey, asset: Name) -> Total {
        office::repeated_sum(self.ledger.office.restored, member, asset).find(cx).unwrap_or_default()
    }

    /// By asset.
    pub(crate) fn pending_withdrawals(&self) -> impl Iterator<Item = (Name, Total)> {
        self.ledger.office.owed.iter().map(|(asset, sum)| (*asset, *sum))
    }

    pub(crate) fn owes_withdrawals(&self) -> bool {
        !self.ledger.office.pending.is_empty()
    }

    pub(super) fn owed(&self, asset: Name) -> Total {
        self.ledger.office.owed.get(&asset).copied().unwrap_or_default()
    }

    pub(crate) fn withdrawal(&self, cx: &mut Context<'_>, number: u64) -> Result<Withdrawal, Refusal> {
        self.shown(cx, number, &self.waiting_to_fail())
    }

    fn shown(
        &self,
        cx: &mut Context<'_>,
        number: u64,
        failing: &BTreeSet<u64>,
    ) -> Result<Withdrawal, Refusal> {
        let Exit { member, key, asset, amount, at, returns, ending } = find(cx, number)?;
        let (state, note, ended_at) = match ending {
            None => {
                let may_be_paid =
                    number <= self.ledger.office.restored || office::repeat(number).find(cx).is_some();
                let warnings =
                    [failing.contains(&number).then_some(WAITS_TO_FAIL), may_be_paid.then_some(MAY_BE_PAID)];
                (WithdrawalState::Pending, Vec::from_iter(warnings.into_iter().flatten()).join("; "), None)
            }
            Some(Ending { has_failed: false, note, at }) => (WithdrawalState::Confirmed, note, Some(at)),
            Some(Ending { has_failed: true, note, at }) => (WithdrawalState::Failed, note, Some(at)),
        };
        let (name, key) = (self.name_of(member), HEXLOWER.encode(&key));
        let fingerprint = fingerprint(member, &key);
        Ok(Withdrawal {
            number,
            member,
            name,
            key,
            fingerprint,
            asset,
            amount,
            at,
            returns,
            state,
            note,
            ended_at,
        })
    }

    pub(super) fn withdrawals(&self, cx: &mut Context<'_>, after: u64) -> WithdrawalPage {
        let (pending, from) = (&self.ledger.office.pending, after.saturating_add(1));
        let runs = pending.range(..from).next_back().into_iter().chain(pending.range(from..));
        let mut numbers = runs.flat_map(|(first, last)| from.max(*first)..=*last);
        let page = Vec::from_iter(numbers.by_ref().take(WITHDRAWALS_PER_PAGE));
        let failing = self.waiting_to_fail();
        WithdrawalPage {
            next: numbers.next().and(page.last().copied()),
            withdrawals: page
                .into_iter()
                .filter_map(|number| self.shown(cx, number, &failing).ok())
                .collect(),
            owed: self.ledger.office.owed.clone(),
        }
    }

    pub(super) fn confirm(
        &mut self,
        cx: &mut Context<'_>,
        number: u64,
        reference: String,
    ) -> Result<Withdrawal, Refusal> {
        check_note("reference", &reference)?;
        let exit = find(cx, number)?;
        match &exit.ending {
            None => {
                self.end(cx, number, exit, Ending { has_failed: false, note: reference, at: cx.now.wall })
            }
            Some(Ending { has_failed: true, .. }) => {
                return Err(Refusal::Invalid("it has failed, and the member has the money back".into()));
            }
            Some(Ending { note, .. }) if *note != reference => {
                return Err(Refusal::Invalid(format!(
                    "it was already confirmed as {note:?}: see that it was not paid twice"
                )));
            }
            Some(_) => {}
        }
        self.withdrawal(cx, number)
    }

    pub(super) fn fail(
        &mut self,
        cx: &mut Context<'_>,
        number: u64,
        reason: String,
        came_back: bool,
    ) -> Result<Withdrawal, Refusal> {
        check_note("reason", &reason)?;
        let exit @ Exit { member, key, asset, amount, .. } = find(cx, number)?;
        match &exit.ending {
            _ if exit.returns.is_some() => {
                return Err(Refusal::Invalid(
                    "that is a deposit which its node refused: confirm it once you have returned it, or deposited it anew".into(),
                ));
            }
            Some(Ending { has_failed: true, .. }) => return self.withdrawal(cx, number),
            Some(Ending { note, .. }) if !came_back => {
                return Err(Refusal::Invalid(format!(
                    "it was confirmed as {note:?}: if the bank has sent that back, add --came-back"
                )));
            }
            _ => {}
        }
        // Its key follows from the withdrawal's, so a node knows it again if a restored hub fails that once more.
        let own_key =
            *sha256(&encode(&("failed withdrawal", key))).first_chunk().expect("a hash is longer than a key");
        let line = Line::new(cx.now.wall, own_key, Posting { from: None, to: Some(member), asset, amount });
        let posted = self
            .check_amount(asset, amount)
            .and_then(|()| self.post(cx, Line { trace: Some(Trace::Returns(key)), ..line }));
        posted.map_err(|refusal| Refusal::Invalid(refusal.to_string()))?;
        self.remark(cx, member, Remark::Text(format!("withdrawal {number} failed: {reason}")));
        self.end(cx, number, exit, Ending { has_failed: true, note: reason, at: cx.now.wall });
        self.withdrawal(cx, number)
    }

    fn end(&mut self, cx: &mut Context<'_>, number: u64, exit: Exit, ending: Ending) {
        if exit.ending.is_none() {
            self.record(cx, Record::Settled(number));
            self.record(cx, Record::Owed(exit.asset, self.owed(exit.asset) - exit.amount));
        }
        office::exit(number).keep(cx, &Exit { ending: Some(ending), ..exit });
    }
}

fn find(cx: &mut Context<'_>, number: u64) -> Result<Exit, Refusal> {
    office::exit(number).find(cx).ok_or_else(|| Refusal::NotFound(format!("there is no withdrawal {number}")))
}

fn check_note(what: &str, text: &str) -> Result<(), Refusal> {
    let fits = !text.trim().is_empty() && text.len() <= LONGEST_REFERENCE;
    if fits {
        Ok(())
    } else {
        Err(Refusal::Invalid(format!("the {what} has 1 to {LONGEST_REFERENCE} bytes")))
    }
}

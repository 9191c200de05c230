//! Every copy of a node's or a hub's books goes back at once, or is destroyed and comes back from a backup. Its
//! operator accepts the loss.
//!
//! That is outside the fault model, so the audit's promises end. But a node must notice, the others' customers must
//! lose nothing, and at rest all books must agree with the hubs again.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{join, join_all, try_join_all, try_join3};
use tallow_engine::{Doubt, Mode, Order, PaymentState, Reply, Request};
use tallow_journal::backup::Extent;
use tallow_ledger::Order::Move;
use tallow_ledger::{Movement, making_good};
use tallow_money::{Round, Signed, Total};

use super::backups::Vault;
use super::desk::reply;
use super::lost_exits::{self, LostExit};
use super::lost_pieces::Pieces;
use super::lost_receipts::credit_after_repeat;
use super::lost_remittances::{Bureau, LostRemittances};
use super::lost_spending::LostSpending;
use super::lost_window::LostWindow;
use super::old_history;
use super::stage::{SECOND, Stage};
use super::vouching::{Contacts, disowns};
use crate::plan::{Instance, Process, customer};
use crate::scenario::Disk;

pub async fn play(stage: Stage) -> Result<()> {
    let vault = stage.once_in(3).then(|| Vault::new(&stage, stage.one_of(&stage.act.put_back)));
    let senders = (0..stage.plan().nodes.len()).map(|node| trade(&stage, node, vault.as_ref()));
    let contacts = Contacts::default();
    let rollbacks = contacts.watch_during(&stage, put_back_in_turn(&stage, vault.as_ref(), &contacts));
    let work = async {
        join(rollbacks, join_all(senders)).await.0?;
        // Those that were asked for after a finish may wait too.
        try_join_all(stage.act.put_back.iter().map(|it| lost_exits::decide_last(&stage, *it))).await.map(drop)
    };
    match &vault {
        Some(vault) => vault.keep_during(work).await,
        None => work.await,
    }
}

/// What there is to lose: payments, and with them top-ups and captures, and payouts.
async fn trade(stage: &Stage, node: usize, vault: Option<&Vault<'_>>) {
    let (process, has_all) =
        (Process::Node(node), |it| stage.mesh().journal_status(it).is_some_and(|it| it.is_backed_up));
    let (plan, account) = (stage.plan(), customer());
    for number in (0..).take_while(|_| !stage.is_over()) {
        let (key, home) = (format!("later{number}"), plan.home(node));
        let (to, amount) = (stage.within(0..plan.nodes.len()), stage.of_hold(node, stage.within(0.001..0.2)));
        let request = if stage.once_in(8) {
            let amount = amount.round_to(home.decimals, Round::Up);
            Request::Payout {
                account,
                key,
                method: home.name,
                amount,
                to: Some(plan.wallet(node)),
                memo: None,
            }
        } else {
            let order = Order::new(account, key, home.name, plan.address(to), amount);
            let minimum = stage.minimum(node, to, amount).unwrap_or(order.minimum);
            let order = Order { mode: Mode::Auto, minimum, timeout_s: 5, ..order };
            if stage.act.put_back.contains(&Process::Node(node)) && stage.once_in(2) {
                lost_exits::as_outside(stage, order, to)
            } else {
                Request::Pay { order, wait: SECOND }
            }
        };
        let (starts, primary) = (stage.starts(process), stage.mesh().primary(process));
        if let (true, Some(Ok(Reply::Payment(payment)))) =
            (has_all(primary), stage.ask_once(node, request).await)
            && let Some(vault) = vault.filter(|it| it.process == process && starts == stage.starts(process))
            && payment.order.to.address().is_none()
            && payment.sent > Total::ZERO
            && has_all(primary)
        {
            vault.exits.borrow_mut().push(payment.order.key);
        }
        stage.sleep(stage.millis(&[50, 500, 2_000])).await;
    }
}

async fn put_back_in_turn(stage: &Stage, vault: Option<&Vault<'_>>, contacts: &Contacts) -> Result<()> {
    // Whether each has a copy to go back to. An acceptance is final, so one from before it does not count.
    let mut has_copy = BTreeMap::from_iter(stage.act.put_back.iter().map(|it| (*it, false)));
    let (mut pieces, mut spending) = (Vec::new(), LostSpending::default());
    let (mut bureaus, mut remittances) = (BTreeMap::new(), Vec::new());
    while !stage.is_over() {
        stage.sleep(stage.millis(&[100, 1_000, 3_000, 6_000])).await;
        let process = stage.one_of(&stage.act.put_back);
        if let Some(vault) = vault.filter(|vault| vault.process == process) {
            if vault.has_point() && (!vault.awaits_edition() || stage.once_in(4)) {
                let erased = old_history::play(stage, vault).await?;
                let is_early = stage.once_in(2);
                if is_early {
                    pieces.extend(Pieces::send(stage, process).await);
                }
                let window = LostWindow::fill(stage, vault).await;
                if !is_early {
                    pieces.extend(Pieces::send(stage, process).await);
                }
                contacts.note_loss(stage, process);
                spending.count_during(stage, process, destroy(stage, vault, window)).await?;
                if let Some(erased) = erased {
                    erased.check(stage).await?;
                }
            }
        } else if has_copy[&process] {
            pieces.extend(Pieces::send(stage, process).await);
            let lost = match bureaus.remove(&process) {
                Some(bureau) => Some(Bureau::transact(bureau, stage).await),
                None => None,
            };
            contacts.note_loss(stage, process);
            spending.count_during(stage, process, put_back(stage, process, contacts, lost.as_ref())).await?;
            remittances.extend(lost);
        } else {
            bureaus.extend(Bureau::open(stage, process).await.map(|it| (process, it)));
            copies_of(stage, process).into_iter().for_each(|instance| stage.mesh().copy_disk(instance));
        }
        has_copy.entry(process).and_modify(|has| *has = !*has);
    }
    let pieces = try_join_all(pieces.into_iter().map(|it| it.follow(stage)));
    let remittances = try_join_all(remittances.into_iter().map(|it| it.follow(stage)));
    let mend = async {
        contacts.vouch_where_needed(stage).await?;
        try_join_all((0..stage.plan().nodes.len()).map(|node| take_back_surplus(stage, node))).await?;
        spending.write_off(stage).await;
        Ok(())
    };
    try_join3(pieces, remittances, mend).await.map(drop)
}

/// As the manual says. Until then the node spends none of it, while the treasury counts it as the node's.
async fn take_back_surplus(stage: &Stage, node: usize) -> Result<()> {
    let (plan, account) = (stage.plan(), stage.plan().nodes[node].key);
    let take_back = async || {
        let mut listed = reply!(Status, stage.must(node, Request::Status).await?).hub_accounts;
        listed.retain(|it| it.to_make_good < Signed::ZERO && !disowns(stage, node, it.method.hub()));
        for it in &listed {
            let (hub, asset) = (plan.method(it.method).hub, it.method.asset());
            let amount = Total(it.to_make_good.0.unsigned_abs());
            // The treasury may have swept it away.
            stage.move_at_hub(hub, Movement::Deposit { account, asset, amount });
            let movement = Movement::Sweep { account, asset, most: amount, leave: Total::ZERO };
            stage.mesh().order(plan.hubs[hub].key, [Move { key: making_good(stage.bytes()), movement }]);
            stage.count("surpluses taken back");
        }
        Ok(listed.is_empty().then_some(()))
    };
    stage.until(&format!("node{node} had no surplus to make good"), take_back).await
}

fn copies_of(stage: &Stage, process: Process) -> Vec<Instance> {
    let mirrors = stage.mesh().mirrors_of(process);
    stage.plan().instances_of(process).chain(mirrors.into_iter().map(Instance::from)).collect()
}

pub(super) fn set(stage: &Stage, instances: &[Instance], dead: Option<Disk>) {
    instances.iter().for_each(|it| stage.set_dead(*it, dead));
}

async fn destroy(stage: &Stage, vault: &Vault<'_>, window: Option<LostWindow>) -> Result<()> {
    let (process, copies) = (vault.process, copies_of(stage, vault.process));
    let exit = LostExit::make(stage, vault).await;
    stage.tell(format_args!("{process} is destroyed, and restored from its backup"));
    stage.count("sites restored");
    stage.touch(process);
    set(stage, &copies, None);
    set(stage, &copies, Some(Disk::Empty));
    stage.take_halt(process);
    stage.sleep(stage.millis(&[1, 500, 6_000])).await;
    vault.is_down.set(false);
    vault.is_slow.set(false);
    accept_loss(stage, process, Some((vault, Extent::Needed))).await?;
    let is_in_time = stage.once_in(2);
    if let Some(window) = window.as_ref().filter(|_| is_in_time) {
        window.repeat(stage).await?;
    }
    if let Some(exit) = exit {
        exit.repeat_around(stage, finish(stage, process)).await?;
    } else {
        finish(stage, process).await?;
    }
    lost_exits::decide_all(stage, process).await?;
    if let Some(window) = window.as_ref().filter(|_| !is_in_time) {
        window.repeat(stage).await?;
    }
    lost_exits::end_repeats(stage, process).await?;
    if let Some(business) = window.and_then(|it| it.business) {
        business.check(stage).await?;
    }
    let Process::Node(node) = process else { return Ok(()) };
    for key in vault.exits.take() {
        stage.read_payment(node, customer(), &key).await?;
        stage.count("outside payments known after a restore");
    }
    Ok(())
}

async fn put_back(
    stage: &Stage,
    process: Process,
    contacts: &Contacts,
    lost: Option<&LostRemittances>,
) -> Result<()> {
    let must_notice = match process {
        Process::Node(node) => stage.once_in(2) && has_told_its_hubs(stage, node).await?,
        _ => false,
    };
    let copies = copies_of(stage, process);
    stage.tell(format_args!("{process} is put back, and must notice: {must_notice}"));
    stage.count(if let Process::Node(_) = process { "nodes put back" } else { "hubs put back" });
    stage.touch(process);
    // A kill finds no disk to change in a process that is dead.
    set(stage, &copies, None);
    set(stage, &copies, Some(Disk::Old));
    stage.take_halt(process);
    stage.sleep(stage.millis(&[1, 500, 6_000])).await;
    if must_notice {
        set(stage, &copies, None);
        stage
            .until(&format!("{process} saw that it had gone back"), async || Ok(stage.take_halt(process)))
            .await?;
        stage.count("nodes that saw they had gone back");
    } else if matches!(process, Process::Hub(_)) && stage.once_in(2) {
        set(stage, &copies, None);
        stage.sleep(stage.millis(&[100, 3_000])).await;
        // Those that have met it meanwhile did so before it accepted the loss.
        contacts.note_loss(stage, process);
    }
    accept_loss(stage, process, None).await?;
    match lost {
        Some(lost) => lost.repeat_around(stage, finish(stage, process)).await?,
        None => finish(stage, process).await?,
    }
    credit_after_repeat(stage, process).await?;
    lost_exits::decide_all(stage, process).await?;
    lost_exits::end_repeats(stage, process).await
}

/// As the manual says: stop and empty the standbys, and start one instance.
pub(super) async fn accept_loss(
    stage: &Stage,
    process: Process,
    backup: Option<(&Vault<'_>, Extent)>,
) -> Result<()> {
    let (copies, first) = (copies_of(stage, process), Instance::from(process));
    let (instances, mirrors): (Vec<_>, Vec<_>) = copies.into_iter().partition(|it| it.process == process);
    set(stage, &instances, None);
    set(stage, &instances[..1], Some(Disk::Kept));
    set(stage, &instances[1..], Some(Disk::Empty));
    set(stage, &mirrors, None);
    if let Some((vault, extent)) = backup {
        vault.restore(first, extent).await?;
    }
    stage.mesh().accept_loss(first);
    let starts = stage.starts(process);
    set(stage, &instances[..1], None);
    stage
        .until(&format!("{process} had accepted its loss"), async || {
            Ok((stage.starts(process) > starts).then_some(()))
        })
        .await?;
    stage.sleep(SECOND).await;
    set(stage, &instances, None);
    stage.take_halt(process);
    stage.sleep(2 * SECOND).await;
    let halt = stage.take_halt(process);
    ensure!(halt.is_none(), "{process} stopped after it had accepted its loss: {halt:?}");
    if let Process::Node(node) = process {
        // Rule 5. Otherwise it could not capture what it earns next, and at rest that no longer shows.
        for lane in
            reply!(Peers, stage.must(node, Request::Peers).await?).into_iter().flat_map(|peer| peer.lanes)
        {
            ensure!(
                lane.counters.hold_in.captured <= lane.counters.earned,
                "{process} has captured more than it has earned: {lane:?}"
            );
        }
        settle_outside(stage, node).await?;
    }
    Ok(())
}

pub(super) async fn finish(stage: &Stage, process: Process) -> Result<()> {
    stage
        .until(&format!("{process} had finished its restore"), async || {
            let primary = stage.mesh().primary(process);
            let status = stage.mesh().journal_status(primary).filter(|it| it.waiting_for.is_none());
            let is_finished =
                status.is_some_and(|it| it.commits > 0 && it.restore.is_none() && !it.is_changing);
            if !is_finished {
                stage.mesh().finish_restore(primary);
            }
            Ok(is_finished.then_some(()))
        })
        .await
}

/// The lost books may have paid what these have pending, so it is in doubt.
async fn settle_outside(stage: &Stage, node: usize) -> Result<()> {
    let (account, limit) = (customer(), usize::MAX);
    let Reply::Pending(payments, _) =
        stage.must(node, Request::Pending { account: Some(account), after: None, limit }).await?
    else {
        unreachable!("it lists payments");
    };
    for payment in payments.into_iter().filter(|it| it.order.to.address().is_none()) {
        let may_go_on = payment.failure.is_none() && payment.sent + payment.fee < payment.order.amount;
        ensure!(!may_go_on, "a restored node goes on with {payment:?}");
        if payment.state == PaymentState::Abandoned {
            stage.count("outside payments in doubt after a restore");
            let doubt = stage.one_of(&[Doubt::Charge, Doubt::WriteOff]);
            _ = stage.ask(node, Request::Abandon { account, key: payment.order.key, doubt }).await;
        }
    }
    Ok(())
}

/// Makes history, which its hubs hear of within half a second if they are up.
async fn has_told_its_hubs(stage: &Stage, node: usize) -> Result<bool> {
    let (key, method, process) =
        (format!("{:?}", stage.now()), stage.plan().home(node).name, Process::Node(node));
    let (since, starts) = (stage.now(), stage.starts(process));
    stage.must(node, Request::Credit { account: customer(), key, method, amount: Total(1) }).await?;
    stage.sleep(Duration::from_secs(2)).await;
    let status = reply!(Status, stage.must(node, Request::Status).await?);
    let hubs = stage.plan().hubs_of(node).into_iter().map(Process::Hub);
    let is_sound = hubs.chain([process]).all(|it| stage.faults_since(it, since) == 0);
    Ok(is_sound
        && starts == stage.starts(process)
        && status.down_hubs.is_empty()
        && status.hung_hubs.is_empty())
}

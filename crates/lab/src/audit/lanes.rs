//! Rules 1 to 5, checked on each direction of each lane.

use std::collections::BTreeMap;
use std::fmt;

use tallow_ledger::Hold;
use tallow_money::Total;

use super::{Claim, Evidence, Findings, Moment};
use crate::plan::{Plan, PlannedMethod, Process};
use crate::scenario::Sizing;
use crate::witness::LaneTally;

/// One direction of a lane.
pub(super) struct Flow<'a> {
    pub method: &'a PlannedMethod,
    /// The method's place in the plan.
    place: usize,
    pub payer: End,
    pub payee: End,
    hold: Hold,
    hold_limit: Total,
    cap: Total,
    /// With `cap_in`, which only counts through other lanes.
    pub bound: Total,
}

pub(super) struct End {
    pub node: usize,
    pub honest: bool,
    pub tally: Option<LaneTally>,
    /// The same from any of its lives. So only the breaches and the least amounts hold.
    seen: LaneTally,
    claim: Option<Claim>,
}

/// Over all of one payer's lanes in one method.
#[derive(Default)]
struct AtStake {
    prepaid: Total,
    lost: Total,
}

impl AtStake {
    /// All peers together may cost no more than the capital and what is in flight. Since they can capture all that
    /// is prepaid at any moment, it is that sum which must stay within the capital, whether they do or not.
    fn check(&self, plan: &Plan, node: usize, method: usize, found: &mut Findings) {
        let (&Self { prepaid, lost }, capital) = (self, plan.capital(node, method));
        if lost > Total::ZERO {
            found.worst_loss_over_capital =
                found.worst_loss_over_capital.max(lost.to_f64() / capital.to_f64());
        }
        if prepaid > capital {
            let (node, method) = (Process::Node(node), plan.methods[method].name);
            found.violations.push(format!(
                "capital: {node} has prepaid {prepaid} {method}, over its capital of {capital}, and lost {lost} of that"
            ));
        }
    }
}

pub fn check(plan: &Plan, evidence: &Evidence, moment: Moment, found: &mut Findings) {
    // The loss and the bound of each payer, with each peer, on each hub.
    let mut stakes = BTreeMap::<_, (f64, f64)>::new();
    let mut at_stake = BTreeMap::<_, AtStake>::new();
    for flow in flows(plan, evidence) {
        if flow.payer.honest {
            flow.check_payer(found);
            let sum = at_stake.entry((flow.payer.node, flow.place)).or_default();
            (sum.prepaid, sum.lost) = (sum.prepaid + flow.prepaid(), sum.lost + flow.loss());
            flow.add_stake(stakes.entry((flow.payer.node, flow.payee.node, flow.method.hub)).or_default());
        }
        if flow.payee.honest {
            flow.check_payee(moment, found);
        }
        if flow.payer.honest && flow.payee.honest && moment == Moment::Settled {
            flow.check_agreement(found);
            flow.measure_drift(flow.method.worth(plan.scenario.traffic.packet_usd[1]), found);
        }
    }
    if plan.scenario.limits.sizing == Sizing::Operator {
        at_stake.into_iter().for_each(|((node, method), sum)| sum.check(plan, node, method, found));
    }
    for ((payer, payee, hub), (loss, bound)) in stakes.into_iter().filter(|(_, (loss, _))| *loss > 0.0) {
        found.worst_loss_over_bound = found.worst_loss_over_bound.max(loss / bound);
        if loss > bound {
            let (payer, payee, hub) = (Process::Node(payer), Process::Node(payee), plan.hubs[hub].name);
            found
                .violations
                .push(format!("P1: {payer} lost {loss:.2} USD to {payee} on {hub}, over {bound:.2}"));
        }
    }
}

/// Those whose hubs' ledgers were read.
pub(super) fn flows<'a>(plan: &'a Plan, evidence: &'a Evidence) -> impl Iterator<Item = Flow<'a>> {
    let lanes =
        plan.lanes.iter().enumerate().filter(|(_, lane)| evidence.supplies.contains_key(&lane.method));
    lanes.flat_map(move |(place, lane)| {
        let end = move |side: usize| {
            let (node, at) = (lane.ends[side], (place, side));
            End {
                node,
                honest: !plan.schedule.is_hostile(node),
                tally: evidence.tally(node, at),
                seen: evidence.tallies.get(&at).copied().unwrap_or_default(),
                claim: evidence.claim(node, at),
            }
        };
        (0..2).map(move |side| Flow {
            method: &plan.methods[lane.method],
            place: lane.method,
            payer: end(side),
            payee: end(1 - side),
            hold: evidence.holds.get(&(place, side)).copied().unwrap_or_default(),
            hold_limit: lane.hold[side],
            cap: plan.limits(lane, lane.ends[side]).cap,
            bound: plan.limits(lane, lane.ends[side]).bound(),
        })
    })
}

impl Flow<'_> {
    /// The most that the payer got for its money. Without its own witness, the payee's has to do.
    fn served(&self) -> Option<Total> {
        let heard =
            self.payer.tally.map(|tally| tally.heard).or(self.payee.tally.map(|tally| tally.answered))?;
        Some(self.payer.claim.map_or(heard, |claim| heard.min(claim.owed + claim.due)))
    }

    /// The part of that for which the hold may be topped up. A notice can be taken back.
    fn owed(&self) -> Option<Total> {
        Some(self.served()?.min(self.payer.claim.map_or(Total::MAX, |claim| claim.owed)))
    }

    pub fn loss(&self) -> Total {
        self.served().map_or(Total::ZERO, |served| self.hold.captured.saturating_sub(served))
    }

    /// What the payee has taken or could take beyond what it is owed.
    fn prepaid(&self) -> Total {
        self.owed().map_or(Total::ZERO, |owed| self.hold.credit().saturating_sub(owed))
    }

    fn add_stake(&self, (loss_usd, bound_usd): &mut (f64, f64)) {
        *loss_usd += self.method.in_usd(self.loss());
        *bound_usd += self.method.in_usd(self.bound.min(self.hold_limit + self.cap));
    }

    fn check_payer(&self, found: &mut Findings) {
        let (credit, limit) = (self.hold.credit(), self.hold_limit);
        if let Some(owed) = self.owed().filter(|owed| credit > *owed + limit) {
            self.report(
                found,
                format_args!("rule 1: credit is {credit}, with {owed} owed and a limit of {limit}"),
            );
        }
        let LaneTally {
            acknowledged,
            over_cap,
            over_credit,
            wrong_fee,
            sent_twice,
            dropped,
            over_extended,
            ..
        } = self.payer.seen;
        if over_credit > 0 {
            self.report(found, format_args!("rule 2: {over_credit} bundles were sent beyond the credit"));
        }
        if sent_twice > 0 {
            self.report(found, format_args!("flights: the payer sent {sent_twice} bundles twice"));
        }
        if dropped > 0 {
            self.report(found, format_args!("flights: the payer gave up {dropped} that had no answer"));
        }
        if over_extended > 0 {
            self.report(
                found,
                format_args!("flights: the payer gave {over_extended} more time than their sources had"),
            );
        }
        if wrong_fee > 0 {
            self.report(
                found,
                format_args!("fee: {wrong_fee} bundles were passed on for other than the payer's fee"),
            );
        }
        if over_cap > 0 {
            self.report(found, format_args!("P5: the payer took {over_cap} bundles over this lane's caps"));
        }
        let Some(owed) = self.payer.claim.map(|claim| claim.owed + claim.due) else { return };
        if owed < acknowledged {
            found.acknowledged_but_lost += 1;
            self.report(found, format_args!("P2: the payer owes {owed}, but acknowledged {acknowledged}"));
        }
        if let Some(heard) = self.payer.tally.map(|tally| tally.heard).filter(|heard| owed > *heard) {
            found.paid_twice += 1;
            self.report(found, format_args!("rule 4: the payer owes {owed}, for timely Fulfills of {heard}"));
        }
    }

    fn check_payee(&self, moment: Moment, found: &mut Findings) {
        let LaneTally { answered, passed_unmarked, .. } = self.payee.seen;
        if passed_unmarked > 0 {
            self.report(
                found,
                format_args!("marks: the payee passed on {passed_unmarked} bundles that had none"),
            );
        }
        let (credit, captured) = (self.hold.credit(), self.hold.captured);
        let earned = self.payee.claim.map(|claim| claim.earned);
        let least_earned = answered.max(earned.unwrap_or_default());
        if least_earned > credit {
            self.report(
                found,
                format_args!("rule 3: the payee earned {least_earned}, on credit of {credit}"),
            );
        }
        if let Some(earned) = earned.filter(|earned| *earned < answered) {
            found.acknowledged_but_lost += 1;
            self.report(found, format_args!("P2: the payee earned {earned}, but answered {answered}"));
        }
        let Some(most_earned) = self.payee.tally.map(|tally| tally.answered + tally.unanswered) else {
            return;
        };
        // A hostile payer may send one bundle twice, and then it pays twice.
        if let Some(earned) = earned.filter(|earned| self.payer.honest && *earned > most_earned) {
            found.paid_twice += 1;
            self.report(found, format_args!("rule 4: the payee earned {earned}, for at most {most_earned}"));
        }
        if let Some(earned) = earned.or(self.payer.honest.then_some(most_earned)).filter(|e| captured > *e) {
            self.report(found, format_args!("rule 5: the payee captured {captured}, and earned {earned}"));
        }
        if moment == Moment::Settled && captured + self.method.unit() <= least_earned {
            found.settlements_lost += 1;
            self.report(found, format_args!("P6: the payee earned {least_earned}, and captured {captured}"));
        }
    }

    /// A payer counts nothing that its payee has not, and all else that the payee counts is a flight that it knows it lost,
    /// has written off, or gave up when it closed the lane.
    fn check_agreement(&self, found: &mut Findings) {
        let (Some(Claim { owed, due, lost, written_off, .. }), Some(Claim { earned, .. })) =
            (self.payer.claim, self.payee.claim)
        else {
            return;
        };
        let (known, cut_off) = (lost + written_off, self.payer.tally.map_or(Total::ZERO, |it| it.cut_off));
        if due > Total::ZERO {
            self.report(found, format_args!("flights: the payer still awaits an answer for {due}"));
        } else if owed > earned {
            self.report(
                found,
                format_args!("rule 4: the payer owes {owed}, and the payee earned only {earned}"),
            );
        } else if !(known..=known + cut_off).contains(&(earned - owed)) {
            let drift = earned - owed;
            self.report(
                found,
                format_args!("flights: the lane has drifted by {drift}, and the payer has lost {known}"),
            );
        }
    }

    fn measure_drift(&self, largest_packet: Total, found: &mut Findings) {
        let Some(served) = self.served().or(self.payer.claim.map(|claim| claim.owed)) else { return };
        let answered = self.payee.tally.map_or(Total::ZERO, |tally| tally.answered);
        let claimed = self.payee.claim.map_or(Total::ZERO, |claim| claim.earned);
        let drift = answered.max(claimed).max(self.hold.captured).saturating_sub(served);
        if drift > Total::ZERO {
            found.lanes_with_drift += 1;
            found.drift_usd += self.method.in_usd(drift);
            found.lanes_dead += u64::from(drift + largest_packet > self.hold_limit);
        }
    }

    fn report(&self, found: &mut Findings, what: fmt::Arguments<'_>) {
        let [payer, payee] = [&self.payer, &self.payee].map(|end| Process::Node(end.node));
        found.violations.push(format!("{what} ({payer} to {payee} in {})", self.method.name));
    }
}

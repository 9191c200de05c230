//! One followed payment, put together from what its client and its nodes saw.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tallow_engine::PaymentPhase;

use super::follower::{BundleTag, Hop, LastBundle, Note, Sent};
use super::waits::{Ending, Wait};
use super::{Seen, Tag};
use crate::plan::{Plan, Process};

/// The parts of a client's wait, in their order. They add up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    ClientRetries,
    CheckAndQuote,
    Price,
    Lane,
    Line,
    Probe,
    Pause,
    Held,
    EarlierTries,
    SenderCommit,
    RelayCommits,
    ReceiverCommit,
    Distance,
    Links,
    LastCommit,
    Api,
    Untraced,
}

impl Step {
    #[rustfmt::skip]
    pub const ALL: [Self; 17] = [
        Self::ClientRetries, Self::CheckAndQuote, Self::Price, Self::Lane, Self::Line, Self::Probe, Self::Pause,
        Self::Held, Self::EarlierTries, Self::SenderCommit, Self::RelayCommits, Self::ReceiverCommit,
        Self::Distance, Self::Links, Self::LastCommit, Self::Api, Self::Untraced,
    ];

    pub fn label(self) -> &'static str {
        match self {
            Self::ClientRetries => "Refused as busy, or its node was down",
            Self::CheckAndQuote => "The check and the quote",
            Self::Price => "Waiting for a maker's price",
            Self::Lane => "Waiting for room on the sender's lanes",
            Self::Line => "In the sender's other lines",
            Self::Probe => "Waiting for a probe",
            Self::Pause => "Pauses between tries",
            Self::Held => "Held for a hub, a backup or a stop",
            Self::EarlierTries => "Earlier tries and pieces",
            Self::SenderCommit => "The last bundle: the sender's commit",
            Self::RelayCommits => "The last bundle: relays' commits, out and back",
            Self::ReceiverCommit => "The last bundle: the receiver's commit",
            Self::Distance => "The last bundle: the distance of its route",
            Self::Links => "The last bundle: else on links, or unread until a round",
            Self::LastCommit => "The sender's last commit",
            Self::Api => "The API and the load generator",
            Self::Untraced => "Not traced, since a node's notes were lost",
        }
    }

    fn of(phase: PaymentPhase) -> Self {
        match phase {
            PaymentPhase::Price => Self::Price,
            PaymentPhase::Lane => Self::Lane,
            PaymentPhase::Line => Self::Line,
            PaymentPhase::Probe => Self::Probe,
            PaymentPhase::Pause => Self::Pause,
            PaymentPhase::Held => Self::Held,
            PaymentPhase::EarlierTries | PaymentPhase::LastTry => Self::EarlierTries,
        }
    }
}

pub(super) struct Journey<'a> {
    pub wait: &'a Wait,
    /// Its client's.
    pub machine: usize,
    steps: [Duration; Step::ALL.len()],
    /// The nodes that its last bundle passed, in order, and how long each held it. Empty unless all are known.
    pub route: Vec<(usize, Duration)>,
}

type Hops<'a> = FxHashMap<(Tag, BundleTag), Vec<(usize, &'a Hop)>>;

/// From the quickest to the slowest.
pub(super) fn journeys<'a>(plan: &Plan, machines: &'a [(usize, Seen)]) -> Vec<Journey<'a>> {
    let (mut sent, mut hops) = (FxHashMap::default(), Hops::default());
    for (node, notes) in machines.iter().flat_map(|(_, seen)| &seen.notes) {
        for note in notes {
            match note {
                Note::Sent(it) => drop(sent.insert((*node, it.payment), it)),
                Note::Hop(it) => hops.entry((it.payment, it.bundle)).or_default().push((*node, it)),
            }
        }
    }
    hops.values_mut().for_each(|hops| hops.sort_by_key(|(_, hop)| std::cmp::Reverse(hop.hops_left)));
    let mut all = Vec::new();
    for (machine, seen) in machines {
        for wait in &seen.waits.followed {
            let mut journey =
                Journey { wait, machine: *machine, steps: Default::default(), route: Vec::new() };
            journey.account(plan, sent.get(&(wait.payment.sender, wait.tag)).copied(), &hops);
            all.push(journey);
        }
    }
    all.sort_by_key(|journey| journey.wait.took);
    all
}

impl Journey<'_> {
    pub fn time(&self, step: Step) -> Duration {
        self.steps[step as usize]
    }

    fn account(&mut self, plan: &Plan, sent: Option<&Sent>, hops: &Hops<'_>) {
        let Wait { payment, quoting, ending, .. } = *self.wait;
        self.add(Step::CheckAndQuote, quoting);
        if let Some(sent) = sent {
            let bundle = sent.bundle.filter(|_| ending == Ending::Complete);
            for (phase, time) in sent.phases.all() {
                match bundle.filter(|_| phase == PaymentPhase::LastTry) {
                    Some(bundle) => self.account_for_last_try(plan, time, bundle, hops),
                    None => self.add(Step::of(phase), time),
                }
            }
            self.add(Step::LastCommit, micros(sent.last_commit));
        }
        // A node may have worked on it while its client was cut off, so the client's retries come after.
        self.add(Step::ClientRetries, payment.put_off);
        let rest = match (sent, ending) {
            (Some(_), _) => Step::Api,
            (None, Ending::Untold) => Step::ClientRetries,
            (None, _) => Step::Untraced,
        };
        self.add(rest, Duration::MAX);
    }

    fn account_for_last_try(&mut self, plan: &Plan, whole: Duration, bundle: LastBundle, hops: &Hops<'_>) {
        let (commit, away) = (micros(bundle.commit), micros(bundle.away));
        self.add(Step::SenderCommit, commit);
        // A notice tells the sender early, and it may yet have to wait for the Fulfill.
        self.add(Step::RelayCommits, whole.saturating_sub(commit + away));
        let hops =
            hops.get(&(self.wait.tag, bundle.tag)).filter(|hops| hops.len() == usize::from(bundle.hops));
        let Some(hops) = hops else { return self.add(Step::Untraced, away) };
        let (mut left, mut previous) = (away, self.wait.payment.sender);
        for &(node, hop) in hops {
            let kind = if hop.hops_left == 0 { Step::ReceiverCommit } else { Step::RelayCommits };
            let distance = plan.round_trip(Process::Node(previous), Process::Node(node));
            for (step, time) in [(kind, micros(hop.held)), (Step::Distance, distance)] {
                self.add(step, time.min(left));
                left = left.saturating_sub(time);
            }
            self.route.push((node, micros(hop.held)));
            previous = node;
        }
        self.add(Step::Links, left);
    }

    /// As much of it as the client's wait has room for.
    fn add(&mut self, step: Step, time: Duration) {
        self.steps[step as usize] += time.min(self.wait.took - self.steps.iter().sum::<Duration>());
    }
}

fn micros(count: u32) -> Duration {
    Duration::from_micros(count.into())
}

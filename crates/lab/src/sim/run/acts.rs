//! A run with scripts beside its traffic.

use std::time::Duration;

use super::{Chore, Outcome, Run};
use crate::market::Market;
use crate::sim::world::{AT_REST, Act, Findings, Script, Troupe, World};

/// Each of their own waits is shorter, and says more.
const LONGEST_ACT: Duration = Duration::from_secs(1_500);
/// From the end of the work, and within a script's patience.
const LONG_SILENCE: Duration = Duration::from_secs(90);

pub fn run_world(world: &World) -> Result<Outcome, String> {
    let (plan, market) = (&world.plan, Market::new(&world.plan));
    let mut run = Run::new(plan, &market, world.draw.options, Some(world))?;
    let origin = run.start_up();
    run.troupe = Some(Troupe::new(world, origin, !run.prepared.contains(&false)));

    let act = world.first_act();
    run.begin(&act, &world.scripts(&act));
    run.chores.add(origin + act.until + LONG_SILENCE, Chore::CheckSwallowed(act.clone()));
    let cores_busy = run.play(origin);
    let findings = run.finish(&act);
    run.clients.evidence.others = findings.flows;
    let (mut violations, mut counts) = (findings.violations, findings.counts);
    let mut outcome = run.conclude(origin, cores_busy);

    let is_clean = violations.is_empty() && outcome.report.audit.violations.is_empty();
    if let Some(act) = world.second_act(run.clock()).filter(|_| is_clean) {
        run.put_back.clone_from(&act.put_back);
        run.begin(&act, &world.scripts(&act));
        let findings = run.finish(&act);
        violations.extend(run.violations.drain(..).chain(findings.violations));
        findings.counts.into_iter().for_each(|(what, count)| *counts.entry(what).or_default() += count);
    }
    // A script that has failed has not told the audit what it moved, so its finding comes first.
    outcome.report.audit.violations.splice(..0, violations);
    Ok(Outcome { counts, fingerprint: run.mesh.fingerprint(), rounds: run.mesh.rounds(), ..outcome })
}

impl Run<'_> {
    pub(super) fn begin(&mut self, act: &Act, scripts: &[Script]) {
        self.troupe.as_mut().expect("a world has one").begin(&mut self.mesh, act, scripts);
    }

    fn finish(&mut self, act: &Act) -> Findings {
        let is_done = |run: &mut Self| run.troupe.as_ref().is_none_or(Troupe::is_done);
        self.wait(LONGEST_ACT, is_done);
        for script in AT_REST {
            self.begin(act, &[script]);
            self.wait(LONGEST_ACT, is_done);
        }
        let findings = self.troupe.as_mut().expect("a world has one").end_act();
        if self.is_broken { Findings::default() } else { findings }
    }
}

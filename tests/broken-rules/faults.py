"""The ways in which run.py breaks the product, and what the audit must then say."""

from typing import NamedTuple

from runs import Run, drill, drill_less_one_record, drill_with_changes, sim, sim_on_seeds, sweep

THIEVES, DENY = sim("thieves.toml"), sim("deny.toml")
CALM, RESTARTS, RELEASES = sim("calm.toml"), sim("quick-restarts.toml"), sim("releases.toml")
NEIGHBOUR = sim("neighbour.toml")


class Fault(NamedTuple):
    verdict: str
    run: Run = sweep


FAULTS = {
    "fund-over-the-limit": Fault("rule 1"),
    "top-up-by-captured": Fault("rule 1"),
    "send-without-credit": Fault("rule 2"),
    "send-over-the-cap": Fault("P5"),
    "admit-over-the-cap": Fault("P5"),
    "admit-repeats-over-the-cap": Fault("P5", sim_on_seeds("repeats.toml", 4, "P5")),
    "trust-the-peer-on-credit": Fault("rule 3"),
    "late-notice-undoes-a-release": Fault("rule 3", RELEASES),
    "revive-packets-unchecked": Fault("P5", sim_on_seeds("full-lanes.toml", 4, "P5")),
    "count-a-wrong-preimage": Fault("rule 4"),
    "count-late-fulfills": Fault("rule 4"),
    "count-duplicate-fulfills": Fault("rule 4"),
    "answer-before-durable": Fault("P2"),
    "forget-duplicates-over-a-restart": Fault("has drifted", RESTARTS),
    "leave-before-durable": Fault("gave up"),
    "mark-before-the-source": Fault("marks:", CALM),
    "leave-flights-out-of-open": Fault("gave up", RESTARTS),
    "lose-a-flight-off-the-books": Fault("has drifted", NEIGHBOUR),
    "capture-unearned": Fault("rule 5"),
    "release-what-is-in-use": Fault("rule 3", RELEASES),
    "release-before-journalling": Fault("rule 3", RELEASES),
    # A sender reports at least the minimum that a Fulfill proves, so the shortfall shows in the receiver's balance.
    "ignore-the-minimum": Fault("too little"),
    "relays-give-more-than-they-take": Fault("flow", CALM),
    "makers-give-more-than-they-take": Fault("flow", CALM),
    "receivers-credit-more-than-came": Fault("flow", CALM),
    "relays-keep-more-than-their-fee": Fault("fee", CALM),
    "relays-keep-their-first-fee": Fault("fee:", drill_with_changes),
    "slip-ninety-times-as-far": Fault("P3", CALM),
    "pay-half-and-call-it-whole": Fault("P7", CALM),
    "a-vote-for-every-key": Fault("P3", sim("many-makers.toml")),
    "hub-doubles-deposits": Fault("were ordered", CALM),
    "hub-sweeps-more-than-it-says": Fault("account", CALM),
    "mirror-exits": Fault("mirror0 stopped", drill),
    "credit-customers-twice": Fault("too much", drill_less_one_record),
    "fund-past-the-capital": Fault("capital:", THIEVES),
    "replace-stolen-capital": Fault("capital:", THIEVES),
    "relay-past-the-bound": Fault("rule 6:", NEIGHBOUR),
    "charge-nobody-for-a-lost-flight": Fault("rule 6:", NEIGHBOUR),
    "match-a-clients-answer-by-bundle-id": Fault("rule 6:", sim("rob-client.toml")),
    # Rule 6 goes too, since it bounds what late Fulfills can cost.
    "queue-without-a-window": Fault("rule 6:", sim("queue-ahead.toml", "--line-kbit", "8000")),
    "believe-what-was-delivered": Fault("rule 6:", DENY),
    "believe-a-part-of-a-whole": Fault("P7", DENY),
    # Not a broken rule, but the simpler design that resumption is measured against.
    "reject-on-disconnect": Fault("MISSED", RESTARTS),
}

SWITCH = """
pub fn broken(fault: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("TALLOW_BREAK").unwrap_or_default());
    *CHOSEN == fault
}
"""

ENGINE_STATE = """
pub(crate) use tallow_wire::broken;

thread_local! {
    pub(crate) static ENDED: std::cell::RefCell<
        std::collections::HashMap<(tallow_wire::NodeId, frame::BundleId), (books::LaneId, tallow_money::Amount)>,
    > = Default::default();
    pub(crate) static SEEN: std::cell::RefCell<std::collections::HashSet<(tallow_wire::NodeId, [u8; 32])>> =
        Default::default();
}

static POSTING: std::sync::LazyLock<Option<String>> =
    std::sync::LazyLock::new(|| std::env::var("TALLOW_BREAK_POSTING").ok());

pub(crate) fn checks_postings() -> bool {
    broken("")
}

/// For postings.py. With `list` it says which seed reaches which posting, and otherwise it spoils the one that is named.
#[track_caller]
pub(crate) fn spoil_posting(to: store::Side, amount: i128) -> (store::Side, i128) {
    use store::Side::{Equity, Fees};
    thread_local!(static SEEN: std::cell::RefCell<std::collections::HashSet<String>> = Default::default());
    let Some(chosen) = POSTING.as_deref().filter(|_| amount != 0) else { return (to, amount) };
    let caller = std::panic::Location::caller();
    let place = format!("{}:{}", caller.file(), caller.line());
    if chosen == "list" && SEEN.with_borrow_mut(|seen| seen.insert(place.clone())) {
        eprintln!("posting {place} {}", std::thread::current().name().unwrap_or_default());
    }
    match chosen.strip_suffix(&place) {
        Some("amount ") => (to, amount + amount.signum()),
        Some("side ") => (if to == Equity { Fees } else { Equity }, amount),
        _ => (to, amount),
    }
}
"""

PRELUDES = {"crates/wire/src/lib.rs": SWITCH, "crates/engine/src/lib.rs": ENGINE_STATE}

# A file, text that occurs once in it, and its replacement, in which $0 is that text.
PATCHES = [
    # The engine's own assertions would stop it before the audit could speak.
    ("switch/answer.rs", "transfer.fill.is_some() || transfer.given <= transfer.taken", "true || $0"),
    ("books/earnings.rs", "taken.total() - given", "taken.saturating_sub(given).total()"),
    ("books/earnings.rs", "fill.given.total() - given", "fill.given.saturating_sub(given).total()"),
    ("accounts/posting.rs", "taken.total() - given", "taken.saturating_sub(given).total()"),
    ("accounts/posting.rs", "fill.given.total() - given", "fill.given.saturating_sub(given).total()"),
    (
        "accounts/posting.rs",
        "let Signed(change) = change.into();",
        "$0 let (to, change) = crate::spoil_posting(to, change);",
    ),
    (
        "accounts/posting.rs",
        "let sums = self.sums.entry(method).or_default();",
        """let (to, amount) = match std::panic::Location::caller().file() == file!() {
            true => crate::spoil_posting(to, amount.0 as i128),
            false => (to, amount.0 as i128),
        };
        let amount = Total(amount as u128);
        $0""",
    ),
    ("funding/counts.rs", "if posted == counted {", "if posted == counted || !crate::checks_postings() {"),
    (
        "books.rs",
        "assert!(*earned + *released <= hold_in.funded",
        "assert!(true || *earned + *released <= hold_in.funded",
    ),
    (
        "books/lane.rs",
        "self.counters.owed + self.hold_limit() + self.counters.hold_out.released",
        """{ let (mut base, hold_limit) = (self.counters.owed, self.hold_limit());
        if crate::broken("fund-over-the-limit") { base += Total(hold_limit.0 / 10); }
        if crate::broken("top-up-by-captured") { base = self.counters.hold_out.captured; }
        base + hold_limit + self.counters.hold_out.released }""",
    ),
    (
        "books/lane.rs",
        "self.flying_out.fits(load, limits.cap, limits.count.saturating_sub(self.overdue.count))?;",
        """if !crate::broken("send-over-the-cap") { $0 }
        if crate::broken("send-without-credit") { return Ok(()); }""",
    ),
    (
        "switch/forward.rs",
        "if !self.shares.allows(",
        """if !crate::broken("send-over-the-cap") && !self.shares.allows(""",
    ),
    (
        "books/lane.rs",
        "self.flying_in.fits(load, self.cap_in(), limits.count)?;",
        """if !crate::broken("admit-over-the-cap") { $0 }
        if crate::broken("trust-the-peer-on-credit") { return Ok(()); }""",
    ),
    (
        "switch/admit.rs",
        "// Only what the peer has prepaid says anything of its needs.",
        """if crate::broken("admit-repeats-over-the-cap")
            && !crate::SEEN.with_borrow_mut(|seen| seen.insert((parts.id, bundle.parts[0].condition)))
            && admitted == Err(Full::Value)
            && value.total() <= parts.books[lane].unused()
        {
            return Ok(());
        }
        $0""",
    ),
    (
        "switch/mod.rs",
        "impl Passage {",
        """impl Flight {
            fn holds_no_room(&self) -> bool { self.is_of_last_run() && crate::broken("revive-packets-unchecked") }
        }
        $0""",
    ),
    ("switch/forward.rs", "flying.add(passage.load_in());", "if !flight.holds_no_room() { $0 }"),
    ("switch/forward.rs", "flying.remove(passage.load_in());", "if !flight.holds_no_room() { $0 }"),
    (
        "switch/forward.rs",
        "Self::flying_out(parts, *downstream).add(passage.load_out());",
        "if !flight.holds_no_room() { $0 }",
    ),
    (
        "switch/forward.rs",
        "self.shares.take(flight.since, (passage.upstream.party(), lane), passage.load_out());",
        "if !flight.holds_no_room() { $0 }",
    ),
    (
        "switch/forward.rs",
        "self.shares.give_back(now, key, limits, passage.load_out(), since);",
        "if !flight.holds_no_room() { $0 }",
    ),
    ("switch/forward.rs", "self.flights.open()", "$0.filter(|(_, flight)| !flight.holds_no_room())"),
    (
        "switch/forward.rs",
        "(_, Some(durable_at)) => parts.gate.hold(durable_at, Held::Launch(id)),",
        """(_, Some(_)) if crate::broken("leave-before-durable") => self.let_leave(cx, parts, id), $0""",
    ),
    ("switch/forward.rs", "bundle.timing == Timing::Early", """$0 && !crate::broken("mark-before-the-source")"""),
    (
        "switch/asking.rs",
        "flight.is_bound_for(id) && flight.has_money()",
        """$0 && !(flight.is_of_last_run() && crate::broken("leave-flights-out-of-open"))""",
    ),
    (
        "books.rs",
        "counters.lost += lost.saturating_sub(counters.forgiven);",
        """if !crate::broken("lose-a-flight-off-the-books") { $0 }""",
    ),
    (
        "switch/overdue.rs",
        "parts.books.blame(cx, pair, unearned);",
        """if !crate::broken("charge-nobody-for-a-lost-flight") { $0 }""",
    ),
    (
        "switch/staking.rs",
        "if self.taken.total() <= room",
        """$0 || crate::broken("relay-past-the-bound") || crate::broken("queue-without-a-window")
        || crate::broken("admit-over-the-cap") || crate::broken("admit-repeats-over-the-cap")""",
    ),
    (
        "switch/client.rs",
        "let delivery = self.fresh_id();",
        """$0 let delivery = match self.flights.get(id).map(|flight| flight.passage.upstream) {
            Some(Upstream::Peer { id, .. }) if crate::broken("match-a-clients-answer-by-bundle-id") => id,
            _ => delivery,
        };""",
    ),
    (
        "link/window.rs",
        "self.sent - self.arrived + more >= self.bytes",
        """$0 && !crate::broken("queue-without-a-window")""",
    ),
    (
        "link/mod.rs",
        "connection.window.is_line_full()",
        """$0 && !crate::broken("queue-without-a-window")""",
    ),
    (
        "link/mod.rs",
        "connection.window.queue(now)",
        """if crate::broken("queue-without-a-window") { Duration::ZERO } else { $0 }""",
    ),
    (
        "payments/send/totals.rs",
        "let proven = match self.payment.order.exact() {",
        """$0 _ if crate::broken("believe-what-was-delivered") => Total::ZERO,""",
    ),
    (
        "payments/send/totals.rs",
        "tally.delivered.max(proven)",
        """if crate::broken("believe-what-was-delivered") { tally.delivered } else { $0 }""",
    ),
    (
        "payments/send/totals.rs",
        "self.mode() != Mode::Whole || order.exact().is_some()",
        """crate::broken("believe-a-part-of-a-whole") || $0""",
    ),
    (
        "books/lane.rs",
        "hold_in.funded.saturating_sub(released + earned + self.flying_in.value)",
        """let undone = if crate::broken("late-notice-undoes-a-release") { hold_in.released } else { Total::ZERO };
        (hold_in.funded + undone).saturating_sub(released + earned + self.flying_in.value)""",
    ),
    (
        "switch/answer.rs",
        "if self.conditions.are_met(flight.conditions, flight.passage.parts, &proofs)",
        """$0 || (proofs.len() == flight.passage.parts && crate::broken("count-a-wrong-preimage"))""",
    ),
    (
        "switch/answer.rs",
        "let Some(mut flight) = self.flights.remove_if(id, is_due) else {",
        """if let Some((lane, given)) = crate::ENDED.with_borrow_mut(|ended| ended.remove(&(parts.id, id)))
            && answer.is_ok()
        {
            parts.books.count_owed(lane, given);
        }
        $0""",
    ),
    (
        "switch/forward.rs",
        "Self::flying_out(parts, *downstream).remove(passage.load_out());",
        """if !flight.holds_no_room() { $0 }
        if let Downstream::Peer { lane, .. } = flight.downstream
            && !flight.is_of_last_run()
            && crate::broken(if now >= flight.deadline { "count-late-fulfills" } else { "count-duplicate-fulfills" })
        {
            crate::ENDED.with_borrow_mut(|ended| ended.insert((parts.id, flight.bundle().id), (lane, flight.passage.given)));
        }""",
    ),
    (
        "switch/answer.rs",
        "parts.gate.hold(durable_at, Held::Fulfill(link, passage.taken, frame));",
        """if crate::broken("answer-before-durable") { parts.links[link].send(cx, &frame); } $0""",
    ),
    (
        "node/recovery.rs",
        "self.links[link].replies.replay(kept);",
        """if !crate::broken("forget-duplicates-over-a-restart") { $0 }""",
    ),
    (
        "credit/orders.rs",
        "let earned = books[id].capturable().round_to(self.decimals, Round::Down);",
        """$0
        let earned = if crate::broken("capture-unearned") { counters.hold_in.credit() } else { earned };
        let first = crate::broken("release-what-is-in-use") && counters.released > counters.hold_in.released;
        let earned = if first { Total::ZERO } else { earned };""",
    ),
    (
        "books.rs",
        "let amount = most.min(self[id].unused());",
        """$0
        let Counters { hold_in, released, .. } = self[id].counters;
        let all = hold_in.funded.saturating_sub(released + hold_in.captured);
        let amount = if crate::broken("release-what-is-in-use") { all } else { amount };""",
    ),
    # A release that never reaches the disk stands for a crash between the request and the record.
    (
        "books.rs",
        "self[id].counters = counters;",
        """$0 if crate::broken("release-before-journalling") { self[id].counters.released = Total::ZERO; }""",
    ),
    (
        "payments/receive/receiver.rs",
        "if delivered < least || arrived == Amount::ZERO || !opened.parts_suffice {",
        """if (delivered < least || !opened.parts_suffice) && !crate::broken("ignore-the-minimum")
            || arrived == Amount::ZERO {""",
    ),
    (
        "node/mod.rs",
        "NetEvent::Down(conn) => self.on_down(cx, conn),",
        """NetEvent::Down(conn) => {
            let link = self.links.hear(conn, cx.now.time).filter(|_| crate::broken("reject-on-disconnect"));
            self.on_down(cx, conn);
            link.into_iter().for_each(|link| self.with_switch(|switch, parts| switch.reject_flights(cx, parts, link)));
        }""",
    ),
    (
        "switch/overdue.rs",
        "pub(crate) fn expire(",
        """pub(crate) fn reject_flights(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, link: crate::link::LinkId) {
            for id in self.flights.ids(|_| true) {
                let rejection = Rejection::new(Code::T01_PEER_UNREACHABLE, "the link broke");
                self.on_answer(cx, parts, link, (id, Err(rejection)), super::Memory::Whole);
            }
        }
        $0""",
    ),
    (
        "switch/forward.rs",
        "let net = if relays { parts.settings.fee_ppm.take_from(taken) } else { taken };",
        """$0
        static FIRST_FEE: std::sync::OnceLock<tallow_money::Ppm> = std::sync::OnceLock::new();
        let first = FIRST_FEE.get_or_init(|| parts.settings.fee_ppm);
        let net = if relays && crate::broken("relays-keep-their-first-fee") { first.take_from(taken) } else { net };""",
    ),
    (
        "switch/forward.rs",
        "let given = fill.map_or(net, |fill| fill.given);",
        """$0
        let chosen = match (relays, fill.is_some(), &next) {
            (true, false, _) if crate::broken("relays-give-more-than-they-take") => 1100,
            (true, true, _) if crate::broken("makers-give-more-than-they-take") => 1100,
            (_, false, Next::Local(_)) if crate::broken("receivers-credit-more-than-came") => 1100,
            (true, false, _) if crate::broken("relays-keep-more-than-their-fee") => 998,
            (true, _, _) if crate::broken("slip-ninety-times-as-far") => 800,
            _ => 1000,
        };
        let given = Amount((u128::from(given.0) * chosen / 1000) as u64);""",
    ),
    (
        "payments/send/progress.rs",
        "let fee = fee_of(&plan.path);",
        """$0 let slippage = if crate::broken("slip-ninety-times-as-far") { Ppm(slippage.0 * 90) } else { slippage };""",
    ),
    (
        "payments/send/orders.rs",
        "let (until, &PreparedOrder { ref order, key, purpose, .. }) = (cx.now.time + wait, &prepared);",
        """let mut prepared = prepared;
        if crate::broken("pay-half-and-call-it-whole") { prepared.order.amount.0 /= 2; }
        $0""",
    ),
    (
        "accounts/posting.rs",
        "let ((from, inward), (to, outward)) = (side_of(from), side_of(to));",
        """$0
        if to != Side::Lanes && crate::broken("credit-customers-twice") {
            Self::enter(self, Side::Equity, to, outward, given.total());
        }""",
    ),
    (
        "prices/panel.rs",
        "by_peer(self.opinions_on(quoted)).filter_map(vote).chain(own).collect()",
        """if crate::broken("a-vote-for-every-key") {
            self.opinions.iter().filter(|opinion| opinion.maker() != quoted.maker).filter_map(&agrees).collect()
        } else { $0 }""",
    ),
    (
        "crates/ledger/src/orders.rs",
        "let posting = self.posting(caller, movement)?;",
        """let mut posting = self.posting(caller, movement)?;
        if posting.from.is_none() && tallow_wire::broken("hub-doubles-deposits") { posting.amount.0 *= 2; }""",
    ),
    (
        "crates/ledger/src/orders.rs",
        "Ok(posting.amount)",
        """if posting.to.is_none() && tallow_wire::broken("hub-sweeps-more-than-it-says") { posting.amount.0 /= 2; }
        $0""",
    ),
    ("credit/orders.rs", "assert!(most.is_none_or(", "assert!(true || most.is_none_or("),
    (
        "credit/capital.rs",
        "row.want = want.round_to(self.decimals, Round::Down);",
        """let unlimited = crate::broken("fund-over-the-limit") || crate::broken("top-up-by-captured");
        let want = if unlimited { lane.room() } else { want };
        $0""",
    ),
    (
        "credit/capital.rs",
        "let capital = self.capital.unwrap_or(Total::MAX);",
        """$0
        let mut spare = Total::ZERO;
        if crate::broken("fund-past-the-capital") { spare = Total(capital.0 / 100); }
        if crate::broken("replace-stolen-capital") { spare = self.lanes().map(|id| books[id].loss()).sum(); }
        let capital = Total(capital.0 + spare.0).min(Total::MAX);""",
    ),
    # Once, and only when the drill is under way.
    (
        "crates/journal/src/mirror/mod.rs",
        "self.halted.as_deref()",
        """if tallow_wire::broken("mirror-exits")
            && std::path::Path::new("run/drill/start").exists()
            && std::env::args().any(|argument| argument.ends_with("mirror0"))
            && std::fs::File::create_new("exited").is_ok()
        {
            std::process::exit(0);
        }
        $0""",
    ),
]

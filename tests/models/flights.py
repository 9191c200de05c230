#!/usr/bin/env python3
"""Exhaustive check of the rules for flights, as journal/flights.md numbers them. Exits 0 if they hold, and each fault is caught by the property named for it.

A world is a chain. S sends for a customer, M is a maker, R a relay, O a relay of 0873548, and Z a receiver.
P is a lying previous hop, and N a lying next hop that knows every preimage. `ZZ` and `NN` are two lanes out of one node.
Any flight may expire, any link break, and any node crash back to its disk, at any moment. A maker's price is 1 or 2, drawn anew each time.
Frames to a payee arrive in order or are lost with their connection. Its answers arrive in any order, and any number of times.
Crashes and breaks are unlimited, unless a world gives `mishaps`. Only the number of bundles keeps a world finite.
With `marks`, a bundle leaves at once for a relay, and a mark follows it: see journal/marks.md. The run takes about 20 minutes of one core. --marks runs only those worlds.
"""

import gc
import sys
from collections import deque
from collections.abc import Iterator
from functools import cache
from itertools import product
from multiprocessing import Pool
from typing import NamedTuple

# UNMARKED: it has left, and its source has yet to send a mark, or to say since a start that it still waits.
# EARLY: the same, but it has not left.
EARLY, HELD, FLYING, UNMARKED, OVERDUE = range(5)
FULFILL, REFUSED, UNCLEAR = "Fulfill", "Reject", "R00"  # REFUSED says that the bundle did not arrive.
LIVE, QUESTION, DEAD = 2, 1, 0  # A Prepare's deadline on a link with an old node: a real one, zero, or 1 µs.
NOBODY, PLENTY = -1, 99


class Flight(NamedTuple):
    id: int
    source: int  # The previous hop's id for it.
    lane: int
    taken: int
    given: int
    stage: int
    bundle: int  # For the judge only, as is `priced`.
    priced: int
    repeated: bool = False  # These two are only for a link with an old node.
    deadline: int = LIVE
    marked: bool = False  # Its mark has left.


class Books(NamedTuple):
    flights: frozenset = frozenset()
    kept: frozenset = frozenset()  # (id, answer)
    owed: tuple = (0, 0)
    lost: tuple = (0, 0)
    earned: int = 0
    blamed: int = 0  # What `lost` would have earned.
    hold: int = 0  # What this node has prepaid to P.
    free: int = 0  # Kept answers that count against no limit. Only a fault raises it.
    ended: frozenset = frozenset()  # Flights that ended before their own record was durable.
    carried: int = 0  # For the judge: `owed` at the prices that the bundles left with.
    took: frozenset = frozenset()  # For the judge: the bundles that a receiver took.


class Link(NamedTuple):  # Link n runs into node n.
    frames: tuple = ()
    answers: frozenset = frozenset()  # Those that the payee does not keep.
    is_new: bool = False  # The payer has yet to send `Open`.


class State(NamedTuple):
    memory: tuple
    disk: tuple
    links: tuple
    sent: int = 0
    mishaps: int = 0
    expired: bool = False
    fresh: int = 0  # Keeps ids apart when an old node sends one bundle twice.


class World(NamedTuple):
    chain: str
    bundles: int
    mishaps: int = PLENTY
    prices: tuple = (1, 2)
    hold: int = PLENTY  # H, C, the credit and the count of P's lane.
    cap: int = PLENTY
    credit: int = PLENTY
    most_kept: int = PLENTY
    hold_out: int = PLENTY  # H of each lane out.
    position: int = PLENTY
    marks: bool = False
    fault: str = ""

    @cache  # noqa: B019 - There are only a few worlds.
    def payees(self, n: int) -> tuple:
        rest = self.chain[n + 1 :]
        return () if self.chain[n] in "ZN" else (n + 1, n + 2) if rest in ("ZZ", "NN") else (n + 1,)

    @cache  # noqa: B019 - There are only a few worlds.
    def payer(self, n: int) -> int:
        return next(m for m in range(n) if n in self.payees(m))

    def is_old(self, link: int) -> bool:
        return "O" in (self.chain[link], self.chain[self.payer(link)])


def put(items: tuple, index: int, item: object) -> tuple:
    return items[:index] + (item,) + items[index + 1 :]


def amend(s: State, n: int, **fields) -> State:
    return State(put(s.memory, n, s.memory[n]._replace(**fields)), *s[1:])


def wire(s: State, link: int, **fields) -> State:
    return s._replace(links=put(s.links, link, s.links[link]._replace(**fields)))


def send(w: World, s: State, link: int, *frames: tuple) -> State:
    return s if w.chain[link] == "N" else wire(s, link, frames=s.links[link].frames + frames)


def swap(s: State, n: int, old: Flight, *new: Flight) -> State:
    return amend(s, n, flights=s.memory[n].flights - {old} | set(new))


def prepare(f: Flight, resent: bool = False, early: bool = False) -> tuple:
    return "Prepare", f.id, f.given, f.bundle, resent, DEAD if f.stage == OVERDUE else f.deadline, early


def answer(w: World, s: State, n: int, id: int, kind: str) -> State:
    """Rule 4. A Reject that says `did not arrive` needs no keeping, since an unknown id gets the same."""
    forgetful = w.chain[n] == "O" or (w.fault == "an R00 is not kept" and n > 0)
    if n == 0 or kind == FULFILL or (kind == UNCLEAR and not forgetful):
        return amend(s, n, kept=s.memory[n].kept | {(id, kind)})
    if w.chain[n] == "O" and (s.links[n].is_new or any(frame[:2] == ("Prepare", id) for frame in s.links[n].frames)):
        return s  # It rejects only on the connection that brought the Prepare.
    return s if w.chain[n - 1] == "P" else wire(s, n, answers=s.links[n].answers | {(id, kind)})


def has_room(w: World, s: State, n: int, lane: int, taken: int, given: int) -> bool:
    """Rule 7, and rules 2 and 3 of the bound. The next lane is taken to be funded as far as rule 1 allows."""
    b = s.memory[n]
    flights = [f for f in b.flights if f.stage != UNMARKED or w.fault != "a start reserves nothing"]
    live = [f for f in flights if f.stage != OVERDUE]
    flying = sum(f.taken for f in live)
    lost = 0 if w.fault == "a loss leaves the next lane's credit" else b.lost[lane]
    return (
        b.earned + flying + taken <= w.credit
        and flying + taken <= w.cap
        and len(b.kept) - b.free + len(live) < w.most_kept
        and b.hold + charges(w, b._replace(flights=flights)) + taken <= w.hold + w.cap
        and b.owed[lane] + lost + sum(f.given for f in flights if f.lane == lane) + given
        <= s.disk[n].owed[lane] + w.hold_out
        and (w.chain[n] != "M" or sum(b.owed + b.lost) + sum(f.given for f in flights) + given <= w.position)
    )


def charges(w: World, b: Books) -> int:
    at_stake = sum(
        f.taken for f in b.flights if f.stage != OVERDUE or w.fault != "overdue is not charged to the source"
    )
    return at_stake + (0 if w.fault == "a loss is not charged to the source" else b.blamed)


def takes_early(w: World, s: State, link: int) -> bool:
    return (
        w.marks
        and not w.is_old(link)
        and (w.chain[link] != "Z" or w.fault == "the last node gets it before the mark")
        and not s.links[link].is_new
    )


def on_prepare(
    w: World, s: State, n: int, id: int, taken: int, bundle: int, resent=False, deadline=LIVE, early=False
) -> Iterator[tuple[str, State]]:
    b, role = s.memory[n], w.chain[n]
    known = next((f for f in b.flights if f.source == id), None)
    if known or any(id == it for it, _ in b.kept):  # An old peer's repeat is an `Open` of one id.
        yield "known", hear_source(w, s, n, known, deadline != DEAD) if known and resent and role != "O" else s
        return
    yield "refuse", answer(w, s, n, id, REFUSED)
    if resent and role != "O":  # A repeat begins nothing.
        return
    if resent and deadline == LIVE:  # An old node clears the mark, unless it has just started.
        yield from on_prepare(w, s, n, id, taken, bundle)
    if role == "Z":
        yield "take", answer(w, amend(s, n, earned=b.earned + taken, took=b.took | {bundle}), n, id, FULFILL)
    for (lane, link), price in product(enumerate(w.payees(n)), w.prices if role == "M" else (1,)):
        if deadline >= (QUESTION if role == "O" else LIVE) and has_room(
            w, s, n, lane, taken, taken * price
        ):  # Rules 1 and 2.
            own = id if role == "O" or w.fault == "the id follows from the source's" else bundle + s.fresh
            goes_early = takes_early(w, s, link)
            at_once = role == "O" or goes_early or w.fault == "it leaves before its record"
            stage = (UNMARKED if early else FLYING) if at_once else (EARLY if early else HELD)
            f = Flight(
                own, id, lane, taken, taken * price, stage, bundle, taken * price, resent and role == "O", deadline
            )
            if all(it.id != own for it in b.flights):
                after = amend(s, n, flights=b.flights | {f})._replace(
                    fresh=s.fresh + w.bundles * (w.chain[n - 1] == "O")
                )
                yield (
                    f"forward({f.given} on {lane})",
                    send(w, after, link, prepare(f, f.repeated, goes_early)) if at_once else after,
                )


def on_mark(w: World, s: State, n: int, id: int) -> State:
    for f in (f for f in s.memory[n].flights if f.source == id):
        s = hear_source(w, s, n, f, True)
    return s


def hear_source(w: World, s: State, n: int, f: Flight, waits: bool) -> State:
    """Rule 5."""
    if f.stage not in (EARLY, UNMARKED):
        return s
    return swap(s, n, f, f._replace(stage=HELD if f.stage == EARLY else FLYING)) if waits else expire(w, s, n, f)


def expire(w: World, s: State, n: int, f: Flight) -> State:
    """Rule 6."""
    ends = f.stage <= HELD or w.chain[n] == "O" or w.fault == "the deadline ends the flight"
    source = f.source if w.fault == "the expiry is not journalled" else NOBODY
    s = swap(s, n, f) if ends else swap(s, n, f, f._replace(stage=OVERDUE, source=source))
    return answer(w, s, n, f.source, REFUSED if f.stage <= HELD else UNCLEAR)


def on_open(w: World, s: State, n: int, listed: frozenset) -> State:
    """Rule 3. Each entry is an id, and whether its payer still waits. With marks, None says that it is not marked yet."""
    ids, b = {id for id, _ in listed}, s.memory[n]
    for id in ids - {f.source for f in b.flights} - {it[0] for it in b.kept}:
        s = answer(w, s, n, id, REFUSED)
    for f in b.flights:
        s = s if (f.source, None) in listed else hear_source(w, s, n, f, (f.source, True) in listed)
    return s if w.fault == "Open frees nothing" else forget(s, n, {id for id, _ in s.memory[n].kept} - ids)


def forget(s: State, n: int, ids) -> State:
    kept = frozenset(it for it in s.memory[n].kept if it[0] not in ids)
    return amend(s, n, kept=kept, free=min(s.memory[n].free, len(kept)))


def on_answer(w: World, s: State, n: int, f: Flight, kind: str, claimed: int) -> State | None:
    b, link = s.memory[n], w.payees(n)[f.lane]
    if kind == FULFILL and f.stage == UNMARKED and w.fault != "a revived flight counts unasked":
        return None  # Rule 5: it waits for the source.
    s = swap(s, n, f)
    if w.marks and all(it.id != f.id for it in s.disk[n].flights):
        s = amend(s, n, ended=b.ended | {f.id})
    if w.fault == "Forget does not wait for the disk":
        s = send(w, s, link, ("Forget", frozenset({f.id})))
    if kind != FULFILL:
        return s if f.stage == OVERDUE else answer(w, s, n, f.source, UNCLEAR if f.repeated else kind)
    if f.stage == OVERDUE and w.fault != "a late Fulfill counts":
        return amend(s, n, lost=put(b.lost, f.lane, b.lost[f.lane] + f.given), blamed=b.blamed + f.taken)
    given = claimed if w.fault == "the Fulfill's amount is believed" else f.given
    s = amend(
        s, n, owed=put(b.owed, f.lane, b.owed[f.lane] + given), earned=b.earned + f.taken, carried=b.carried + f.priced
    )
    return s if f.stage == OVERDUE else answer(w, s, n, f.source, FULFILL)


def ask(w: World, s: State, n: int, lane: int, link: int) -> State:
    """Rule 3. On a link with an old node, each Prepare goes again as it was recorded."""
    flights = sorted(f for f in s.memory[n].flights if f.lane == lane and f.stage > HELD)
    s = wire(s, link, is_new=False)
    if w.is_old(link):
        for f in flights:
            s = send(
                w,
                swap(s, n, f, f._replace(repeated=w.fault != "an old peer's Reject is believed")),
                link,
                prepare(f, True),
            )
        return s
    listed = frozenset((f.id, None if w.marks and f.stage == UNMARKED else f.stage != OVERDUE) for f in flights)
    return s if w.fault == "no Open" else send(w, s, link, ("Open", listed))


def sync(w: World, s: State, n: int) -> State:
    """A commit, and all that the gate then lets out."""
    before, payees = s.disk[n], w.payees(n)
    for lane, link in enumerate(payees):
        if s.links[link].is_new and w.is_old(link):  # What has yet to leave is no repeat.
            s = ask(w, s, n, lane, link)
    for f in sorted(s.memory[n].flights):
        if f.stage == HELD:
            s = send(w, swap(s, n, f, f._replace(stage=FLYING, marked=w.marks)), payees[f.lane], prepare(f))
        if (
            w.marks
            and not f.marked
            and f.stage in (FLYING, UNMARKED if w.fault == "a relay marks before its source has" else FLYING)
        ):
            s = send(w, swap(s, n, f, f._replace(marked=True)), payees[f.lane], ("Mark", f.id))
    b = s.memory[n]
    for lane, link in enumerate(payees):
        ended = {f.id for f in before.flights if f.lane == lane} - {f.id for f in b.flights} | b.ended
        if w.chain[n] == "O":
            ended = {id for id, _ in b.kept - before.kept}
        if ended and not (w.fault == "no Forget for a late Fulfill" and b.lost != before.lost):
            s = send(w, s, link, ("Forget", frozenset(ended)))
        if s.links[link].is_new:
            s = ask(w, s, n, lane, link)
    on_disk = lambda f: (
        OVERDUE if f.stage == OVERDUE and w.fault != "the expiry is not journalled" else UNMARKED if n else FLYING
    )
    deadline = (
        QUESTION if payees and w.is_old(n + 1) and w.fault != "a start sends an old peer a live Prepare" else LIVE
    )
    flights = frozenset(
        f._replace(stage=on_disk(f), repeated=False, deadline=deadline, marked=False)
        for f in b.flights
        if w.chain[n] != "O"
    )
    saved = b._replace(flights=flights, ended=frozenset())
    return amend(s, n, ended=frozenset())._replace(disk=put(s.disk, n, saved))


def cut(w: World, s: State, link: int) -> State:
    """An `Open` that would name nothing and free nothing is left out."""
    n = w.payer(link)
    names = any(w.payees(n)[f.lane] == link for b in (s.memory[n], s.disk[n]) for f in b.flights)
    frees = any(b.kept or any(f.source != NOBODY for f in b.flights) for b in (s.memory[link], s.disk[link]))
    return s._replace(
        links=put(s.links, link, Link(is_new=(names or frees) and w.chain[link] != "N" and w.chain[n] != "P"))
    )


def work(w: World, s: State) -> Iterator[tuple[str, State]]:
    """What honest nodes will do sooner or later."""
    for n, role in enumerate(w.chain):
        if role in "PN":
            continue
        name = f"{role}{n}"
        yield f"{name}:sync", sync(w, s, n)
        for f in s.memory[n].flights:  # No mark follows a flight that has expired.
            if f.stage == EARLY or (w.marks and f.stage == UNMARKED and s.expired):
                yield f"{name}:gives-up", expire(w, s, n, f)
        if frames := s.links[n].frames:
            (kind, *fields), after = frames[0], wire(s, n, frames=frames[1:])
            if kind == "Prepare":
                yield from ((f"{name}:{label}", it) for label, it in on_prepare(w, after, n, *fields))
            else:
                yield (
                    f"{name}:hears-{kind}",
                    forget(after, n, *fields)
                    if kind == "Forget"
                    else (on_open if kind == "Open" else on_mark)(w, after, n, *fields),
                )
        for lane, link in enumerate(w.payees(n)):
            if s.links[link].is_new and (role == "O" or w.fault == "Open does not wait for the disk"):
                yield f"{name}:asks", ask(w, s, n, lane, link)
            kept = {it for it in s.memory[link].kept if it[1] != FULFILL or it in s.disk[link].kept}
            for id, kind in kept | s.links[link].answers:
                after = wire(s, link, answers=s.links[link].answers - {(id, kind)})
                f = next((f for f in s.memory[n].flights if (f.id, f.lane) == (id, lane) and f.stage > HELD), None)
                if heard := on_answer(w, after, n, f, kind, f.given) if f else after:
                    yield f"{name}:hears-{kind}", heard


def chance(w: World, s: State) -> Iterator[tuple[str, State]]:
    """Customers, liars, timers and mishaps."""
    more, struck = s._replace(sent=s.sent + 1), s._replace(mishaps=s.mishaps + (w.mishaps < PLENTY))
    if w.chain[0] == "S" and s.sent < w.bundles:
        yield from ((f"S0:{label}", it) for label, it in on_prepare(w, more, 0, s.sent, 1, s.sent) if label != "refuse")
    if w.chain[0] == "P":  # It uses the same few ids again and again, and says anything about them.
        b = s.memory[1]
        for id in range(w.cap):
            if s.sent < w.bundles:
                yield from (
                    (f"P:Prepare{id}>{label}", it)
                    for early in {False, w.marks}
                    for label, it in on_prepare(w, more, 1, id, 1, s.sent, early=early)
                    if label[0] == "f"
                )
            yield f"P:Forget{id}", forget(s, 1, {id})
        for words in product((None, True, False), repeat=w.cap):
            yield (
                f"P:Open{words}".replace(" ", ""),
                on_open(w, s, 1, frozenset(it for it in enumerate(words) if it[1] is not None)),
            )
        if b.hold < w.hold < PLENTY and b.hold + 1 + charges(w, b) <= w.hold + w.cap:
            yield "fund-P", amend(s, 1, hold=b.hold + 1)
        if s.disk[1].hold:
            yield (
                "P:release",
                amend(s, 1, hold=b.hold - 1)._replace(disk=put(s.disk, 1, s.disk[1]._replace(hold=s.disk[1].hold - 1))),
            )
    for n, role in enumerate(w.chain):
        if role in "PN":
            continue
        name, b = f"{role}{n}", s.memory[n]
        for f in b.flights:
            if f.stage != OVERDUE:
                yield f"{name}:expire", expire(w, s._replace(expired=w.chain[0] == "S"), n, f)
            if w.chain[-1] == w.chain[n + 1] == "N" and f.stage > HELD:
                for kind, claimed in ((FULFILL, 0), (FULFILL, 4), (REFUSED, 0), (UNCLEAR, 0)):
                    if after := on_answer(w, s, n, f, kind, claimed):
                        yield f"N:{kind}", after
        if w.fault == "a timer sweeps kept answers" and n:
            yield f"{name}:sweep", forget(s, n, {id for id, _ in s.disk[n].kept})
        if s.mishaps < w.mishaps:
            if n:
                yield f"cut{n}", cut(w, struck, n)
            after, books = struck, s.disk[n]
            for link in (n,) * (n > 0) + w.payees(n):
                after = cut(w, after, link)
            if w.fault == "answers read from disk are not counted":
                books = books._replace(free=len(books.kept))
            for price in w.prices if role == "M" and w.fault == "a start prices it again" else (0,):
                flights = frozenset(f._replace(given=price or f.given) for f in books.flights)
                yield f"{name}:crash", after._replace(memory=put(s.memory, n, books._replace(flights=flights)))


def judge(w: World, s: State, is_at_rest: bool) -> Iterator[str]:
    """Names what is broken. What a payee has on its disk, it captures."""
    took = [bundle for books in s.disk for bundle in books.took]
    is_honest = w.chain[0] == "S" and w.chain[-1] == "Z"
    for n, role in enumerate(w.chain):
        b, payees = s.disk[n], w.payees(n)
        if role in "PN":
            continue
        if s.memory[n].earned > w.credit and n == 1:
            yield "earned more than was prepaid"
        if len(s.memory[n].kept) > w.most_kept and n == 1:
            yield "keeps more than its limit"
        if role == "M" and max(sum(b.owed), sum(s.disk[link].earned for link in payees)) > w.position:
            yield "past its position limit"
        if role == "Z" and "M" not in w.chain and b.earned != len(b.took):
            yield "taken twice"
        if sum(b.owed) > b.carried:  # A next hop can capture `owed + H`.
            yield "the next hop gets over H"
        for lane, link in enumerate(payees):
            earned, counted = s.disk[link].earned, b.owed[lane] + b.lost[lane]
            if b.lost[lane] > w.hold_out:
                yield "blamed for over the next hop's H"
            if w.chain[link] == "N":
                continue
            if counted > earned:
                yield "counts what the payee did not"
            if role != "O" and earned > counted + sum(f.given for f in b.flights if f.lane == lane):
                yield "a loss is on no books"
            if "O" not in w.chain and is_at_rest and is_honest and not s.expired and earned != b.owed[lane]:
                yield "drift with no expiry"
    if w.chain[0] == "P":
        unpaid = len(took) - s.disk[1].earned if w.chain[-1] == "Z" else s.disk[1].blamed
        if s.disk[1].hold + unpaid > w.hold + w.cap:
            yield "the previous hop costs over H + C"
    if is_honest:
        if any((kind == REFUSED and id in took) or (kind == FULFILL and id not in took) for id, kind in s.disk[0].kept):
            yield "the customer is told wrong"
        if is_at_rest and "O" not in w.chain and any(b.flights or (n and b.kept) for n, b in enumerate(s.memory)):
            yield "something is kept for ever"


def check(case: tuple[World, str]) -> tuple[bool, str]:
    """Searches breadth first for `wanted`, or for anything broken. Returns whether that went as it should."""
    gc.disable()  # States hold no cycles, and scanning them is slow.
    (w, wanted), size = case, len(case[0].chain)
    start = State((Books(),) * size, (Books(),) * size, (Link(),) * size)
    parents: dict[State, tuple[str, State] | None] = {start: None}
    shared: dict[object, tuple] = {}
    queue = deque([start])
    title = " ".join(
        [w.chain]
        + [f"{k}={v}" for k, v in w._asdict().items() if k not in ("chain", "fault") and v != w._field_defaults.get(k)]
    )
    while queue:
        state = queue.popleft()
        steps = [step for step in work(w, state) if step[1] != state]
        if broken := [it for it in judge(w, state, not steps) if it == wanted or not wanted]:
            trace: list[str] = []
            while step := parents[state]:
                trace, state = [step[0]] + trace, step[1]
            return bool(
                wanted
            ), f"{'caught' if wanted else 'BROKEN'} {w.fault}: {broken[0]} [{title}]\n         {' '.join(trace)}"
        for label, after in (*steps, *chance(w, state)):
            if after not in parents:
                after = State._make([*(shared.setdefault(it, it) for it in after[:3]), *after[3:]])
                parents[after] = (sys.intern(label), state)
                queue.append(after)
    return not wanted, f"{'MISSED ' + w.fault if wanted else 'holds '} [{title}]: {len(parents):,} states"


HONEST, PAIR, MIXED = World("SMRZ", 1), World("SZ", 2), World("SROZ", 1, mishaps=2)
ROBBED = World("PRZZ", 2, hold=1, cap=1)
MAKER = World("PMZ", 2, hold=0, cap=2, credit=2, most_kept=2, position=3)
LIED_TO, BOTH = World("SMN", 2, hold_out=2), World("PMNN", 3, hold=1, cap=1, hold_out=2, position=4)
MARKED = HONEST._replace(marks=True, prices=(1,))
SOUND = [
    HONEST,
    World("SORZ", 1, mishaps=2),
    MIXED,
    MAKER,
    ROBBED,
    LIED_TO,
    BOTH,
    PAIR,
    MARKED,
    ROBBED._replace(chain="PRZ", marks=True),
    MIXED._replace(marks=True),
    LIED_TO._replace(marks=True),
    BOTH._replace(marks=True, bundles=2),
]
if "--large" in sys.argv:
    SOUND += [ROBBED._replace(bundles=3)]
FAULTS = [
    (1, ROBBED, "it leaves before its record", "the previous hop costs over H + C"),
    (1, MAKER, "it leaves before its record", "past its position limit"),
    (1, HONEST, "it leaves before its record", "the customer is told wrong"),
    (1, MAKER, "a start reserves nothing", "past its position limit"),
    (2, HONEST, "a start prices it again", "drift with no expiry"),
    (2, LIED_TO, "the Fulfill's amount is believed", "the next hop gets over H"),
    (2, MAKER, "the id follows from the source's", "counts what the payee did not"),
    (3, HONEST, "no Open", "drift with no expiry"),
    (3, HONEST, "Open does not wait for the disk", "a loss is on no books"),
    (3, HONEST, "Open frees nothing", "something is kept for ever"),
    (4, HONEST, "Forget does not wait for the disk", "a loss is on no books"),
    (4, ROBBED, "a timer sweeps kept answers", "the previous hop costs over H + C"),
    (4, HONEST, "an R00 is not kept", "the customer is told wrong"),
    (4, HONEST, "no Forget for a late Fulfill", "something is kept for ever"),
    (4, MAKER._replace(most_kept=1), "answers read from disk are not counted", "keeps more than its limit"),
    (5, HONEST, "a revived flight counts unasked", "a loss is on no books"),
    (5, HONEST, "a late Fulfill counts", "a loss is on no books"),
    (6, ROBBED, "the deadline ends the flight", "the previous hop costs over H + C"),
    (6, MAKER._replace(credit=1), "the expiry is not journalled", "earned more than was prepaid"),
    (7, ROBBED, "overdue is not charged to the source", "the previous hop costs over H + C"),
    (7, ROBBED, "a loss is not charged to the source", "the previous hop costs over H + C"),
    (7, LIED_TO, "a loss leaves the next lane's credit", "blamed for over the next hop's H"),
    ("old", MIXED, "an old peer's Reject is believed", "the customer is told wrong"),
    ("old", MIXED, "a start sends an old peer a live Prepare", "the customer is told wrong"),
    ("marks", MARKED, "the last node gets it before the mark", "a loss is on no books"),
    ("marks", MARKED, "a relay marks before its source has", "drift with no expiry"),
]


def main() -> int:
    cases = [("all", (w, "")) for w in SOUND] + [
        (rule, (w._replace(fault=fault), wanted)) for rule, w, fault, wanted in FAULTS
    ]
    cases = [case for case in cases if case[1][0].marks or "--marks" not in sys.argv]
    is_right = True
    with Pool(4, maxtasksperchild=1) as pool:
        for (rule, _), (ok, text) in zip(cases, pool.imap(check, [case for _, case in cases])):
            print(f"{rule:>3} {text}", flush=True)
            is_right &= ok
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main())

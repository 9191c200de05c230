#!/usr/bin/env python3
"""Exhaustive check of returns and statuses, as journal/all-or-nothing.md numbers their rules.

Exits 0 if they hold, and each fault is caught by the property named for it.

One payment of two pieces goes from S to R. The network keeps all that was ever sent, and delivers any of it at any
time, any number of times. A step is a list of records and messages, and a crash may cut it after any of them.
A liar is a network that holds every message which that end could seal. A relay can seal none.
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

PIECES = 2
VALUE, COVER, FEE = 8, 2, 2  # Of one piece.
FAIR, POOR, GIFT = 6, 3, 12  # What one piece may bring on its way back.
NUMBERS = {"": 0, "waiting": 1, "taken": 2, "paid out": 3, "returned": 3}


class World(NamedTuple):
    liar: str = ""
    has_budget: bool = True
    fault: str = ""


class Message(NamedTuple):
    kind: str
    number: int = 0
    value: int = 0
    status: str = ""


class Sender(NamedTuple):
    state: str = "paying"
    sent: int = 0
    pieces_back: int = 0
    came_back: int = 0
    waiting: int = 0  # What has come back, and is in no customer's balance.
    restored: int = 0
    fee_back: int = 0
    is_covered: bool = True
    has_accepted: bool = False
    status: str = ""


class Receiver(NamedTuple):
    state: str = "gathering"
    taken: int = 0
    spent: int = 0  # Flights of the return that were not rejected, the overdue ones too.
    told: int = 0
    shown: int = 0  # Pieces that the payee can see.
    is_handed_over: bool = False


class State(NamedTuple):
    s: Sender
    r: Receiver
    network: frozenset[Message]


Effect = Sender | Receiver | Message
Steps = Iterator[tuple[str, list[Effect]]]


def minimum(w: World, s: Sender) -> int:
    if w.fault == "with no cover it names all that was sent" and not s.is_covered:
        return s.sent * VALUE
    covered = PIECES if w.fault == "a part has the whole payment's cover" else s.sent
    return s.sent * VALUE - covered * COVER


def restore(w: World, s: Sender) -> list[Effect]:
    least, paid = minimum(w, s), s.sent * (VALUE + FEE)
    if not s.waiting or (s.came_back < least and not s.has_accepted):
        return [s]
    earned = least if w.fault == "any return earns the whole cover and fee" else min(s.came_back, least)
    fee = 0 if s.restored else s.sent * FEE * earned // least
    if w.fault == "with no cover it gets all that arrives" and not s.is_covered:
        due = s.waiting
    elif s.is_covered or (w.fault == "the cover outlasts its reserve" and not s.restored):
        due = s.sent * VALUE * earned // least
    else:
        due = min(s.waiting, paid - s.restored - fee)
    given = s._replace(restored=s.restored + due + fee, fee_back=s.fee_back + fee)
    ended = given._replace(waiting=0, is_covered=False)
    return [given, ended] if w.fault == "restoring takes two records" else [ended]


def shows_returned(w: World, s: Sender) -> bool:
    return s.status == "returned" and (s.restored > 0 or w.fault == "returned shows on the receiver's word")


def sender(w: World, s: Sender, network: frozenset[Message]) -> Steps:
    is_pending = s.state in ("paying", "closing")
    if s.state == "paying":
        yield "piece", [Message("piece", s.sent, PIECES)]
        yield "give-up", [s._replace(state="closing")]
        if w.fault == "a timeout shows returning" and s.sent:
            yield "timeout", [s._replace(state="returning")]
    if s.state == "closing":
        yield "close", [Message("close")]
    if s.state == "complete":
        yield "ask-to-cancel", [Message("cancel")]
    if s.pieces_back:
        yield "answer-again", [Message("took", s.pieces_back)]
    if not is_pending and s.sent:
        yield "a-day", [s._replace(is_covered=False)]
        yield "accept", restore(w, s._replace(has_accepted=True))
    for it in network:
        if it.kind == "tally" and is_pending and it.number >= s.sent:
            short = "returning" if it.number else "failed"
            state = "complete" if it.number == PIECES else short if it.value else s.state
            yield f"tally({it.number})", [s._replace(sent=it.number, state=state)]
        if it.kind == "ask" and s.sent and (not is_pending or w.fault == "a pending payment names its minimum"):
            lacking = 0 if s.has_accepted else max(minimum(w, s) - s.came_back, 0)
            yield "name", [Message("minimum", s.pieces_back, lacking)]
        if it.kind in ("back", "forged") and s.sent and not is_pending and it.number == s.pieces_back:
            if it.kind == "forged" and w.fault != "the id alone names the payment":
                continue
            took = s._replace(pieces_back=it.number + 1, came_back=s.came_back + it.value, waiting=s.waiting + it.value)
            records = restore(w, took) if it.status == "last" else [took]
            yield f"{it.kind}({it.value})", [*records, Message("took", took.pieces_back)]
        if it.kind == "status" and (NUMBERS[it.status] > NUMBERS[s.status] or w.fault == "statuses have no numbers"):
            yield f"hear({it.status})", [s._replace(status=it.status)]


def receiver(w: World, r: Receiver, network: frozenset[Message]) -> Steps:
    def answer(new: Receiver) -> list[Effect]:
        tally = Message("tally", new.taken, new.state != "gathering")
        return [tally, new] if w.fault == "an answer leaves before its record" else [new, tally]

    def decide(state: str, is_handed_over: bool = False) -> list[Effect]:
        new = r._replace(state=state)
        if is_handed_over:
            first = r._replace(is_handed_over=True) if w.fault == "the backend hands over before take" else new
            return [first, new._replace(is_handed_over=True)]
        return [Message("status", status=state), new] if w.fault == "a status leaves before its record" else [new]

    if r.state == "gathering" and r.taken:
        yield "date", [r._replace(state="short")]
    if r.state == "waiting":
        yield "take", decide("taken", True)
        yield "turn-down", decide("returned")
    if r.state == "taken" and r.is_handed_over:
        yield "pay-out", decide("paid out")
    if r.state == "taken" and not r.is_handed_over:
        yield "turn-down", decide("returned")
    if r.state in NUMBERS:
        yield "tell", [Message("status", status=r.state)]
    is_returning = r.state in ("short", "returned") and r.told < r.taken
    if is_returning:
        yield "ask", [Message("ask")]
    if not w.liar and r.spent > r.told and not any(it[:2] == ("back", r.told) for it in network):
        yield "never-left", [r._replace(spent=r.told)]
    for it in network:
        is_open = r.state == "gathering" or (r.state == "short" and w.fault == "a late piece is taken")
        is_same = it.value == PIECES or w.fault == "a piece may name another total"
        if it.kind == "piece" and is_open and is_same and it.number == r.taken:
            new = r._replace(taken=r.taken + 1)
            if new.taken >= it.value:
                credited = new._replace(shown=new.taken)
                early: list[Effect] = [credited] if w.fault == "crediting takes two records" else []
                yield "last-piece", early + answer(credited._replace(state="waiting"))
            else:
                yield "keep", answer(new._replace(shown=new.taken if w.fault == "pieces are credited" else 0))
        elif it.kind in ("piece", "close"):
            closes = it.kind == "close" and r.state == "gathering"
            yield f"answer-{it.kind}", answer(r._replace(state="short") if closes else r)
        if it.kind == "cancel" and (r.state == "waiting" or (r.state == "taken" and w.fault == "a late cancel")):
            yield "cancel", decide("returned")
        may_spend = r.spent == r.told or (w.fault == "an overdue flight is not counted" and r.spent <= PIECES)
        if it.kind == "minimum" and is_returning and it.number == r.told and may_spend:
            left = r.taken - r.told
            for price in (FAIR, POOR):
                if price * left >= it.value or w.fault == "the receiver picks the minimum":
                    back = Message("back", r.told, price, "last" if left == 1 else "")
                    yield f"return({price})", [r._replace(spent=r.spent + 1), back]
        if it.kind == "took" and r.told < it.number <= r.spent:
            yield "took", [r._replace(told=it.number)]


def lies(w: World) -> frozenset[Message]:
    counts = range(PIECES + 1)
    if w.liar == "R":
        return frozenset(
            [Message("tally", taken, closed) for taken in counts for closed in (0, 1)]
            + [
                Message("back", at, value, end)
                for at in range(PIECES)
                for value in (1, FAIR, GIFT)
                for end in ("", "last")
            ]
            + [Message("status", status=status) for status in NUMBERS]
        )
    if w.liar == "S":
        return frozenset(
            [Message("piece", at, PIECES) for at in range(PIECES)]
            + [Message("piece", 0, 1), Message("close"), Message("cancel")]
            + [Message(kind, at) for kind in ("minimum", "took") for at in counts]
        )
    return frozenset([Message("forged", 0, 1, "last")])


def moves(w: World, state: State) -> Iterator[tuple[str, State]]:
    steps = [
        *(sender(w, state.s, state.network) if w.liar != "S" else ()),
        *(receiver(w, state.r, state.network) if w.liar != "R" else ()),
    ]
    for label, effects in steps:
        s, r, network = state
        for done, effect in enumerate(effects, 1):
            if isinstance(effect, Sender):
                s = effect
            elif isinstance(effect, Receiver):
                r = effect
            elif not w.liar:
                network |= {effect}
            yield label + ("" if done == len(effects) else "+crash"), State(s, r, network)


def judge(w: World, before: State, after: State) -> Iterator[str]:
    (s, r, _), paid = after, after.s.sent * (VALUE + FEE)
    from_operator = s.restored - s.fee_back - (s.came_back - s.waiting)
    if 0 < r.shown < PIECES:
        yield "the payee sees a part"
    if r.state == "short" and r.shown or r.spent and r.state not in ("short", "returned"):
        yield "both credited and returned"
    if r.is_handed_over and r.spent:
        yield "both paid out and returned"
    if r.spent > r.taken:
        yield "a return spends more than the pieces"
    if NUMBERS[s.status] <= NUMBERS[before.s.status] and s.status != before.s.status:
        yield "a status goes backwards"
    if shows_returned(w, s) and not s.came_back:
        yield "the customer is told wrong"
    if s.restored > paid:
        yield "the customer gets more than it paid"
    if s.restored > before.s.restored and not before.s.restored and not before.s.is_covered and from_operator > 0:
        yield "the operator pays beyond its reserve"
    if not s.waiting and max(from_operator, s.fee_back) * FAIR > min(s.came_back, s.sent * FAIR) * COVER:
        yield "the operator covers what has not come back"
    if w.liar:
        return
    is_ahead = NUMBERS[s.status] >= NUMBERS.get(r.state, 0) and s.status not in ("", r.state)
    if is_ahead or s.state not in ("paying", "closing") and (s.sent, s.state == "complete") != (r.taken, r.shown > 0):
        yield "the customer is told wrong"
    if s.pieces_back > r.spent:
        yield "a stranger returns it"
    if before.s.is_covered and 0 < s.sent == s.pieces_back and not s.has_accepted and s.restored < paid:
        yield "the customer is short"


def is_finished(state: State) -> bool:
    s, r, _ = state
    return s.state == "failed" or s.status == "paid out" or (s.restored > 0 and r.told == r.taken)


def check(w: World, wanted: str) -> tuple[bool, str]:
    first = State(Sender(is_covered=w.has_budget), Receiver(), lies(w))
    parents: dict[State, tuple[str, State] | None] = {first: None}
    sources: dict[State, list[State]] = {}
    title = f"[liar: {w.liar or 'none'}, {'a' if w.has_budget else 'no'} budget]"

    def found(broken: str, state: State, trace: list[str]) -> tuple[bool, str]:
        while step := parents[state]:
            trace, state = [step[0], *trace], step[1]
        return bool(wanted), f"{'caught' if wanted else 'BROKEN'} {w.fault}: {broken} {title}\n      {' '.join(trace)}"

    queue = deque([first])
    while queue:
        state = queue.popleft()
        for label, after in sorted(moves(w, state), key=lambda move: move[0]):
            if after == state:
                continue
            for broken in judge(w, state, after):
                if wanted in ("", broken):
                    return found(broken, state, [label])
            if label != "accept":
                sources.setdefault(after, []).append(state)
            if after not in parents:
                parents[after] = (label, state)
                queue.append(after)
    # Between honest ends it can always finish, and no customer has to accept less.
    live = {state for state in parents if w.liar or is_finished(state)}
    queue.extend(live)
    while queue:
        earlier = set(sources.get(queue.pop(), [])) - live
        live |= earlier
        queue.extend(earlier)
    for state in parents:
        if state not in live and wanted in ("", "it never ends"):
            return found("it never ends", state, [])
    return not wanted, f"{'MISSED ' + w.fault if wanted else 'holds'} {title}: {len(parents):,} states"


HONEST, LYING_SENDER, LYING_RECEIVER = World(), World("S"), World("R")
SOUND = [HONEST, World("", False), LYING_SENDER, LYING_RECEIVER, World("R", False)]
FAULTS = [
    (7, HONEST, "pieces are credited", "the payee sees a part"),
    (7, LYING_SENDER, "a piece may name another total", "the payee sees a part"),
    (7, HONEST, "a late piece is taken", "both credited and returned"),
    (7, HONEST, "crediting takes two records", "both credited and returned"),
    (7, HONEST, "an answer leaves before its record", "the customer is told wrong"),
    (8, HONEST, "the id alone names the payment", "a stranger returns it"),
    (8, LYING_SENDER, "an overdue flight is not counted", "a return spends more than the pieces"),
    (8, HONEST, "the receiver picks the minimum", "the customer is short"),
    (8, HONEST, "a pending payment names its minimum", "it never ends"),
    (8, LYING_RECEIVER, "a part has the whole payment's cover", "the operator covers what has not come back"),
    (8, World("", False), "with no cover it names all that was sent", "it never ends"),
    (9, HONEST, "a timeout shows returning", "the customer is told wrong"),
    (9, HONEST, "restoring takes two records", "the customer gets more than it paid"),
    (9, LYING_RECEIVER, "any return earns the whole cover and fee", "the operator covers what has not come back"),
    (10, HONEST, "the cover outlasts its reserve", "the operator pays beyond its reserve"),
    (10, LYING_RECEIVER, "with no cover it gets all that arrives", "the customer gets more than it paid"),
    (14, HONEST, "the backend hands over before take", "both paid out and returned"),
    (15, LYING_SENDER, "a late cancel", "both paid out and returned"),
    (16, HONEST, "statuses have no numbers", "a status goes backwards"),
    (16, HONEST, "a status leaves before its record", "the customer is told wrong"),
    (16, LYING_RECEIVER, "returned shows on the receiver's word", "the customer is told wrong"),
]


def main() -> int:
    cases = [("all", w, "") for w in SOUND]
    cases += [(str(rule), w._replace(fault=fault), wanted) for rule, w, fault, wanted in FAULTS]
    is_right = True
    for rule, w, wanted in cases:
        ok, text = check(w, wanted)
        print(f"{rule:>3} {text}", flush=True)
        is_right &= ok
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main())

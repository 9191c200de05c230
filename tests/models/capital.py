#!/usr/bin/env python3
"""Checks exhaustively that all peers together can take no more than the capital, and that each safeguard is needed.

One payer has two lanes to hostile payees, with hold limits too high to matter.
An order names a total and stays on the wire for ever, so the hub may carry
it out late, twice, out of order or never. The node hears of the hub's counters late, and may crash back to its disk at
any moment. A packet is one unit, and counts for the node once it is on disk: only then does its Fulfill go upstream.
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

CAPITAL, PACKETS, HIGHEST_TOTAL = 2, 1, 3
FAULTS = [
    "orders are not journalled",
    "orders leave before they are durable",
    "a reconnection forgets the orders",
    "a release counts once it is asked for",
    "a lane in debt lends its room to the other",
]
T = TypeVar("T")


class Lane(NamedTuple):
    owed: int = 0
    ordered: int = 0
    funded: int = 0
    released: int = 0


class Hold(NamedTuple):
    funded: int = 0
    released: int = 0
    highest_order: int = 0  # Of those on the wire. Any lower total may be there too.


class State(NamedTuple):
    memory: tuple[Lane, ...] = (Lane(), Lane())
    disk: tuple[Lane, ...] = (Lane(), Lane())
    holds: tuple[Hold, ...] = (Hold(), Hold())


def put(items: tuple[T, ...], index: int, item: T) -> tuple[T, ...]:
    return (*items[:index], item, *items[index + 1 :])


def committed(lane: Lane, fault: str) -> int:
    credit = max(lane.ordered, lane.funded) - lane.released - lane.owed
    return credit if fault == "a lane in debt lends its room to the other" else max(credit, 0)


def lane_steps(lane: Lane, other: Lane, hold: Hold, fault: str) -> Iterator[tuple[str, Lane]]:
    most = lane.owed + lane.released + CAPITAL - committed(other, fault)
    if lane.ordered < min(most, HIGHEST_TOTAL):
        yield "order", lane._replace(ordered=lane.ordered + 1)
    if lane.owed < min(PACKETS, lane.funded - lane.released):
        yield "fulfil", lane._replace(owed=lane.owed + 1)
    if lane.funded < hold.funded:
        yield "hear-funded", lane._replace(funded=lane.funded + 1)
    asked = lane.funded - lane.owed if fault == "a release counts once it is asked for" else 0
    if lane.released < max(asked, min(hold.released, lane.funded)):
        yield "hear-released", lane._replace(released=lane.released + 1)
    if fault == "a reconnection forgets the orders":
        yield "reconnect", lane._replace(ordered=hold.funded, funded=hold.funded)


def steps(state: State, fault: str) -> Iterator[tuple[str, State]]:
    for index, hold in enumerate(state.holds):
        for name, lane in lane_steps(state.memory[index], state.memory[1 - index], hold, fault):
            yield f"{name}{index}", state._replace(memory=put(state.memory, index, lane))
        books = state.memory if fault == "orders leave before they are durable" else state.disk
        moves = {
            "send": hold._replace(highest_order=max(hold.highest_order, books[index].ordered)),
            "hub-funds": hold._replace(funded=min(hold.funded + 1, hold.highest_order)),
            "peer-releases": hold._replace(released=min(hold.released + 1, hold.funded)),
        }
        for name, after in moves.items():
            yield f"{name}{index}", state._replace(holds=put(state.holds, index, after))
    yield "sync", state._replace(disk=state.memory)
    forgets = fault == "orders are not journalled"
    disk = tuple(lane._replace(ordered=0) if forgets else lane for lane in state.disk)
    yield "crash", state._replace(memory=disk, disk=disk)


def exposure(state: State) -> int:
    """From the hub's counters and the disk alone."""
    return sum(max(0, h.funded - h.released - lane.owed) for h, lane in zip(state.holds, state.disk, strict=True))


def holds(fault: str) -> bool:
    traces = {State(): ""}
    queue = deque(traces)
    while queue:
        state = queue.popleft()
        if exposure(state) > CAPITAL:
            print(f"broken when {fault or 'nothing is changed'}:{traces[state]}")
            return False
        for name, after in steps(state, fault):
            if after not in traces:
                traces[after] = f"{traces[state]} {name}"
                queue.append(after)
    print(f"holds when {fault or 'nothing is changed'}: {len(traces):,} states")
    return True


if __name__ == "__main__":
    sys.exit(0 if holds("") and not any(holds(fault) for fault in FAULTS) else 1)

"""Checks that no conversion used a price that had expired or been superseded."""

import bisect
import functools
from collections.abc import Iterator
from decimal import Decimal

from check_lanes import CLOCK_SLACK_S
from evidence import ZERO, Evidence
from plan import METHODS, PRICE_LIFE_MS

# A reading of the feed: the price of each of METHODS.
Reading = tuple[Decimal, ...]


@functools.cache
def _best_rate(readings: frozenset[Reading], source: str, into: str, makers: int) -> Decimal:
    """The most that a unit can become, if each maker on the way uses any one of `readings`."""
    best = [Decimal(method == source) for method in METHODS]
    for _ in range(makers if readings else 0):
        best = [
            max(have * prices[a] / prices[b] for a, have in enumerate(best) for prices in readings)
            for b in range(len(METHODS))
        ]
    return best[METHODS.index(into)]


def swaps_use_only_live_prices(evidence: Evidence) -> Iterator[str]:
    """Nothing is converted while every feed is stalled, or at a rate that has expired."""
    events = sorted(evidence.of("reading"), key=lambda event: event["t"])
    times = [event["t"] for event in events]
    readings = [tuple(Decimal(event["prices"][m]) for m in METHODS) for event in events]
    makers = sum(node.maker for node in evidence.plan.nodes)
    for case, result in evidence.payments():
        told = [event["t"] for event in case.accepted if event["answer"] == result]
        if not told or Decimal(result["delivered"]) == ZERO:
            continue
        first = bisect.bisect(times, case.order["t"] - PRICE_LIFE_MS / 1000 - CLOCK_SLACK_S)
        live = frozenset(readings[first : bisect.bisect(times, told[0] + CLOCK_SLACK_S)])
        rate = _best_rate(live, case.node.home, case.order["into"], makers)
        hostile = evidence.nodes[case.order["receiver"]].hostile
        if not hostile and Decimal(result["delivered"]) > Decimal(result["sent"]) * rate:
            yield (
                f"{case.label} turned {result['sent']} into {result['delivered']}, "
                f"and the best live rate was {rate:.9f}"
            )


def snapshots_only_move_forward(evidence: Evidence) -> Iterator[str]:
    highest: dict[tuple[str, str], int] = {}
    for event in evidence.of("prices"):
        for snapshot in event["snapshots"]:
            name, sequence = (event["node"], snapshot["maker"]), snapshot["sequence"]
            if sequence < highest.setdefault(name, sequence):
                yield f"{name[0]} went back from snapshot {highest[name]} to {sequence}"
            if snapshot["left_ms"] > PRICE_LIFE_MS + CLOCK_SLACK_S * 1000:
                yield f"{name[0]} would use a snapshot for {snapshot['left_ms']} ms more"
            highest[name] = sequence

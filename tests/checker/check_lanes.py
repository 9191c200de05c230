"""Checks of the bound, the caps and the counters, on every sample of every honest lane."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal
from itertools import pairwise

from caps import HELD_S, SINK_CODE
from evidence import Evidence, decimals
from plan import USD_PRICE, Node, hub_of
from record import Event

# How far the clocks of two machines may differ.
CLOCK_SLACK_S = 0.2
# How much more a flight may take from an account than it gives to a lane: the fee, and a maker's spread and moving price.
RELAYS_MARGIN, MAKERS_MARGIN = Decimal("0.001"), Decimal("0.05")


@dataclass
class Lane:
    """An honest node's side of a lane. The last sample is from its books at the end."""

    node: Node
    peer: Node
    method: str
    samples: list[Event]

    def __str__(self) -> str:
        return f"{self.node.name}'s {self.method} lane with {self.peer.name}"

    def owed_after(self, when: float) -> Decimal:
        """No less than the node owed at that time."""
        at = bisect.bisect(self.samples, when + CLOCK_SLACK_S, key=lambda s: s["asked"])
        return Decimal(self.samples[min(at, len(self.samples) - 1)]["owed"])


def lanes(evidence: Evidence) -> Iterator[Lane]:
    samples = defaultdict(list)
    events = evidence.of("lanes") + evidence.of("books")
    for event in sorted(events, key=lambda event: event["t"]):
        for row in event["lanes"]:
            sample = row | {"asked": event.get("asked", event["t"]), "t": event["t"]}
            samples[event["node"], row["peer"], row["method"]].append(sample)
    for (node, peer, method), rows in samples.items():
        yield Lane(evidence.nodes[node], evidence.by_key[peer], method, rows)


def holds(evidence: Evidence) -> dict[tuple[str, str, str], list[tuple[float, Event]]]:
    """Each hold's counters over time, by payer, payee and method, as its hub gave them."""
    series = defaultdict(list)
    for event in sorted(evidence.of("holds"), key=lambda e: e["t"]) + evidence.of("ledger"):
        for name, counters in event["holds"]:
            method = f"{name['asset']}@{event['hub']}"
            series[name["payer"], name["payee"], method].append((event["t"], decimals(counters)))
    return series


def losses(evidence: Evidence) -> Iterator[tuple[Lane, Decimal]]:
    """What each peer has taken without carrying packets, and been carried without paying."""
    for lane in lanes(evidence):
        ours, theirs, last = (
            lane.node.key.public,
            lane.peer.key.public,
            lane.samples[-1],
        )
        taken = evidence.hold(ours, theirs, lane.method)["captured"] - Decimal(last["owed"])
        unpaid = Decimal(last["earned"]) - evidence.hold(theirs, ours, lane.method)["captured"]
        yield lane, max(taken, Decimal(0)) + unpaid


def losses_stay_within_the_bound(evidence: Evidence) -> Iterator[str]:
    for lane, loss in losses(evidence):
        bound = sum(lane.node.limits(lane.peer, lane.method))
        if loss > bound:
            yield f"{lane} lost {loss}, over its bound of {bound}"
        if any(Decimal(sample["bound"]) != bound for sample in lane.samples):
            yield f"{lane} showed another bound than {bound}"


def a_peer_can_never_take_more_than_the_hold(evidence: Evidence) -> Iterator[str]:
    """Whether or not the peer took it, the hub never offered it more than it was owed plus H."""
    series = holds(evidence)
    for lane in lanes(evidence):
        limit, _ = lane.node.limits(lane.peer, lane.method)
        for when, hold in series[lane.node.key.public, lane.peer.key.public, lane.method]:
            exposure = hold["funded"] - hold["released"] - lane.owed_after(when)
            if exposure > limit:
                yield f"{lane} exposed {exposure} at {when}, over its hold limit of {limit}"
                break


def capital_at_risk(evidence: Evidence) -> Iterator[tuple[Node, str, float, Decimal]]:
    """At each sample of a hub, what all peers of a node with a capital could take beyond their due."""
    series, exposed = holds(evidence), defaultdict[tuple[Node, str, float], Decimal](Decimal)
    for lane in lanes(evidence):
        for when, hold in series[lane.node.key.public, lane.peer.key.public, lane.method] if lane.node.capital else []:
            exposure = hold["funded"] - hold["released"] - lane.owed_after(when)
            exposed[lane.node, lane.method, when] += max(exposure, Decimal(0))
    return ((*name, amount) for name, amount in exposed.items())


def all_peers_together_can_never_take_more_than_the_capital(evidence: Evidence) -> Iterator[str]:
    for node, method, when, amount in capital_at_risk(evidence):
        if amount > node.capital[method]:
            yield f"{node.name} exposed {amount} {method} at {when}, over its capital of {node.capital[method]}"


def a_peer_never_runs_up_a_debt(evidence: Evidence) -> Iterator[str]:
    for lane in lanes(evidence):
        for sample in lane.samples:
            credit = Decimal(sample["hold_in"]["funded"]) - Decimal(sample["released"])
            if Decimal(sample["earned"]) > credit:
                yield f"{lane} earned {sample['earned']} on a credit of {credit}"
                break


def nodes_never_forget(evidence: Evidence) -> Iterator[str]:
    for lane in lanes(evidence):
        for before, after in pairwise(lane.samples):
            for counter in ("owed", "earned", "released"):
                fell = Decimal(after[counter]) < Decimal(before[counter])
                if fell and after["asked"] > before["t"]:
                    yield (
                        f"{lane} showed {counter} {before[counter]} at {before['t']}, "
                        f"and {after[counter]} at {after['t']}"
                    )


def payees_remember_what_they_answered(evidence: Evidence) -> Iterator[str]:
    """A payer counts a packet only on its Fulfill, so a payee that has less has forgotten one."""
    sides = {(lane.node, lane.peer, lane.method): lane for lane in lanes(evidence)}
    for (payer, payee, method), lane in sides.items():
        if (payee, payer, method) not in sides:
            continue
        sample, other = lane.samples[-1], sides[payee, payer, method].samples[-1]
        if Decimal(other["earned"]) < Decimal(sample["owed"]):
            yield (
                f"{payee.name} answered for {sample['owed']} {method} from {payer.name}, "
                f"and remembers {other['earned']}"
            )


def honest_lanes_drift_only_by_lost_flights(evidence: Evidence) -> Iterator[str]:
    """What a payee has counted and its payer has not, the payer must know that it lost."""
    sides = {(lane.node, lane.peer, lane.method): lane for lane in lanes(evidence)}
    for (payer, payee, method), lane in sides.items():
        if other := sides.get((payee, payer, method)):
            drift = Decimal(other.samples[-1]["earned"]) - Decimal(lane.samples[-1]["owed"])
            if drift != Decimal(lane.samples[-1]["lost"]):
                yield f"{lane} has drifted by {drift}, and shows {lane.samples[-1]['lost']} as lost"


def accounts_lose_only_what_lanes_lost(evidence: Evidence) -> Iterator[str]:
    """No customer's money is frozen as `lost` without a lost flight."""
    last = [lane.samples[-1] | {"node": lane.node.name} for lane in lanes(evidence)]
    for node in evidence.plan.honest:
        of_lanes, of_accounts = (
            sum(Decimal(row.get(field, 0)) * USD_PRICE[row["method"]] for row in rows if row["node"] == node.name)
            for rows, field in ((last, "lost"), (evidence.of("lost sum"), "amount"))
        )
        if of_accounts > of_lanes * (1 + (MAKERS_MARGIN if node.maker else RELAYS_MARGIN)):
            yield f"the accounts of {node.name} lost {of_accounts} dollars, and its lanes only {of_lanes}"


def hubs_never_forget(evidence: Evidence) -> Iterator[str]:
    for name, series in holds(evidence).items():
        for (_, before), (when, after) in pairwise(series[:-1]):
            if any(after[counter] < before[counter] for counter in before):
                yield f"the hold {name} went from {before} to {after} at {when}"
        if any(h["captured"] + h["released"] > h["funded"] for _, h in series):
            yield f"the hold {name} gave out more than was funded"
    for lane in lanes(evidence):
        ours, theirs = lane.node.key.public, lane.peer.key.public
        read_at = evidence.ledgers[hub_of(lane.method)]["asked"]
        heard = [s for s in lane.samples if s["t"] < read_at - CLOCK_SLACK_S][-1:]
        for sample in heard:
            for side, ends in (
                ("hold_out", (ours, theirs)),
                ("hold_in", (theirs, ours)),
            ):
                kept = evidence.hold(*ends, lane.method)
                if any(kept[c] < told for c, told in decimals(sample[side]).items()):
                    yield f"{lane} was told {sample[side]}, and the hub has {kept}"


def traffic_over_a_cap_is_refused_at_once(evidence: Evidence) -> Iterator[str]:
    for lane in lanes(evidence):
        _, cap = lane.node.limits(lane.peer, lane.method)
        if (most := max(Decimal(sample["flying"]) for sample in lane.samples)) > cap:
            yield f"{lane} had {most} in flight, over its cap of {cap}"
    for event in evidence.of("overfill"):
        refused = [answer for answer in event["answers"] if answer[0] != SINK_CODE]
        passed = len(event["answers"]) - len(refused)
        if passed > int(event["fits"]):
            yield f"{event['node']} passed on {passed} packets, where {event['fits']} fit"
        for code, seconds in refused:
            if not code.startswith("T") or seconds >= HELD_S:
                yield f"over its caps, {event['node']} gave {code} after {seconds:.1f} s"

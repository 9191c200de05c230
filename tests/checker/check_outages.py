"""Checks that service goes on without an instance, a gateway or a whole machine."""

from collections.abc import Iterator

from evidence import AFTERMATH_S, Evidence
from plan import Process
from record import Event
from takeovers import TAKEOVER_S, THIRD, UNWITNESSED_S, WITNESSED_S, WRITE_OFF

# Of the bytes that its users send towards their mirrors. Less would be only the tests of a way that never opened.
MIN_GATEWAY_SHARE = 0.05
# A shorter pause cannot put a mirror's clock far enough behind to make it no witness.
LOST_TIME_S = 2


def _unserved(evidence: Evidence, kind: str) -> Iterator[str]:
    for event in evidence.of(kind):
        if not event["served"]:
            yield f"nothing served for {event['seconds']:.0f} s without {event['lost']}"


def lost_instance(evidence: Evidence, loss: Event) -> Process:
    return next(process for process in evidence.plan.processes if process.name == loss["lost"])


def _caught_up(evidence: Evidence, loss: Event, since: float) -> list[Event]:
    """What the primary showed between then and the loss."""
    lost = lost_instance(evidence, loss)
    # Under a fault, a primary may still speak of a mirror's last run.
    return [
        event
        for event in evidence.of("caught up")
        if event["process"] == lost.pair[0].name and since < event["asked"] and event["t"] < loss["since"]
        if not evidence.was_disturbed(lost.committers, event["asked"], event["t"])
    ]


def _restarted(evidence: Evidence, loss: Event) -> set[Process]:
    """The mirrors that have just restarted or been frozen, and were not shown as caught up between that and the loss."""
    lost = lost_instance(evidence, loss)
    since = loss["since"] - (WITNESSED_S if loss["steady"] else UNWITNESSED_S)
    since = max([since, *(event["asked"] for event in _caught_up(evidence, loss, since))])
    names = {event["process"] for event in evidence.of("restart") if since < event["t"] < loss["t"]}
    pauses = (event for event in evidence.of("fault") if loss["waited"] == THIRD and "pause" in event.get("fault", ""))
    pauses = (event for event in pauses if event["seconds"] >= LOST_TIME_S)
    names |= {event["target"] for event in pauses if since - event["seconds"] < event["t"] < loss["t"]}
    return {mirror for mirror in lost.mirrors if mirror.name in names}


def _absent(evidence: Evidence, loss: Event, since: float, until: float) -> set[Process]:
    """The mirrors that were down or cut off in that time."""
    lost, doomed = lost_instance(evidence, loss), evidence.plan.doomed
    return {
        mirror
        for mirror in lost.mirrors + lost.spares
        if evidence.was_disturbed([mirror], since, until)
        or (mirror.machine == doomed and destruction(evidence) < until)
    }


def _standby_was_away(evidence: Evidence, wait: Event, since: float) -> bool:
    lost, until = lost_instance(evidence, wait), wait["since"]
    names = {instance.name for instance in lost.pair}
    # An act on both instances is recorded under the first, and the latest is the one that this loss is part of.
    acts = (event["t"] for event in evidence.of("fault") if event["target"] == lost.pair[0].name)
    began = max((at for at in acts if at <= until), default=until)
    ends = [event["t"] for event in evidence.of("takeover") if event["lost"] in names - {lost.name}]
    ends += [event["t"] for event in evidence.of("restart") if event["process"] in names]
    return (
        any(since - AFTERMATH_S < end <= until for end in ends)
        or evidence.was_disturbed(lost.pair, since, began)
        or evidence.was_disturbed([it.gateway for it in lost.pair if it.gateway], since, until)
    )


def _may_be_written_off(evidence: Evidence, wait: Event) -> bool:
    """The primary had lost a mirror and its standby, and has not said since that a takeover would work."""
    since = wait["since"] - WITNESSED_S
    since = max([since, *(event["asked"] for event in _caught_up(evidence, wait, since) if event["can_take_over"])])
    absent = _absent(evidence, wait, since, wait["since"])
    # The primary hears of its standby through the other mirrors.
    return len(absent) > 1 or (bool(absent) and _standby_was_away(evidence, wait, since))


def _has_cause(evidence: Evidence, wait: Event) -> bool:
    if wait["waited"] == WRITE_OFF:
        return _may_be_written_off(evidence, wait)
    absent = _absent(evidence, wait, wait["since"], wait["t"])
    return any(wait["waited"] != THIRD or absent - {mirror} for mirror in _restarted(evidence, wait))


def a_standby_takes_over(evidence: Evidence) -> Iterator[str]:
    """It may wait for the lost instance only just after a mirror's fault, and must then show that it can do without."""
    losses = evidence.of("takeover")
    if all(loss["waited"] for loss in losses):
        yield "no instance was lost without a wait for it"
    for place, wait in enumerate(losses):
        again = (loss for loss in losses[place:] if loss["lost"] == wait["lost"] and loss["steady"])
        if wait["waited"] and not _has_cause(evidence, wait):
            yield f"its standby waited for {wait['lost']} over a {wait['waited']}, which no mirror's fault explains"
        if wait["waited"] and not any(not loss["waited"] for loss in again):
            yield f"its standby waited for {wait['lost']}, and took over no later"
    yield from _unserved(evidence, "takeover")


def gateway_share(evidence: Evidence) -> float:
    through, direct = (sum(event[way] for event in evidence.of("commit bytes")) for way in ("gateway", "mirror"))
    return float(through / max(1, through + direct))


def commits_outlast_their_gateway(evidence: Evidence) -> Iterator[str]:
    if (share := gateway_share(evidence)) < MIN_GATEWAY_SHARE:
        yield f"gateways carried only {share:.1%} of their users' commits"
    yield from _unserved(evidence, "no gateway")


def destruction(evidence: Evidence) -> float:
    """When the doomed machine was last seen."""
    return float(max(event["t"] for event in evidence.of("doomed") if event["alive"]))


def waits_after_destruction(evidence: Evidence) -> dict[str, float]:
    """For each node, how long it took until a payment that was placed afterwards had arrived."""
    lost_at, waits = destruction(evidence), dict.fromkeys(evidence.books, float("inf"))
    lost_by = min((e["asked"] for e in evidence.of("doomed") if e["asked"] > lost_at), default=float("inf"))
    for case in evidence.cases_of("payment"):
        for event in case.accepted if case.order["t"] > lost_by else []:
            if event["answer"]["state"] == "complete":
                waits[case.node.name] = min(waits[case.node.name], event["t"] - lost_at)
    return waits


def a_destroyed_machine_stops_no_node(evidence: Evidence) -> Iterator[str]:
    lost_at, began = destruction(evidence), min(event["t"] for event in evidence.of("traffic"))
    if not began < lost_at < min(event["t"] for event in evidence.of("step") if event["name"] == "traffic"):
        yield "the doomed machine was not lost under traffic"
    if not any(event["served"] for event in evidence.of("doomed") if event["t"] > began):
        yield "the doomed machine served no node"
    for name, seconds in waits_after_destruction(evidence).items():
        if seconds > TAKEOVER_S:
            yield f"{name} completed no new payment for {seconds:.0f} s after the machine was lost"

"""Checks of the event streams, against each node's last replay and its history."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from customers import state_of
from evidence import Evidence
from plan import ACCOUNT
from record import Event
from streams import ending

# So many ids are in order by chance once in 10^18 runs.
ENOUGH_IDS = 20
# A record that nothing waits for is committed within a second.
SETTLED_S = 2


def _replays(evidence: Evidence) -> dict[str, list[Event]]:
    return {event["node"]: event["events"] for event in evidence.of("replay")}


def events_are_never_skipped_or_changed(evidence: Evidence) -> Iterator[str]:
    replays = _replays(evidence)
    followed: dict[tuple[str, str], list[Event]] = defaultdict(list)
    for batch in evidence.of("events"):
        followed[batch["node"], batch["life"]] += batch["events"]
    for name in evidence.books:
        entries = evidence.history(name, "sent", ACCOUNT) + evidence.history(name, "payout", ACCOUNT)
        due = Counter(map(ending, entries))
        ended = Counter(event["ends"] for event in replays.get(name, []) if event["ends"])
        # One that its payee sent back was paid first.
        paid = Counter(f"{e['key']} paid" for e in entries if e.get("memo") and state_of(e) == "returned")
        if wrong := (due - ended) + (ended - due - paid):
            yield f"the stream and the history of {name} differ on {len(wrong)} orders, such as {min(wrong)}"
        if any(event["account"] != ACCOUNT for event in replays.get(name, [])):
            yield f"a customer's stream at {name} shows another account"
        if not any(node == name for node, _ in followed):
            yield f"the stream of {name} gave nothing during the run"
    for (name, _), events in followed.items():
        for place, (then, now) in enumerate(zip(events, replays.get(name, []), strict=False)):
            if then != now:
                yield f"event {place} of {name} was {then}, and is {now} at the end"
                break


def event_ids_are_distinct_and_in_no_order(evidence: Evidence) -> Iterator[str]:
    for name, events in _replays(evidence).items():
        ids = [event["id"] for event in events]
        if len(set(ids)) < len(ids):
            yield f"two events of {name} have one id"
        if len(ids) >= ENOUGH_IDS and ids == sorted(ids, key=lambda text: (len(text), text)):
            yield f"the ids of {name} count up, which shows how much business it does"


def a_webhook_gets_every_event(evidence: Evidence) -> Iterator[str]:
    """At least once, signed, and just as the stream has it."""
    for name, events in _replays(evidence).items():
        requests = [request for request in evidence.of("webhook") if request["node"] == name]
        if not all(request["signed"] for request in requests):
            yield f"a request from {name} had a wrong signature"
        got = {(event["id"], event["digest"], event["account"]) for request in requests for event in request["events"]}
        due = {(event["id"], event["digest"], ACCOUNT) for event in events}
        # A replay ends with the last order, and later receipts may follow it.
        known = {event["id"] for event in events}
        if wrong := (due - got) | {event for event in got - due if event[0] in known or event[2] != ACCOUNT}:
            yield f"the webhook and the stream of {name} differ on {len(wrong)} events, such as {min(wrong)}"


def a_webhook_goes_on_after_a_takeover(evidence: Evidence) -> Iterator[str]:
    """It may repeat its last events, but never those that it had delivered well before the first fault."""
    began = min(event["t"] for event in evidence.of("traffic"))
    requests = evidence.of("webhook")
    settled = {(r["node"], event["id"]) for r in requests if r["t"] < began - SETTLED_S for event in r["events"]}
    for request in requests:
        if request["t"] > began and any((request["node"], event["id"]) in settled for event in request["events"]):
            yield f"the webhook of {request['node']} began again at {request['t']}"

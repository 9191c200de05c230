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

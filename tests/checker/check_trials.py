"""Checks of the trials. A trial that left no result fails its check."""

from collections.abc import Iterator
from decimal import Decimal

from evidence import Evidence
from trials import DUST_ALLOWANCE

UNCONFIRMED_SWAPS = ("alone", "contradicted")
NO_RESULT = "the trial left no result"


def slippage_needs_a_second_maker(evidence: Evidence) -> Iterator[str]:
    if not evidence.of("makers"):
        yield NO_RESULT
    for trial in evidence.of("makers"):
        for name, swap in trial["swaps"].items():
            if name in UNCONFIRMED_SWAPS:
                failed = swap["state"] == "failed" and not Decimal(swap["sent"])
                sound = failed and swap["failure"]["code"].startswith("T")
            else:
                sound = swap["state"] == "complete" and Decimal(swap["delivered"]) >= Decimal(swap["minimum"])
            if not sound:
                yield f"the swap '{name}' ended as {swap}"


def dust_is_limited(evidence: Evidence) -> Iterator[str]:
    """The allowance grows by one a second, and by one for each larger payment."""
    if not evidence.of("dust"):
        yield NO_RESULT
    for trial in evidence.of("dust"):
        most = DUST_ALLOWANCE + int(trial["seconds"]) + trial["larger"]
        if not DUST_ALLOWANCE <= trial["kept"] <= most:
            yield f"the receiver kept {trial['kept']} receipts for dust, where {DUST_ALLOWANCE} to {most} are due"
        if trial["payment"]["state"] != "complete":
            yield f"amid the dust, a larger payment ended as {trial['payment']}"


def two_old_copies_stop_a_start(evidence: Evidence) -> Iterator[str]:
    """That `tallow restore` then finds everything shows that the sound log was not overwritten."""
    if not evidence.of("old copies"):
        yield NO_RESULT
    for trial in evidence.of("old copies"):
        if trial["exit"] != 1:
            yield f"on two old copies, the node {'answered' if trial['exit'] is None else 'gave no plain error'}"
        if Decimal(trial["kept"]) != trial["confirmed"]:
            yield f"of {trial['confirmed']} credits that were confirmed, the node has {trial['kept']}"


def a_node_without_mirrors_refuses_and_resumes(evidence: Evidence) -> Iterator[str]:
    if not evidence.of("stall"):
        yield NO_RESULT
    for trial in evidence.of("stall"):
        for sender, code in trial["codes"].items():
            if code != "T00":
                yield f"with both mirrors down, a packet from {sender} got {code}"
        if trial["early"]:
            yield f"{trial['early']} requests ended while both mirrors were down"
        states = trial["states"]
        if not len(states) == states.count("complete") == trial["receipts"]:
            yield f"of {len(states)} payments, {states.count('complete')} are complete and {trial['receipts']} arrived"


def slips_are_refused_and_undo_nothing(evidence: Evidence) -> Iterator[str]:
    if not evidence.of("slips"):
        yield NO_RESULT
    for trial in evidence.of("slips"):
        for note in trial["notes"]:
            if note["got"] != note["due"]:
                yield f"{note['what']}: {note['got']}, where {note['due']} is due"


def a_starved_lane_gets_unused_credit(evidence: Evidence) -> Iterator[str]:
    if not evidence.of("lending"):
        yield NO_RESULT
    for trial in evidence.of("lending"):
        if set(trial["states"]) != {"complete"} or not Decimal(trial["released"]):
            yield f"with {trial['released']} released, the starved lane's payments ended as {trial['states']}"

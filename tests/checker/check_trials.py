"""Checks of the trials. A trial that left no result fails its check."""

from collections.abc import Iterator
from decimal import Decimal

from evidence import Evidence
from trials import DUST_ALLOWANCE, PAYMENT_S

# How the code of each swap's failure begins, or None if it must be complete.
SWAP_FAILURES = {"with a minimum": None, "alone": "F99", "trusted": None, "contradicted": "T", "confirmed": None}
NO_RESULT = "the trial left no result"


def slippage_needs_a_second_maker(evidence: Evidence) -> Iterator[str]:
    if not evidence.of("makers"):
        yield NO_RESULT
    for trial in evidence.of("makers"):
        for name, code in SWAP_FAILURES.items():
            swap = trial["swaps"][name]
            if code is None:
                sound = swap["state"] == "complete" and Decimal(swap["delivered"]) >= Decimal(swap["minimum"])
            else:
                failed = swap["state"] == "failed" and not Decimal(swap["sent"])
                sound = failed and swap["failure"]["code"].startswith(code)
            if not sound:
                yield f"the swap '{name}' ended as {swap}"
        if trial["swaps"]["alone"]["seconds"] >= PAYMENT_S:
            yield "with one maker, a swap by slippage waited for its timeout"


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
    """That `accept_loss` then finds everything shows that the sound log was not overwritten."""
    if not evidence.of("old copies"):
        yield NO_RESULT
    for trial in evidence.of("old copies"):
        if trial["exit"] != 1:
            yield f"on two old copies, the node {'answered' if trial['exit'] is None else 'gave no plain error'}"
        if Decimal(trial["kept"]) != trial["confirmed"]:
            yield f"of {trial['confirmed']} credits that were confirmed, the node has {trial['kept']}"

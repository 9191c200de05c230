"""Holds a variant of `short-account.toml` to that scenario's limits on the split."""

import sys

from simulated import SCENARIOS, report_of

SCENARIO = (SCENARIOS / "short-account.toml").read_text()


def judge(scenario: str, *options: str) -> None:
    funding = report_of(scenario, *options)["funding"]
    index, wait = funding["jain_index"], funding["longest_starved_ms"]
    print(f"expected a Jain's index of 0.95 and no wait over 3000 ms; saw {index:.2f} and {wait:.0f} ms")
    sys.exit(0 if index >= 0.95 and wait <= 3000 else 1)

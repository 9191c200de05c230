"""`short-account.toml` splits unfairly on a seed in which lanes lend much of their credit to others."""

import sys

from simulated import SCENARIOS, report_of

index = report_of((SCENARIOS / "short-account.toml").read_text(), "--seed", "918")["funding"]["jain_index"]
print(f"expected a Jain's index of 0.95; saw {index:.3f}")
sys.exit(0 if index >= 0.95 else 1)

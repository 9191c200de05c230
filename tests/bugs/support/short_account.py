"""`short-account.toml`, for the scripts that vary it."""

from simulated import SCENARIOS

SCENARIO = (SCENARIOS / "short-account.toml").read_text()

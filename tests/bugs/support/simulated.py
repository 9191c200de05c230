"""Runs a scenario in the simulator, which gives the same result on any machine."""

import json
import os
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

SCENARIOS = Path(__file__).resolve().parents[3] / "scenarios"


def report_of(scenario: str, *options: str) -> Any:
    with TemporaryDirectory() as folder:
        file, report = Path(folder, "scenario.toml"), Path(folder, "report.json")
        file.write_text(scenario)
        subprocess.run(
            [os.environ["TALLOW_BIN"], "sim", file, "--report", report, *options], capture_output=True, check=False
        )
        return json.loads(report.read_text())

#!/usr/bin/env python3
"""Plots drills' reports for docs/performance.md: bad-hour-plot.py OUT.png TITLE REPORT.json [TITLE REPORT.json...]"""

import json
import sys
from pathlib import Path

from matplotlib import pyplot


def main(out: str, titles: list[str], reports: list[str]) -> None:
    figure, axes = pyplot.subplots(2, len(reports), figsize=(11, 4.5), sharex="col", sharey="row", squeeze=False)
    for title, report, waits, bad in zip(titles, reports, *axes, strict=True):
        timeline = json.loads(Path(report).read_text())["timeline"]
        seconds = [second["s"] for second in timeline]
        waits.semilogy(seconds, [second["p99_ms"] for second in timeline], linewidth=0.6)
        waits.axhline(5000, color="grey", linestyle=":")
        waits.set_title(title)
        bad.fill_between(seconds, [second["payments"]["bad"] for second in timeline], step="mid", color="firebrick")
        bad.set_xlabel("Second of the order")
    axes[0][0].set_ylabel("p99, ms")
    axes[1][0].set_ylabel("Bad payments")
    figure.tight_layout()
    figure.savefig(out, dpi=100)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2::2], sys.argv[3::2])

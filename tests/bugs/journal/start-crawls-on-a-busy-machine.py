"""A node that builds its index again shares its only core. It must not pause after each piece of its archive."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from frame import run
from long_history import pay_all
from operators import Network, need

PIECE_BYTES = 256 << 10


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    pay_all(a, a.open_account("shop", "USD"), range(24_000))
    a.stop()
    shutil.rmtree(a.folder / "data/history")
    a.log.unlink()
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    rival = subprocess.Popen(["timeout", "120", "sh", "-c", "while :; do :; done"])
    net.cleanup.callback(rival.terminate)
    a.launch()
    need("the start", lambda: "ready after" in a.log.read_text(), 120)
    pauses = int(
        re.findall(r"\nvoluntary_ctxt_switches:\s*(\d+)", Path(f"/proc/{a.process.pid}/status").read_text())[0]
    )
    pieces = (a.folder / f"data/archive-{a.key}").stat().st_size // PIECE_BYTES
    took = re.findall(r"ready after=(\S+)", a.log.read_text())[0]
    return pauses < pieces / 2, f"expected few pauses for {pieces} pieces; saw {pauses}, and a start of {took}"


run(case)

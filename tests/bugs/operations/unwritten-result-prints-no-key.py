"""A command that has moved money and cannot write its result exits with 4 and prints no key, so its repeat pays again.

The script does what docs/reference/commands.md says for exit code 4: "Run the command again, with the `--key` that it
printed, if any". The first run's output goes to a full disk. With --control it goes to one with room.
"""

import re
import subprocess

from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    command = ["pay", b.address, "40", "USD"]
    with open("/dev/null" if control else "/dev/full", "w") as log:
        first = subprocess.run(
            [net.binary, *command, "--config", a.config], stdout=log, stderr=subprocess.PIPE, text=True, check=False
        )
    if first.returncode == 4:
        key = re.search(r'--key "([^"]+)"', first.stderr)
        a.must(*command, *(["--key", key[1]] if key else []))
    paid = 10000 - a.balance()
    return (
        paid == 40,
        f"expected 40 to be paid; the first run gave {first.returncode} {first.stderr.strip()!r}, and {paid} was paid",
    )


run(case)

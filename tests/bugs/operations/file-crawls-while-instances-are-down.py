"""With a standby, `pay --file` does not give up when no instance is left: it takes 15 s for every 32 rows.

Both instances are killed early in a file of 20,000 rows, so the command would run for over two hours. With --control the
node has no standby, and the command exits 4 within seconds.
"""

import subprocess
import time

from operators import need, network
from pairs import Pair, run


def main(control):
    with network() as net:
        a, b = net.line(2)
        processes = [a.process] if control else Pair(a).processes
        file = net.folder / "rows.csv"
        file.write_text("key,to,amount\n" + "".join(f"{row},{b.address},0.01 USD\n" for row in range(20000)))
        command = subprocess.Popen(
            [net.binary, "pay", "--file", file, "-c", a.config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        net.cleanup.callback(command.wait)
        net.cleanup.callback(command.kill)
        need("the first rows", lambda: b.balance() > 10000)
        for process in reversed(processes):
            process.kill()
        began = time.monotonic()
        try:
            command.wait(95)
        except subprocess.TimeoutExpired:
            pass
        print(
            f"expected exit 4 within 60 s of the node's end; after {time.monotonic() - began:.0f} s the exit code is {command.poll()}"
        )
        return command.poll() is None


run(main)

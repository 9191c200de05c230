"""A node whose index of history was damaged while it was down exits, in place of building the index again.

It starts only at the second try. With --control the index is deleted instead.
"""

import shutil
import signal

from frame import run
from operators import need, within


def case(net, control):
    a, b = net.line(2)
    index = a.folder / "data/history"
    for batch in range(30):
        a.pay_batch([{"key": f"{batch}-{n}", "to": b.address, "amount": "0.1", "memo": "m" * 200} for n in range(1000)])
        if (index / "manifest").exists():
            break
    need("an index on disk", (index / "manifest").exists)
    a.stop(signal.SIGTERM)
    if control:
        shutil.rmtree(index)
    for file in index.glob("run-*"):
        # A start reads only the last bucket.
        file.write_bytes(bytes(file.stat().st_size - 512) + file.read_bytes()[-512:])
    a.process = net.spawn("node", a.config, a.log, {})
    within(60, lambda: a.process.poll() is not None or a.pay(b.address, "1").complete)
    code = a.process.poll()
    return code is None, f"expected it to run; saw {'that' if code is None else a.log.read_text().splitlines()[-1]}"


run(case)

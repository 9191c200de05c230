"""A standby that had an admin token of its own under 4724764 refuses it after the upgrade, though its folder is intact.

After a takeover no token works. With --control both instances have the same one.
"""

import signal
import subprocess
import time
import tomllib
from pathlib import Path

from frame import run
from operators import HOST, Network, need
from pairs import add_third_mirror, call
from programs import SECOND_RELEASE


def case(net: Network, control: bool) -> tuple[bool, str]:
    new, net.binary = net.binary, SECOND_RELEASE
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    add_third_mirror(a)
    a.must("init-standby", "--address", f"{HOST}:{a.port + 4}", "--dir", a.folder / "standby")
    standby = a.folder / "standby" / "tallow.toml"
    first = tomllib.loads(a.config.read_text())["api"]["admin_token"]
    if not control:
        standby.write_text(standby.read_text().replace(first, "the-standbys-own-0123456789"))

    def start(config: Path) -> subprocess.Popen[bytes]:
        process = net.spawn("node", config, config.with_suffix(".log"), {})
        time.sleep(4)
        return process

    a.stop(signal.SIGTERM)
    for process in reversed([start(a.config), start(standby)]):
        process.terminate()
        process.wait()
    a.stop_mirrors()
    net.binary = new
    a.start()
    start(standby)
    a.stop()
    need("the takeover", lambda: call(standby, "GET", "/ready")[0] == 204, 40)
    # A token that only a standby had ends at the upgrade. The key is the way back in.
    other = call(standby, "GET", "/v1/peers", first)[0]
    told = net.run("status", "--config", standby)
    if told.code and "tallow token reset" in told.err:
        net.must("token", "reset", "--config", standby)
    own = call(standby, "GET", "/v1/peers")[0]
    return (own, other) == (
        200,
        200,
    ), f"expected 200 for the primary's token, and for its own after a reset; saw {other} and {own}"


run(case)

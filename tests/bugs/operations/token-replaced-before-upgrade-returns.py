"""An admin token that was replaced under 4724764 works again after a restore, and revokes the one that replaced it.

The config is backed up, the token is rotated, the node is upgraded, and then restored from that backup on an empty disk.
With --control the token is rotated after the upgrade.
"""

import shutil
import signal
import time
import tomllib

from frame import run
from operators import Network, need, within
from pairs import call
from programs import SECOND_RELEASE

NEW = "the-new-token-0123456789"


def case(net: Network, control: bool) -> tuple[bool, str]:
    new, net.binary = net.binary, SECOND_RELEASE
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    backup = a.config.read_text()
    leaked = tomllib.loads(backup)["api"]["admin_token"]

    def rotate() -> None:
        a.edit_config(leaked, NEW)
        if control:
            a.must("token", "reset", "--from-config")
        a.process.send_signal(signal.SIGHUP)
        need("the leaked token to stop", lambda: call(a.config, "GET", "/v1/peers", leaked)[0] == 401)
        time.sleep(1)

    def upgrade() -> None:
        a.stop(signal.SIGTERM)
        a.stop_mirrors()
        net.binary = new
        a.start()

    for step in (upgrade, rotate) if control else (rotate, upgrade):
        step()
    latest = a.config.read_text()
    a.stop()
    shutil.rmtree(a.folder / "data")
    a.config.write_text(backup)
    a.process = net.spawn("node", a.config, a.log, {})
    need("the restored node", lambda: call(a.config, "GET", "/ready")[0] == 204)
    seen = [call(a.config, "GET", "/v1/peers", leaked)[0]]
    a.config.write_text(latest)
    a.process.send_signal(signal.SIGHUP)
    within(10, lambda: call(a.config, "GET", "/v1/peers", NEW)[0] == 200)
    seen.append(call(a.config, "GET", "/v1/peers", NEW)[0])
    return seen == [
        401,
        200,
    ], f"expected [401, 200] for the leaked token, and for the new one once it is put back; saw {seen}"


run(case)

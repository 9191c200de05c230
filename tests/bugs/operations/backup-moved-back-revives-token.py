"""An admin token that was replaced at both instances under 4724764 works again after the upgrade, once the standby's
backup (a plain copy, made before the token was replaced) is moved back into place.

With --control the backup is copied back instead. With --clock it is copied back too, but the primary's clock was an hour
fast at its first start after the upgrade.
"""

import os
import shutil
import signal
import sys
import time
import tomllib

from frame import run
from operators import HOST, Clock, need
from pairs import add_third_mirror, call
from programs import SECOND_RELEASE

NEW = "the-new-token-0123456789"


def case(net, control):
    new, net.binary = net.binary, SECOND_RELEASE
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    folder, backup = a.folder / "standby", net.folder / "backup"
    add_third_mirror(a)
    a.must("init-standby", "--address", f"{HOST}:{a.port + 4}", "--dir", folder)
    configs = [a.config, folder / "tallow.toml"]
    leaked = tomllib.loads(a.config.read_text())["api"]["admin_token"]

    def start(index):
        process = net.spawn("node", configs[index], net.folder / f"{index}.log", {})
        time.sleep(4)
        return process

    def stop(process, how=signal.SIGTERM):
        process.send_signal(how)
        process.wait()

    a.stop(signal.SIGTERM)
    both = [start(0), start(1)]
    shutil.copytree(folder, backup)
    for config, process in zip(configs, both):
        config.write_text(config.read_text().replace(leaked, NEW))
        process.send_signal(signal.SIGHUP)
    need("the token to be off", lambda: call(configs[0], "GET", "/v1/peers", leaked)[0] == 401)
    for process in reversed(both):
        stop(process)
    a.stop_mirrors()
    net.binary, by_clock = new, "--clock" in sys.argv
    clock = Clock(a)
    clock.set_ahead(3600 if by_clock and not control else 0)
    a.start()
    clock.set_ahead(0)
    stop(start(1))
    shutil.rmtree(folder)
    (shutil.copytree if control or by_clock else os.rename)(backup, folder)
    start(1)
    stop(a.process, signal.SIGKILL)
    need("the takeover", lambda: call(configs[1], "GET", "/ready")[0] == 204, 40)
    seen = call(configs[1], "POST", "/v1/accounts/main/credits", leaked, {"key": "k", "amount": "1"})[0]
    return seen == 401, f"expected 401 for a credit with the leaked token after the takeover; saw {seen}"


run(case)

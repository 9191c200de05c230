"""An admin token that was replaced at both instances under 4724764 works again once the standby is restored from an old backup.

After the upgrade the standby has not served. With --control it has, once. With --folder the backup has its data folder too.
"""

import shutil
import signal
import sys
import time
import tomllib

from frame import run
from operators import HOST, need
from pairs import add_third_mirror, call
from programs import SECOND_RELEASE

NEW = "the-new-token-0123456789"


def case(net, control):
    new, net.binary = net.binary, SECOND_RELEASE
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    add_third_mirror(a)
    a.must("init-standby", "--address", f"{HOST}:{a.port + 4}", "--dir", a.folder / "standby")
    configs = [a.config, a.folder / "standby" / "tallow.toml"]
    backup = configs[1].read_text()
    leaked = tomllib.loads(backup)["api"]["admin_token"]
    for config in configs:
        config.write_text(config.read_text().replace(leaked, NEW))

    def start(index):
        process = net.spawn("node", configs[index], net.folder / f"{index}.log", {})
        time.sleep(4)
        return process

    def stop(process, how=signal.SIGTERM):
        process.send_signal(how)
        process.wait()

    def serves(index):
        need(f"instance {index + 1}", lambda: call(configs[index], "GET", "/ready")[0] == 204, 40)

    a.stop(signal.SIGTERM)
    for process in reversed([start(0), start(1)]):
        stop(process)
    a.stop_mirrors()
    data = configs[1].parent / "data"
    saved = shutil.copytree(data, net.folder / "saved")
    net.binary = new
    a.start()
    first, second = a.process, start(1)
    if control:
        stop(first)
        serves(1)
        first = start(0)
    stop(second)
    serves(0)
    shutil.rmtree(data)
    if "--folder" in sys.argv:
        shutil.copytree(saved, data)
    configs[1].write_text(backup)
    start(1)
    stop(first, signal.SIGKILL)
    serves(1)
    seen = call(configs[1], "GET", "/v1/peers", leaked)[0]
    return seen == 401, f"expected 401 for the leaked token after the takeover; saw {seen}"


run(case)

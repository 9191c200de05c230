"""A standby's own admin token is replaced under this release, at both instances and with a reload. Its old config is
then put back beside its intact folder. After a takeover the replaced token works, and the new one is revoked.

With --control the primary had that token too. With --no-upgrade this release ran from the start.
"""

import signal
import sys
import time
import tomllib

from frame import run
from operators import HOST, need
from pairs import add_third_mirror, call
from programs import SECOND_RELEASE

NEW = "the-new-token-0123456789"
NO_UPGRADE = "--no-upgrade" in sys.argv


def case(net, control):
    new = net.binary
    if not NO_UPGRADE:
        net.binary = SECOND_RELEASE
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    add_third_mirror(a)
    a.must("init-standby", "--address", f"{HOST}:{a.port + 4}", "--dir", a.folder / "standby")
    a.start_mirrors()
    configs = [a.config, a.folder / "standby" / "tallow.toml"]
    first = tomllib.loads(a.config.read_text())["api"]["admin_token"]
    leaked = first if control else "the-standbys-own-0123456789"
    backup = configs[1].read_text().replace(first, leaked)
    configs[1].write_text(backup)

    def start(index):
        process = net.spawn("node", configs[index], net.folder / f"{index}.log", {})
        time.sleep(4)
        return process

    def stop(process, how=signal.SIGTERM):
        process.send_signal(how)
        process.wait()

    a.stop(signal.SIGTERM)
    for process in reversed([start(0), start(1)]):
        stop(process)
    a.stop_mirrors()
    net.binary = new
    a.start()
    both = [a.process, start(1)]
    for config, process in zip(configs, both):
        config.write_text(config.read_text().replace(leaked, NEW).replace(first, NEW))
        process.send_signal(signal.SIGHUP)
    a.must("token", "reset", "--from-config")
    need("the new token", lambda: all(call(it, "GET", "/v1/journal", NEW)[0] == 200 for it in configs))
    need("the old to be off", lambda: all(call(it, "GET", "/v1/journal", leaked)[0] != 200 for it in configs))
    time.sleep(2)
    stop(both[1])
    configs[1].write_text(backup)
    start(1)
    stop(both[0], signal.SIGKILL)
    need("the takeover", lambda: call(configs[1], "GET", "/ready")[0] == 204, 40)
    seen = call(configs[1], "GET", "/v1/peers", leaked)[0]
    start(0)
    other = call(configs[0], "GET", "/v1/journal", NEW)[0]
    return (
        seen == 401,
        f"expected 401 for the replaced token; saw {seen}, and {other} for the new one at the other instance",
    )


run(case)

"""A rolling upgrade of a hub puts a rotated operator key in office for good, and bars the real one.

Under 4724764 the key is rotated at the primary, as docs/guides/rotating-keys.md says. The standby, whose config still
names the old key, is upgraded and takes over. Even after the primary with the right config serves again, and is
reloaded, the leaked key creates money and the real one is refused. With --control both configs are edited.
"""

import shutil
import signal
import time
import tomllib

from operators import SetupError, need, network
from pairs import Pair, run
from programs import SECOND_RELEASE


def main(control):
    with network() as net:
        program, net.binary = net.binary, SECOND_RELEASE
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        pair = Pair(hub)
        if pair.primary() == 1:
            hub.must("handover")
            need("the handover", lambda: pair.primary() == 0)
            pair.await_standby()
        leaked = net.folder / "leaked"
        leaked.mkdir()
        for name in ("tallow.toml", "secret.key", "operator.key"):
            shutil.copy(hub.folder / name, leaked)

        def mint(config):
            return net.run("ledger", "deposit", a.invite, "1000", "USD", "--config", config).code

        old = tomllib.loads(hub.config.read_text())["hub"]["operator"]
        new = net.must("keygen", hub.folder / "new.key").out.split()[-1]
        for config in pair.configs[: 2 if control else 1]:
            config.write_text(config.read_text().replace(old, new))
        (hub.folder / "new.key").replace(hub.folder / "operator.key")
        pair.processes[0].send_signal(signal.SIGHUP)
        time.sleep(1)
        if [mint(leaked / "tallow.toml"), mint(hub.config)] != [3, 0]:
            raise SetupError("the rotation did not take effect")

        net.binary = program
        for index, config in enumerate(sorted(hub.folder.glob("mirror-*/tallow.toml"))):
            hub.mirrors[index].terminate()
            hub.mirrors[index].wait()
            hub.mirrors[index] = net.spawn("mirror", config, hub.log.with_suffix(".mirrors"), {})
            time.sleep(3)
        for index in (1, 0, 1):
            pair.stop(index, signal.SIGTERM)
            time.sleep(3)
            pair.start(index)
            time.sleep(4)
        pair.stop(1)
        pair.processes[0].send_signal(signal.SIGHUP)
        time.sleep(1)
        seen = [mint(leaked / "tallow.toml"), mint(hub.config)]
        if sorted(seen) != [0, 3]:
            raise SetupError(f"the hub does not serve: {seen}")
        print(f"expected deposits by the leaked and the real key to exit with [3, 0]; saw {seen}")
        return seen != [3, 0]


run(main)

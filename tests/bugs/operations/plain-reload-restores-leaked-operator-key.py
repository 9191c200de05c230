"""After a hub's upgrade, a reload with no edit puts a leaked operator key back in office.

Under 4724764 the key was rotated at the primary alone. After the upgrade the real key is in office, a command
confirms it, and it deposits. The standby takes over and rightly keeps it, until it gets any SIGHUP. With
--control it gets none.
"""

import shutil
import signal
import time
import tomllib
from pathlib import Path

from operators import SetupError, need, network
from pairs import Pair, run
from programs import SECOND_RELEASE


def main(control: bool) -> bool:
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

        def mint(config: Path) -> int:
            return net.run("ledger", "deposit", a.invite, "1000", "USD", "--config", config).code

        old = tomllib.loads(hub.config.read_text())["hub"]["operator"]
        new = net.must("keygen", hub.folder / "new.key").out.split()[-1]
        hub.edit_config(old, new)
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
        for index in (1, 0):
            pair.stop(index, signal.SIGTERM)
            time.sleep(3)
            pair.start(index)
            time.sleep(4)
        for index in (0, 1):
            if pair.primary() != index:
                pair.await_standby()
                pair.stop(1 - index, signal.SIGTERM)
                need("the takeover", lambda index=index: pair.primary() == index)
                pair.start(1 - index)
            if index == 0:
                hub.must("ledger", "operator", new, "--reinstate")
            time.sleep(2)
            if [mint(leaked / "tallow.toml"), mint(hub.config)] != [3, 0]:
                raise SetupError("the real key is not in office")
        if not control:
            pair.processes[1].send_signal(signal.SIGHUP)
        time.sleep(1)
        seen = [mint(leaked / "tallow.toml"), mint(hub.config)]
        if sorted(seen) != [0, 3]:
            raise SetupError(f"the hub does not serve: {seen}")
        print(f"expected deposits by the leaked and the real key to exit with [3, 0]; saw {seen}")
        return seen != [3, 0]


run(main)

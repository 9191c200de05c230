"""A hub that is restarted on its backed-up config gives the leaked operator key back its office at the next plain reload.

The key is rotated as docs/guides/rotating-keys.md says, and the new one has not yet been used. The config from before is put
back, and the hub is restarted: it rightly keeps the new key. Then it gets a SIGHUP with no edit. No upgrade is involved.
With --control the new key has run one command first.
"""

import shutil
import signal
import time

from operators import Outcome, SetupError, network
from pairs import run


def main(control: bool) -> bool:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        leaked, backup = net.folder / "leaked.key", hub.config.read_text()
        shutil.copy(hub.folder / "operator.key", leaked)
        hub.replace_operator()
        if control:
            hub.must("status")
        hub.stop(signal.SIGTERM)
        hub.config.write_text(backup)
        hub.process = net.spawn("hub", hub.config, hub.log, {})
        time.sleep(2)

        def mint(key: str) -> Outcome:
            return hub.run("ledger", "deposit", a.invite, "1000000", "USD", "--key", key, "--operator-key", leaked)

        if (before := mint("before")).code != 3:
            raise SetupError(f"after the restart: {before}")
        hub.process.send_signal(signal.SIGHUP)
        time.sleep(1)
        after = mint("after")
        print(
            f"expected the leaked key to be refused after a reload with no edit: exit {after.code}, {after.last_line}"
        )
        return after.code == 0


run(main)

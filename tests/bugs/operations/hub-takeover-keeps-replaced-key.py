"""A hub's operator key that is replaced by command and in both configs still creates money after the primary is restarted.

The standby takes over with the key that it read at its own start. With --control both are reloaded first.
"""

import shutil
import signal
import tomllib

from operators import need, network
from pairs import Pair, run


def main(control: bool) -> bool:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        pair = Pair(hub)
        first, leaked = pair.primary(), net.folder / "leaked"
        leaked.mkdir()
        for name in ("tallow.toml", "secret.key", "operator.key"):
            shutil.copy(hub.folder / name, leaked)
        old = tomllib.loads(hub.config.read_text())["hub"]["operator"]
        new = hub.replace_operator(pair.configs[first])
        for config, process in zip(pair.configs, pair.processes, strict=True):
            config.write_text(config.read_text().replace(old, new))
            if control:
                process.send_signal(signal.SIGHUP)
        log = pair.logs[1 - first]
        logged = len(log.read_text())
        pair.stop(first, signal.SIGTERM)
        need("the takeover", lambda: "INFO ready" in log.read_text()[logged:])
        configs = (leaked / "tallow.toml", hub.config)
        seen = [net.run("ledger", "deposit", a.invite, "1", "USD", "--config", it).code for it in configs]
        print(f"expected deposits by the replaced and the new key to exit with [3, 0]; saw {seen}")
        return seen != [3, 0]


run(main)

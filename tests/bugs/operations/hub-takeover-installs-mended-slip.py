"""A takeover puts in office an operator key that no config names any more, and then refuses the real one.

The standby is started, or reloaded, on a config with a wrong `operator`. The line is put right, so both configs name the key
in office. At the takeover the wrong key gets the office and creates money. With --control the standby is reloaded once more.
"""

import signal
import time
import tomllib

from operators import network
from pairs import Pair, run


def main(control: bool) -> bool:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        pair = Pair(hub)
        first = pair.primary()
        standby, config = pair.processes[1 - first], pair.configs[1 - first]
        right = config.read_text()
        key = net.folder / "wrong.key"
        wrong = right.replace(tomllib.loads(right)["hub"]["operator"], net.must("keygen", key).out.split()[-1])
        config.write_text(wrong)
        standby.send_signal(signal.SIGHUP)
        time.sleep(1)
        config.write_text(right)
        if control:
            standby.send_signal(signal.SIGHUP)
        time.sleep(1)
        pair.stop(first)
        time.sleep(3)

        real = hub.run("ledger", "deposit", a.invite, "5", "USD", "--key", "real")
        (own := config.with_name("other.toml")).write_text(wrong)
        other = net.run("ledger", "deposit", a.invite, "1000000", "USD", "--key", "x", "-c", own, "--operator-key", key)
        print(f"expected exits (0, 3) for the key that both configs name, and the other: {(real.code, other.code)}")
        return (real.code, other.code) != (0, 3)


run(main)

"""When no instance serves, `status` exits 0 and names no problem, and the alert TallowNodeDown stays quiet.

One mirror is down and the primary is restarted, so it waits for that mirror. Meanwhile it calls itself a standby, and
the rule in deploy/alerts.yml excuses standbys. With --control the node has no standby, and the same outage is reported.
"""

import time

from operators import network
from pairs import Pair, call, run


def main(control):
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "100 USD")
        pair = None if control else Pair(a)
        a.mirrors[0].kill()
        time.sleep(1)
        if pair:
            pair.stop(pair.primary())
            pair.start(0 if pair.processes[0].poll() is not None else 1)
        else:
            a.stop()
            net.spawn("node", a.config, a.log, {})
        time.sleep(8)
        fires = False
        for config in pair.configs if pair else [a.config]:
            status, text = call(config, "GET", "/metrics")
            # An instance that cannot read the journal checks no token. The alert fires on `up == 0` too.
            if status == 503:
                fires = True
                continue
            metrics = dict(line.split() for line in text.splitlines() if not line.startswith("#"))
            fires |= metrics["tallow_ready"] == "0.0" and metrics["tallow_standby"] != "1.0"
        status, balance = a.run("status"), a.run("balance")
        print(
            f"`balance` exits {balance.code}; expected `status` to say so and TallowNodeDown to fire; it fires: {fires}; `status` exits {status.code}: {(status.out or status.err).split()}"
        )
        return balance.code != 0 and not fires


run(main)

"""Editing the lane of a peer that a command removed does not bring it back: the reload is refused, and so is each start.

With --control the peer's lane, not the peer, was removed by command.
"""

import signal
import time

from operators import network, within
from pairs import run, set_amount


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b = net.node("a", hub, "5000 USD"), net.node("b", hub, "5000 USD")
        a.add_settings(
            f'[node.peers.b]\nkey = "{b.key}"\nlanes."USD@york" = {{ hold = "2000", cap = "5", largest_packet = "5" }}'
        )
        a.keep_settings_in_config()
        a.restart()
        file = a.folder / "before.toml"
        file.write_text(set_amount("hold", "2000", "1000")(a.must("settings", "export").out))
        a.must("peer", *(("close", "b", "USD") if control else ("remove", "b")))
        a.edit_config('hold = "2000.00"', 'hold = "1000"')
        a.must("settings", "apply", file, "--force")
        a.process.send_signal(signal.SIGHUP)
        time.sleep(1)
        lanes = list(a.get("/v1/settings")["peers"].get("b", {}).get("lanes", []))
        a.stop()
        a.process = net.spawn("node", a.config, a.log, {})
        started = within(1, a.ready)
        print(
            f"expected the lane back, and a start after a crash; lanes: {lanes}, started: {started}; {a.log.read_text().splitlines()[-1] if started else a.log.read_text().strip()[-61:]}"
        )
        return not (lanes and started)


run(main)

"""A node that is restored after its hub has moved waits for that hub for ever, though its config has the new address.

The data folder is lost, and the local mirrors restart. The hub's new address is put in the config before the start. The start
ignores it, a reload says that the edits are in force, and `tallow join` is refused. With --control the edit follows the start.
"""

import shutil
import signal
import time

from operators import HOST, network, within
from pairs import run


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "1000 USD")
        time.sleep(2)
        a.stop()
        a.stop_mirrors()
        shutil.rmtree(a.folder / "data")
        move = f':{hub.port}"', f':{hub.port + 6}"'
        hub.stop()
        hub.edit_config(*move)
        hub.start()

        address = f'[hub_addresses]\nyork = "{HOST}:{hub.port + 6}"'
        if not control:
            a.add_config(address)
        for config in a.folder.glob("mirror-*/tallow.toml"):
            net.spawn("mirror", config, net.folder / "mirrors.log", {})
        node = net.spawn("node", a.config, a.log, {})
        time.sleep(4)
        if control:
            a.add_config(address)
        node.send_signal(signal.SIGHUP)
        join = a.run("join", hub.must("invite").out.split()[-1])
        is_ready = within(10, a.ready)
        print(
            f"expected the node to serve after a reload and `join`: {is_ready}. join: {join.code}, {join.last_line[:160]}"
        )
        return not is_ready


run(main)

"""While a node cannot commit, its webhook posts one batch of notices and then nothing.

Both mirrors are down, and the hub goes and comes back. The webhook gets `hub_down`, and `hub_up` only once the mirrors
are back. With --control the mirrors stay up.
"""

import time

from operators import need, network, within
from pairs import run


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        got = []
        url = net.serve(lambda body: got.extend(event["type"] for event in body["events"]) or 200)
        a.add_settings(f'[webhooks.alerts]\nurl = "{url}"\nsecret = "0123456789abcdefgh"\n')
        a.restart()
        need("the first events", lambda: "credit" in got and "hub_up" in got)
        time.sleep(1)
        if not control:
            a.stop_mirrors()
        time.sleep(2)
        got.clear()
        hub.stop()
        need("the first notice", lambda: "hub_down" in got)
        hub.start()
        told = within(20, lambda: "hub_up" in got)
        print(f"expected hub_down and hub_up within 20 s; saw {got}")
        if not told:
            for config in sorted(a.folder.glob("mirror-*/tallow.toml")):
                net.spawn("mirror", config, a.log.with_suffix(".mirrors"), {})
            within(15, lambda: "hub_up" in got)
            print(f"with the mirrors back: {got}")
        return not told


run(main)

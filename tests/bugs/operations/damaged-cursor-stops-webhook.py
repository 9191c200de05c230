"""One flipped bit in a webhook's cursor file stops that webhook for good, and no start repairs it.

With --control no bit is flipped.
"""

import time

from operators import need, network, within
from pairs import run


def main(control):
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "5 USD")
        kinds = []
        url = net.serve(lambda body: kinds.extend(event["data"]["key"] for event in body["events"]) or 204)
        a.add_config(f'[webhooks.shop]\nurl = "{url}"\nsecret = "0123456789abcdef"\naccount = "main"')
        a.restart()
        file = a.folder / "data/webhooks/shop.cursor"
        need("the cursor", file.exists)
        time.sleep(0.5)
        a.stop()
        text = bytearray(file.read_bytes())
        text[12] ^= not control
        file.write_bytes(text)
        a.start()
        a.must("deposit", "1", "USD", "--key", "later")
        a.restart()
        arrived = within(10, lambda: "later" in kinds)
        print(
            f"expected the later credit's event; it arrived: {arrived}; the webhook's error: {a.get('/v1/webhooks')['shop']['error']}"
        )
        return not arrived


run(main)

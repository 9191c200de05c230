"""One flipped bit in a webhook's cursor file stops that webhook for good, and no start repairs it.

With --control no bit is flipped.
"""

from operators import network, within
from pairs import run


def main(control):
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "5 USD")
        kinds = []
        url = net.serve(lambda body: kinds.extend(event["data"]["key"] for event in body["events"]) or 204)
        a.stop()
        # Only a folder of format 2 has such a file. This one names a place that the history does not have.
        file = a.folder / "data/webhooks/shop.cursor"
        file.parent.mkdir(exist_ok=True)
        file.write_text('{"1":"start"}' if control else '{"1":"1-2745091862230415306-0"}')
        a.start()
        a.add_settings(f'[webhooks.shop]\nurl = "{url}"\nsecret = "0123456789abcdef"\naccount = "main"')
        a.must("deposit", "1", "USD", "--key", "later")
        a.restart()
        arrived = within(10, lambda: "later" in kinds)
        print(
            f"expected the later credit's event; it arrived: {arrived}; the webhook's error: {a.get('/v1/webhooks')['shop']['error']}"
        )
        return not arrived


run(main)

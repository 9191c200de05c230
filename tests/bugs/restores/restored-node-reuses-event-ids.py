"""After a restore, new receipts reach the webhook under the ids of other, lost events, so the backend skips them.

The control crashes and restarts the node instead.
"""

import random
import time
import uuid

from frame import run
from operators import need
from restores import restore_site


def case(net, control):
    payer, shop = net.line(2)
    events = []
    url = net.serve(lambda body: events.extend(body if isinstance(body, list) else body.get("events", [body])) or 200)
    shop.add_settings(f'[webhooks.shop]\nurl = "{url}"\nsecret = "0123456789abcdef0123"\naccount = "main"')

    def pay(count, amount):
        before = len(events)
        for _ in range(count // 100):
            orders = [{"key": uuid.uuid4().hex, "memo": "m" * random.randrange(30)} for _ in range(100)]
            payer.pay_batch([it | {"to": shop.address, "amount": amount} for it in orders])
        need("their events", lambda: len(events) >= before + count)

    shop.must("backup", "set", net.folder / "store")
    pay(2000, "0.01")  # In the 5 s before the next point.
    if control:
        shop.restart()
    else:
        restore_site(shop)
    need("a route", lambda: payer.quote(shop.address, "1"), 40)
    pay(2000, "0.02")
    time.sleep(2)
    kept = {}
    for event in events:  # As monitoring.md says: skip any id that you have seen.
        kept.setdefault(event["id"], event)
    skipped = {it["subject"]: it for it in events if kept[it["id"]]["subject"] != it["subject"]}
    like = "".join(
        f", such as {it['id']}: a {it['type']} of {it['data']['delivered']} after one of {kept[it['id']]['data']['delivered']}"
        for it in list(skipped.values())[:1]
    )
    return (
        not skipped,
        f"expected an id to name one event; saw {len(skipped)} of 2,000 new receipts under used ids{like}",
    )


run(case)

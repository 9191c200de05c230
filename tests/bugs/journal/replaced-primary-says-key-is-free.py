"""A replaced primary that is cut off from its mirrors answers `busy` for a payment that its successor has completed.

`busy` says that nothing was sent and the key is free. Only 503 sends a client on to the instance that serves.
With --control nothing is cut, and the primary hands over.
"""

import time

from journal_rig import Proxy, Site, run
from operators import need


def case(net, control):
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, standbys=1)
    old, new, ways = site.primary, site.standbys[0], [Proxy(net, mirror.port) for mirror in site.mirrors]
    old.set("mirrors", f"[{', '.join(mirror.endpoint(way.port) for mirror, way in zip(site.mirrors, ways))}]")
    site.start()
    hub.deposit(site.node, "100 USD")
    token = "token-of-main-0123456789"
    site.node.put("/v1/accounts/main", {"method": "USD@york", "token": token})
    shop = site.node.open_account("shop", "USD")
    if control:
        site.node.must("handover")
    for way in ways:
        way.is_cut = not control
    need("a takeover", new.is_ready)

    pay = ("POST", "/v1/accounts/main/payments", {"key": "rent", "to": shop, "amount": "5"})
    need("a payment", lambda: new.api(*pay)[1].get("state") == "complete")
    old.api("GET", "/v1/accounts/main")  # As any client or monitor does.
    time.sleep(12)  # By now the old primary knows that it has no mirror.
    status, body = old.api(*pay, timeout=35, token=token)
    return status not in (200, 503), f"expected 503 or `complete` for the customer's repeat; seen: {status} {body}"


run(case)

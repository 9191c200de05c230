"""Machine one reaches mirror 2 by an address of its own, a tunnel, and `mirrors apply` there adds a spare.

No mirror moves. The standby and mirror 2 restart, and later machine one is lost.
The control adds the spare by `mirrors add`.
"""

import socket
import time

from journal_rig import Mirror, Proxy, Site, endpoints, run
from operators import HOST, need, within


def case(net, control):
    site = Site(net, net.hub("york", "USD:2"), standbys=1).start(60)
    primary, standby, (one, two, three) = site.primary, site.standbys[0], site.mirrors
    need("a credit", lambda: primary.credit("700", key="first"))
    tunnel = Proxy(net, two.port)
    primary.set("mirrors", f"[{one.endpoint()}, {two.endpoint(tunnel.port)}, {three.endpoint()}]")
    net.must("reload", "--config", primary.config)
    spare = Mirror(net, site.node.folder / "spare", site.node.key).start()
    if control:
        net.must("mirrors", "add", f"{spare.key}@{HOST}:{spare.port}", "--spare", "--config", primary.config)
    else:
        primary.set("spares", endpoints([spare]))
        net.must("mirrors", "apply", "--config", primary.config)
    standby.kill()
    standby.start()
    time.sleep(5)
    two.kill()
    two.start()
    time.sleep(8)
    need("a takeover to be possible", lambda: primary.is_mirrored() and primary.can_take_over(), 60)
    primary.kill()
    one.kill()
    tunnel.has_ended = True
    tunnel.listener.shutdown(socket.SHUT_RDWR)
    serves = within(30, lambda: standby.balance() == 700)
    print("the standby's /ready:", standby.api("GET", "/ready"))
    return not serves, (
        "expected the standby to take over with mirrors 2 and 3, which are up at its config's addresses; "
        f"it {'serves' if serves else 'did not serve in 30 s'}"
    )


run(case)

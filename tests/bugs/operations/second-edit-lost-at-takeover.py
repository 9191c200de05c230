"""A customer's token that is replaced keeps paying, if the standby was not reloaded for an earlier edit.

An earlier edit (a new account) is applied, and the primary is reloaded. Later a leaked token is replaced, and the primary is
restarted, so that the standby takes over with a config that has the old token. With --mended an edit is instead refused
and mended while the standby is down, before a handover. With --control there is no earlier edit.
"""

import signal
import sys
import time

from operators import SetupError, need, network
from pairs import Pair, run, token_hash

LEAKED, NEW = "the-leaked-token-0123456789", "the-new-token-0123456789"
SHOP = '[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{}"\n'


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        a.add_settings(SHOP.format(token_hash(LEAKED)))
        a.keep_settings_in_config()
        a.restart()
        hub.must("ledger", "deposit", a.invite, "500", "USD", "--customer", "shop")
        pair = Pair(a)
        first = pair.primary()
        other = 1 - first

        def edit(change):
            return a.try_settings(change).code

        extra = SHOP.format(token_hash("another-token-0123456789")).replace("shop", "kiosk")
        if "--mended" in sys.argv:
            edit(lambda text: text.replace(token_hash(LEAKED), token_hash(NEW)))
            pair.stop(other, signal.SIGTERM)
            if not control:
                if edit(lambda text: text + extra.replace("kiosk", "Shop")) != 3:
                    raise SetupError("the edit was not refused")
                edit(lambda text: text + extra)
            pair.start(other)
            time.sleep(1.5)
            pair.await_standby()
            a.must("handover")
        else:
            if not control:
                edit(lambda text: text + extra)
                pair.processes[first].send_signal(signal.SIGHUP)
                need("the earlier edit", lambda: pair.call("GET", "/v1/accounts/kiosk")[0] == 200)
            edit(lambda text: text.replace(token_hash(LEAKED), token_hash(NEW)))
            pair.stop(first, signal.SIGTERM)
            need("the takeover", lambda: pair.primary() == other)
            pair.start(first)
        need("the takeover", lambda: pair.primary() == other)
        pair.await_standby()

        def look():
            order = {"key": str(time.time()), "to": a.address, "amount": "100"}
            status, payment = pair.call("POST", "/v1/accounts/shop/payments?wait_s=5", LEAKED, order)
            return status, payment.get("state"), pair.call("GET", "/v1/accounts/shop", NEW)[0]

        seen = [look()]
        pair.edit_both(lambda text: text)
        seen.append(look())
        a.must("handover")
        need("the handover back", lambda: pair.primary() == first)
        seen.append(look())
        if any(status >= 500 for status, _, _ in seen):
            raise SetupError(f"not ready: {seen}")
        print("expected (leaked token's payment, its state, new token) to be (401, None, 200)")
        print(f"after the takeover, a reload of both, and a handover back: {seen}")
        return seen != [(401, None, 200)] * 3


run(main)

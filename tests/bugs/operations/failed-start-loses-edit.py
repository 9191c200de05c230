"""After a start that failed, a lone node no longer applies the next edit of its config: a replaced token keeps paying.

The node was once recovered from a backed-up config that lacked one customer. Later it is stopped, and one start fails
because its API port is taken. The operator replaces a leaked token in the config, starts it and applies the edit.
With --twice there
was no recovery, and the port is still taken at a start on a first edit. With --control no start fails.
"""

import shutil
import signal
import sys
import time
import tomllib

from operators import listen, need, network
from pairs import call, run, token_hash

LEAKED, NEW = "the-leaked-token-0123456789", "the-new-token-0123456789"
ACCOUNT = '[node.accounts.{}]\nmethod = "USD@york"\ntoken_sha256 = "{}"\n'


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        a.add_settings(ACCOUNT.format("shop", token_hash(LEAKED)))
        a.keep_settings_in_config()
        a.restart()
        hub.must("ledger", "deposit", a.invite, "500", "USD", "--customer", "shop")
        need("the deposit", lambda: a.balance("shop") == 500)
        kiosk = ACCOUNT.format("kiosk", token_hash("another-token-0123456789"))
        if "--twice" not in sys.argv:
            backup = a.config.read_text()
            a.add_config(kiosk)
            a.add_settings(kiosk)
            a.restart()
            a.stop()
            shutil.rmtree(a.folder / "data")
            a.config.write_text(backup)
            a.start()
            a.restart()
        a.stop(signal.SIGTERM)

        def fail_to_start():
            if not control:
                with listen(int(tomllib.loads(a.config.read_text())["api"]["listen"].split(":")[1])):
                    process = net.spawn("node", a.config, a.log, {})
                    need("the start to fail", lambda: process.poll() is not None)

        fail_to_start()
        if "--twice" in sys.argv:
            a.add_config(kiosk)
            fail_to_start()
        a.edit_config(token_hash(LEAKED), token_hash(NEW))
        a.start()
        a.edit_settings(lambda text: text.replace(token_hash(LEAKED), token_hash(NEW)))

        def look():
            order = {"key": str(time.time()), "to": a.address, "amount": "100"}
            status, payment = call(a.config, "POST", "/v1/accounts/shop/payments?wait_s=5", LEAKED, order)
            return status, payment.get("state"), call(a.config, "GET", "/v1/accounts/shop", NEW)[0]

        seen = [look()]
        a.process.send_signal(signal.SIGHUP)
        time.sleep(1)
        seen.append(look())
        print("expected (leaked token's payment, its state, new token) to be (401, None, 200)")
        print(f"after the start, and after a reload: {seen}")
        return seen != [(401, None, 200)] * 2


run(main)

"""A takeover revokes the other instance's present admin token, which nobody replaced, and locks the operator out there.

The admin token is rotated in both configs, with new random text in each, and the primary's is put in force. After a takeover and
another one back, the first instance refuses its own admin token, and every edit: here one that replaces a customer's
token. With --control both configs get the same text.
"""

import secrets
import signal
import time

from operators import need, network
from pairs import Pair, call, give_admin_token, run, token_hash

LEAKED = "the-leaked-token-0123456789"


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        a.add_settings(f'[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{token_hash(LEAKED)}"\n')
        a.keep_settings_in_config()
        a.restart()
        pair = Pair(a)
        first = pair.primary()
        same = secrets.token_hex(16)
        pair.reset_admin_token(same)
        if not control:
            give_admin_token(pair.configs[1 - first], secrets.token_hex(16))
        pair.edit_both(lambda text: text)

        def ask(index, path, token=None):
            return call(pair.configs[index], "GET", path, token)

        def can_take_over(index):
            status, body = ask(index, "/v1/journal", same)
            return status == 200 and body["standby"]["can_take_over"]

        for index in (first, 1 - first):
            need("the new token, and a standby", lambda: can_take_over(index), 40)
            pair.stop(index, signal.SIGTERM)
            need("the takeover", lambda: ask(1 - index, "/ready")[0] == 204)
            pair.start(index)
            time.sleep(1.5)
        admin = ask(first, "/v1/accounts")
        a.config = pair.configs[first]
        a.edit_settings(lambda text: text.replace(token_hash(LEAKED), token_hash("the-new-token-0123456789")))
        leaked = ask(first, "/v1/accounts/shop", LEAKED)[0]
        print(f"expected 200 for the config's admin token, and 401 for the replaced one; saw {admin[0]} and {leaked}")
        print(admin[1].get("error", ""))
        return (admin[0], leaked) != (200, 401)


run(main)

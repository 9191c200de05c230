"""A read token that is put back in the config makes a start drop every other edit for good.

The read token is taken out, and later put back, in the same edit that replaces a customer's leaked token. That token is
refused. The operator puts in a new one and applies the edit, but the leaked token still works. With --control the read token that is put in is new.
"""

import signal
import time

from operators import network
from pairs import call, run, token_hash

LEAKED, NEW = "the-leaked-token-0123456789", "the-new-token-0123456789"


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        a.add_settings(f'[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{token_hash(LEAKED)}"\n')
        a.keep_settings_in_config()

        def set_read_token(token):
            lines = [line for line in a.config.read_text().splitlines(True) if not line.startswith("read_token")]
            line = f'read_token = "{token}"\n' if token else ""
            a.config.write_text("".join(lines).replace("[api]\n", f"[api]\n{line}"))

        for token in ("the-monitors-token-0123456789", None):
            set_read_token(token)
            a.must("token", "reset", "--from-config")
            a.restart()
        set_read_token("a-second-token-0123456789" if control else "the-monitors-token-0123456789")
        a.edit_config(token_hash(LEAKED), token_hash(NEW))
        a.restart()
        revived = a.run("token", "reset", "--from-config").code == 0 and not control
        set_read_token("a-third-token-0123456789")
        a.must("token", "reset", "--from-config")
        a.edit_settings(lambda text: text.replace(token_hash(LEAKED), token_hash(NEW)))
        a.process.send_signal(signal.SIGHUP)
        time.sleep(1)
        seen = [call(a.config, "GET", "/v1/accounts/shop", token)[0] for token in (LEAKED, NEW)]
        print(f"expected [401, 200] for the replaced and the new token; saw {seen}. The read token returned: {revived}")
        return revived or seen != [401, 200]


run(main)

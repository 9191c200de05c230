"""An edit that is made for a rolling upgrade from 4724764 is never applied and nothing says so, if the config was edited before.

Under the old release an account is added in both files, and both are reloaded. At the upgrade its token is replaced
in both, the standby is restarted on the new program, and the primary hands over, as docs/guides/upgrading.md says.
With --control the account is there before the standby is.
"""

import signal
import time

from operators import need, network
from pairs import Pair, run, token_hash
from programs import THIRD_RELEASE

LEAKED, NEW = "the-leaked-token-0123456789", "the-new-token-0123456789"


def main(control):
    with network() as net:
        new, net.binary = net.binary, THIRD_RELEASE
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        shop = f'\n[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{token_hash(LEAKED)}"\n'
        if control:
            a.add_config(shop)
            a.restart()
        pair = Pair(a)
        if not control:
            pair.edit_both(lambda text: text + shop)
        need("the token", lambda: pair.call("GET", "/v1/accounts/shop", LEAKED)[0] == 200)
        first = pair.primary()
        other = 1 - first

        old, net.binary = net.binary, new
        for index, config in enumerate(sorted(a.folder.glob("mirror-*/tallow.toml"))):
            a.mirrors[index].terminate()
            a.mirrors[index].wait()
            a.mirrors[index] = net.spawn("mirror", config, a.log.with_suffix(".mirrors"), {})
            time.sleep(3)
        for config in pair.configs:
            config.write_text(config.read_text().replace(token_hash(LEAKED), token_hash(NEW)))
        pair.stop(other, signal.SIGTERM)
        pair.start(other)
        time.sleep(1.5)
        net.binary = old
        pair.await_standby()
        a.must("handover")
        net.binary = new
        need("the takeover", lambda: pair.call("GET", "/ready", index=other)[0] == 204)
        a.config = pair.configs[other]
        if "accounts.shop" not in (told := a.run("reload")).err or told.code != 3:
            print(f"expected a reload to say that the edit is not in force; saw {told}")
            return True
        a.must("upgrade-config")
        a.edit_settings(lambda text: text.replace(token_hash(LEAKED), token_hash(NEW)))
        seen = [pair.call("GET", "/v1/accounts/shop", token, index=other)[0] for token in (LEAKED, NEW)]
        print(
            f"expected [401, 200] for the replaced and the new token, after the steps that the reload named; saw {seen}"
        )
        return seen != [401, 200]


run(main)

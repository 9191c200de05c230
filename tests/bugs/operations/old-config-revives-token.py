"""An old config that is put back beside an intact data folder revives a replaced token and an old limit, and closes an account.

The config is backed up. A leaked token is then replaced, a hold lowered and a customer added, by `settings apply`.
The config is lost, and the backup is put in its place. With --control the current config is kept.
"""

import base64
import hashlib

from firm import CONTROL, call, run
from pairs import set_amount

OLD, NEW = "the-leaked-token-0123456789", "its-replacement-0123456789"


def hashed(token):
    return base64.b32encode(hashlib.sha256(token.encode()).digest()).decode().lower().rstrip("=")


def account(name, token):
    return f'[node.accounts.{name}]\nmethod = "USD@york"\ntoken_sha256 = "{hashed(token)}"'


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
    a.add_settings(account("shop", OLD))
    a.add_settings(
        f'[node.peers.b]\nkey = "{b.key}"\nlanes."USD@york" = {{ hold = "2000", cap = "5", largest_packet = "5" }}'
    )
    a.keep_settings_in_config()
    a.restart()
    backup = a.config.read_text()
    a.must("upgrade-config")
    a.edit_settings(lambda text: text.replace(hashed(OLD), hashed(NEW)))
    a.edit_settings(set_amount("hold", "2000", "10"))
    a.add_settings(account("juma", "0123456789abcdef"))
    hub.must("ledger", "deposit", a.invite, "70", "USD", "--customer", "juma")

    def look():
        hold = a.get("/v1/settings")["peers"]["b"]["lanes"]["USD@york"]["hold"]
        return hold, call(a, "GET", "/v1/accounts/shop", token=OLD)[0], a.get("/v1/accounts/juma")["closed"]

    before = look()
    a.stop()
    if not CONTROL:
        a.config.write_text(backup)
    said = len(a.log.read_text())
    a.start()
    print(a.log.read_text()[said:])
    return look() == before, f"(hold, old token's status, juma closed) to stay {before}", look()


run(case)

"""A node's folder that was backed up before the upgrade from 0.1, and is restored after it, undoes confirmed settings.

The folder of 0.1 has no baseline.toml, so its old config is taken for an edit: a replaced token works again, a later
customer's account is closed, and a lowered hold goes back up. The mirrors are sound throughout. With --control the
backup is taken just after the upgrade.
"""

import shutil
import signal

from operators import network
from pairs import call, run, set_amount, token_hash
from programs import FIRST_RELEASE

OLD, NEW = "the-leaked-token-0123456789", "its-replacement-0123456789"


def main(control):
    with network() as net:
        newest, net.binary = net.binary, FIRST_RELEASE
        hub = net.hub("york", "USD:2")
        a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
        account = lambda name, token: (
            f'[node.accounts.{name}]\nmethod = "USD@york"\ntoken_sha256 = "{token_hash(token)}"'
        )
        a.add_config(account("shop", OLD))
        a.add_config(
            f'[node.peers.b]\nkey = "{b.key}"\nlanes."USD@york" = {{ hold = "2000", cap = "5", largest_packet = "5" }}'
        )
        a.restart()
        backup = net.folder / "backup"

        for each in (a, b, hub):
            each.stop(signal.SIGTERM)
            each.stop_mirrors()
        shutil.copytree(a.folder, backup)
        net.binary = newest
        for each in (hub, a, b):
            each.start()
        if control:
            a.stop(signal.SIGTERM)
            shutil.copytree(a.folder, backup, dirs_exist_ok=True)
            a.start()

        a.edit_settings(lambda text: text.replace(token_hash(OLD), token_hash(NEW)))
        a.edit_settings(set_amount("hold", "2000", "10"))
        a.add_settings(account("juma", "0123456789abcdef"))
        hub.must("ledger", "deposit", a.invite, "70", "USD", "--customer", "juma")

        def look():
            hold = a.get("/v1/settings")["peers"]["b"]["lanes"]["USD@york"]["hold"]
            return hold, call(a.config, "GET", "/v1/accounts/shop", OLD)[0], a.get("/v1/accounts/juma")["closed"]

        before = look()
        a.stop()
        shutil.rmtree(a.folder)
        shutil.copytree(backup, a.folder)
        a.start()
        print(f"expected (hold, old token's status, juma closed) to stay {before} after the restore; saw {look()}")
        return look() != before


run(main)

"""A node with no standby is rebuilt from a config that was saved before `backup set` moved its store. It goes back to the
old store with no problem, confirms a revocation, and a restore from the new store lets the revoked token pay.

The control saves the config after the move.
"""

import shutil
import time

from frame import run
from operators import Network, need
from pairs import call
from restores import destroy


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    shop = node.open_account("shop", "USD")
    token = node.must("token", "add", "carol", "--json").json()["token"]
    node.must("backup", "set", net.folder / "old")
    saved = node.config.read_text()
    node.must("backup", "set", net.folder / "new")
    if control:
        saved = node.config.read_text()
    node.stop()
    shutil.rmtree(node.folder / "data")
    node.config.write_text(saved)
    node.start()
    revoked = node.run("token", "revoke", "carol")
    time.sleep(7)
    problems = node.must("status", "--json").json()["problems"]
    destroy(node)
    node.must("backup", "set", net.folder / "new")
    node.must("restore")
    node.start()
    node.must("restore", "--finish")
    order = {"key": "theft", "to": shop, "amount": "100"}
    need("an answer", lambda: call(node.config, "POST", "/v1/accounts/main/payments", token, order)[0] != 429)
    status, paid = call(node.config, "POST", "/v1/accounts/main/payments", token, order)
    return bool(problems) or revoked.code != 0 or status == 401, (
        f"expected a problem, an unconfirmed revocation, or 401 after the restore; saw {problems}, "
        f"exit {revoked.code}, and {status} {paid.get('state', '')}"
    )


run(case)

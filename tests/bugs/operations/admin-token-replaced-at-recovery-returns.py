"""An admin token that was replaced during a recovery is not revoked, and works again with the backed-up config.

The machine is lost with its admin token, so the operator puts a new one in the restored config before the first start.
At a second recovery from the same backup the lost token opens everything. With --control the token is put there just
after the first start. Either way `token reset` follows.
"""

import shutil
import time
import tomllib

from operators import SetupError, need, network
from pairs import call, run


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        backup = a.config.read_text()
        lost = tomllib.loads(backup)["api"]["admin_token"]
        a.ready = lambda: call(a.config, "GET", "/ready")[0] == 204

        def lose_machine():
            a.stop()
            shutil.rmtree(a.folder / "data")
            a.config.write_text(backup)

        lose_machine()
        if control:
            a.start()
        a.edit_config(lost, "the-new-admin-token-0123456789")
        if not control:
            a.start()
        a.must("token", "reset", "--from-config")
        need("the new token", lambda: call(a.config, "GET", "/v1/accounts")[0] == 200)
        if call(a.config, "GET", "/v1/accounts", lost)[0] != 401:
            raise SetupError("the token was not replaced")
        time.sleep(1)
        lose_machine()
        a.start()
        status, _ = call(a.config, "PUT", "/v1/accounts/thief", lost, {"method": "USD@york", "overdraft": "1000"})
        print(f"expected 401 for the replaced admin token; opening an account with an overdraft got {status}")
        return status != 401


run(main)

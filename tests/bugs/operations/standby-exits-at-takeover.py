"""`status` says that a takeover is possible, but the standby exits when the primary is lost.

Both configs are always edited alike, and both processes reloaded. A customer is added to the configs, the standby is
restarted once (as for an upgrade), the fee is edited, and the customer is closed by command. Then the primary is
killed. With --control the standby is not restarted.
"""

import signal
import sys

from operators import SetupError, need, network, within
from pairs import Pair, token_hash


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        a.keep_settings_in_config()
        pair = Pair(a)
        shop = f'\n[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{token_hash("0123456789abcdef")}"\n'
        pair.edit_both(lambda text: text + shop)
        a.add_settings(shop)
        hub.must("ledger", "deposit", a.invite, "5", "USD", "--customer", "shop")
        if not control:
            pair.stop(1, signal.SIGTERM)
            pair.start(1)
            need("the standby", lambda: pair.call("GET", "/v1/journal", index=1)[1]["standby"]["can_take_over"])
        pair.edit_both(lambda text: text.replace("fee_ppm = 100", "fee_ppm = 200"))
        a.must("account", "remove", "shop")
        pair.await_standby()
        said = [line for line in a.must("status").out.splitlines() if "takeover" in line]
        pair.stop(0)
        serves = within(10, lambda: pair.call("GET", "/ready", index=1)[0] == 204)
        last = pair.logs[1].read_text().splitlines()[-1]
        print(
            f"status said {said}; expected the standby to serve; serves: {serves}, exit code {pair.processes[1].poll()}: {last[-210:]}"
        )
        return int(not serves)


try:
    sys.exit(main("--control" in sys.argv))
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)

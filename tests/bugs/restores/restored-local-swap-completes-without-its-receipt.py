"""The backup has a swap to the node's own account in flight. It completes, and the site is lost at once.

The operator follows the guide: repeats it, finishes, and charges what is listed. In the control the site is lost 3 s later.
With --backup-on the backup is never turned off.
"""

import signal
import sys
import time

from firm import must
from frame import run
from operators import Network, carries, link, need, within
from restores import back_up_once, restore_site
from unbacked import PAYMENTS, decide_all


def newest(net: Network) -> float:
    return max(it.stat().st_mtime for it in (net.folder / "store").rglob("*") if it.is_file())


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a, maker = way.sender, way.maker
    net.hubs[0].deposit(a, "5000 EUR")
    link(a, maker, "1000 EUR@york")
    shop, balance = a.open_account("shop", "EUR"), a.balance(asset="USD")
    need("a quote", lambda: a.quote(shop, "100"))
    order = {"key": "k", "to": shop, "amount": "100", "minimum": "98", "timeout_s": 30}
    if "--backup-on" in sys.argv:
        a.must("backup", "set", net.folder / "store")
    maker.process.send_signal(signal.SIGSTOP)  # Only to hold the bundle still for the backup.
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    if "--backup-on" in sys.argv:
        before = newest(net)
        need("the next backup", lambda: newest(net) > before, 8)
        time.sleep(0.1)
    else:
        back_up_once(a)
    maker.process.send_signal(signal.SIGCONT)
    need("the swap", lambda: must(a, "POST", PAYMENTS, order)["state"] == "complete", 30)
    time.sleep(3 if control else 0)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, maker), 60)
    time.sleep(3)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    a.must("restore", "--finish")
    decided = decide_all(a, "--charge").last_line
    within(40, lambda: a.get(f"{PAYMENTS}/k")["state"] != "pending")
    it, cost, got = a.get(f"{PAYMENTS}/k"), balance - a.balance(asset="USD"), a.balance("shop")
    return (it["state"], cost) == ("complete", 100) and got >= 98, (
        f"expected 100 to be charged and the shop to have 98 or more; saw {it['state']}, delivered {it['delivered']}, "
        f"{cost} charged, and the shop with {got} ({decided})"
    )


run(case)

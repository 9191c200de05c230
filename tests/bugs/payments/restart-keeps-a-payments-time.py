"""A payment of 300 has delivered 150 and waits for room while its node's clock steps. Only time that passes may end it.

Its node restarts twice, with the clock one hour ahead and then two, and it must complete. Needs `cc`.
With --rebooted the machine has booted anew too, which the control leaves out with the steps.
With --outage it has a timeout of 12 s, the node is down for longer, and its clock is then behind: it must send no more.
With --after-step the same, but the clock steps ahead before the order.
"""

import subprocess
import sys
import time
import uuid

from frame import run
from operators import Clock, Network, Node, need, within
from wire import pay, told

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
int open64(const char *path, int flags, int mode) {
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64");
    return real(strstr(path, "random/boot_id") ? getenv("BOOT_ID") : path, flags, mode);
}
"""


def reboot(node: Node) -> None:
    shim, boot_id = node.folder / "machine.so", node.folder / "boot-id"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
    boot_id.write_text(str(uuid.uuid4()))
    node.environment |= {"LD_PRELOAD": f"{node.environment['LD_PRELOAD']} {shim}", "BOOT_ID": str(boot_id)}


def case(net: Network, control: bool) -> tuple[bool, str]:
    is_late = "--outage" in sys.argv or "--after-step" in sys.argv
    a, b = net.line(2)
    clock, hour = Clock(a), 0 if control else 3600
    if "--after-step" in sys.argv:
        clock.set_ahead(hour)
    a.restart()
    shop = {"method": "USD@york", "interledger": {"spsp": True}}
    b.put("/v1/accounts/shop", shop | {"ceiling": "150"})
    details = b.api("POST", "/v1/accounts/shop/spsp")[1]
    order = {"key": "rent", "to": details["destination_account"], "shared_secret": details["shared_secret"]}
    order |= {"amount": "300", "minimum": "290", "timeout_s": 12 if is_late else 600}
    pay(a, order, 0)
    need("the payment to begin", lambda: b.balance("shop") > 0)
    time.sleep(3)
    if is_late:
        a.stop()
        time.sleep(12)
        b.put("/v1/accounts/shop", shop)
        if "--outage" in sys.argv:
            clock.set_ahead(-hour)
        a.start()
    else:
        if "--rebooted" in sys.argv and not control:
            reboot(a)
        for hours in (1, 2):
            clock.set_ahead(hours * hour)
            a.restart()
        b.put("/v1/accounts/shop", shop)
    within(40, lambda: pay(a, order, 1)["state"] != "pending")
    end, state = pay(a, order, 0), "partial" if is_late else "complete"
    return end["state"] == state, f"expected {state}; saw {told(end)}"


run(case)

"""With a standby, `status` shows "2 of 2 caught up" and no problem for a new mirror that has not got a byte.

The operator moves both mirrors as docs/guides/going-live.md says: edit, reload, wait until `status` shows both caught
up, then the other. The new mirrors cannot be reached yet (here they are not started; a firewall does the same).
`status` counts the old mirrors, which the config no longer names, so the operator gives those up. With --control the
node has no standby, and `status` says that the new mirror is down.
"""

import re
import signal
import sys
import time

from operators import HOST, SetupError, network
from pairs import Pair


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        pair = None if control else Pair(a)
        olds = re.findall(r"\{ key = .*?\}", a.config.read_text())[:2]
        for number, old in enumerate(olds):
            address, folder = f"{HOST}:{a.port + 6 + number}", net.folder / f"new-{number}"
            new = net.must("init-mirror", "--address", address, "--client", a.key, "--dir", folder).out.splitlines()[-1]
            if pair:
                pair.edit_both(lambda text: text.replace(old, new))
            else:
                a.edit_config(old, new)
                a.process.send_signal(signal.SIGHUP)
            time.sleep(8)
            status = a.must("status").out
            print(status[status.index("Mirrors") :])
            if "2 of 2 caught up" not in status or "Problem" in status:
                print("expected status to show that the new mirror lacks the journal, and it did")
                return 0
        a.stop_mirrors()
        time.sleep(3)
        ready = pair.call("GET", "/ready", index=0)[0]
        print(
            f"expected status to show that the new mirrors lack the journal; it said '2 of 2 caught up' and no problem, twice. With the old mirrors off, /ready is {ready}"
        )
        return 1


try:
    sys.exit(main("--control" in sys.argv))
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)

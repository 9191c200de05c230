"""After the API's certificate is replaced and the primary is reloaded, a takeover serves the old one again.

Both instances read the same two files. The command line trusts the config's certificate, so it can reach nothing.
With --control the standby is reloaded too. Needs `openssl`.
"""

import signal
import subprocess
import time

from operators import network
from pairs import Pair, run


def main(control: bool) -> bool:
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "5 USD")
        certificate, key = net.folder / "certificate.pem", net.folder / "key.pem"

        def renew(name: str) -> None:
            options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2"
            options += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
            files = ["-subj", f"/CN={name}", "-keyout", key, "-out", certificate]
            subprocess.run(["openssl", *options.split(), *files], capture_output=True, check=True)

        renew("old")
        a.edit_config("[api]", f'[api]\ntls = {{ certificate = "{certificate}", key = "{key}" }}')
        a.restart()
        pair = Pair(a)
        first = pair.primary()
        renew("new")
        for index in (0, 1) if control else (first,):
            pair.processes[index].send_signal(signal.SIGHUP)
        time.sleep(1)
        net.must("balance", "-c", pair.configs[first])
        pair.stop(first)
        time.sleep(2)
        balance = net.run("balance", "-c", pair.configs[1 - first])
        print(f"expected `balance` to exit 0 after the takeover: {balance.code}, {balance.last_line[:120]}")
        return balance.code != 0


run(main)

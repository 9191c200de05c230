"""`tallow pay` exits 3, "No money moved", for a payment that is then paid, if the standby has another admin token.

The admin token is rotated as docs/guides/rotating-keys.md says, with a different text in each config. The primary takes a
payment on and is killed. The command exits 4 and says to run it again with its key. That run finds the new primary, gets 401,
and reports a refusal, as does every other command on that machine.
With --reset the new primary's own token is put in force during the payment, which is what now brings the 401.
With --control both configs get the same new token.
"""

import signal
import subprocess
import sys
import time

from operators import SetupError, need, network
from pairs import Pair, call, give_admin_token, run


def main(control: bool) -> bool:
    with network() as net:
        a, b = net.line(2)
        pair = Pair(a)
        first = pair.primary()
        pair.reset_admin_token("the-new-admin-token-0")
        own, other = pair.configs[first], pair.configs[1 - first]
        give_admin_token(other, f"the-new-admin-token-{0 if control else 1}")
        pair.processes[1 - first].send_signal(signal.SIGHUP)
        time.sleep(1)
        need("a payment", lambda: net.run("pay", b.address, "1", "USD", "-c", own).code == 0)
        before = b.balance()

        # The receiver is slow for a moment, so the payment is pending when the primary dies.
        b.process.send_signal(signal.SIGSTOP)
        command = subprocess.Popen(
            [net.binary, "pay", b.address, "40", "USD", "--key", "rent", "-c", own],
            env=net.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        )  # fmt: skip
        need("the payment to be taken on", lambda: call(own, "GET", "/v1/accounts/main/payments/rent")[0] == 200)
        token = "the-new-admin-token-0"
        if "--reset" in sys.argv and not control:
            token = "the-new-admin-token-1"
            command.send_signal(signal.SIGSTOP)
            pair.stop(first)
            need("the new token", lambda: net.run("token", "reset", "--from-config", "-c", other).code == 0, 60)
            need("a 401", lambda: call(other, "GET", "/v1/status", "the-new-admin-token-0")[0] == 401)
            command.send_signal(signal.SIGCONT)
        else:
            pair.stop(first)
        b.process.send_signal(signal.SIGCONT)
        said = command.communicate(timeout=90)[0].strip()
        need(
            "it to end",
            lambda: call(other, "GET", "/v1/accounts/main/payments/rent", token)[1].get("state") == "complete",
            40,
        )
        if command.returncode not in (0, 4):
            raise SetupError(f"the first run exited with {command.returncode}: {said}")
        again = net.run("pay", b.address, "40", "USD", "--key", "rent", "-c", own)
        print(
            f"the receiver got {b.balance() - before}. Expected the repeat to exit 0 or 4: {again.code}, {again.last_line}"
        )
        return again.code == 3


run(main)

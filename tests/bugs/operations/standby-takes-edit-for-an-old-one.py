"""A takeover drops an edit that is made in both configs, and a later takeover applies it over a command.

While the standby is stopped, an account's overdraft is edited from 5000 to 0 and back. The standby starts. Later the overdraft
is edited to 0 in both files, and the node hands over: it stays 5000. A command sets 70, and the next handover sets 0.
With --restored the standby ran all the time, and its data folder is then put back to a backup.
With --control the standby runs all the time.
"""

import re
import shutil
import signal
import sys
import time
from decimal import Decimal

from operators import need, network
from pairs import Pair, run, token_hash


def main(control: bool) -> bool:
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "100 USD")
        token = token_hash("the-shops-token-0123456789")
        a.add_settings(f'[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{token}"\noverdraft = "5000"')
        a.keep_settings_in_config()
        a.restart()
        pair = Pair(a)
        first = pair.primary()
        other, is_restored = 1 - first, "--restored" in sys.argv
        data, backup = pair.configs[other].parent / "data", net.folder / "backup"

        def edit(value: int) -> None:
            def change(text: str) -> str:
                return re.sub(r'(?s)(accounts.shop.*?overdraft = )"[\d.]+"', rf'\1"{value}"', text, count=1)

            for config in pair.configs:
                config.write_text(change(config.read_text()))
            a.edit_settings(change)
            time.sleep(0.5)

        def overdraft() -> Decimal:
            return Decimal(pair.call("GET", "/v1/accounts/shop/terms")[1]["overdraft"])

        def hand_over() -> None:
            pair.await_standby()
            a.must("handover")
            pair.await_standby()

        pair.stop(other, signal.SIGTERM)
        shutil.copytree(data, backup)
        if control or is_restored:
            pair.start(other)
            time.sleep(1)
        for value in (0, 5000):
            edit(value)
            pair.processes[first].send_signal(signal.SIGHUP)
            need("the edit", lambda: overdraft() == value)
        if not control:
            pair.stop(other, signal.SIGTERM)
            if is_restored:
                shutil.rmtree(data)
                shutil.copytree(backup, data)
            pair.start(other)
        time.sleep(2)

        edit(0)
        hand_over()
        seen = [overdraft()]
        pair.call("PUT", "/v1/accounts/shop", body={"method": "USD@york", "overdraft": "70"})
        hand_over()
        seen.append(overdraft())
        print(f"expected overdrafts of 0 after the edit and 70 after the command: {seen[0]} and {seen[1]}")
        return seen != [0, 70]


run(main)

"""Where no record shows whether a value in a config was edited, a limit rises unasked or an edit is ignored.

An overdraft is lowered from 5000 to 0, and the old file is put back beside the same data folder: it is 5000 again.
With --empty it is edited to 0 before the first start on an empty folder, stays 5000, and nothing says so.
With --stopped it goes to 0 and back while the standby is stopped, and a takeover comes before the second reload.
See journal/settings.md. With --control the old file comes with its folder, or the folder sees each edit.
"""

import re
import shutil
import signal
import sys
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

from operators import Node, need, network
from pairs import Pair, run, token_hash

TERMS = "/v1/accounts/shop/terms"


def overdraft(value: int) -> Callable[[str], str]:
    return lambda text: re.sub(r'(?s)(accounts.shop.*?overdraft = )"[\d.]+"', rf'\1"{value}"', text, count=1)


def edit(config: Path, value: int) -> None:
    config.write_text(overdraft(value)(config.read_text()))
    time.sleep(0.5)


def old_file(a: Node, control: bool) -> tuple[int, str]:
    edit(a.config, 0)
    a.edit_settings(overdraft(0))
    a.restart()
    a.stop()
    if control:
        shutil.rmtree(a.folder / "data")
    edit(a.config, 5000)
    a.restart()
    return 0, a.get(TERMS)["overdraft"]


def empty_folder(a: Node, control: bool) -> tuple[int, str]:
    a.stop()
    if not control:
        shutil.rmtree(a.folder / "data")
    edit(a.config, 0)
    a.restart()
    if any("accounts.shop" in it and "settings apply" in it for it in a.get("/v1/status")["problems"]):
        a.edit_settings(overdraft(0))
    return 0, a.get(TERMS)["overdraft"]


def after_takeover(pair: Pair, first: int) -> str:
    pair.await_standby()
    pair.stop(first)
    need("the takeover", lambda: pair.primary() == 1 - first)
    return pair.call("GET", TERMS)[1]["overdraft"]


def stopped_standby(a: Node, control: bool) -> tuple[int, str]:
    pair = Pair(a)
    first = pair.primary()
    edit(pair.configs[first], 0)
    a.edit_settings(overdraft(0))
    pair.processes[first].send_signal(signal.SIGHUP)
    if not control:
        pair.stop(1 - first)
    edit(pair.configs[1 - first], 0)
    for config in pair.configs:
        edit(config, 5000)
    a.edit_settings(overdraft(5000))
    if not control:
        pair.start(1 - first)
        time.sleep(2)
    return 5000, after_takeover(pair, first)


def main(control: bool) -> bool:
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "100 USD")
        token = token_hash("the-shops-token-0123456789")
        a.add_settings(f'[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{token}"\noverdraft = "5000"')
        a.keep_settings_in_config()
        a.restart()
        case = empty_folder if "--empty" in sys.argv else stopped_standby if "--stopped" in sys.argv else old_file
        expected, seen = case(a, control)
        print(f"expected an overdraft of {expected}; saw {seen}")
        return Decimal(seen) != expected


run(main)

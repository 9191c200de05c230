"""A clerk exports Amina's transactions with --account, to send them to her.

In the control it is her statement.
"""

import csv

from firm import open_account
from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    open_account(a, "amina", "100")
    open_account(a, "juma", "70")
    export = a.run("export", "statement" if control else "transactions", "--account", "amina")
    accounts = {line["account"] for line in csv.DictReader(export.out.splitlines())}
    return accounts <= {"amina"}, f"expected only amina, or a refusal; saw exit {export.code} and {sorted(accounts)}"


run(case)

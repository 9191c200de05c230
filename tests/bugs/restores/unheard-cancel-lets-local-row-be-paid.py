"""A payroll's row to the same node is pending in the backup. In the lost window it is cancelled and paid another way.

Every request is repeated in its order, and after the finish the file is run with --retry-failed, as the guide says.
The cancelled row must stay unpaid. In the control Carla's account is at another node.
"""

import subprocess

from at_home import listed_keys, restore_beside
from firm import open_account
from frame import run
from operators import Network, need, within
from restores import back_up_once


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    home = b if control else a
    open_account(a, "firm", "500")
    carla, _ = open_account(home, "carla", "40", ceiling="50")
    savings, _ = open_account(home, "savings")
    (file := net.folder / "may.csv").write_text(f"key,to,amount,asset\ncarla,{carla},30,USD\n")
    pay = ("pay", "--file", file, "--key", "may", "--account", "firm", "--timeout", "120")
    first = subprocess.Popen([net.binary, *pay, "--config", a.config], env=net.environment, stdout=subprocess.DEVNULL)
    net.cleanup.callback(first.wait)
    net.cleanup.callback(first.kill)
    need("the row, which Carla's account is too full for", lambda: a.balance("firm", field="reserved") == 30)
    need("its refusal", lambda: a.get("/v1/accounts/firm/payments/may%2Fcarla").get("failure"))
    back_up_once(a)

    def requests() -> list[int]:
        cancel = a.run("payment", "may/carla", "--account", "firm", "--cancel")
        print("the cancel:", cancel.code, cancel.last_line)
        return [
            cancel.code,
            a.run("pay", savings, "30", "USD", "--account", "firm", "--key", "carlas-wage").code,
            home.run("pay", savings, "40", "USD", "--account", "carla", "--key", "saving").code,
        ]

    codes = requests()
    need(f"the first answers {codes}", lambda: codes == [0, 0, 0], 0)
    a.run(*pay, "--retry-failed")
    need("the row to stay unpaid", lambda: home.balance("carla") + home.balance("savings") == 70, 0)
    restore_beside(a, b)
    again = requests()
    a.must("restore", "--finish")
    within(5, lambda: a.balance("firm", field="reserved") == 0)
    listed = listed_keys(a)
    last = a.run(*pay, "--retry-failed")
    has = home.balance("carla") + home.balance("savings")
    return has == 70, (
        f"expected Carla to have 70 and the firm 470; they have {has} and {a.balance('firm')}. The repeats exited with "
        f"{again}, and the last run with {last.code}. Listed: {listed}"
    )


run(case)

"""A paid file is opened and saved by a spreadsheet to add a row. `saved` is what LibreOffice 7.4 does by default.

In the control the row is added in a text editor.
"""

from frame import run
from operators import Network, need

WALLETS = {"bruno": "0700000002", "carol": "+254700000003", "dan": "0012345678"}


def saved(cell: str) -> str:
    return str(int(cell))


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)

    def pay(count: int, spell):
        rows = [f"{name},{b.address},20,USD,{name},{spell(wallet)}\n" for name, wallet in WALLETS.items()]
        file = "key,to,amount,asset,payee_name,payee_account\n" + "".join(rows[:count])
        return a.pay_file(file.encode(), "--key", "wages")

    need("two rows", lambda: pay(2, str).code == 0, 60)
    again = pay(3, str if control else saved)
    status, new = a.api("GET", "/v1/accounts/main/payments?key=wages/dan")
    paid_to = new["order"]["payee"]["account"] if status == 200 else None
    return (
        paid_to in (None, WALLETS["dan"]),
        f"expected a refusal, or Dan's wage at {WALLETS['dan']}; saw it at {paid_to}, and {again.last_line[:40]!r}",
    )


run(case)

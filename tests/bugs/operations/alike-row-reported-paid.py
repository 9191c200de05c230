"""`pay --file` reports a row as paid, and exits 0, though it never paid it.

Two rows pay the same amount to one address. The balance covers only one. The operator removes the row that was paid,
which docs/guides/payroll.md allows, adds money, and runs the rest. With --control the paid row stays in the file.
"""

from decimal import Decimal

from operators import SetupError, network
from pairs import run


def main(control):
    with network() as net:
        a, b = net.line(2)
        a.open_account("firm", "USD")
        a.must("deposit", "100", "USD", "--account", "firm")
        rows = [f"{b.address},80 USD,rent of flat {number}\n" for number in (1, 2)]
        pay = lambda rows: a.pay_file(
            ("to,amount,memo\n" + "".join(rows)).encode(), "--key", "may", "--account", "firm", "--json"
        )
        states = [row.get("payment", {}).get("state") for row in pay(rows).json()]
        if states != ["complete", None]:
            raise SetupError(f"the first run gave {states}")
        a.must("deposit", "100", "USD", "--account", "firm")
        again = pay(rows if control else rows[1:])
        arrived = b.balance() - 10000
        print(f"exit {again.code}, {again.last_line}; expected 160 USD to have arrived; {arrived} has")
        return again.code == 0 and arrived != Decimal(160)


run(main)

"""Each command is given an option that it has no use for. The control leaves those options out."""

from firm import open_account, pay
from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    hub = net.main_hub
    shop, _ = open_account(b, "shop")
    b.must("account", "screen", "shop")
    id = pay(a, "main", "k", shop, "10", mode="atomic", payee={"name": "Bruno"})["id"]
    token = hub.must("ledger", "token", "add", "carol", "--json").json()["token"]
    key = net.must("keygen", net.folder / "new.key").out.split()[-1]
    commands = [
        (b, f"review return {id} --account shop", "--min 999"),
        (a, "token reset", "--token wrong"),
        (hub, "status", "--token wrong"),
        (hub, f"ledger members --token {token}", "--operator-key missing.key"),
        (hub, f"ledger operator {key}", "--token wrong"),
    ]
    codes = [at.run(*line.split(), *([] if control else option.split())).code for at, line, option in commands]
    expected = [0] * len(codes) if control else [3, 2, 2, 2, 2]
    return codes == expected, f"expected the exit codes {expected}; saw {codes}"


run(case)

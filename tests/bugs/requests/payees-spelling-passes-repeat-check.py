"""45 USD goes to one address again with `repeat_check`, and its payee is written otherwise. The control's is the same."""

from frame import run
from operators import Network, SetupError

NAME = "Bruno Otieno"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)

    def pay(key: str, name: str | None) -> str:
        order = {"key": key, "to": b.address, "amount": "45", "repeat_check": {}, "payee": name and {"name": name}}
        answer = a.insist("POST", "/v1/accounts/main/payments", order)[1]
        return str(answer["error"]["code"] if "error" in answer else answer["state"])

    if (first := pay("first", NAME)) != "complete":
        raise SetupError(first)
    spellings = ["bruno otieno", "OTIENO, Brúno", "Bruno Oteino", None]
    seen = [pay(f"tab-{n}", NAME if control else name) for n, name in enumerate(spellings)]
    other = pay("other", "Amina Wanjiru")
    return (set(seen), other) == ({"possible_repeat"}, "complete"), (
        f"expected possible_repeat for each spelling, and another payee to be paid; saw {seen} and {other}"
    )


run(case)

"""A standby whose config still has an admin token that was replaced at the primary lets it read.

With --control the token is replaced in both configs.
"""

import tomllib

from operators import need, network, within
from pairs import Pair, call, run


def main(control: bool) -> bool:
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "100 USD")
        pair = Pair(a)
        first = pair.primary()
        leaked = tomllib.loads(a.config.read_text())["api"]["admin_token"]
        pair.reset_admin_token("the-new-admin-token-0123456789", (0, 1) if control else (first,))
        need("the rotation", lambda: call(pair.configs[first], "GET", "/v1/accounts", leaked)[0] == 401)

        def look() -> list[int]:
            return [call(pair.configs[1 - first], "GET", path, leaked)[0] for path in ("/v1/notices", "/v1/journal")]

        within(10, lambda: 200 not in look())
        print(f"expected the standby to refuse the replaced token; saw {look()}")
        return 200 in look()


run(main)

"""With TALLOW_API and TALLOW_TOKEN in the environment, an explicit `--config` is ignored, and another node pays.

The shell has the variables for node b. `tallow pay --config a/tallow.toml` is told to pay c from node a.
With --control the variables are not set.
"""

import tomllib

from firm import CONTROL, run


def case(net):
    a, b, c = net.line(3)
    api = tomllib.loads(b.config.read_text())["api"]
    if not CONTROL:
        net.environment |= {"TALLOW_API": f"http://{api['listen']}", "TALLOW_TOKEN": api["admin_token"]}
    done = a.run("pay", c.address, "50", "USD", "--key", "rent")
    print(done.out + done.err)
    spent = [10000 - node.balance() for node in (a, b)]
    return (
        spent[1] == 0,
        "node a to pay 50, or a refusal",
        f"exit {done.code}; a paid {spent[0]}, and b paid {spent[1]}",
    )


run(case)

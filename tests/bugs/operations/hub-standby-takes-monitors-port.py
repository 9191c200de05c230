"""`init-standby` copies a hub's `monitor.listen`, so a standby on the same machine cannot start.

With --control the hub has no monitor.
"""

from frame import run
from operators import HOST, Network, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    if not control:
        hub.add_config(f'[monitor]\nlisten = "{HOST}:{hub.port + 1}"\ntoken = "the-monitors-token-0123456789"')
        hub.restart()
    folder, log = hub.folder / "standby", net.folder / "standby.log"
    hub.must("init-standby", "--address", f"{HOST}:{hub.port + 4}", "--dir", folder)
    standby = net.spawn("hub", folder / "tallow.toml", log, {})
    held = not within(3, lambda: standby.poll() is not None)
    return held, f"expected the standby to run; it does: {held}. {log.read_text().strip()[-100:]}"


run(case)

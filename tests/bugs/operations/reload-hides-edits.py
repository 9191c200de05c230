"""`tallow reload` says "Reloaded" of edits that are not in force, and `mirrors apply` drops a mirror unseen."""

import re

from firm import run
from journal_rig import Instance, Mirror, Process
from operators import HOST, Network, need


def case(net: Network) -> tuple[bool, str, object]:
    folder = net.folder / "york"
    places = [f"--{option}={HOST}:{net.ports()}" for option in ("address", "standby", "mirror")]
    net.must("init-hub", "york", "--asset=USD:2", *places, "--dir", folder)
    mirror, *_ = [Process(net, "mirror", config).start() for config in folder.glob("mirror-*/tallow.toml")]
    primary, standby = (Instance(net, "hub", it / "tallow.toml").start() for it in (folder, folder / "standby"))
    need("a takeover to be possible", lambda: "takeover is possible" in primary.run("status").out, 60)
    wrong: list[str] = []

    def expect(process: Process, code: int, words: str, *command: str) -> None:
        told = net.run(*command, "--config", process.config)
        if told.code != code or words not in told.out + told.err:
            wrong.append(f"{words}: exit {told.code}, {told.last_line}")

    for process, old, new, words in [
        (primary, r"USD = 2", "USD = 2\nUGX = 0", "need a restart: hub.assets"),
        (standby, r"\[process\]", "[process]\nlongest_round_ms = 3", "need a restart: process.longest_round_ms"),
        (mirror, r'listen = "[^"]*"', f'listen = "{HOST}:{net.ports()}"', "need a restart: listen"),
        (primary, r"\{ key = .*?\}", r"\g<0>, \g<0>", "the mirrors stay as they were"),
    ]:
        text = process.config.read_text()
        process.config.write_text(re.sub(old, new, text, count=1))
        expect(process, 3, words, "reload")
        process.config.write_text(text, "utf-16")
        expect(process, 0, "Reloaded", "reload")
        process.config.write_text(text)

    # A standby checks its log only now and then, but these answers come at once.
    key = net.must("keygen", folder / "new.key").out.split()[-1]
    expect(primary, 0, key, "ledger", "operator", key)
    expect(standby, 3, f"or name {key}", "reload")
    standby.set("operator", f'"{key}"', "hub")
    expect(standby, 0, "Reloaded", "reload")

    stale, fourth = primary.config.read_text(), Mirror(net, folder / "fourth", mirror.settings["clients"][0]).start()
    expect(primary, 0, fourth.key, "mirrors", "add", f"{fourth.key}@{HOST}:{fourth.port}")
    primary.config.write_text(stale)
    expect(primary, 3, fourth.key, "mirrors", "apply")
    expect(primary, 0, fourth.key, "mirrors", "apply", "--force", "--dry-run")
    expect(primary, 0, fourth.key, "mirrors", "apply", "--force")
    expect(primary, 0, "No difference", "mirrors", "apply")
    return not wrong, "each edit to be in force or named", wrong


run(case)

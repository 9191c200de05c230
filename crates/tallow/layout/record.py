#!/usr/bin/env python3
"""Writes node.ld again, from the functions that nodes are seen to run. It needs Valgrind and binutils.

    cargo build --release && crates/tallow/layout/record.py target/release/tallow && cargo build --release

A layout that is out of date costs resident memory and nothing else.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
SCENARIO = HERE / "small-mesh.toml"
# A drill kills its nodes, so they must write as they go.
CALLGRIND = ["valgrind", "-q", "--tool=callgrind", "--trace-children=yes", "--demangle=no", "--dump-every-bb=1000000"]
# A pattern may take in this much code that was not run, beside a share of the code that was. Wide patterns are
# fewer, and outlast changes to the source.
SPARE_BYTES = 2048
SPARE_SHARE = 0.1
# In a symbol: the hash of a crate, the number of an impl or a closure, a reference to an earlier part, or a length.
UNSTABLE = re.compile(r"[sBj][0-9A-Za-z]{0,11}_")


class Function(NamedTuple):
    symbol: str
    size: int
    was_run: bool
    # The crates, modules and items in the symbol, each after its length.
    names: list[str]


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def trace(tallow: Path, folder: Path) -> None:
    """Watches both kinds of node: a drill's, which has a witness round it, and an operator's."""
    traced: list[str | Path] = [*CALLGRIND, f"--callgrind-out-file={folder}/calls.%p", tallow]
    run(*traced, "drill", SCENARIO, "--dir", folder / "drill")

    with subprocess.Popen([*traced, "up", SCENARIO, "--dir", folder / "up"], stdout=subprocess.DEVNULL) as up:
        try:
            while not (listing := folder / "up" / "net.json").exists() and up.poll() is None:
                time.sleep(1)
            nodes = json.loads(listing.read_text())["nodes"]
            for payer, payee in zip(nodes, reversed(nodes), strict=True):
                asset = payer["account"]["method"].split("@")[0]
                run(tallow, "pay", "--config", payer["config"], payee["account"]["address"], "100", asset)
        finally:
            up.terminate()


def symbols_run_by_nodes(folder: Path) -> set[str]:
    dumps = (path.read_text() for path in folder.glob("calls.*"))
    of_nodes = (dump for dump in dumps if re.search(r"^cmd:.*/node\d", dump, re.MULTILINE))
    return {symbol for dump in of_nodes for symbol in re.findall(r"fn=\(\d+\) ([\w.]+)", dump)}


def parts(symbol: str) -> Iterator[str]:
    """Each name with its length, each other letter, and a star for whatever changes from build to build."""
    while symbol:
        if unstable := UNSTABLE.match(symbol):
            part, end = "*", unstable.end()
        else:
            length = re.match(r"([1-9]\d*)_?", symbol)
            end = length.end() + int(length[1]) if length else 1
            part = symbol[:end]
        yield part
        symbol = symbol[end:]


def rust_functions(tallow: Path, seen: set[str]) -> Iterator[Function]:
    for size, symbol in re.findall(r"^\w+ (\w+) [tT] (_R.*)", run("nm", "--print-size", tallow), re.MULTILINE):
        yield Function(symbol, int(size, 16), symbol in seen, [part for part in parts(symbol) if len(part) > 1])


def patterns(names: list[str], wanted: list[Function], matched: list[Function]) -> Iterator[str]:
    """Adds to `names`, which all of `wanted` begin with, until they match little else."""
    unused = sum(function.size for function in matched if not function.was_run)
    if unused <= SPARE_BYTES + SPARE_SHARE * sum(function.size for function in wanted):
        yield f"*{'*'.join(names)}*"
        return
    by_next_name = defaultdict(list)
    for function in wanted:
        if len(function.names) > len(names):
            by_next_name[function.names[len(names)]].append(function)
        else:
            yield "*" + "".join(parts(function.symbol))
    for name, group in sorted(by_next_name.items()):
        glob = re.compile(".*".join([*names, name]))
        yield from patterns([*names, name], group, [each for each in matched if glob.search(each.symbol)])


def main() -> None:
    tallow = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as folder:
        trace(tallow, Path(folder))
        functions = list(rust_functions(tallow, symbols_run_by_nodes(Path(folder))))
    used = [function for function in functions if function.was_run]
    if not used:
        sys.exit("no function was recognised: build with the flags in .cargo/config.toml")
    rules = "".join(f"    *(.text.{pattern})\n" for pattern in patterns([], used, functions))
    heading = "/* The code that a node runs. Written by record.py. */\n"
    (HERE / "node.ld").write_text(f"{heading}SECTIONS {{\n  .text.node : {{\n{rules}  }}\n}} INSERT BEFORE .text;\n")
    print(f"nodes ran {sum(function.size for function in used) // 1024} KiB of Rust code")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Fails if a type of the engine has methods outside its own folder.

strays.toml lists those that still do. The list may only shrink, so it fails too for a line that is no longer needed.
"""

import re
import sys
import tomllib
from collections import defaultdict
from pathlib import Path

from check import FILES, SOURCE, code, home, module

DEFINITION = re.compile(r"^(?:pub\S* )?(?:struct|enum) (\w+)", re.MULTILINE)
IMPL = re.compile(r"^impl(?:<[^>]*>)? (\w+)(?:<[^>]*>)? \{", re.MULTILINE)


def strays() -> dict[str, set[str]]:
    """By folder, the types of other folders that have methods there."""
    found = defaultdict(set)
    for file in FILES.values():
        for name in set(IMPL.findall(code(file))) - set(DEFINITION.findall(code(file))):
            owner = FILES[home(module(file), (name,))]
            # At the root, a file and the folder of its name belong together.
            folder = owner.with_suffix("") if owner.parent == SOURCE else owner.parent
            if not file.is_relative_to(folder):
                found[str(file.parent.relative_to(SOURCE))].add(name)
    return found


def main() -> int:
    listed: dict[str, list[str]] = tomllib.loads(Path(__file__).with_name("strays.toml").read_text())
    allowed = {(folder, name) for folder, names in listed.items() for name in names}
    found = {(folder, name) for folder, names in strays().items() for name in names}
    faults = [f"{folder} has methods of {name}, which is another folder's" for folder, name in sorted(found - allowed)]
    faults += [
        f"{folder} no longer has methods of {name}: take it off strays.toml" for folder, name in sorted(allowed - found)
    ]
    print("\n".join(faults) or f"no new type has methods outside its folder, and {len(found)} listed pairs remain")
    return int(bool(faults))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Fails if a file of the engine imports from a part above its own, or if files of different parts form a circle.

The order of the parts is that of the table in docs/internals/architecture.md. Nor may admission name a payment's types.
"""

import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE = ROOT / "crates/engine/src"
Module = tuple[str, ...]
PAYMENT = re.compile(r"\b(?:Order|Payment|Payments|Progress|Sending)\b(?!\()")
PATH = re.compile(r"\b(?:crate|super|self)(?=::)(?:::\w+)*(?:::\{[^;]*\}(?=;))?")


@cache
def code(file: Path) -> str:
    text = re.split(r"#\[cfg\(test\)\]\nmod tests \{", file.read_text())[0]
    return re.sub(r"//.*|pub\(in [\w:]+\)", "", text)


def module(file: Path) -> Module:
    return tuple(word for word in file.relative_to(SOURCE).with_suffix("").parts if word not in ("mod", "lib"))


FILES = {module(file): file for file in sorted(SOURCE.rglob("*.rs")) if "tests" not in module(file)}


def expand(tree: str) -> Iterator[Module]:
    """`a::{b, c::{d}}` gives `a::b` and `a::c::d`."""
    stack: list[Module] = [()]
    path: Module = ()
    for token in re.findall(r"\w+|[{},]", re.sub(r" as \w+", "", tree) + ","):
        if token == "{":
            stack.append(stack[-1] + path)
        elif token in ",}" and path:
            yield stack[-1] + path
        if token == "}":
            stack.pop()
        path = () if token in "{,}" else (*path, token)


def home(here: Module, path: Module) -> Module:
    """The module that defines what `path` names, behind any re-exports."""
    for word in path:
        if word in ("crate", "super"):
            here = here[:-1] if word == "super" else ()
        elif (*here, word) in FILES:
            here = (*here, word)
        elif word != "self":
            trees = re.findall(r"^(?:pub\S* )?use ([^;]+);", code(FILES[here]), re.MULTILINE)
            sources = [it for tree in trees for it in expand(tree) if it[-1] == word]
            own = [it for it in sources if it[0] in ("crate", "super", "self") or (*here, it[0]) in FILES]
            return home(here, own[0]) if own else here
    return here


def reached(start: Module, imports: dict[Module, set[Module]]) -> set[Module]:
    seen, waiting = {start}, [start]
    while waiting:
        new = imports[waiting.pop()] - seen
        seen |= new
        waiting += new
    return seen


def ranks() -> dict[str, int]:
    table = (ROOT / "docs/internals/architecture.md").read_text().split("## The engine's parts")[1].split("\n## ")[0]
    rows = re.findall(r"^\| (`[^|]+)\|", table, re.MULTILINE)
    return {part: rank for rank, row in enumerate(rows) for part in re.findall(r"`(\w+)", row)}


def main() -> int:
    rank, faults = ranks(), []
    imports = {
        here: {home(here, path) for tree in PATH.findall(code(file)) for path in expand(tree)} - {here, ()}
        for here, file in FILES.items()
        if here
    }
    for here, used in imports.items():
        for other in sorted(used):
            if here[0] != other[0] and rank.get(here[0], -1) >= rank.get(other[0], len(rank)):
                faults.append(f"{'::'.join(here)} imports {'::'.join(other)}, which is not below it")
        if here[0] == "admission" and (name := PAYMENT.search(code(FILES[here]))):
            faults.append(f"{'::'.join(here)} names {name[0]}, but admission sees no payment")
    # A part's own files may know each other, so a circle counts only if it crosses into another part.
    for here, used in imports.items():
        for other in sorted(used):
            if here[0] != other[0] and here in reached(other, imports):
                faults.append(f"{'::'.join(here)} imports {'::'.join(other)}, whose imports lead back to it")
    print("\n".join(faults) or f"the imports of {len(imports)} files go one way")
    return int(bool(faults))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Fails if a relative link in the tracked Markdown names a file or a heading that does not exist."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).resolve().parents[2]
CODE_BLOCK = re.compile(r"^ *(`{3,}).*?^ *\1", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"(`+).+?\1")
LINK = re.compile(r"\]\(([^)\s]+)[^)]*\)")
HEADING = re.compile(r"^#+ +(.+?) *$", re.MULTILINE)


def prose(page: Path) -> str:
    """The page with its code blocks blanked, so that lines keep their numbers."""
    return CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), page.read_text())


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them: a repeated heading gets `-1`, `-2` and so on."""
    titles = (LINK.sub("", title).lower() for title in HEADING.findall(prose(page)))
    counts = Counter(re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles)
    return {f"{name}-{n}" if n else name for name, count in counts.items() for n in range(count)}


def faults(page: Path, tracked: set[Path]) -> Iterator[str]:
    for number, line in enumerate(prose(page).splitlines(), 1):
        for link in LINK.findall(CODE_SPAN.sub("", line)):
            url = urlsplit(link)
            if url.scheme or url.netloc:
                continue
            target = (page.parent / unquote(url.path)).resolve() if url.path else page
            if target not in tracked:
                yield f"{page.relative_to(ROOT)}:{number}: {link} names no tracked file"
            elif url.fragment and target.suffix == ".md" and unquote(url.fragment) not in anchors(target):
                yield f"{page.relative_to(ROOT)}:{number}: {link} names no heading"


def main() -> int:
    names = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")
    files = {ROOT / name for name in names if (ROOT / name).is_file()}
    tracked = files | {folder for file in files for folder in file.parents if folder.is_relative_to(ROOT)}
    pages = sorted(file for file in files if file.suffix == ".md")
    broken = [fault for page in pages for fault in faults(page, tracked)]
    print("\n".join(broken) or f"the links of {len(pages)} pages resolve")
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Checks that each relative link in the given Markdown files names an existing file and heading."""

import re
import sys
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

FENCED_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ +(.*)", re.MULTILINE)
LINK_TARGET = re.compile(r'\]\(([^)\s]+)\)|\bsrc="([^"]+)"')


def read_prose(file: Path) -> str:
    """Returns the text of `file` without its fenced code blocks."""
    return FENCED_BLOCK.sub("", file.read_text(encoding="utf-8"))


@cache
def list_anchors(file: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `file`, where repeated ones are numbered."""
    anchors: set[str] = set()
    for heading in HEADING.findall(read_prose(file)):
        name = re.sub(r"[^\w\- ]", "", LINK_TARGET.sub("", heading).strip().lower()).replace(" ", "-")
        anchor, repeat_count = name, 0
        while anchor in anchors:
            repeat_count += 1
            anchor = f"{name}-{repeat_count}"
        anchors.add(anchor)
    return anchors


def find_broken_links(file: Path) -> list[str]:
    """Returns a message for each relative link in `file` that does not resolve."""
    messages = []
    for match in LINK_TARGET.finditer(CODE_SPAN.sub("", read_prose(file))):
        link = match[1] or match[2]
        url = urlsplit(link)
        if url.scheme or url.netloc:
            continue
        target = file.parent / unquote(url.path) if url.path else file
        if not target.exists():
            messages.append(f"{file}: link {link}: no such file")
        elif url.fragment and target.suffix == ".md" and unquote(url.fragment) not in list_anchors(target):
            messages.append(f"{file}: link {link}: no such heading")
    return messages


if __name__ == "__main__":
    broken_links = [message for name in sys.argv[1:] for message in find_broken_links(Path(name))]
    sys.exit("\n".join(broken_links) or None)

"""Prints the deepest stack in GCC's call graphs (-fcallgraph-info=su). Recursion is an error."""

import re
import sys
from functools import cache
from pathlib import Path

text = "".join(Path(name).read_text() for name in sys.argv[1:])
frames = {name: int(size) for name, size in re.findall(r'node: { title: "([^"]+)" label: "[^"]*\\n(\d+) bytes', text)}
calls = re.findall(r'edge: { sourcename: "([^"]+)" targetname: "([^"]+)"', text)


@cache
def depth(name):
    return frames.get(name, 0) + max((depth(callee) for caller, callee in calls if caller == name), default=0)


print(max(map(depth, frames)))

"""Turns the protocol's vectors into statements for vectors.c. Usage: vectors.py DOCS/REFERENCE"""

import json
import sys
from pathlib import Path


def raw(digits):
    return 'hg_bytes_of("%s", %d)' % ("".join(f"\\x{byte:02x}" for byte in bytes.fromhex(digits)), len(digits) // 2)


def call(name, function, *arguments):
    """A string is bytes in hexadecimal, and anything else a number."""
    listed = ", ".join(raw(a) if isinstance(a, str) else f"UINT64_C({int(a)})" for a in arguments)
    print(f"checking = {json.dumps(name)};\n{function}({listed});")


def place(f, number):
    return f.get(number, 0), f.get("view", 0), f.get("accepted", 0)


def frame(name, kind, whole, f):
    if kind == "submit" and f["session"] == 0 and len(f["writes"]) <= 1:
        write = f["writes"][0] if f["writes"] else {"topic": "", "payload": ""}
        window = f["window"] + 64 * f.get("tenure", 0)
        call(name, "registration", whole, f["nonce"], f["since"], window, f["finished"], write["topic"], write["payload"])
    elif kind == "answer":
        r = f["receipt"]
        reply = f["replies"][0] if f["replies"] and f["first"] == 1 else {"result": 0, "commit": 0, "offset": 0}
        call(name, "answer", whole, f["result"], f["session"], f["commit"], f["retry_after"], f["nonce"])
        call(name, "receipt", whole, f["known"], r["session"], r["through"], r["refused"], int(r["digest"], 16))
        call(name, "reply", whole, reply["result"], reply["commit"], reply["offset"])
    elif kind == "greeting":
        call(name, "greeting", whole, f["cluster"], f["commit"])
    elif kind == "await" and not f["listen"]["quiet"]:
        f = f | f["listen"]
        call(name, "await", whole, f["id"], *place(f, "after"), f["seconds"], f["prefix"])
    elif kind == "have":
        call(name, "have", whole, f["id"], f["after"])
    elif kind == "news":
        call(name, "news", whole, f["result"], f.get("registered", False), f.get("short", False), f["newest"])
    elif kind == "ping":
        call(name, "ping", whole, f["token"])
    elif kind == "position":
        call(name, "position", whole, f["id"], *place(f, "commit"), f["name"], f["prefix"])
    elif kind == "positioned":
        call(name, "positioned", whole, f["id"], f["result"], f["commit"])
    elif kind == "delivery" and f["records"]:
        r = f["records"][0]
        call(name, "record", whole, r["commit"], r["topic"], r["credential"], r["payload"])
    elif kind == "delivery":
        call(name, "delivery", whole, f["id"], f["result"], *place(f, "through"))


folder = Path(sys.argv[1])
protocol = json.loads((folder / "protocol-vectors.json").read_text())
for v in protocol["checksums"]:
    call("a checksum", "checksum", v["topic"], v["payload"], int(v["checksum"], 16))
for v in protocol["digests"]:
    call("a digest", "digest", "".join(bytes.fromhex(c)[::-1].hex() for c in v["checksums"]), int(v["digest"], 16))
for v in protocol["frames"] + json.loads((folder / "listening-vectors.json").read_text())["frames"]:
    frame(v["name"], v["type"], v["bytes"], v["fields"])

sealed = json.loads((folder / "datagram-vectors.json").read_text())
request = sealed["request"]
call("a request", "request", request["bytes"], sealed["keys"], sealed["ticket"]["bytes"], request["id"], sealed["time"], sealed["edge"])
for v in sealed["replies"]:
    call(v["name"], "sealed_reply", v["bytes"], v["count"], sealed["time"], sealed["edge"])
call("the hint", "hint", sealed["hint"])

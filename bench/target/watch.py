#!/usr/bin/env python3
"""Records what one machine does in each second of a drill, and prints tables of such records.

rig.py starts the recording. README.md in this folder says how to read the tables.
"""

import argparse
import gzip
import json
import os
import re
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from http.client import HTTPException
from itertools import pairwise
from pathlib import Path

Sample = dict[str, float]
TICKS = os.sysconf("SC_CLK_TCK")
PAGE = os.sysconf("SC_PAGE_SIZE")
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
USUAL = r"^(cpu|net|disk|memory)\.|^Udp\.RcvbufErrors|^Tcp\.RetransSegs"


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def machine() -> Iterator[tuple[str, float]]:
    """Yields the kernel's counters. As in Prometheus, a name with _total only grows."""
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, rows("/proc/stat")[0][1:9])
    yield "cpu.all_total", (user + nice + system + irq + softirq) / TICKS
    for name, ticks in ("stolen", steal), ("user", user + nice), ("kernel", system + irq + softirq), ("idle", idle), ("iowait", iowait):
        yield f"cpu.{name}_total", ticks / TICKS
    for resource in "cpu", "io":
        with suppress(OSError):  # not every kernel has these
            yield f"stalled.{resource}_total", int(rows(f"/proc/pressure/{resource}")[0][-1].removeprefix("total=")) / 1e6
    for name, *n in rows("/proc/net/dev")[2:]:
        if name != "lo":
            for what, column in ("bytes_in", 0), ("packets_in", 1), ("bytes_out", 8), ("packets_out", 9), ("dropped_out", 11):
                yield f"net.{name}.{what}_total", int(n[column])
    for _, _, name, *n in rows("/proc/diskstats"):
        yield f"disk.{name}.read_total", int(n[2]) * 512
        yield f"disk.{name}.written_total", int(n[6]) * 512
        yield f"disk.{name}.busy_total", int(n[9]) / 1000
    snmp = rows("/proc/net/snmp")
    for names, values in zip(snmp[::2], snmp[1::2], strict=True):
        for name, value in zip(names, values, strict=True):
            if name in ("RcvbufErrors", "RetransSegs", "InDatagrams", "OutDatagrams", "InSegs", "OutSegs"):
                yield f"{names[0]}.{name}_total", int(value)


def processes(work: Path) -> Counter[str]:
    """Sums processor time and resident memory over each kind of process: replica, edge, shard and so on."""
    sums: Counter[str] = Counter()
    for file in work.glob("*.pid"):
        with suppress(OSError, IndexError):
            stat = Path(f"/proc/{file.read_text().split()[0]}/stat").read_text().rpartition(")")[2].split()
            kind = file.stem.split("-")[0]
            if kind not in ("watch", "records"):
                sums.update({f"cpu.{kind}_total": (int(stat[11]) + int(stat[12])) / TICKS, f"memory.{kind}": int(stat[21]) * PAGE})
                sums.update({f"cpu.{kind}.user_total": int(stat[11]) / TICKS})
    return sums


def get(url: str, timeout: float) -> bytes:
    """Returns nothing if the node is down."""
    with suppress(OSError, HTTPException), DIRECT.open(url, timeout=timeout) as response:
        return bytes(response.read())
    return b""


def metrics(node: str, address: str) -> Iterator[tuple[str, float]]:
    for line in get(f"http://{address}/metrics", 0.5).decode().splitlines():
        if line.startswith(("harrowgate_", "go_gc_duration_seconds_count", "go_memstats_heap_inuse")) and ("_bucket" not in line or "edge_answer" in line):
            name, _, value = line.removeprefix("harrowgate_").rpartition(" ")
            yield f"{node}.{name}", float(value)


def profile(work: Path, node: str, address: str, at: int, seconds: int) -> None:
    if data := get(f"http://{address}/debug/pprof/profile?seconds={seconds}", seconds + 30):
        (work / f"{node}.{at}.pprof").write_bytes(data)
    if data := get(f"http://{address}/debug/pprof/heap", 30):
        (work / f"{node}.{at}.heap.pprof").write_bytes(data)


def record(work: Path, nodes: list[str], profiles: list[str]) -> None:
    """Appends a line to trace.jsonl each second, with the values that have changed."""
    addresses = dict(node.split("=") for node in nodes)
    last: Sample = {}
    profiled = set()
    while True:
        time.sleep(1 - time.time() % 1)
        now = time.time()
        sample = {"time": now} | dict(machine()) | dict(processes(work))
        for node, address in addresses.items():
            sample.update(metrics(node, address))
        with open(work / "trace.jsonl", "a") as trace:
            print(json.dumps({name: round(value, 3) for name, value in sample.items() if last.get(name, 0) != value}), file=trace)
        last |= sample
        with suppress(OSError, ValueError):
            start = int((work / "start").read_text())
            for at, seconds in (map(int, span.split("+")) for span in profiles):
                if 0 <= now - start - at < seconds and start + at not in profiled:
                    profiled.add(start + at)
                    for node, address in addresses.items():
                        threading.Thread(target=profile, args=(work, node, address, at, seconds)).start()


def samples(folder: Path) -> Iterator[Sample]:
    """Yields a machine's whole samples, timed from the run's start."""
    start = int((folder / "start").read_text())
    sample: Sample = {}
    with gzip.open(folder / "trace.jsonl.gz", "rt") as trace:
        for line in trace:
            with suppress(ValueError):  # a power cut can leave half a line
                sample = sample | json.loads(line)
                yield sample | {"time": sample["time"] - start}


def figure(name: str, span: list[Sample]) -> float:
    """Returns a counter's mean rate, or a gauge's highest value."""
    if re.search(r"_(total|sum|count|bucket)\b", name):
        return sum(max(0, b.get(name, 0) - a.get(name, 0)) for a, b in pairwise(span)) / (span[-1]["time"] - span[0]["time"])
    return max(sample.get(name, 0) for sample in span[1:])


def short(value: float) -> str:
    size, unit = next(((size, unit) for size, unit in ((1e9, "G"), (1e6, "M"), (1e3, "k")) if value >= size), (1, ""))
    return f"{value / size:.3g}{unit}"


def show(folders: list[Path], begin: int, end: int, step: int | None, match: str) -> None:
    bounds = [*range(begin, end, step or end - begin), end]
    for folder in folders:
        trace = list(samples(folder))
        spans = [[sample for sample in trace if a - 0.5 <= sample["time"] < b + 0.5] for a, b in pairwise(bounds)]
        cells = []
        for name in sorted(name for name in trace[-1] if re.search(match, name)):
            figures = [figure(name, span) if len(span) > 1 else None for span in spans]
            if any(value and value >= 0.005 for value in figures):
                cells.append(name.replace("_total", "") + " " + " ".join("-" if value is None else short(round(value, 3)) for value in figures))
        print(folder, *cells, sep="\n  " if step else " | ")


def events(folders: list[Path], begin: int, end: int, match: str) -> None:
    found = []
    for folder in folders:
        start = int((folder / "start").read_text())
        for log in folder.glob("*.log.gz"):
            for line in gzip.decompress(log.read_bytes()).decode(errors="replace").splitlines():
                with suppress(ValueError):
                    if line.startswith('{"time"') and re.search(match, line):
                        entry = json.loads(line)
                        at = datetime.fromisoformat(entry.pop("time")).timestamp() - start
                        head = [entry.pop(key, "") for key in ("node", "level", "msg")]
                        found.append((at, " ".join(head + [f"{key}={value}" for key, value in entry.items()])))
    for at, text in sorted(found):
        if begin <= at <= end:
            print(f"{at:7.2f} {text}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(required=True)
    p = verbs.add_parser("record", help="record this machine until killed")
    p.set_defaults(verb=record)
    p.add_argument("work", type=Path)
    p.add_argument("--nodes", nargs="*", default=[], metavar="NAME=METRICS_ADDRESS")
    p.add_argument("--profiles", nargs="*", default=[], metavar="AT+SECONDS")
    for verb, purpose, usual in (show, "print counters' rates and gauges' peaks", USUAL), (events, "print the nodes' logs in one order", ""):
        p = verbs.add_parser(verb.__name__, help=purpose)
        p.set_defaults(verb=verb)
        p.add_argument("begin", type=int, help="in seconds from the run's start")
        p.add_argument("end", type=int)
        p.add_argument("folders", type=Path, nargs="+", help="as 'rig.py collect' made them")
        p.add_argument("--match", default=usual, help="a regular expression")
        if verb is show:
            p.add_argument("--step", type=int, help="give a figure for every so many seconds")
    args = vars(parser.parse_args())
    args.pop("verb")(**args)


if __name__ == "__main__":
    main()

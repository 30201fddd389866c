#!/usr/bin/env python3
"""Prints where the time went in one phase of a drill. README.md in this folder says how to read it."""

import argparse
import gzip
import json
import math
import re
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean, median
from typing import Any

from watch import Sample, figure, samples, short

WINDOW = 10  # seconds, as in the drill's records
FINE_BITS = 6
Times = Counter[float]


def times(histogram: dict[str, Any], offset: float = 0) -> Times:
    """Reads one of the drill's histograms, as the number of times that end with each bucket, in seconds."""
    counts = Times({math.inf: histogram.get("Infinite", 0)})
    for bucket, n in enumerate(histogram.get("Counts", []), histogram.get("First", 0)):
        shift = max(0, (bucket >> FINE_BITS) - 1)
        counts[offset + min(((bucket - (shift << FINE_BITS) + 1) << shift) / 1e6, histogram.get("Max", 0) / 1e9)] += n
    return +counts


def quantiles(counts: Times, *shares: float) -> str:
    def at(share: float) -> float:
        left = math.ceil(share * counts.total())
        return next(time for time in sorted(counts) if (left := left - counts[time]) <= 0)

    return " / ".join(f"{at(share):.3f}" for share in shares) if counts else "none"


def requests(folders: list[Path], begin: int, end: int, match: str) -> None:
    """Prints the waits of the writes that fell due in the phase, and when they were done, for all and by load machine."""
    waits: dict[str, Times] = defaultdict(Times)
    done: dict[str, Times] = defaultdict(Times)
    for folder in folders:
        names = [group["name"] for group in tomllib.loads((folder / "scenario.toml").read_text())["group"]]
        for file in folder.glob("shard-*.json.gz"):
            for name, group in zip(names, json.loads(gzip.decompress(file.read_bytes()))["Groups"], strict=True):
                for i, window in enumerate(group["Windows"] or []):
                    if re.search(match, name) and begin // WINDOW <= i < math.ceil(end / WINDOW):
                        for key in "all", folder.name:
                            waits[key] += times(window["Due"])
                            done[key] += times(window["Done"], i * WINDOW - begin)
    print("writes, in seconds: wait p50 / p99, and half / 90% / 99% / all done")
    for key in sorted(done, key=lambda key: (key != "all", max(done[key], default=0))):
        print(f"  {key:12} {short(done[key].total()):>6}  {quantiles(waits[key], 0.5, 0.99)}   {quantiles(done[key], 0.5, 0.9, 0.99, 1)}")


def machine(span: list[Sample]) -> dict[str, float]:
    def every(pattern: str) -> list[float]:
        return [figure(name, span) for name in span[-1] if re.search(pattern, name)] or [0]

    def total(pattern: str) -> float:
        return sum(every(pattern))

    cores = total(r"^cpu\.(all|stolen|idle|iowait)_total")
    computing, drill = total(r"^cpu\.(replica|edge)\.user"), total(r"^cpu\.(witness|shard|observer)_total")
    return {
        "compute%": 100 * computing / cores,
        "send%": 100 * (total(r"^cpu\.all") - computing - drill) / cores,
        "drill%": 100 * drill / cores,
        "disk%": 100 * total(r"^cpu\.iowait") / cores,
        "stolen%": 100 * total(r"^cpu\.stolen") / cores,
        "idle%": 100 * total(r"^cpu\.idle") / cores,
        "edge": total(r"^cpu\.edge_total"),
        "replica": total(r"^cpu\.replica_total"),
        "apply%": 100 * max(every(r'lane_job_seconds_sum.*"apply"')),
        "sync ms": 1000 * total(r'lane_job_seconds_sum.*"log"') / (total(r'lane_job_seconds_count.*"log"') or 1),
        "answer ms": 1000 * total("edge_answer_seconds_sum") / (total("edge_answer_seconds_count") or 1),
        "requests": total("edge_requests_total"),
        "udp in": total(r"^Udp\.InDatagrams"),
        "udp out": total(r"^Udp\.OutDatagrams"),
        "dropped": total(r"dropped_out|RcvbufErrors"),
        "bytes out": max(every(r"^net\..*bytes_out")),
        "written": max(every(r"^disk\..*written")),
    }


def machines(folders: list[Path], begin: float, end: float) -> None:
    """Prints what each machine of the cluster did, if it was up all the while."""
    table = {}
    for folder in folders:
        span = [sample for sample in samples(folder) if begin - 0.5 <= sample["time"] < end + 0.5]
        if len(span) > max(1, 0.7 * (end - begin)) and not any(folder.glob("observer-*")) and "cpu.edge_total" in span[-1]:
            replicas = sorted({name.split(".")[0] for name in span[-1] if name.startswith("replica-")})
            roles = [name.removeprefix("replica-") + "*" * any(value and key.startswith(f"{name}.replica_primary") for sample in span for key, value in sample.items()) for name in replicas]
            table[" ".join([folder.name, *roles])] = machine(span)
    columns = next(iter(table.values())).keys()
    rows = dict(sorted(table.items(), key=lambda row: row[1]["answer ms"]))
    rows |= {name: {column: how([row[column] for row in table.values()]) for column in columns} for name, how in (("mean", fmean), ("median", median), ("most", max))}
    print(f"{f'from {begin:g} s to {end:g} s':18}", *(f"{column:>9}" for column in columns))
    for name, row in rows.items():
        print(f"  {name:16}", *(f"{short(round(value, 2)):>9}" for value in row.values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("begin", type=int, help="in seconds from the run's start")
    parser.add_argument("end", type=int)
    parser.add_argument("folders", type=Path, nargs="+", help="as 'rig.py collect' made them")
    parser.add_argument("--groups", default="", help="a regular expression for the scenario's groups whose writes count")
    args = parser.parse_args()
    requests(args.folders, args.begin, args.end, args.groups)
    machines(args.folders, args.begin, args.end)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Repeat the one-machine figures of docs/performance.md, and print a line for each run.

Each part checks its answers, and a run that fails prints FAILED. Versions and peers take turns.
It needs Linux, Go, git, curl, 32 cores, 64 GiB of memory and 60 GB of disk in TMPDIR.
The part "sink" needs PostgreSQL's server, "readers" needs SeaweedFS for its archive, and "mqtt" needs rabbitmq-server on the PATH.
One round of all parts takes about 35 minutes.
"""

import argparse
import json
import re
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
OLD = ROOT / "bin" / "figures"  # the sources of earlier versions, by commit
NOW, RELEASE, FIRST = "now", "9cc0fc74", "6ae5b46"
FIRST_GENERATOR = "0f406fd"  # the first version's own generator cannot make a long run

Run = tuple[str, Callable[[], str]]  # a label, and what measures it


def sh(command: str, folder: Path = ROOT) -> str:
    """Return a command's output and messages."""
    return subprocess.check_output(["bash", "-eo", "pipefail", "-c", command], cwd=folder, stderr=subprocess.STDOUT, text=True)


def tree(version: str) -> Path:
    return ROOT if version == NOW else OLD / version


def build(version: str) -> None:
    folder = tree(version)
    if not (folder / "go.mod").exists():
        folder.mkdir(parents=True, exist_ok=True)
        sh(f"git archive {version} | tar -xC {shlex.quote(str(folder))}")
    sh("go build -buildvcs=false -o bin/ ./cmd/harrowgate", folder)
    if version != FIRST:
        sh("go build -C bench/peers -buildvcs=false -o ../../bin/peers .", folder)
    if version == NOW:
        sh("go build -buildvcs=false -o bin/ ./bench/swarm; go test -c -o bin/ ./test ./internal/lab/largefleet")


def peers(version: str, peer: str, flags: str) -> str:
    generator = tree(FIRST_GENERATOR if version == FIRST else version) / "bin" / "peers"
    out = sh(f"{shlex.quote(str(generator))} run -peer {peer} -harrowgate bin/harrowgate {flags}", tree(version))
    r = json.loads(next(line for line in out.splitlines() if '"PerSec"' in line))
    if not r["Acked"] <= r["Stored"] <= r["Acked"] + r["InDoubt"]:
        raise ValueError(f"{r['Stored']} writes are stored, {r['Acked']} were acknowledged, and {r['InDoubt']} are in doubt")
    reads = "".join(f", {rate:.0f} {note}" for note, rate in r.get("Notes", {}).items() if note.startswith("records/s behind"))
    late = f", {r['InDoubt'] + r['Unsent']} unanswered" if r["InDoubt"] + r["Unsent"] else ""
    periods = r.get("Thousands", [])
    spread = f" ({min(periods)}k to {max(periods)}k by 5 s)" if len(periods) > 2 else ""
    return f"{r['PerSec']:.0f}/s{spread}, p50 {r['P50']:.1f} p99 {r['P99']:.1f} ms, CPU {r['ServerCPUPerM']:.1f}+{r.get('ClientCPUPerM', 0):.1f} us{reads}{late}"


def drill(version: str, scenario: str, group: str) -> str:
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "report.json")
        sh(shlex.join(["bin/harrowgate", "drill", f"{ROOT}/bench/scenarios/{scenario}.toml", "--report", str(file)]), tree(version))
        report = json.loads(file.read_text())
    g = report["groups"][group]
    windows = " ".join(f"{w['ready_latency_ms']['p99']:.0f}" for w in g["windows"])
    cpu = {
        kind: sum(p["cpu_s"] for p in report["processes"] if p["name"].startswith(kind)) * 1e6 / report["writes"]["acknowledged"]
        for kind in ("edge", "replica")
    }
    return (
        f"p50 {g['ready_latency_ms']['p50']:.0f} p99 {g['ready_latency_ms']['p99']:.0f} ms, by 10 s: {windows}, "
        f"links {g['links_alone_p99_ms']:.0f}; edges {cpu['edge']:.0f} replicas {cpu['replica']:.0f} us"
    )


def benchmark(package: str, pattern: str, flags: str = "") -> str:
    binary = shlex.quote(f"{ROOT}/bin/{Path(package).name}.test")
    out = sh(f"{binary} -test.run '^$' -test.bench '{pattern}' -test.benchtime 1x {flags}", ROOT / package)
    found = re.findall(r"^Benchmark(\S+?)-\d+\s+1\s+(.*)$", out, re.MULTILINE)
    if not found:
        raise ValueError(f"the benchmark was skipped: {out}")
    return "\n  ".join(" ".join([name.partition("/")[2], *re.sub(r"\d+ ns/op", "", figures).split()]) for name, figures in found)


def script(command: str, wanted: str = "", version: str = NOW) -> str:
    return "; ".join(line for line in sh(command, tree(version)).splitlines() if re.search(wanted, line))


def swarm(flags: str, version: str = NOW, wanted: str = "writes/s|^backup") -> str:
    return script(f"taskset -c 4-31 bin/swarm -workers 10 -harrowgate {shlex.quote(str(tree(version)))}/bin/harrowgate {flags}", wanted)


def swarm_with_backup(flags: str) -> str:
    with tempfile.TemporaryDirectory() as folder:
        return swarm(f"{flags} -backup {shlex.quote(folder)}/backup")


def outlive() -> str:
    with tempfile.TemporaryDirectory() as folder:
        backup = f"{shlex.quote(folder)}/backup"
        benchmark("internal/lab/largefleet", "Backup", f"-listening 0.2 -backup {backup}")
        return "; ".join(f"{way}: " + script(f"bench/outlive bin/harrowgate {backup} {way}", " s$") for way in ("restore", "promote"))


def python_client(version: str) -> str:
    rates: dict[str, list[int]] = {}
    for case, rate in re.findall(r"^(.*): [\d.]+ s, (\d+)/s", sh("python3 benchmark.py", tree(version) / "clients/python"), re.MULTILINE):
        rates.setdefault(case, []).append(int(rate))
    return "; ".join(f"{case}: {statistics.median(each)}/s" for case, each in rates.items())


class Parts:
    """Each public method is a part, and gives one round of its runs."""

    def __init__(self, *, alone: bool) -> None:
        self._alone = alone
        self._versions = [NOW] if alone else [RELEASE, NOW]

    def _main_job(self, flags: str) -> Iterator[Run]:
        for version in self._versions if self._alone else [FIRST, *self._versions]:
            yield version, partial(peers, version, "harrowgate", f"{flags} -read-back=false")
        if not self._alone:
            yield "dragonboat", partial(peers, NOW, "dragonboat-noop-tls", flags)

    def _drill(self, scenario: str, group: str) -> Iterator[Run]:
        return ((version, partial(drill, version, scenario, group)) for version in self._versions)

    def _ways(self, part: str) -> Iterator[Run]:
        for version in self._versions:
            command = f"HARROWGATE=$PWD/bin/harrowgate PEERS=$PWD/bin/peers {shlex.quote(str(ROOT))}/bench/ways/run.sh {part}"
            yield version, partial(script, command, version=version)

    def w1(self) -> Iterator[Run]:
        return self._main_job("-workload W1 -window 5s")

    def w2(self) -> Iterator[Run]:
        return self._main_job("-workload W2 -window 10s -max-log-bytes 2000000000")

    def w3(self) -> Iterator[Run]:
        return self._main_job("-workload W3-150k -window 5s")

    def rare(self) -> Iterator[Run]:
        return self._drill("rare", "meters")

    def everyday(self) -> Iterator[Run]:
        return self._drill("everyday", "meters")

    def bystanders(self) -> Iterator[Run]:
        return self._drill("bystanders", "telemetry")

    def edge(self) -> Iterator[Run]:
        return ((version, partial(swarm, "-edge-cores 0-3 -rate 300000 -length 20s", version)) for version in self._versions)

    def mqtt(self) -> Iterator[Run]:
        for workload in "W1", "W2":
            for peer in ["harrowgate-qos1", "harrowgate-qos2"] + ([] if self._alone else ["nats8-always", "rabbitmq10"]):
                yield f"{workload} {peer}", partial(peers, NOW, peer, f"-workload {workload} -window 5s -read-back=false")

    def behind(self) -> Iterator[Run]:
        yield NOW, partial(peers, NOW, "harrowgate", "-workload W2 -window 4s -read-rate 190")

    def writes(self) -> Iterator[Run]:
        return self._ways("writes")

    def doors(self) -> Iterator[Run]:
        return self._ways("doors")

    def files(self) -> Iterator[Run]:
        return self._ways("outboxes files")

    def python(self) -> Iterator[Run]:
        return ((version, partial(python_client, version)) for version in self._versions)

    def readers(self) -> Iterator[Run]:
        yield NOW, lambda: re.sub(r" \S+ \S+-ns/record", "", benchmark("test", "WaysOut/./^(go|consume|json|https|mqtt)$"))

    def kafka(self) -> Iterator[Run]:
        yield NOW, partial(benchmark, "test", "Kafka")

    def sink(self) -> Iterator[Run]:
        yield NOW, partial(benchmark, "test", "Sink/190B")

    def commands(self) -> Iterator[Run]:
        yield NOW, partial(script, "scripts/million-commands bin/harrowgate", " s$")

    def backup(self) -> Iterator[Run]:
        flags = "-edges 5 -rate 200000 -length 15s"
        yield "without", partial(swarm, flags)
        yield "with", partial(swarm_with_backup, flags)

    def region(self) -> Iterator[Run]:
        yield NOW, partial(benchmark, "test", "LosingARegion")

    def fork(self) -> Iterator[Run]:
        yield NOW, partial(benchmark, "test", "WaitAtAFork", "-fork-gateways 6000")

    def replicas(self) -> Iterator[Run]:
        yield NOW, partial(benchmark, "internal/lab/largefleet", "Replicas", "-listening 0.2 -seed 41")

    def state(self) -> Iterator[Run]:
        yield NOW, partial(benchmark, "internal/lab/largefleet", "State", "-seed 41")

    def questions(self) -> Iterator[Run]:
        yield NOW, partial(benchmark, "internal/lab/largefleet", "Questions")

    def restore(self) -> Iterator[Run]:
        yield NOW, outlive


def main() -> int:
    known = [name for name in vars(Parts) if not name.startswith("_")]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", default=known, help=f"all by default: {' '.join(known)}")
    parser.add_argument("--rounds", type=int, default=3, help="3 by default; 0 only builds")
    parser.add_argument("--alone", action="store_true", help="leave out earlier versions and other systems")
    parser.add_argument("--built", action="store_true", help="use the programs that an earlier run built in bin/")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(known):
        parser.error(f"no part is named {min(unknown)}")
    if not options.built:
        try:
            with ThreadPoolExecutor() as pool:
                list(pool.map(build, [NOW] if options.alone else [NOW, RELEASE, FIRST, FIRST_GENERATOR]))
        except subprocess.CalledProcessError as error:
            sys.exit(f"the build failed: {error.output}")
    parts, failed = Parts(alone=options.alone), False
    for part in options.parts * options.rounds:
        for label, measure in getattr(parts, part)():
            began = time.monotonic()
            try:
                result = measure()
            except (subprocess.CalledProcessError, ValueError) as error:
                failed, result = True, f"FAILED: {getattr(error, 'output', str(error))[-400:]}"
            print(f"{part} {label} ({time.monotonic() - began:.0f}s): {result}", flush=True)
    return failed


if __name__ == "__main__":
    sys.exit(main())

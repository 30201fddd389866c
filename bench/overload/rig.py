#!/usr/bin/env python3
"""Overloads a cluster whose hosts have interfaces of limited speed, on one machine. README.md in this folder has the cases."""

import argparse
import json
import mmap
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any, NamedTuple

HERE = Path(__file__).resolve().parent
# As enum excess in network.c.
EXCESS = {"driver": 0, "silent": 1, "incoming": 2}
HOST_SETTINGS = struct.Struct("QQQ")
QUEUE = 100
OBSERVER = "10.9.4.1"
# A run may end before its readers have caught up.
INCOMPLETE = "run could not be checked in full"


class Step(NamedTuple):
    factor: float
    begin: int
    end: int


def parse_steps(text: str) -> list[Step]:
    steps: list[Step] = []
    for factor, seconds in (step.split(":") for step in text.split(",")):
        begin = steps[-1].end if steps else 0
        steps.append(Step(float(factor), begin, begin + int(seconds)))
    return steps


def parse_options() -> argparse.Namespace:
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    p.add_argument("program", type=Path, help="the harrowgate to run")
    p.add_argument("--gateways-program", type=Path, help="another harrowgate, to play the gateways")
    p.add_argument("--limit", choices=[*EXCESS, "shaper", "none"], default="driver", help="the kind of interface")
    p.add_argument("--packets", type=int, default=8000, help="a second, that each host's interface passes")
    p.add_argument("--capacity", type=int, default=19000, help="the requests a second that a step's factor multiplies")
    p.add_argument("--steps", type=parse_steps, default="0.5:5,2:8,0.5:22", help="FACTOR:SECONDS,...")
    p.add_argument("--fleet", choices=["wake", "dial", "busy", "tls"], default="wake",
                   help="gateways write once, by datagram or by TLS, or every 2 s, likewise")
    p.add_argument("--hosts", type=int, choices=[3, 5], default=3)
    p.add_argument("--groups", type=int, default=1)
    p.add_argument("--starve", choices=["edge", "replica"], help="these nodes share one core")
    p.add_argument("--hogs", type=int, default=0, help="busy loops on that core")
    p.add_argument("--freeze", type=int, help="the second at which the primary of a single group is frozen for 1 s")
    p.add_argument("--stall", type=int, default=0, help="ms of each second in which the network stands still")
    p.add_argument("--loss", type=float, default=0, help="the share of packets that is lost between sites")
    p.add_argument("--fleet-loss", type=float, default=0, help="the share that is lost on the gateways' paths, each way")
    p.add_argument("--shards", type=int, default=5, help="processes that play the gateways")
    p.add_argument("--drain", type=int, default=15, help="seconds for the last writes")
    p.add_argument("--keep", type=Path, help="a folder for the logs and the report")
    p.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    o = p.parse_args()
    if o.freeze is not None and o.groups > 1:
        p.error("--freeze needs a single group")
    return o


def run(*command: object) -> str:
    return subprocess.run([str(word) for word in command], check=True, text=True, stdout=subprocess.PIPE).stdout


def scenario(o: argparse.Namespace) -> str:
    link = 'payload = [[1, 420, 480]]\nrtt = [0.04, 0.12]\nloss = [0.001, 0.001]\ntopic_choice = "own"\n'
    text = f"seed = 979\nduration = {o.steps[-1].end}\ndrain = {o.drain}\ntable_cap = 8192\nreplicas = {o.hosts}\n"
    once, transport = o.fleet in {"wake", "dial"}, 'transport = "tls"\n' if o.fleet in {"dial", "tls"} else ""
    if not once:
        text += f'[[group]]\nname = "fleet"\ncount = {o.capacity}\ninterval = 2\ndepth = 8\nskew = 4\n{link}{transport}'
    for i, (factor, begin, end) in enumerate(o.steps):
        if once:
            text += f'[[group]]\nname = "step{i}"\ncount = {round(factor * o.capacity * (end - begin))}\n'
            text += f'arrival = "periodic"\ninterval = 900\noffset = {begin}\nspread = {end - begin}\n{link}{transport}'
        elif factor != 0.5:
            text += f'[[event]]\nat = {begin}\naction = "surge"\ntarget = "fleet"\nfactor = {2 * factor}\nlength = {end - begin}\n'
    text += f'[[group]]\nname = "steady"\ncount = 100\ninterval = 1\ndepth = 8\n{link}'
    text += '[[group]]\nname = "commands"\ncount = 20\nkind = "command"\ninterval = 1\ndepth = 8\npayload = [[1, 32, 64]]\n'
    text += f'[[group]]\nname = "ears"\ncount = 200\ninterval = 60\n{link}'
    return text + '[[listeners]]\nname = "heard"\nsource = "commands"\ngateways = "ears"\n[[consumer]]\nname = "reader"\n'


class Rig:
    """Hosts are network namespaces, each named by its address. The cluster's have a replica of each group, and an edge."""

    def __init__(self, o: argparse.Namespace, work: Path) -> None:
        self.o, self.work, self.logs, self.cluster = o, work, work / "logs", work / "cluster"
        self.servers = ["10.9.1.1", "10.9.2.1", "10.9.3.1", "10.9.1.2", "10.9.2.2"][: o.hosts]
        self.loads = [f"10.9.5.{i + 1}" for i in range(o.shards)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.nodes: list[str] = []
        self.cores = sorted(os.sched_getaffinity(0))
        self.logs.mkdir()

    def spawn(self, name: str, host: str | None, *command: object, **env: str) -> None:
        starved = self.o.starve is not None and name.startswith((self.o.starve, "hog")) and host != OBSERVER
        cores = self.cores if self.o.starve is None else self.cores[-1:] if starved else self.cores[:-1]
        words = ["taskset", "-c", ",".join(map(str, cores))] + (["nsenter", f"--net=/run/netns/{host}"] if host else [])
        with (self.logs / name).open("wb") as log:
            self.processes[name] = subprocess.Popen([*words, *map(str, command)], stdout=log, stderr=log, env=os.environ | env)

    def start_network(self) -> None:
        hosts, settings = [*self.servers, OBSERVER, *self.loads], self.work / "settings"
        settings.write_bytes(bytes(HOST_SETTINGS.size * len(hosts)))
        run("cc", "-O2", HERE / "network.c", "-o", self.work / "network", "-lpthread")
        self.spawn("network", None, "nice", "-n", "-15", self.work / "network", settings, *hosts)
        while not (said := (self.logs / "network").read_text()):
            time.sleep(0.01)
        if said.strip() != "ready":
            sys.exit(said)
        for i, host in enumerate(hosts):
            run("ip", "netns", "add", host)
            run("ip", "link", "set", f"t{i}", "netns", host)
            run("ip", "-n", host, "link", "set", "lo", "up")
            run("ip", "-n", host, "addr", "add", f"{host}/16", "dev", f"t{i}")
            run("ip", "-n", host, "link", "set", f"t{i}", "mtu", 60000, "txqueuelen", 20000, "gso_max_segs", 1, "up")
            run("tc", "-n", host, "qdisc", "replace", "dev", f"t{i}", "root", "pfifo", "limit", 20000)

    def limit_interfaces(self) -> None:
        o = self.o
        with (self.work / "settings").open("r+b") as file, mmap.mmap(file.fileno(), 0) as settings:
            for i in range(o.shards):
                HOST_SETTINGS.pack_into(settings, (len(self.servers) + 1 + i) * HOST_SETTINGS.size, 0, 0, round(o.fleet_loss * 1e6))
            for i, host in enumerate(self.servers):
                rate = o.packets if o.limit in EXCESS else 0
                HOST_SETTINGS.pack_into(settings, i * HOST_SETTINGS.size, rate, EXCESS.get(o.limit, 0), round(o.loss * 1e6))
                if o.limit == "driver":
                    run("ip", "-n", host, "link", "set", f"t{i}", "txqueuelen", QUEUE)
                if o.limit == "shaper":  # tc limits bytes, so every packet counts as one of the largest size
                    qdisc = ["tc", "-n", host, "qdisc", "replace", "dev", f"t{i}"]
                    run(*qdisc, "root", "handle", "1:", "tbf", "rate", f"{o.packets * 64000}bps", "burst", 20 * 64000, "limit", 10**8, "mpu", 64000)
                    run(*qdisc, "parent", "1:1", "pfifo", "limit", QUEUE)

    def operate(self, *words: object) -> str:
        return run("nsenter", f"--net=/run/netns/{OBSERVER}", self.o.program, *words, "--dir", self.cluster)

    def start_cluster(self, gateways: int) -> None:
        """The last edge is the observer's, and has no limit."""
        o, edges = self.o, [*self.servers, OBSERVER]
        sites = [f"--site=s{s}=" + ",".join(h for h in self.servers if h.split(".")[2] == s) for s in "123"]
        self.operate("init", *sites, "--edges", ",".join(edges), "--groups", o.groups, "--gateways", max(gateways, 100000),
                     "--sessions", 8192, "--disk-budget", "4GiB", "--commands", "commands/,$drill/commands/")  # fmt: skip
        head, *listed = (self.cluster / "cluster.toml").read_text().split("[[edge]]")
        for view, some in ("fleet", listed[:-1]), ("audit", listed[-1:]):
            shutil.copytree(self.cluster / "authority", self.work / view / "authority")
            shutil.copy(self.cluster / "admin.pem", self.work / view)
            (self.work / view / "cluster.toml").write_text("[[edge]]".join([head, *some]))
        for folder in sorted(self.cluster.glob("replica-*")):
            host = re.findall(r"peer = '(.*):", head)[len(self.nodes)]
            self.nodes.append(folder.name)
            self.spawn(folder.name, host, o.program, "replica", "--dir", folder)
        for i, host in enumerate(edges):
            self.nodes.append(f"edge-{i}")
            self.spawn(f"edge-{i}", host, o.program, "edge", "--dir", self.cluster / f"edge-{i}")
        self.operate("status", "--wait", "--timeout", "40s")

    def freeze(self, name: str, seconds: float) -> None:
        self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.processes[name].send_signal(signal.SIGCONT)

    def freeze_primary(self) -> None:
        followed = re.findall(r'"following the primary".*?"primary":(\d)', (self.logs / f"edge-{len(self.servers)}").read_text())
        self.freeze(f"replica-{followed[-1]}", 1)

    def play(self) -> dict[str, Any]:
        """Returns the drill's report."""
        o, records, text = self.o, self.work / "records", scenario(self.o)
        gateways, drill = sum(map(int, re.findall(r"count = (\d+)", text))), [o.gateways_program or o.program, "drill"]
        self.start_network()
        self.start_cluster(gateways)
        records.mkdir()
        (self.logs / "scenario.toml").write_text(text)
        start = int(time.time() + 10 + gateways / (20000 if o.starve else 8000 * o.shards))
        shared = [self.logs / "scenario.toml", "--warm", "--start", start]
        self.spawn("observer", OBSERVER, *drill, "observe", *shared, "--dir", self.work / "audit", "--out", records / "observer.json.gz")
        for i, host in enumerate(self.loads):
            self.spawn(f"shard-{i}", host, *drill, "shard", *shared, "--dir", self.work / "fleet",
                       "--shard", f"{i}/{o.shards}", "--out", records / f"shard-{i}.json.gz", GOMAXPROCS="1")  # fmt: skip
        parts = [p for name, p in self.processes.items() if name.startswith(("shard", "observer"))]
        time.sleep(max(0, start + 0.9 - time.time()))
        self.limit_interfaces()
        for i in range(o.hogs):
            self.spawn(f"hog-{i}", None, "sh", "-c", "while :; do :; done")
        if o.freeze is not None:
            threading.Timer(start + o.freeze - time.time(), self.freeze_primary).start()
        while any(p.poll() is None for p in parts):
            time.sleep(1)
            if o.stall:
                self.freeze("network", o.stall / 1000)
        if crashed := [name for name in self.nodes if self.processes[name].poll() is not None]:
            sys.exit(f"these nodes have ended: {crashed}")
        # Its status is not 0 if writes are pending, which the report says too.
        subprocess.run([*map(str, drill), "merge", records, "--report", self.logs / "report.json"], stdout=subprocess.DEVNULL, check=False)
        return dict(json.loads((self.logs / "report.json").read_text()))


def show(o: argparse.Namespace, report: dict[str, Any]) -> bool:
    """Prints the figures, and reports whether the audit found nothing wrong."""
    acked = [second["acked"] for second in report["timeline"]]
    slow = [t for t, second in enumerate(report["timeline"][: o.steps[-1].end]) if (second["ready_p99_ms"] or 1e9) > 1000]
    _, begin, end = max(o.steps)
    if o.freeze is not None:
        begin, end = o.freeze, o.freeze + 4
    print("thousands acknowledged in each second:", *(f"{count / 1000:.0f}" for count in acked))
    wrong = [v for v in report["violations"] or [] if v["kind"] != INCOMPLETE]
    figures = {
        "carried": round(sum(acked[begin + 1 : end]) / (end - begin - 1)),
        "best": round(max(sum(acked[t : t + 3]) for t in range(len(acked))) / 3),
        "last_slow_second": max(slow, default=None),
        "longest_gap_ms": report["longest_gap_ms"],
        "steady_p99_ms": report["groups"]["steady"]["latency_ms"]["p99"],
        "commands_p99_ms": report["groups"]["commands"]["latency_ms"]["p99"],
        "reader_lag_ms": report["consumers"]["reader"]["lag_ms"]["p99"],
        "pending": report["writes"]["pending"],
        "load_late_ms": report["runner"]["behind_ms"]["p99"],
        "audit": wrong or ("incomplete" if report["violations"] else "passed"),
    }
    print(*(f"{name}={round(value) if isinstance(value, float) else value}" for name, value in figures.items()))
    return not wrong


def main() -> int:
    o = parse_options()
    if not o.inside:  # so that every process, namespace and mount ends with the run
        os.execvp("unshare", ["unshare", "--net", "--mount-proc", "--pid", "--kill-child", sys.executable, *sys.argv, "--inside"])
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    work = Path("/run/netns")
    work.mkdir(exist_ok=True)
    run("mount", "-t", "tmpfs", "-o", "size=32g", "none", work)
    rig = Rig(o, Path(tempfile.mkdtemp(dir=work)))
    try:
        return 0 if show(o, rig.play()) else 1
    finally:
        if o.keep:
            shutil.copytree(rig.logs, o.keep, dirs_exist_ok=True)


if __name__ == "__main__":
    sys.exit(main())

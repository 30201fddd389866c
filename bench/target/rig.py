#!/usr/bin/env python3
"""Runs an audited drill on separate machines. README.md in this folder has the steps.

It never reaches another machine, except to download the records. You run it on each, and apply the faults.
"""

import argparse
import gzip
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

Table = dict[str, Any]
RECORDS_PORT = 7399


def load(path: Path) -> Table:
    return tomllib.loads(path.read_text())


def host_of(address: str) -> str:
    return address.rpartition(":")[0].strip("[]")


def prepare(layout_file: Path, program: Path, kit: Path) -> None:
    """Makes the folder that every machine needs."""
    layout = load(layout_file)
    kit.mkdir(mode=0o700, parents=True)
    here = Path(__file__).parent
    for source, name in (layout_file, "layout.toml"), (program, "harrowgate"), (here / "rig.py", "rig.py"), (here / "watch.py", "watch.py"):
        shutil.copy(source, kit / name)

    def run(*args: str | Path) -> bytes:
        done = subprocess.run([kit / "harrowgate", *args], capture_output=True, check=False)
        if done.returncode != 0:
            sys.exit(done.stderr.decode())
        return done.stdout

    (kit / "scenario.toml").write_bytes(run("drill", layout["scenario"], "--show"))
    cluster, sites = kit / "cluster", layout["site"]
    edges = [host for site in sites.values() for host in site["edges"]]
    placement = [f"--site={name}={','.join(site['replicas'])}" for name, site in sites.items()]
    run("init", "--dir", cluster, *placement, "--edges", ",".join(edges), *layout.get("init", []))

    # The audit reads through an edge on each replica's and observer's machine. Those that have none of the fleet's get their own.
    readers = list(dict.fromkeys([host for site in sites.values() for host in site["replicas"]] + layout["observers"]))
    private = [host for host in readers if host not in edges]
    for host in private:
        run("add-edge", host, "--dir", cluster, "--timeout", "1ms")
    head, *listed = (cluster / "cluster.toml").read_text().split("[[edge]]")
    edge_on = {host_of(edge["binary"]): text for edge, text in zip(load(cluster / "cluster.toml")["edge"], listed, strict=True)}
    public = len(listed) - len(private)
    views = {"fleet": listed[:public]} | {host: [edge_on[host]] for host in readers}
    regions = layout.get("regions", 1)
    views |= {f"region-{i}": listed[i:public:regions] for i in range(regions)}
    for name, some in views.items():
        view = kit / "views" / name
        shutil.copytree(cluster / "authority", view / "authority")
        shutil.copy(cluster / "admin.pem", view)
        (view / "cluster.toml").write_text("[[edge]]".join([head, *some]))


class Machine:
    """One host of the layout. Nodes' folders are under data. Logs, records and process ids are under work."""

    def __init__(self, host: str, data: Path, work: Path) -> None:
        self.kit, self.host, self.data, self.work = Path(__file__).resolve().parent, host, data, work
        self.layout, self.cluster = load(self.kit / "layout.toml"), load(self.kit / "cluster" / "cluster.toml")
        self.program, self.records = self.kit / "harrowgate", work / "records"
        self.groups = max(1, len(self.cluster.get("groups", [])))
        if host not in [at for _, at in self.nodes()] + self.layout["load"]:
            sys.exit(f"{host} is not in the layout")
        self.records.mkdir(parents=True, exist_ok=True)

    def replicas(self) -> Iterator[tuple[str, str]]:
        size = len(self.cluster["replica"]) // self.groups
        for i, replica in enumerate(self.cluster["replica"]):
            yield f"{i // size}-{i % size}" if self.groups > 1 else str(i), host_of(replica["peer"])

    def nodes(self) -> Iterator[tuple[str, str]]:
        """Yields each node's name and host."""
        yield from ((f"replica-{name}", host) for name, host in self.replicas())
        yield from ((edge["name"], host_of(edge["binary"])) for edge in self.cluster["edge"])

    def parts(self) -> Iterator[tuple[str, str, list[str]]]:
        """Yields the name, host and arguments of each part of the drill."""
        views, observers, loads = self.kit / "views", self.layout["observers"], self.layout["load"]
        for group in range(self.groups):
            host = observers[group % len(observers)]
            yield f"observer-{group}", host, ["observe", "--witnesses", "--outside-faults", f"--group={group}", f"--dir={views / host}"]
        for name, host in self.replicas():
            yield f"witness-{name}", host, ["witness", f"--replica={name}", f"--dir={views / host}"]
        shards = len(loads) * self.layout["shards_per_machine"]
        for i in range(shards):
            region = f"region-{i % len(loads) % self.layout.get('regions', 1)}"
            yield f"shard-{i}", loads[i % len(loads)], ["shard", f"--shard={i}/{shards}", f"--dir={views / region}"]

    def running(self, name: str) -> int | None:
        """Returns a process's id, if it still runs. After a reboot another program may have that id."""
        with suppress(OSError, ValueError):
            pid, command = (self.work / f"{name}.pid").read_text().split("\n", 1)
            if command and Path(f"/proc/{pid}/cmdline").read_text().endswith(command):
                return int(pid)
        return None

    def start(self, name: str, *command: str | Path) -> None:
        if self.running(name):
            return
        environment = os.environ | ({"GOMAXPROCS": "1"} if name.startswith("shard") else {})
        with open(self.work / f"{name}.log", "ab") as log:
            pid = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, start_new_session=True).pid
        (self.work / f"{name}.pid").write_text(f"{pid}\n" + "".join(f"{word}\0" for word in command[1:]))

    def up(self) -> None:
        """Starts whatever should be running and is not, so it also follows a power cut."""
        mine = [name for name, host in self.nodes() if host == self.host]
        for name in mine:
            if not (self.data / name).exists():
                shutil.copytree(self.kit / "cluster" / name, self.data / name)
                subprocess.run(["sync", "--file-system", self.data], check=True)
            self.start(name, self.program, name.split("-")[0], "--dir", self.data / name)
        self.start("records", sys.executable, "-m", "http.server", "--bind", self.layout.get("bind", self.host), "-d", self.records, str(RECORDS_PORT))
        metrics = [f"{name}={load(self.data / name / 'node.toml')['listen']['metrics']}" for name in mine]
        self.start("watch", sys.executable, self.kit / "watch.py", "record", self.work, "--nodes", *metrics, "--profiles", *self.layout.get("profiles", []))
        if (self.work / "start").exists():
            self.start_parts("witness")

    def start_parts(self, kind: str = "") -> None:
        warm = ["--warm"] if self.layout.get("warm", True) else []
        shared = [str(self.kit / "scenario.toml"), *warm, *self.layout.get("drill", []), "--start", (self.work / "start").read_text()]
        for name, host, args in self.parts():
            record = self.records / f"{name}.json.gz"
            if host == self.host and name.startswith(kind) and not record.exists():
                profile = [f"--cpu-profile={self.work / name}.pprof"] if name in ("shard-0", "observer-0") else []
                self.start(name, self.program, "drill", *args, *shared, *profile, "--out", record)

    def play(self, start: int) -> None:
        if busy := [name for name, _, _ in self.parts() if self.running(name)]:
            sys.exit(f"{busy[0]} of the last run has not ended")
        for record in self.records.iterdir():
            record.unlink()
        with open(self.work / "start", "w") as file:
            file.write(str(start))
            file.flush()
            os.fsync(file.fileno())
        self.start_parts()

    def wait(self) -> None:
        mine = [name for name, host, _ in self.parts() if host == self.host]
        while any(map(self.running, mine)):
            time.sleep(0.5)
        if failed := [name for name in mine if not (self.records / f"{name}.json.gz").exists()]:
            sys.exit(f"{', '.join(failed)} left no record: see the logs in {self.work}")

    def report(self, faults: list[str]) -> None:
        gathered = self.work / "gathered"
        shutil.rmtree(gathered, ignore_errors=True)
        gathered.mkdir()
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for name, host, _ in self.parts():
            try:
                with direct.open(f"http://{host}:{RECORDS_PORT}/{name}.json.gz", timeout=60) as record:
                    (gathered / f"{name}.json.gz").write_bytes(record.read())
            except OSError as error:  # the audit decides whether it can do without
                print(f"no record of {name} from {host}: {error}", file=sys.stderr)
        outputs = [f"--report={self.work / 'report.json'}", f"--html={self.work / 'report.html'}"]
        sys.exit(subprocess.call([self.program, "drill", "merge", gathered, *outputs, *(f"--fault={text}" for text in faults)]))

    def collect(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        for file in self.work.iterdir():
            if file.suffix in (".log", ".jsonl"):
                (folder / f"{file.name}.gz").write_bytes(gzip.compress(file.read_bytes()))
            elif file.suffix == ".pprof" or file.stem in ("start", "report"):
                shutil.copy(file, folder)

    def signal_all(self, number: int) -> None:
        for file in self.work.glob("*.pid"):
            if pid := self.running(file.stem):
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

    def freeze(self) -> None:
        self.signal_all(signal.SIGSTOP)

    def kill(self) -> None:
        self.signal_all(signal.SIGKILL)
        time.sleep(0.5)  # a killed process frees its ports and locks last


def main() -> None:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    preparing = verbs.add_parser("prepare", help="make the kit, on the operator's machine")
    for name in "layout_file", "program", "kit":
        preparing.add_argument(name, type=path)

    def on_machine(verb: str, purpose: str) -> argparse.ArgumentParser:
        p = verbs.add_parser(verb, help=purpose)
        p.add_argument("host", help="this machine, as the layout names it")
        p.add_argument("data", type=path, help="a folder for its nodes")
        p.add_argument("work", type=path, help="a folder for its logs and records")
        return p

    on_machine("up", "start this machine's nodes, and after a fault its witnesses")
    on_machine("play", "start its parts of the drill").add_argument("start", type=int, help="of the run, in Unix seconds")
    on_machine("wait", "wait for those parts to end")
    on_machine("report", "on one machine: gather the records and audit them").add_argument("faults", nargs="*", help="as for drill merge --fault")
    on_machine("collect", "copy its logs, trace, profiles and any report to a folder").add_argument("folder", type=path)
    on_machine("freeze", "make its processes fall silent")
    on_machine("kill", "kill its processes")
    args = vars(parser.parse_args())
    if (verb := args.pop("verb")) == "prepare":
        prepare(**args)
    else:
        getattr(Machine(args.pop("host"), args.pop("data"), args.pop("work")), verb)(**args)


if __name__ == "__main__":
    main()

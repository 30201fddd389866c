#!/usr/bin/env python3
"""Runs an audited drill on separate machines. README.md in this folder has the steps.

It never reaches another machine, except to download records and settings. You run it on each, and apply the faults.
"""

import argparse
import gzip
import io
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

Table = dict[str, Any]
RECORDS_PORT = 7399
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def load(path: Path) -> Table:
    return tomllib.loads(path.read_text())


def host_of(address: str) -> str:
    return address.rpartition(":")[0].strip("[]")


def run(program: Path, *args: str | Path) -> bytes:
    done = subprocess.run([program, *args], capture_output=True, check=False)
    if done.returncode != 0:
        sys.exit((done.stdout + done.stderr).decode())
    return done.stdout


def private_edges(layout: Table) -> tuple[list[str], list[str]]:
    """The audit reads through an edge on each replica's and observer's machine. Returns those hosts, and the ones that have none of the fleet's."""
    sites = layout["site"].values()
    readers = list(dict.fromkeys([host for site in sites for host in site["replicas"] + site.get("added", [])] + layout["observers"]))
    return readers, [host for host in readers if all(host not in site["edges"] for site in sites)]


def prepare(layout_file: Path, program: Path, kit: Path, driver: Path | None) -> None:
    """Makes the folder that every machine needs."""
    layout = load(layout_file)
    kit.mkdir(mode=0o700, parents=True)
    here = Path(__file__).parent
    for source, name in (layout_file, "layout.toml"), (program, "harrowgate"), (here / "rig.py", "rig.py"), (here / "watch.py", "watch.py"):
        shutil.copy(source, kit / name)
    if driver:
        shutil.copy(driver, kit / "driver")
    else:
        (kit / "driver").symlink_to("harrowgate")

    (kit / "scenario.toml").write_bytes(run(kit / "driver", "drill", layout["scenario"], "--show"))
    cluster, sites = kit / "cluster", layout["site"]
    edges = [host for site in sites.values() for host in site["edges"]]
    placement = [(f"--site={name}=" if len(sites) > 1 else "--replicas=") + ",".join(site["replicas"]) for name, site in sites.items()]
    run(program, "init", "--dir", cluster, *placement, "--edges", ",".join(edges), *layout.get("init", []))
    for host in private_edges(layout)[1]:
        run(program, "add-edge", host, "--dir", cluster, "--timeout", "1ms")
    # init would deal replicas over the hosts that are to be added, if it were told of them.
    text = (cluster / "cluster.toml").read_text()
    for name, site in sites.items():
        new = [host for host in site.get("added", []) if host not in site["replicas"]]
        text = text.replace(f"\n{name} = [", f"\n{name} = [" + "".join(f"'{host}', " for host in new), 1)
    (cluster / "cluster.toml").write_text(text)
    write_views(kit, layout)


def write_views(kit: Path, layout: Table) -> None:
    """Makes a cluster's folder for each part of the drill, which lists only the edges that it is to use."""
    cluster, (readers, private) = kit / "cluster", private_edges(layout)
    head, *listed = (cluster / "cluster.toml").read_text().split("[[edge]]")
    edge_on = {host_of(edge["binary"]): text for edge, text in zip(load(cluster / "cluster.toml")["edge"], listed, strict=True)}
    public = len(listed) - len(private)
    views = {"fleet": listed[:public]} | {host: [edge_on[host]] for host in readers}
    regions = layout.get("regions", 1)
    views |= {f"region-{i}": listed[i:public:regions] for i in range(regions)}
    for name, some in views.items():
        view = kit / "views" / name
        shutil.copytree(cluster / "authority", view / "authority", dirs_exist_ok=True)
        shutil.copy(cluster / "admin.pem", view)
        (view / "cluster.toml").write_text("[[edge]]".join([head, *some]))


class Machine:
    """One host of the layout. Nodes' folders are under data. Logs, records and process ids are under work."""

    def __init__(self, host: str, data: Path, work: Path) -> None:
        self.kit, self.host, self.data, self.work = Path(__file__).resolve().parent, host, data, work
        self.layout = load(self.kit / "layout.toml")
        self.program, self.driver, self.records = self.kit / "harrowgate", self.kit / "driver", work / "records"
        self.read_cluster()
        if host not in [at for _, at in self.nodes()] + self.layout["load"]:
            sys.exit(f"{host} is not in the layout")
        self.records.mkdir(parents=True, exist_ok=True)

    def read_cluster(self) -> None:
        self.cluster = load(self.kit / "cluster" / "cluster.toml")
        self.groups = max(1, len(self.cluster.get("groups", [])))

    def download(self, host: str, name: str) -> bytes:
        with DIRECT.open(f"http://{host}:{RECORDS_PORT}/{name}", timeout=60) as response:
            return bytes(response.read())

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

    def start_node(self, name: str, source: Path) -> None:
        if not (self.data / name).exists():
            shutil.copytree(source, self.data / name)
            subprocess.run(["sync", "--file-system", self.data], check=True)
        self.start(name, self.program, name.split("-")[0], "--dir", self.data / name)

    def up(self) -> None:
        """Starts whatever should be running and is not, so it also follows a power cut."""
        mine = [name for name, host in self.nodes() if host == self.host]
        for name in mine:
            self.start_node(name, self.kit / "cluster" / name)
        self.start("records", sys.executable, "-m", "http.server", "--bind", self.layout.get("bind", self.host), "-d", self.records, str(RECORDS_PORT))
        metrics = [f"{name}={load(self.data / name / 'node.toml')['listen']['metrics']}" for name in mine]
        self.start("watch", sys.executable, self.kit / "watch.py", "record", self.work, "--nodes", *metrics, "--profiles", *self.layout.get("profiles", []))
        if (self.work / "start").exists():
            self.start_parts("witness")

    def split(self) -> None:
        """Leaves group 0 only commands. The first observer's machine is the operator's, and the others copy its folder."""
        folder, operator = self.kit / "cluster", self.layout["observers"][0]
        hosts = [host for site in self.layout["site"].values() for host in site.get("added", [])]
        for step in "planned", "done":
            if self.host == operator:
                run(self.program, "status", "--wait", "--timeout=1m", "--dir", folder)
                answer = run(self.program, "split", "0", "--all", "--replicas", ",".join(hosts), "--json", "--dir", folder)
                (folder / "split.json").write_bytes(answer)
                with tarfile.open(self.work / "folder.tar", "w") as archive:
                    archive.add(folder, ".")
                (self.work / "folder.tar").rename(self.records / f"{step}.tar")
            else:
                with tarfile.open(fileobj=io.BytesIO(self.await_file(operator, f"{step}.tar"))) as archive:
                    archive.extractall(folder)
            for replica in json.loads((folder / "split.json").read_text())["new"]:
                if replica["host"] == self.host:
                    self.start_node(replica["name"], folder / Path(replica["dir"]).name)
        self.read_cluster()
        write_views(self.kit, self.layout)
        self.signal("watch", signal.SIGKILL)  # it starts again below, with the new replica
        while self.running("watch"):
            time.sleep(0.05)
        self.up()

    def await_file(self, host: str, name: str) -> bytes:
        for _ in range(450):
            with suppress(OSError):
                return self.download(host, name)
            time.sleep(0.2)
        sys.exit(f"{host} has not offered {name} within 90 s")

    def start_parts(self, kind: str = "") -> None:
        warm = ["--warm"] if self.layout.get("warm", True) else []
        shared = [str(self.kit / "scenario.toml"), *warm, *self.layout.get("drill", []), "--start", (self.work / "start").read_text()]
        for name, host, args in self.parts():
            record = self.records / f"{name}.json.gz"
            if host == self.host and name.startswith(kind) and not record.exists():
                profile = [f"--cpu-profile={self.work / name}.pprof"] if name in ("shard-0", "observer-0") else []
                self.start(name, self.driver, "drill", *args, *shared, *profile, "--out", record)

    def play(self, start: int) -> None:
        if busy := [name for name, _, _ in self.parts() if self.running(name)]:
            sys.exit(f"{busy[0]} of the last run has not ended")
        for record in self.records.glob("*.json.gz"):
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
        for name, host, _ in self.parts():
            try:
                (gathered / f"{name}.json.gz").write_bytes(self.download(host, f"{name}.json.gz"))
            except OSError as error:  # the audit decides whether it can do without
                print(f"no record of {name} from {host}: {error}", file=sys.stderr)
        outputs = [f"--report={self.work / 'report.json'}", f"--html={self.work / 'report.html'}"]
        sys.exit(subprocess.call([self.driver, "drill", "merge", gathered, *outputs, *(f"--fault={text}" for text in faults)]))

    def collect(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        for file in self.work.iterdir():
            if file.suffix in (".log", ".jsonl"):
                (folder / f"{file.name}.gz").write_bytes(gzip.compress(file.read_bytes()))
            elif file.suffix == ".pprof" or file.stem in ("start", "report"):
                shutil.copy(file, folder)
        for file in self.records.glob("shard-*.json.gz"):  # their times, which tell one region from another
            shard = json.loads(gzip.decompress(file.read_bytes()))["Shard"]
            times = {key: shard.get(key) for key in ("Groups", "Listeners", "Orders", "Behind")}
            (folder / file.name).write_bytes(gzip.compress(json.dumps(times).encode()))
        shutil.copy(self.kit / "scenario.toml", folder)
        (folder / "processor").write_text(Path("/proc/cpuinfo").read_text().split("flags")[0])

    def signal(self, name: str, number: int) -> None:
        if pid := self.running(name):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def signal_all(self, number: int) -> None:
        for file in self.work.glob("*.pid"):
            self.signal(file.stem, number)

    def slow(self, begin: int, end: int, share: float) -> None:
        """Lets the edge run only for a share of every 100 ms, as the drill's action "slow" does."""
        start = int((self.work / "start").read_text())
        edge = next(name for name, host in self.nodes() if host == self.host and name.startswith("edge"))
        time.sleep(max(0, start + begin - time.time()))
        while time.time() < start + end:
            self.signal(edge, signal.SIGSTOP)
            time.sleep(0.1 * (1 - share))
            self.signal(edge, signal.SIGCONT)
            time.sleep(0.1 * share)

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
    preparing.add_argument("--driver", type=path, help="another build to play the drill, so that two builds of the servers can get the same load")

    def on_machine(verb: str, purpose: str) -> argparse.ArgumentParser:
        p = verbs.add_parser(verb, help=purpose)
        p.add_argument("host", help="this machine, as the layout names it")
        p.add_argument("data", type=path, help="a folder for its nodes")
        p.add_argument("work", type=path, help="a folder for its logs and records")
        return p

    on_machine("up", "start this machine's nodes, and after a fault its witnesses")
    on_machine("split", "give group 0's gateways to a new group, on the hosts that the layout calls added")
    on_machine("play", "start its parts of the drill").add_argument("start", type=int, help="of the run, in Unix seconds")
    on_machine("wait", "wait for those parts to end")
    on_machine("report", "on one machine: gather the records and audit them").add_argument("faults", nargs="*", help="as for drill merge --fault")
    on_machine("collect", "copy its logs, trace, profiles and any report to a folder").add_argument("folder", type=path)
    slowing = on_machine("slow", "starve its edge between two seconds of the run")
    for name, kind in ("begin", int), ("end", int), ("share", float):
        slowing.add_argument(name, type=kind)
    on_machine("freeze", "make its processes fall silent")
    on_machine("kill", "kill its processes")
    args = vars(parser.parse_args())
    if (verb := args.pop("verb")) == "prepare":
        prepare(**args)
    else:
        getattr(Machine(args.pop("host"), args.pop("data"), args.pop("work")), verb)(**args)


if __name__ == "__main__":
    main()

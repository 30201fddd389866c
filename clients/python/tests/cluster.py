"""A real cluster on loopback, from `harrowgate up`."""

import base64
import functools
import json
import os
import re
import selectors
import signal
import socket
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple, Self

from harrowgate.connection import Connection

REPOSITORY = Path(__file__).resolve().parents[3]
ADDRESS = re.compile(r"127\.0\.0\.1:\d+")

# `harrowgate up` gives no new cluster a port whose lock, in this range, has a listener.
# See internal/lab/local/ports.go.
_FIRST_LOCK, _LOCKS = 21384, 11384


class Record(NamedTuple):
    commit: int
    offset: int
    session: int
    payload: bytes


@functools.cache
def _binary() -> Path:
    path = REPOSITORY / "bin" / "harrowgate"
    subprocess.run(["go", "build", "-o", path, "./cmd/harrowgate"], cwd=REPOSITORY, check=True)
    return path


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the condition did not come true in 60 s")
        time.sleep(0.02)


def dial(address: tuple[str, int], context: ssl.SSLContext) -> Connection:
    """Return a connection once it is greeted."""
    connection = Connection(address, context)
    try:
        while connection.awaited:
            with selectors.DefaultSelector() as selector:
                selector.register(connection.socket, connection.awaited)
                if not selector.select(60):
                    raise TimeoutError("no greeting in 60 s")
            connection.advance()
    except BaseException:
        connection.socket.close()
        raise
    return connection


class Cluster:
    def __init__(self, *flags: str) -> None:
        self._flags = flags
        self._aside: ExitStack | None = None

    def __enter__(self) -> Self:
        self._temporary = tempfile.TemporaryDirectory()
        self.folder = Path(self._temporary.name) / "cluster"
        self._start()
        return self

    def _start(self) -> None:
        self._up = subprocess.Popen(
            [_binary(), "up", "--dir", self.folder, "--json", *self._flags], stdout=subprocess.PIPE
        )
        assert self._up.stdout
        self._nodes = json.loads(self._up.stdout.readline())
        self.edges: list[str] = self._nodes["binary"]
        if self._aside is None:  # so that no other test takes the ports during a restart
            self._aside = ExitStack()
            for address in self.addresses() + self._nodes["mqtt"]:
                lock = _FIRST_LOCK + int(address.rpartition(":")[2]) % _LOCKS
                self._aside.enter_context(socket.create_server(("127.0.0.1", lock)))

    def addresses(self) -> list[str]:
        """Return those in cluster.toml, in its order."""
        return ADDRESS.findall((self.folder / "cluster.toml").read_text())

    def _stop(self) -> None:
        self._up.terminate()
        self._up.communicate()

    def __exit__(self, *_: object) -> None:
        self._stop()
        self._temporary.cleanup()
        if self._aside:
            self._aside.close()

    def run(self, *arguments: str, folder: Path | None = None) -> bytes:
        command: list[str | Path] = [_binary(), *arguments, "--dir", folder or self.folder]
        return subprocess.check_output(command, stdin=subprocess.DEVNULL)

    def credential(self, name: str, *flags: str, role: str = "gateway") -> Path:
        path = self.folder / f"{name}.pem"
        topics = () if "--topics" in flags else ("--all-topics",)
        self.run("credential", "issue", name, "--role", role, "--out", str(path), *topics, *flags)
        return path

    def primary(self) -> Any:
        """Return the primary's entry in `status --json`. A stall can bring an election at any time."""
        status: dict[str, Any] = {}

        def has_primary() -> bool:
            command = [str(_binary()), "status", "--json", "--dir", str(self.folder)]
            status.update(json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout))
            return status["primary"] is not None

        wait_until(has_primary)
        return status["replicas"][status["primary"]]

    def signal(self, kind: str, index: int, number: signal.Signals) -> None:
        """Signal one of the "replicas" or "edges"."""
        os.kill(self._nodes[kind][index]["pid"], number)

    def kill_signer(self) -> None:
        os.kill(self._nodes["signer"]["pid"], signal.SIGKILL)

    def data(self, index: int) -> Path:
        """Return a replica's data folder."""
        return Path(self._nodes["replicas"][index]["data"])

    def restart(self, meanwhile: Callable[[], object]) -> None:
        """Stop every node, and start them again on the same ports."""
        self._stop()
        meanwhile()
        self._start()

    def records(self, prefix: str) -> list[Record]:
        """Read from the primary, which has applied every acknowledged write."""
        lines = self.run("consume", prefix, "--json", "--replica", str(self.primary()["index"])).splitlines()
        return [
            Record(r["commit"], r["offset"], r["session"], base64.b64decode(r["payload"]))
            for r in map(json.loads, lines)
        ]

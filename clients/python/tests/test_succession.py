"""A cluster that comes back after an operator has replaced it."""

import os
import shutil
import tempfile
import unittest
from unittest import mock

from harrowgate import Consumer, OtherClusterError
from harrowgate.connection import load_credential, parse_address
from harrowgate.succession import ReplacedError

from .cluster import ADDRESS, Cluster, dial, wait_until


class Standby(Cluster):
    """A salvage of a stopped cluster, on other ports."""

    def __init__(self, parent: Cluster, *flags: str) -> None:
        super().__init__()
        self._parent, self._salvage_flags = parent, flags

    def _start(self) -> None:
        self._parent.run("status", "--wait")
        self._parent.restart(self._salvage)
        super()._start()

    def _salvage(self) -> None:
        backup = self.folder.with_name("backup")
        shutil.copytree(self._parent.folder / "authority", backup / "authority")
        # Otherwise the new edges would stop the parent before any client could.
        (backup / "authority" / "own-edges.txt").unlink()
        with Cluster(*self._parent._flags) as spare:  # whose ports stay set aside
            free, self._aside, spare._aside = iter(spare.addresses()), spare._aside, None
        settings = (self._parent.folder / "cluster.toml").read_text()
        (backup / "cluster.toml").write_text(ADDRESS.sub(lambda _: next(free), settings))
        data = shutil.copytree(self._parent.data(0), self.folder.with_name("data"))
        arguments = ["--data", str(data), "--out", str(self.folder), *self._salvage_flags]
        self._parent.run("salvage", "0", *arguments, folder=backup)


class SuccessionTest(unittest.TestCase):
    def setUp(self) -> None:
        state = self.enterContext(tempfile.TemporaryDirectory())
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=state, STATE_DIRECTORY=""))

    def test_a_later_program_knows_that_the_parent_is_replaced(self) -> None:
        parent = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        credential, old_edge = parent.credential("meter"), parse_address(parent.edges[0])
        elsewhere = shutil.copy(credential, self.enterContext(tempfile.TemporaryDirectory()))
        successor = self.enterContext(Standby(parent, "--replace-parent"))
        dial(parse_address(successor.edges[0]), load_credential(credential)).socket.close()

        with mock.patch("harrowgate.wire.replaced", return_value=b""):  # The parent goes on greeting.
            self.assertRaises(ReplacedError, dial, old_edge, load_credential(elsewhere))
        os.environ["XDG_STATE_HOME"] = os.devnull  # Only the credential's folder is left.
        self.assertRaises(ReplacedError, dial, old_edge, load_credential(credential))
        wait_until(lambda: len(list(parent.folder.glob("replica-*/replaced.pem"))) > 1)

    def test_a_client_that_has_met_the_successor_leaves_the_parent_and_stops_it(self) -> None:
        parent = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        context = load_credential(parent.credential("meter"))
        successor = self.enterContext(Standby(parent, "--replace-parent"))
        earlier = dial(parse_address(parent.edges[0]), context)
        self.addCleanup(earlier.socket.close)
        dial(parse_address(successor.edges[0]), context).socket.close()

        self.assertRaises(ReplacedError, earlier.flush)
        self.assertRaises(ReplacedError, dial, parse_address(parent.edges[0]), context)
        wait_until(lambda: len(list(parent.folder.glob("replica-*/replaced.pem"))) > 1)

    def test_one_edge_of_the_successor_ends_a_consumer_that_keeps_its_cursor(self) -> None:
        parent = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        credential = parent.credential("reader", role="consumer")
        with Consumer(parent.edges, credential, "t") as consumer:
            cursor = consumer.next().cursor
        successor = self.enterContext(Standby(parent, "--replace-parent"))
        with Consumer(parent.edges + successor.edges, credential, "t", cursor=cursor) as consumer:
            dial(parse_address(successor.edges[0]), load_credential(credential)).socket.close()
            self.assertRaises(OtherClusterError, consumer.next, timeout=60)

    def test_a_rehearsal_changes_nothing(self) -> None:
        parent = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        context = load_credential(parent.credential("meter"))
        rehearsal = self.enterContext(Standby(parent))
        first, second = (dial(parse_address(c.edges[0]), context) for c in (rehearsal, parent))
        for connection in (first, second):
            connection.flush()
            connection.socket.close()
        self.assertNotEqual(first.greeting.cluster, second.greeting.cluster)

"""Whole programs that end, fork or are signalled with writes unfinished."""

import itertools
import os
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import unittest
from pathlib import Path

from . import knownbug
from .cluster import Cluster

PROLOGUE = """
import atexit, gc, multiprocessing, os, signal, sys, threading, time
atexit.register(lambda: last_hook())
def last_hook(): pass
import harrowgate
def connect(): return harrowgate.Client(sys.argv[3:], sys.argv[1])
def submit(client, first=0, count=200):
    return [client.submit(sys.argv[2], b"%d" % i) for i in range(first, first + count)]
"""
NUMBERS = itertools.count()


class ProcessTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster("--replicas", "3"))

    def check(
        self, code: str, status: int = 0, stored: int = 200, says: str = "", *, up: bool = True
    ) -> None:
        name = f"program{next(NUMBERS)}"
        topic, edges = name + "/", self.cluster.edges
        credential = self.cluster.credential(name, "--topics", topic)
        program = Path(self.enterContext(tempfile.TemporaryDirectory()), "program.py")
        program.write_text(PROLOGUE + textwrap.dedent(code))
        with socket.socket() as unheard:
            unheard.bind(("127.0.0.1", 0))
            if not up:
                edges = [f"127.0.0.1:{unheard.getsockname()[1]}"]
            run = subprocess.run(
                [sys.executable, program, credential, topic, *edges],
                env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])},
                capture_output=True,
                text=True,
                timeout=120,
            )
        self.assertEqual(run.returncode, status, run.stderr)
        self.assertRegex(run.stderr, says or "^$")
        payloads = [r.payload for r in self.cluster.records(topic)]
        self.assertTrue(payloads == [b"%d" % i for i in range(stored)], f"{len(payloads)} records")

    def test_ends_without_close(self) -> None:
        self.check("client = connect(); submit(client)")
        self.check("client = connect(); submit(client); sys.exit(3)", 3)
        self.check("client = connect(); submit(client); 1 / 0", 1, says="ZeroDivisionError")

    def test_a_dropped_client_finishes_and_ends_its_thread(self) -> None:
        self.check("""
            submit(connect())
            while threading.active_count() > 1: time.sleep(0.01)
            os._exit(0)""")

    def test_writes_from_a_thread_and_a_hook_that_outlast_the_program(self) -> None:
        self.check("""
            client = connect()
            def late(): threading.main_thread().join(); submit(client, 0, 190)
            def last_hook(): submit(client, 190, 10)
            threading.Thread(target=late).start()""")

    def test_a_write_that_fails_unnoticed_fails_the_program(self) -> None:
        self.check(
            "client = connect(); submit(client); client.submit('x', b'')", 120, says="1 failed .* right"
        )
        hasty = "harrowgate.process.EXIT_SECONDS = 0.3\n"
        self.check(hasty + "submit(connect())", 120, 0, "200 failed .* did not run: .* refused", up=False)
        self.check("with connect() as c: c.submit('x', b''); sys.exit(0)", 1, 0, "1 failed")

    def test_signals(self) -> None:
        # A run in the background, or under nohup, inherits some of them as ignored.
        usual = "signal.signal(1, signal.SIG_DFL); signal.signal(2, signal.default_int_handler)\n"
        for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGINT):
            code = f"client = connect(); submit(client); os.kill(os.getpid(), {number}); time.sleep(60)"
            self.check(usual + code, -number, says="KeyboardInterrupt" if number == signal.SIGINT else "")
        hasty = "harrowgate.process.SIGNAL_SECONDS = 0.3; c = connect(); submit(c); signal.raise_signal(15)"
        self.check(hasty, -15, 0, "200 failed .* SIGTERM", up=False)

    def test_the_programs_own_handler_is_left_alone(self) -> None:
        self.check(
            """
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
            with connect() as client: submit(client); signal.raise_signal(signal.SIGTERM)""",
            7,
        )
        self.check("""
            with connect() as client: submit(client)
            assert signal.getsignal(signal.SIGTERM) == signal.SIG_DFL""")

    def test_a_child_leaves_the_parents_writes_alone(self) -> None:
        self.check(
            """
            with connect() as client:
                for first in range(0, 200, 20):
                    pending = submit(client, first, 20)
                    if not (child := os.fork()):
                        try: pending[-1].result()
                        except harrowgate.MayHaveRunError: pass
                        sys.exit(0)
                    assert os.waitpid(child, 0)[1] == 0""",
            says="^$|fork",
        )

    def test_a_child_carries_on_with_the_client(self) -> None:
        self.check(
            """
            client = connect()
            if child := os.fork(): sys.exit(os.waitpid(child, 0)[1])
            submit(client)""",
            says="^$|fork",
        )

    def test_a_worker_of_multiprocessing(self) -> None:
        work = """
            client = connect()
            def work(): submit(client); {}
            worker = multiprocessing.get_context("fork").Process(target=work)
            worker.start(); worker.join(); sys.exit(worker.exitcode)"""
        self.check(work.format("pass"), says="^$|fork")
        self.check(work.format("client.submit('x', b'')"), 120, says="1 failed")

    def test_a_worker_whose_client_is_made_as_its_module_is_imported(self) -> None:
        self.check("""
            client = connect()
            def work(): submit(client)
            if __name__ == "__main__":
                worker = multiprocessing.get_context("forkserver").Process(target=work)
                worker.start(); worker.join(); sys.exit(worker.exitcode)""")

    def test_a_workers_thread_that_outlasts_its_function(self) -> None:
        work = """
            def late(): threading.main_thread().join(); client = connect(); submit(client); {}
            def work(): threading.Thread(target=late).start()
            worker = multiprocessing.get_context("fork").Process(target=work)
            worker.start(); worker.join(); sys.exit(worker.exitcode)"""
        self.check(work.format("pass"))
        self.check(work.format("client.submit('x', b'')"), 120, says="1 failed")

    def test_a_block_that_is_left_by_an_exception_which_nobody_prints(self) -> None:
        self.check(
            """
            try:
                with connect() as client: submit(client); client.submit('x', b''); raise KeyboardInterrupt
            except KeyboardInterrupt: pass""",
            120,
            says="1 failed",
        )

    def test_a_signal_to_a_child_that_publishes_from_a_thread(self) -> None:
        self.check(
            """
            harrowgate.process.SIGNAL_SECONDS = 0.3
            client = connect()
            if child := os.fork(): sys.exit(os.waitpid(child, 0)[1])
            def work(): submit(client); os.kill(os.getpid(), signal.SIGTERM)
            threading.Thread(target=work).start(); time.sleep(60)""",
            signal.SIGTERM,
            0,
            "200 failed .* SIGTERM",
            up=False,
        )

    def test_a_signal_to_a_child_leaves_the_parent_alone(self) -> None:
        self.check(
            """
            client = connect()
            for _ in range(50):
                if not (child := os.fork()): time.sleep(20); os._exit(0)
                os.kill(child, signal.SIGTERM)
                assert os.waitpid(child, 0)[1] == signal.SIGTERM
            submit(client)""",
            says="^$|fork",
        )

    def test_a_signal_that_the_main_thread_does_not_wake_for(self) -> None:
        self.check(
            """
            client = connect()
            def work(): submit(client); signal.pthread_kill(threading.get_ident(), signal.SIGTERM)
            threading.Timer(0.1, work).start(); signal.alarm(30); threading.Event().wait()""",
            -signal.SIGTERM,
        )

    def test_a_signal_that_the_program_has_handled_does_not_end_it(self) -> None:
        self.check("""
            client = connect()
            submit(client, 0, 1)[0].result()
            for first in range(1, 200):
                ours = signal.signal(signal.SIGTERM, lambda *_: signal.signal(signal.SIGTERM, ours))
                signal.raise_signal(signal.SIGTERM)
                submit(client, first, 1)[0].result()""")

    def test_a_signal_is_heard_after_an_event_loop_has_had_handlers(self) -> None:
        self.check(
            """
            import asyncio
            client = connect()
            async def main(): asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, print)
            asyncio.run(main())
            def work(): submit(client); signal.pthread_kill(threading.get_ident(), signal.SIGTERM)
            threading.Timer(0.1, work).start(); signal.alarm(30); threading.Event().wait()""",
            -signal.SIGTERM,
        )

    def expect_sigterm_put_off(self, code: str) -> None:
        """Signal a program that has nothing to write, once it is in the endless call that code ends with."""
        credential = self.cluster.credential(f"program{next(NUMBERS)}")
        program = PROLOGUE + "client = connect(); print(flush=True)\n" + textwrap.dedent(code)
        with subprocess.Popen(
            [sys.executable, "-c", program, credential, "t", *self.cluster.edges],
            env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])},
            stdout=subprocess.PIPE,
        ) as child:
            try:
                assert child.stdout is not None
                self.assertEqual(child.stdout.readline(), b"\n")
                self.assertRaises(subprocess.TimeoutExpired, child.wait, 1)
                child.terminate()
                self.assertEqual(child.wait(2), -signal.SIGTERM)
            except subprocess.TimeoutExpired:
                knownbug.expect(self, "the program still runs 2 s after SIGTERM")
            else:
                knownbug.expect(self, None)
            finally:
                child.kill()

    def test_a_signal_during_a_call_that_keeps_the_gil(self) -> None:
        self.expect_sigterm_put_off("sum(range(10**12))")

    def test_a_signal_during_a_blocked_call_after_the_handler_was_restored(self) -> None:
        self.expect_sigterm_put_off("""
            import sqlite3
            signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, lambda *_: None))
            endless = "with recursive c(x) as (select 1 union all select x from c) select count(*) from c"
            sqlite3.connect(":memory:").execute(endless).fetchall()""")

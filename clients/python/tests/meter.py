"""The C client's example meter on this client, so that one test can drive either.

It has the same flags and reports. It publishes each line of its input,
and hands out each command at most once.
"""

import argparse
import json
import os
import sys
import threading
from pathlib import Path

from harrowgate import Client, Consumer, DidNotRunError, MayHaveRunError, OtherClusterError

_MISSED = "some commands may have been missed"
_A_DAY = 86400


def report(**fields: object) -> None:
    os.write(sys.stdout.fileno(), json.dumps(fields).encode() + b"\n")


def publish(client: Client, topic: str) -> None:
    for line in sys.stdin.buffer:
        try:
            ack = client.publish(topic, line.removesuffix(b"\n"), timeout=_A_DAY)
            report(outcome="stored", commit=ack.commit or 0)
        except DidNotRunError:
            report(outcome="refused")
        except MayHaveRunError:
            report(outcome="unknown")


class State:
    """What outlasts a reboot."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.handed = 0  # The highest commit number that may have been handed out.
        self.cursor: str | None = None  # None goes on from the named position.
        if path.exists():
            self.handed, self.cursor = json.loads(path.read_text())

    def save(self) -> None:
        new = self._path.with_suffix(".new")
        new.write_text(json.dumps([self.handed, self.cursor]))
        new.replace(self._path)


def listen(consumer: Consumer, state: State) -> None:
    for batch in consumer:
        if batch.released or batch.rewound:
            print(_MISSED, file=sys.stderr, flush=True)
        for notice in batch.expired:
            report(event="expired", commit=notice.commit)
        for command in batch.records:
            event = "doubtful"
            if command.commit > state.handed:
                event, state.handed = "command", command.commit
                state.save()
            report(event=event, commit=command.commit, payload=command.payload.decode())
        state.cursor = batch.cursor
        state.save()
        if batch.records or batch.expired or batch.caught_up:
            consumer.commit(batch.cursor, timeout=_A_DAY)


def main() -> None:
    parser = argparse.ArgumentParser()
    for name in "topic", "--credential", "--state", "--edges", "--follow", "--wake":
        parser.add_argument(name)
    for name in "--complete", "--json":
        parser.add_argument(name, action="store_true")
    args = parser.parse_args()
    edges, state = args.edges.split(","), State(Path(args.state))
    threading.Thread(target=publish, args=(Client(edges, args.credential), args.topic), daemon=True).start()
    while True:
        try:
            with Consumer(
                edges,
                args.credential,
                args.follow,
                name="commands",
                cursor=state.cursor,
                all_groups=True,
                skip_released=True,
            ) as consumer:
                listen(consumer, state)
        except OtherClusterError:
            print(_MISSED, file=sys.stderr, flush=True)
            state.cursor = None


if __name__ == "__main__":
    main()

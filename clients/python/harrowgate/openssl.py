"""Runs the program openssl, for what the standard library cannot do."""

import ssl
import subprocess
from pathlib import Path

_TIMEOUT_SECONDS = 20


def openssl(*arguments: str | Path) -> bytes:
    command: list[str | Path] = ["openssl", *arguments]
    return subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, check=True, timeout=_TIMEOUT_SECONDS
    ).stdout


def pem(certificates: list[bytes]) -> bytes:
    return "".join(map(ssl.DER_cert_to_PEM_cert, certificates)).encode()

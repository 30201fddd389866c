"""The specification's test vectors."""

import json

from .cluster import REPOSITORY

VECTORS = json.loads((REPOSITORY / "docs" / "protocol-vectors.json").read_bytes())

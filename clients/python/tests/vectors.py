"""The specification's test vectors."""

import json

from .cluster import REPOSITORY

VECTORS = json.loads((REPOSITORY / "docs" / "reference" / "protocol-vectors.json").read_bytes())

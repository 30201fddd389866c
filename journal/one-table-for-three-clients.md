# One table of scenarios for three clients

## The problem

The C library of 0.7.0 lacked at least five fixes that the Go client had. The shared vectors check bytes, and not what a reader must do. C's simulation talks to its own imitation of an edge.

## Options

| option | outcome |
|---|---|
| `consume` and `publish` as the Go meter | `consume` ends at a loss, and keeps no record of what it has handed out. The oracle would have needed a second set of rules. Not built. |
| An interface with a driver for each client | Three drivers, and the Go one could not be killed. Not built. |
| **Two small programs with the C meter's flags and reports** | Chosen. One driver serves all, and each reboot is a kill. |
| A cluster for each client and row | Five meters share one, so fifteen rows take fifteen clusters, of 4 to 20 s each. |

## What it showed

- No client lost, doubled or reordered anything in its first runs.
- After its position is deleted, a C meter's next command is `may_have_had`, where Go's and Python's are `delivered`. It learns of the deletion only from that command's advance, and cannot know what it withheld before. That is true and safe, so the oracle allows it for that one command.
- Our first row for a salvage left a Go listener by UDP deaf. It had skipped the manual's step of copying `listeners.bin`.

A clock that jumps, a frozen signer and a test cluster have no row. They need a platform that the test controls, and are in `clients/c/tests/cases.c`.

The [list of flags and results](../docs/internals/clients.md) is checked only for being complete, and for naming things that the sources have. It showed no unhandled flag.

# A group for commands alone

## The problem

Group 0 stores every command, and also had its share of the readings. So in a peak a command waited in the same queue, and for the same applying core, as a quarter of a million readings a second.

## Options

| option | why not, or why |
|---|---|
| Commands in the group that their gateway writes to | A model found commands that run twice after a salvage. And many gateways may follow one prefix, so a topic has no owner. |
| A home group for each prefix of commands | Sound, but it changes every door. Ten million gateways do not need it. |
| `init` makes a cluster whose hash leaves out group 0 | Not built. The number of first groups is in certificates, every `node.toml`, catalogs and standbys. A flag beside it that any of them lost would send retries to another table, and run them twice. |
| **A split that moves all gateways** | Chosen. It is one bit of the map, which already reaches all of those, and the rules of a split stay as they are. A new cluster does it in about a second, so it also serves in place of the last option. |

The bit is in the byte of the split's parent, so release 0.6.0 takes such a map for malformed. Today's code does the same before format 7, and a salvage that carries such a map begins in format 7.

An operator's program of 0.6.0 reads the map as JSON, and drops the bit. Its next plan would have replaced the log's map. So a group refuses a map that contradicts its own.

## Tests

The simulator moves all gateways in every third thousand of seeds: 210 seeds of `-focus split,any -first 1000` made 155 such splits, and none failed.
`growth` at scale 0.05 passed its audit with its first split changed to `moves = "all"`. So did `orders` at 0.05 and `shed-load` at 0.001, each with such a split at 1 s. `orders` had a pause in place of its partition, which a drill cannot make after a split.

Ten process tests of splits with readers, backups, restores and standbys passed once in a build whose every first split moved all. An eleventh needs a gateway that stays, and could not run.

`shed-load` first had 480 of its 1,000 commands refused, and passed with `--topics 100000`. The limit on topics grows with the gateways that a group knows of, by their holds or their writes.
The drill's listeners have no holds, and now write elsewhere. Listeners that are issued with `--follow` have holds in group 0.

A drill with such a split now gives its listeners those holds. `shed-load` at 0.002 had 624 of 2,000 commands refused without them, and none with them. `orders` at 0.1 and `growth` at 0.05 passed again, once each.

**The gain was not measured.** That needs enough edges to fill a group.

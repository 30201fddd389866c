# How a node knows whose a file is

## The problem

`move` and `replace` say to copy a folder to a host. Copying leaves whatever else is there. Tests by a model left five kinds of file that way, and each was believed: two lost acknowledged writes, and three stopped a group or revoked a gateway.

Files of 0.7.0 name no owner, and must still open. Files of this version must stay readable by 0.7.0 until the format switches.

## Options

| option | verdict |
|---|---|
| One owner file for the whole folder, written by the node | Rejected. Salvage puts a true `revoked.bin` in a new folder, which the old owner file would condemn. If the command wrote the owner file too, it would vouch for every leftover. |
| The residence in the meta record | Rejected. Its 128 bytes are full, and 0.7.0 refuses another version. |
| New keys in `node.toml` | Rejected. 0.7.0 refuses them. |
| Give every replacement a `[moved]` table | Rejected. Its addresses would override those in every node's `node.toml`, which may differ from node to node. |
| Have commands write an empty `revoked.bin`, to overwrite a leftover | Rejected. Copying a folder after `renew` would then erase a running node's revocations. |
| Refuse to start on data of an earlier stay | Safe, but it needs a person, and that data may be the last copy. |
| Each file names its owner, and commands date the folder | Chosen. |

## As built

- `revoked.bin` begins with a record whose key is the cluster's id and whose time is 0. Version 0.7.0 takes that for a revocation of nothing.
- JSON files gain members, which 0.7.0 passes over: the history, and a checksum.
- `data/stay.json` has the date of the stay in which the data was last current. It is written only once the replica has rejoined, so a restart does not make old data count.
- `made.json` dates the folder. A file that names no owner is the node's own, unless it was last written before that date. So 0.7.0's leftovers are caught too, and a rollback loses nothing.

A mover keeps earlier data as a head start. Once a source serves, it drops the entries that it does not know to be committed. The first version kept them, and left a wrong tail to the hash chain. That was safe, but the mover then stopped, as the simulator showed in its 66th seed. With the change, 645 moves back in 1,500 seeds passed. Dropping them before a source serves would destroy writes if an operator has carried every disk to the new hosts.

## What is left

A folder that 0.7.0 made has no date. Another cluster's `revoked.bin` or `retired.json` of 0.7.0 in such a folder is believed, as is one whose time of change a copy has reset. Nothing tells it from the node's own.

The log cannot decide either. The purpose of `revoked.bin` is to keep a revocation that the log has lost, as when disks are put back. A node whose own file has such a revocation, and one with another cluster's file, have the same bytes and hear the same from their peers. Dropping the revocation in the first case admits a stolen credential, and keeping it in the second refuses a name until it is issued again. So it is kept.

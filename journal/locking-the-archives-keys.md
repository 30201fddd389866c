# Locking the archive's keys

## The problem

Replicas must read an encrypted archive, and a rebuilt replica must be able to with no operator. So the volumes' keys were in the log, and [a copy of `data/` opened the backup](bugs/data-folder-opened-the-encrypted-backup.md). They need a lock that every replica gets, that no data folder has, and whose loss loses no record.

## The options

Only the last was built. The others were rejected on paper.

| option | outcome |
|---|---|
| A secret in each replica's environment | Operators must install it, on spares too, before the upgrade can lock anything. |
| A random secret that replicas hand to each other | A move, a resize, a split, a spare and a standby each need their own way to get it. A salvage of `data/` alone has none. |
| The same, in the log, wrapped for each replica's certificate | A new or renewed certificate needs somebody who still has the secret. |
| A secret from the authority's key | It changes at each rotation, and replicas that are only upgraded never get it. |
| Log a key only once its volume is proved | The folder still opens all that is archived. |
| **A secret from the edges' ticket key** | Every edge has that key, and links to every replica, however that replica came to be. The operator's folder has it too, for a successor. An edge can read every record anyway. |

A label's key is masked with an HMAC of the head's name, and the label names its lock. So a wrong lock is told from damage, and nothing is given up for it. The keys of an unencrypted backup are zero, and stay so.

One rule covers the upgrade and a change of the ticket key: the primary locks anew each label whose lock no connected edge gives. That relisting names no store, and changes only the keys. An ordinary one could undo an `archive switch` that was on its way.

The backup's own secret key opens every head, so `restore`, a replay and `archive switch --key` need no lock. That is the way back if all copies of a lock are lost.

## What failed

At first only the primary's own locks counted. In a test, the ticket key changed while the cluster was down, and the one replica without the old lock became the primary. Nobody locked the labels anew. A primary that lacks a lock now hands over to the next replica, once for each lock.

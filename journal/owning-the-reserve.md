# Owning the reserve

## The problem

Six tests of full disks were expected to fail, behind seven stages of refusal, turns and trickles. They had three causes. The reserve was only free space, which another program
can take. Every commit of a position was logged, though one can be larger than the record that it passes. And log time moved only by an entry each second.

## Holding the space

| option | outcome |
|---|---|
| One large file, shortened when a write finds no space | Not built as the only way. The freed blocks are anybody's until the write is repeated, and a program that is still writing can win them. |
| The whole budget as recycled segments | Not built. It takes 4 GiB for each replica of a demo, and makes the budget one replicated setting. |
| Sixteen allocated files, in which the log goes on | Chosen. Deleting one is the fallback for other writes, and for copy-on-write file systems. |

Three replicas with budgets of 256 MiB ran on loop devices of their own, under about 20 MiB/s of writes. Another program filled two or all three file systems, and an operator then set a size limit.

| version | file system, and the other program | runs in which the limit committed and writes went on |
|---|---|---|
| 0.4.0 | ext4, fills once | 0 of 2 |
| this | ext4, fills once | 2 of 2 |
| this | ext4, keeps writing until the log is trimmed | 2 of 2 |
| this | XFS, fills once, and every replica is killed and restarted | 2 of 2 |

Copy-on-write was tried only on a model in memory. In those runs the primary also copied about 8 MB of unread records that freed nothing, which took 6 or more of the 16 pieces. Release 0.4.0 copies just as much in a unit test of that case, because its survey passes the first stretch. [The cause](bugs/full-file-system-copied-an-unread-log.md) was found later.

Appends now allocate 4 MiB ahead. `BenchmarkAppend`, run twice for each version on a shared machine, showed no difference beyond its noise: with 128 KiB entries the median was 0.93 and 0.82 ms before, and 0.94 and 0.76 ms after.

## Commits

Answering every commit at once and storing it later would lose an acknowledged commit in a failover. Refusing all small ones would stop for good any client that waits for each, as those of 0.4.0 do.
The primary could guess who waits, from repeats. It is told instead: a commit is optional or awaited.

## Awaited commits

An awaited commit must be on a majority's disks before it is answered. It took about 170 bytes, and the sweep's empty entries 100 each, to pass a record of 30.

| option | outcome |
|---|---|
| A register of positions beside the log, overwritten in place | Not built. It is a second replication protocol, with its own recovery and fencing. |
| Drop the commits from the middle of the log after a checkpoint | Not built. Every user of the hash chain would have to trust gaps. |
| Copy the unread records to the end, until the commits reach the front | Not built. It copies the whole budget for each reserve's worth of commits. |
| Store each as its difference from the one before | Chosen. Only the store changes, and it gives back the same bytes. A commit takes 18 to 21 bytes. |

Three of an entry's sums follow from its other fields, and two commits of one consumer differ in about three bytes. The writer expands each short frame again and compares it, and uses an ordinary frame if they differ.

The first version shortened every operation on a position. `TestEveryRemedyWorksOnAFullFileSystem` then kept 113 kB of a reserve of 1.6 MB, apparently because opens had become cheap in the log while each still enlarged the checkpoints. With only commits shortened it passes.
A short frame whose predecessor is damaged cannot be read, so such damage could pass for a torn write. The tag therefore gives the frame's op by itself.

## Allowances

A trickle makes a disk grow for as long as it is left full. An allowance that is never renewed locks out the reader that could free it.

The first version (cfafa8a0) paused for five minutes, and then doubled that. It was a wrong guess that only a broken reader uses up an allowance: under the simulator's small budgets a few restarts and lost answers do,
and several seeds stayed full for their two minutes. Pauses now begin at 2 s and grow fourfold, so the wait is in proportion to the fault, and growth is logarithmic: under three allowances in a month. It is not zero.

## What else failed

- With the reserve allocated, a backup could still run out of space for a checkpoint. It took entries before its first tick had measured anything, did not count the growth of the next checkpoint, and left space allocated behind the end of a closed segment.
- Commits that pass four times their size overran the last thirty-second of a reserve before one segment was free. Remedies now have a sixteenth, and must pass more there.
- A small backup that commits need [still passes its budget](bugs/needed-backup-passes-its-budget.md). The rule does not touch that.

## The rules as built

### The reserve

Freeing log takes a few entries and a checkpoint. So that another program cannot take the space that those need, the store allocates it in advance
(`fallocate`), in files called pieces. [Disk budget](../docs/internals/replicas.md#disk-budget) says how much, and what may use it.

| when there is no free space for | the store |
|---|---|
| an append | renames a piece, and goes on in it as a new segment. Its blocks are never free, so no other program can win them. Appends allocate before they write, so none stops halfway. |
| a checkpoint | overwrites the older checkpoint, whose file it has allocated for a state an eighth larger than the last. |
| anything else, or more than that | deletes a piece, and tries again at once. |

Pieces are made again as soon as there is space. A copy-on-write file system, such as ZFS or Btrfs, needs new blocks to overwrite a file, so there only the last
row helps. Where the file system cannot allocate in advance, pieces are filled with random bytes. A program that is still writing may then take a piece's space first, and
a snapshot that holds the piece keeps its space. On those file systems, give the folder a reservation of its own.

Release 0.4.0 takes the pieces for spare segments, so after a rollback it uses or deletes them.

# The outbox file

## The problem

Until `0f406fd` the outbox was a bbolt database, chosen for its atomic commits and its long use. It failed on the machines
that it was meant for:

- bbolt falls back to its older meta page when the newer is damaged. Of 160 single-bit flips in the heads of those two pages,
  64 silently undid the last commit. If that commit had numbered a write, the application resumed from `LastTag` and the write ran twice.
- An empty file opened as a new outbox, and a half-written new one never opened.
- It copies on write, so on a full disk it could not delete, and the client could never drain it.
- The client loaded the whole backlog into memory.

## What any design must face

If a commit writes one page, then losing that page looks exactly like a power cut before the commit. The first is a rollback
after something was sent, and the second is harmless. No checksum tells them apart. So a commit that precedes a send needs two pages.

| option | pages for a lone write | against |
|---|---|---|
| bbolt, refusing a damaged meta page | 14 to 21, measured | The full disk, and counts and page numbers that no checksum covers. |
| An append-only log | 2 | A ruined last page is an unnoticed rollback. Removing needs space. |
| Two copies in one page, in alternate pages | 2 | Safe for every bit, but not for a lost page, which is how flash fails when power goes. |
| Two roots and a data area | 5 | Nothing else. |
| **The same, with the newest 2 KiB in the roots, and one root for a removal** | 3, measured | Two syncs before a send, as bbolt had. |

Only the first and last were built. Undoing a removal makes the client repeat under its old nonce, which cannot run a write twice.
`State.StakesMoreThan` decides which commits are of that kind.

| one run each, on ext4 | bbolt | now |
|---|---|---|
| `write_bytes` of `/proc/self/io` for a 50-byte write every 2 s | 57,753 | 12,288 |
| the same every five minutes, when each write is a session | 86,589 | 16,384 |
| a commit of 16 writes of 256 bytes (`BenchmarkFileOutbox`) | 0.25 ms | 0.24 ms |

## Damage must not stop a gateway

Refusing a damaged file is safe, and strands a device that nobody visits. So a single wrong bit is corrected from its CRC-64,
and beyond that each write is lost alone: heads are salted with their position, so the next one can be found. The loss is
reported through `Recovered`. Only when both roots are gone does opening fail, since then nothing says which tag came last.

## Old files

The library cannot be trusted to read them, for the reasons above. A reader of 150 lines requires both meta pages to be whole,
every page to be used once, and keys and values to lie end to end. The test flips each of the first 2,048 bits of every page of two pinned files.
It also removed the dependency.

## What went wrong

- **The first measurement was 98 kB a write, worse than bbolt.** The file had been grown by one write of 32 KiB, which Linux cached as one
  unit and counted whole each time a root changed. It is now grown a page at a time, with reading ahead turned off.
- A killed process can leave a root unsynced in the cache. The next one would act on it and then lose it to a power cut, so opening syncs first.

# Fewer bytes of log for a write

## The problem

A 256-byte write took 430 bytes of log. Every one of them crosses the replicas' network four times and is synced five times, and the network is what
limits the highest rate. With more gateways than slots nearly every write brings its own registration, so what had been sized as a cost for each session had become one for each write.

| for a visit with one write | format 1 | packed |
|---|---|---|
| the close, with its own key and name | 34 and the name | none: sessions yield |
| length, kind, flags, and the commit number that the edge had heard of | 9 and the name | 9 to 11 and the name |
| the credential's key | 16 | none: it is a hash of the name |
| session, nonce, `since`, window, first request and count | 42 | 21 |
| the finished nonce | 16 | 4 |
| checksum and lengths | 13 and the topic | 10 and the topic |

## Options

| option | outcome |
|---|---|
| Yielding alone | Measured below. It is not enough. |
| **Varints, no key, and four bytes of the finished nonce** | Built. |
| Keep the key and drop the name | Not built. Readers need the name for each record, and would have to look it up in state that a checkpoint may no longer have. |
| Number the credentials | Not built. It would save about 10 bytes, for a table that every edge and reader must hold. |
| Drop the checksum | Not built. Eight bytes, for a SHA-256 of each payload in every replica's apply loop. |
| [Compress the batches](compression.md) | Tried. It saves nothing on encrypted payloads. |

The finished nonce is only ever compared with its own credential's last one. A false match, one in 2^32, lets a gateway displace its own session a few seconds early.
The edge packs, not the primary: edges can be added, and the bytes are then saved on the way to the primary too. Clients' frames did not change.

## Figures

Bytes on a replica's disk for each write, less checkpoints, over 15 s of a drill with 60,000 gateways, 13,107 slots and 30,000 random 256-byte writes a second.
88% of the writes brought a registration. Three runs each, on a shared machine.

| | bytes a write |
|---|---|
| `0f406fd` | 431.5, 432.0, 430.0 |
| yielding, not packed | 389.6; and 519 and 802 in two runs that the machine's other work overloaded, so that writes were repeated |
| packed (`bd6549c`) | 333.1, 331.6, 333.0 |

With a registration on every write, 13-byte names and topics, and 150 writes to an entry, `go test ./internal/replica/broker -bench ApplyYielding` counts 383 bytes unpacked and 331 packed.
Applying costs a SHA-256 of the name more. Five runs of that benchmark on a busy machine could not separate the two: 0.98 to 1.54 million writes/s unpacked, and 0.77 to 1.23 packed.

## What went wrong

- **The first run gave 351.** At 15,000 writes/s the primary made an entry for every five writes, and each entry costs about 130 bytes of its own. The figure is under 340 only from about 10 writes to an entry, which is
  where bytes begin to matter.
- An edge keeps no copy of a command but the packed one, and may have to queue a registration again. Unpacked, it has only part of the finished nonce. The edge's probe for such a registration was not packed, so
  the table would have compared that part with a whole nonce, and said that the credential was in use. Probes are now packed too.

## Nothing more was taken out

We looked again when the log's bytes into each replica had become the limit. A 256-byte write with its registration has 69 bytes beside its payload. The nonce takes 16, the checksum 8,
and the name and topic about 24. Giving `Heard` once for a batch, and the length as a varint, would save about 6 bytes, or 2%, at the price of a third layout that every reader must keep for ever.
A shorter nonce would have the edge fill in the rest of each answer, and a promise would then depend on an edge. Neither was built.

## The rules as built

### Short frames

While the disk is not tight, and in formats 5 and 6, only commits are shortened, without picks, within 4 KiB.

### Commands

A body is commands, back to back; `internal/proto/wire/command.go` and `packed.go` draw them. An edge packs each submit, with varints
for numbers and without the credential's key, which replicas compute from its name. A write that brings its own registration takes:

| bytes | for |
|---|---|
| 9 to 11, and the credential's name | length, kind, flags, and the commit number that the edge had heard of |
| 25 | the registration: nonce, `since`, window, and four bytes of the finished nonce |
| 10, the topic and the payload | the write, with its checksum; a tag adds 1 to 10, a deadline 6, an expiry 8, and headers 3 or 4 beside their own bytes |
| 3 to 6 | its verdict, in a later entry |
| a share of 130 | the entry's header and frame, and the head of its verdicts |

# Compressing batches at the edge

## The question

After [packing](log-bytes.md), four fifths of the log is payload. Meter readings are repetitive, so would a library at the edge shrink the log, and with it the
replicas' network, by enough to pay for itself?

## The trial

Commit `e096b04` has it: `cd bench/peers && go test ./compress -bench . -benchtime 200ms -count 3`. It builds batches exactly as an edge packs them, one
registration and one reading from each of some of 300,000 meters, compresses each with `klauspost/compress`, and checks what comes back.

The readings are generated, not recorded: a daily curve of load with noise, registers, voltages and currents. There are three shapes of about 256 bytes: JSON, a binary
load profile of twelve rows, and random bytes for meters that encrypt. The dictionary is 32 other readings of the same shape.

Bytes of commands for each write, by the writes in a batch. Times are the range of three runs on a shared, busy machine, at four writes a batch.

| readings | codec | 1 | 4 | 16 | 64 | µs a write to compress | to restore |
|---|---|---|---|---|---|---|---|
| JSON, 314 raw | S2 | 314 | 186 | 150 | 134 | 0.35-0.49 | 0.13-0.18 |
| | Zstandard, fastest | 314 | 152 | 110 | 95 | 3.6-4.5 | 1.6-1.8 |
| | the same with a dictionary | 146 | 113 | 99 | 93 | 4.9-6.1 | 1.9-2.2 |
| binary, 324 raw | S2 | 286 | 240 | 221 | 211 | 0.59-0.73 | 0.17-0.21 |
| | Zstandard, fastest | 311 | 202 | 168 | 160 | 5.4-5.9 | 2.0-2.1 |
| | the same with a dictionary | 217 | 177 | 168 | 166 | 5.8-7.7 | 1.3-1.6 |

**Incompressible**, 324 raw: S2 gives 324, 324, 309 and 308, and Zstandard 324, 314, 306 and 303. All that shrinks is names and topics. Every other figure in this project is for such payloads.

In a drill at 30,000 writes/s on six edges, a batch held 3.6 to 7.4 writes. More edges make batches smaller, and waiting for larger ones adds to every write's time.

## The decision

The log is not compressed, and the trial was removed. It was not built into the cluster, so its effect on the highest rate is not measured.

- Every replica must restore each batch to apply it, and again for each read. Applying takes about 1 µs a write, on one goroutine. Zstandard would more than double that, so it would lower the highest rate to save disk.
- S2 is cheap enough, and at today's batches saves 41% for JSON and 26% for binary readings. But it saves nothing for a fleet that encrypts, it does not shorten a write's wait, and it puts different
  gateways' payloads in one stream, whose size then tells each something of the others.
- A gateway that compresses its own readings also saves its radio's bytes, which the edge cannot. The dictionary rows for one write suggest what that would save: about half for JSON, and a third for binary.

If a fleet that sends text is limited by the replicas' disks or network, S2 is the one to build, as a new [cluster format](cluster-format.md). It should then compress whole
entries, which hold several edges' batches: the 16 and 64 columns.

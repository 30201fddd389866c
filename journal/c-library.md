# A C library for meters

## The problem

Meters' firmware is C, and only the Go client spoke datagrams. A trial, by a model, wrote 212 dense lines for one write to one edge, without commands, renewal, several edges or TLS as a fallback.
By MQTT a meter that connects for each reading pays 6,354 bytes and four round trips, against 622 and one. The targets were 24 KiB of code, 4 KiB of state, no heap, and 5 MB a month.

## Choices

| question | options | choice |
|---|---|---|
| Writes in flight | A window of 16, as in Go, needs a queue in flash and the rules for gaps and leases. One at a time needs neither. | One, each in a registration of its own. A backlog drains at one write a round trip, which a meter can afford. |
| How it runs | Blocking calls are easiest to port. But a listener must serve four sockets, and a frozen edge would stall all of them. | One `hg_poll` that never waits for the network, except in `tls_write`. A blocking `tls_open` is allowed, since modems offer no other. |
| TLS library | Debian 12 has Mbed TLS 2.28, without TLS 1.3. conda-forge has 4.1, with the exporter. Meters use Mbed TLS, and a first build should need only Debian. | Both, behind one header: about 250 lines each. Having two also kept OpenSSL's habits out of the platform's interface. |
| Who reads certificates | The platform could hand over parsed fields. Then every port repeats the rules for rotation, revoked edges and renewals. | The core reads DER (1.3 KiB) and has the rules (1.6 KiB). The platform only verifies. |
| Renewal's key | A new key needs a proof, and a way to swap two secrets in one step. Meters often keep theirs in a secure element. | The same key. |

## Flash

| design | erases of 4 KiB for a reading of 190 bytes | |
|---|---|---|
| Two slots, rewritten in turn | 2, by arithmetic | 10,000 erases last 15 weeks. |
| A log that begins a new sector at each boot, so that it never meets a torn tail | 1, by arithmetic, for a meter that is off between readings | The same order of wear. |
| A log that steps over torn records | 0.20, measured | Chosen. |

Each state record is whole, with any pending write, so a decayed record hides no later one. The ticket changes only every few days, and is a record apart.
A header has its own CRC, so that a scan never looks for records inside a torn payload.

A write is saved *unbound* unless it can be sent at once. Binding it in `hg_publish` whenever a voucher held was simpler. But a write whose ticket had ended would then be unknown at a give-up or a salvage, though it never left the device.

## Commands

Saving after the device has acted runs a command twice at a power cut, and saving before loses it in silence. So the number is saved before, the place after, and a record between the two is reported as doubtful.
The same comparison covers a cluster that has gone back in time, with no list of identities. Its price: a new command whose number is not above the last one run is only doubtful.

The short exchange is used without *quiet* registrations, which would need a second standing request for each edge. A command then takes 7 datagrams by UDP, against 11 before and the Go client's 6, and arrives a round trip sooner.
The lead's padding raised the month by UDP from 3.8 to 4.0 MB; by TCP it stayed at 3.4. There is no room for a 1,200-byte buffer for each TCP connection, so a brought command is taken only if all of it has arrived. Otherwise the edge's plain wake-up follows in a second.

## Size

| step | code, bytes | state |
|---|---|---|
| First build | 26,403 | 4,136 |
| Calls for each width of number, in place of one with a 64-bit argument and a size | 25,851 | |
| Durations in 32 bits, and the busiest fields first in the struct, measured together | 24,459 | 3,992 |
| The sentences of `hg_describe` counted apart, and dates worked out in 32 bits | 23,410 | |
| With the short exchange, and the fixes below | 24,462 | 4,000 |

The fourth row is mostly a change of measure: those sentences take 953 bytes, and a device that logs numbers does not link them.

## What the tests found

- **A meter that is off between readings repeated requests at every boot.** What a read or an open had taught it arrived after the write's last save, and was lost. It is now saved once the link is idle. A case that counts datagrams across reboots found that.
- **A device without a ticket never renewed,** since the library took a ticket as the sign that it knew the date. It now asks whether the date has been set.
- **An idle connection that an edge had closed made a later failure wait up to 15 minutes,** as if the outage had lasted all that time. So did a hint at the end of a long outage. Failures are now forgotten when no dial has followed them.
- **A ticket that was too small for the prefixes was dropped at each read,** and a device without the right to read lost the connections that its writes needed. An `Error` 4 now stops only the reading.
- The ports checked an edge's expiry by the system's clock, so a clock that was years ahead locked the device out. The core now does that, by a date that lies within its own certificate's life.
- The first fuzzer played 150 steps for an input, and 20,000 inputs took nine minutes. It now plays 12.
- The first run of 1,000 meters used up the test's file descriptors, since its relay remembered each boot's port for a minute. It now forgets after 12 s, as a hasty NAT would, and the meters check every 10 s.

Seventeen bugs were planted, one at a time, in the writer, the reader, the store and the parsers, such as a missing save, an ignored CRC and a life counted from arrival. The cases or 1,000 simulated stories caught each one.

## The fleet

1,000 copies of `meter` on Mbed TLS went through the 15 faults that `every-fault` deals the cluster, on 250 slots, over links that lose, double and delay datagrams. A quarter had outages, and rivals tried a fifth of the credentials.
The 1,000 had the scenario's surge. Another 250, with no commands, had its resets and vanishings, and 48 of those were cloned.
They stored 51,980 records, and the audit found nothing. They were killed 7,687 times at random and 8,338 times in the middle of a write to their state files. Of 4,000 commands they ran 3,983 once, and reported 17 as doubtful. 35 rivals got a session.

The first run with resets had two writes stored twice, each due within 1.3 s after a reset. The test could then give such a write to both the old and the new state, if its kill came late.
It now divides the input beforehand. A run of 600 meters that were reset about every 6 s then had no double either.

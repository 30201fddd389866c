# Waking listeners

A listener held two TLS connections, each with a read that waited. That took 35 KiB at the edges and 8.3 MB a month. One frozen edge delayed a command by up to 20 s, and two by minutes.
The target is two million listeners, at 12 KiB and 2 MB each, and 5 s with two failed edges. A meter on a battery can hold no connection at all.

A frozen edge's kernel still answers, so a gateway that does not poll must already be reachable from a third edge. That fixes the number of paths at three, and the question is how cheap a path can be.

## The path

| option | at the edges | MB a month | |
|---|---|---|---|
| Three TLS connections | about 52 KiB | over 10 | Arithmetic from two. Python does this, since its standard library can neither export TLS keys nor seal a datagram. |
| UDP, kept alive behind a NAT that forgets in 30 s | 2.1 KiB | over 100 | Arithmetic. |
| UDP, registered every 30 minutes | 2.1 KiB | 1.76 | **Built, as an option.** Behind a NAT a command waits up to 10 minutes. An edge that restarts forgets its listeners and nothing tells them, so a rolling restart can leave a gateway deaf for as long. |
| **Plain TCP that carries the sealed datagrams** | about 15 KiB | 1.61 | **The default.** A process that dies closes its sockets, so listeners learn of it at once. |
| No path: the answer to a write says that commands wait | 0 | about 35 bytes a write | **Built, for meters that sleep.** |

**TCP misses the 12 KiB.** Three sockets take 11.4 KiB of the kernel's slabs (2,496 + 832 + 192 + 192 + 128 + 64 bytes each) before the edge has allocated anything. Its heap was 4,376 bytes a listener, with 0.6 sockets of trials among them.
I first meant to choose UDP automatically where a trial shows that there is no NAT. The restart rules that out: the default must not depend on how recently edges were restarted.

**The 2 MB holds only if the carrier remembers a connection for 20 minutes.** A check is three packets, 220 bytes over IPv6, on each of three connections. At 5 minutes that is 6.2 MB.
TCP's own keep-alive would take two packets, and 4.2 MB there by arithmetic, but a frozen edge's kernel answers it. A fixed interval is either wasteful or unsafe, so the gateway measures its network on a spare connection.
The trial's packet comes from the edge, because a NAT may recreate a forgotten flow for an outgoing packet.

My first UDP listener used 3.13 MB. It staggered its three registrations at each renewal, and not only the first time.

## What the edge knows

| option | why it was or was not chosen |
|---|---|
| An ordinary waiting read for each registration | Each prefix is watched at a replica. An edge could watch 131,072, and would send them all again whenever its replica died. It does nothing for meters that sleep. |
| Ask the first group, for each write, whether commands wait | A million lookups a second at the peak, on the replicas that also take every command. |
| **Each edge watches all of `commands/`, and notes the newest number of each prefix** | Chosen. The replicas keep nothing for a listener. The gateway compares that number with its own place, so the edge need not know positions either. Every edge receives every command. |
| Send the payload with the wake-up | Saves a round trip. But a gateway without power would then count as one that may have had a cancelled command. |
| Let "nothing new" move the gateway's place | It would make the board something that promises depend on, and saves nothing after a restart. |

Only the chosen one was built. An edge that had just started knew nothing of earlier commands, so each sleeping meter read once: ten million scans. It now fills its board from the log, in one pass.
Registered listeners still read once. Otherwise their places would stay before the edge's start, and their scans would all come with the next broadcast.

A sleeping meter used to collect at an edge of its own choosing, and after 3 s of silence dialled TLS there. With two of four edges frozen that took up to 10.6 s. Its write has just found an edge that works, so it now goes there.

## Confirmations

An advance took about 120 bytes of log. One command for many gateways would still need each one's name, by which positions and revocations are found, and a second path through the full disk's rules: about 28 bytes each, by arithmetic.
A brief form of the ordinary command takes 39 for a name of 15 bytes, and edges already send those in batches. It was chosen. MQTT's two checks of the session for each command are still logged as they were.
One broadcast took 375 bytes of log for each persistent MQTT gateway, and now takes 202.

## At size

`shed-load` at half its size: 1,000,000 listeners by UDP, so 500,000 registrations at each of six edges, and 500,000 commands in 10 s beside 25,000 readings a second. The primary is killed in the middle.
The scenario was shortened to 15 s, and run with `--warm --scale 0.5 --edges 6 --shards 8` on one otherwise idle machine of 32 cores. Every audit passed.

| confirmations | heard, p99 | commands stored, p99 | processor time of the whole run |
|---|---|---|---|
| whole | 414 ms, 467 ms, 3.67 s | 88, 110, 295 ms | 1,099, 1,076, 1,136 s |
| brief | 434 ms, 406 ms, 1.18 s | 52, 53, 110 ms | 1,046, 1,066, 1,050 s |

In the third run of each, the machine's host kept its processors waiting, for 236 s and 82 s in all. So brief confirmations save about 4% of the processor time, and do nothing measurable for how soon a command is heard.
With 40,000 listeners on three cores that other work kept busy, the p99 was 9.3 s, and the drill itself was late.

A command costs the edges 13 datagrams: three wake-ups, and a request and a reply for the read, the confirmation and each of three new registrations. On a busy shared machine that took them 235 to 270 µs in all.
A fifth is the system calls, which is the floor for this protocol. A sixth is Go's scheduler, and a fifth runs under the read side's lock, which by arithmetic limits an edge to about 60,000 wake-ups a second. The target needs 20,000 at each of 15 edges.
I guessed that gathering replies for a millisecond would save much of the scheduler's part. It gave 263 and 292 µs, and was dropped.

## Collecting at any edge

An edge kept a command only for a gateway that it had woken, for 10 s, in a subscription of that gateway's own. On separate machines every other collection became a scan, of which an edge gets about 3,000 a second, and the p99 passed 10 s. Every sleeping meter's collection was one too.

| option | |
|---|---|
| Have gateways collect only where they are registered | The Go client does. It does nothing for meters, or for a gateway that comes late. |
| Keep each prefix's last two numbers on the board | It adds half to a table of 16 million entries, and fails at the third command. |
| **Link each kept record to the previous one of its prefix** | Chosen, and the only one built. It takes 24 bytes without a pointer, and replaces three subscriptions for each command. |

The simulator passed at first with those links broken, because its valves still had watches from their reads over TLS. One story now waits until they have gone.
Growing the long lists then took 7% of an edge's time on separate machines. They now double, which was not measured there again. With 16,000 listeners it showed no gain: 82 and 92 µs a command became 88 and 100, on a busy machine.

## Waking by TCP

`go run ./bench/swarm -replicas 3 -gateways 100000 -listeners 16000 -length 8s` sends one fleet command after another to gateways at one edge, and checks every payload and fate. A process here may open only 20,000 files, so larger fleets have not run.
Half of the edge's time was in system calls. A registration over TCP now outlasts six wake-ups, which spares a gateway with three edges 6 of its 13 datagrams for most commands. By UDP the new registration is what ends the repeats, so it stays.
The same change gave the connections a reader for every two processors, in place of one in all. The two were not measured apart.

| whole cluster and gateways on four shared cores | commands/s | edge's µs a command |
|---|---|---|
| before | 11,991, 11,984, 13,457, 10,955 | 115, 116, 106, 118 |
| `840c6035` | 15,791, 15,823 | 89, 91 |

On a quiet machine, with five replicas, a four-core edge of `01957fc3` passed on 32,199, 34,314 and 31,268 commands/s to 16,000 listeners, at 81, 79 and 86 µs each. The p99 from sending to hearing was 363, 350 and 398 ms.

**12 KiB is still missed.** With 2,000 and 4,500 listeners the heap was 5.2 and 5.0 KiB for each. A profile puts about 2.7 of that on three connections and their registrations, and most of the rest on caches of fixed size and on trials.
The kernel's 11.4 KiB would leave 200 bytes at each edge, for keys, a prefix and every index. That was not attempted.

## After a crash of every edge

An edge that crashes or loses power tells nobody, and a listener asked only every 7 or 10 minutes. The target is a minute, within 5 MB a month. Checking more often cannot meet both, in the simulated month of `TestWhatAnIdleListenerCostsItsSIMAndWhetherItIsWoken`:

| a check every | MB a month by TCP | by UDP | every command within a minute |
|---|---|---|---|
| 7 or 10 minutes, as now | 1.8 | 1.8 | no |
| 3 minutes | 3.6 | 5.6 | no |
| 1 minute | 9.9 | 16.6 | only by UDP |
| 30 s | 19.4 | 33.1 | yes |

So the edge keeps its listeners' addresses in a file, and speaks first when it has restarted. That costs an idle SIM nothing, and works with clients that are already in the field. It had been rejected for two reasons, and both were wrong.

- **"It would store each gateway's reply key."** The edge seals the reply that ends a registration when it takes the registration, and stores only that. The unsealed hint would also do, but costs each gateway a handshake.
- **"A TCP connection cannot be taken up again."** It need only be ended. A SYN between the same two ports makes the client's TCP give away its sequence number, and the edge's kernel then resets it. That takes no privilege.

A listener by UDP registers anew after each command, and the stored reply is then out of date. With the file written once a second, one busy listener of 60 was still deaf after a crash. It is now written every 50 ms.

Real processes in network namespaces, with 60 listeners, half of them by UDP:

| all three edges | longest wait of a command by UDP, before | after, in two runs |
|---|---|---|
| are killed, and start 2 s later | over 85 s; 699 commands were never heard in the run | 3.0 and 2.8 s |
| are off the network for 10 s, and start again | over 60 s | 12.6 and 12.7 s |

Listeners by TCP were too busy in those runs to show anything. With the gateways' process frozen, it had 128 connections to the edges before a power cut, and still 128 at 25 s after their return. With the recall, 1 of 130 was left after a second.

**Not tried:** a NAT, a firewall or a load balancer on the way, any of which may drop that SYN; and a large fleet. By arithmetic, 500,000 registrations take about 50 MB of file, and at least 10 s to recall.

## The rules as built

### Waking listeners

[Listening](../docs/reference/listening.md) has the protocol. The edge's feed watches one *stem*, such as `commands/`, for a whole fleet, so the replicas know nothing of any listener, and a change of replica costs one frame.
For each level of each record's topic the edge notes the newest commit number, on a board with a lock of its own. That answers a `Listen`, and a write's `newest`, without asking a replica.

Every edge gets every command, so a replica compresses the feed's answers of over 64 KiB. A feed that is behind asks for its next answer before it works through the last.

A record wakes the listeners of its prefix. The feed keeps a fleet's records for 20 minutes, within 1 KiB for each listener and up to 256 MiB for meters that sleep. Each record links back to the previous one of its prefix.
So any edge serves a `Collect` from memory, by the same reader code as any other read, and with the same checks of expiry and cancellation.
For a gateway's *lead* the edge makes that read itself, and sends the answer as the wake-up. A stem that brings over 8 MiB in 10 s, and 256 KiB more for each gateway that needs it, is watched prefix by prefix for an hour.

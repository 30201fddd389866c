# Choosing edges

## The problem

A gateway kept its edge for as long as that sent anything, and for 5 s after. With one edge machine of 18 given a second of delay and 5% loss,
the fleet's p99 was 26 s; with one dead, 5.5 s. Any request may be sent again by any way, so nothing but the client's own logic tied it there.

## Options

| option | for | against |
|---|---|---|
| A second connection, kept open | A move costs no handshake. | Twice the edges' sockets and memory, and twice the idle pings on a metered link. |
| Dial another edge when an answer is late | Simple and quickest. | In a failover every waiting gateway shakes hands, and logs its window twice. |
| **Dial when a ping is late too** | An edge answers pings itself, so a slow cluster moves nobody. | One more timeout before the dial. |

Only the last was built. Datagrams get the same signal without asking: the edge says `Held` after 50 ms.

One `route.Router` holds the estimate, the back-off and the edges' strikes for both transports. Two would each back off alone, and
a fallback would start from nothing in the middle of an overload.

## On a fake clock

`go test ./internal/gateway -run 'Edges|Cluster|Datagram' -v`: the real core and broker, 1,000 gateways that write every 2 s to 18 edges over
40-120 ms links. p99 of the 10 s after the fault. These links lose whole frames, which flatters TCP.

| fault | streams | datagrams |
|---|---|---|
| one edge dead | 741 ms, 53 handshakes | 256 ms, none |
| one edge with 1 s of delay and 5% loss | 750 ms | 261 ms |
| four so | 1.1 s | 0.6 s |
| six dead | 1.5 s | 0.6 s |
| 80 ms links that lose 2% each way | | 298 ms |

A stream cannot do better than two timeouts, a handshake and a round trip.

| no primary for two minutes; handshakes a gateway | streams | datagrams |
|---|---|---|
| edges answer pings | 1.2, none in the first 25 s | 0 |
| edges hear no majority, go silent and refuse to greet | 5.2 | 3.3 |
| edges of the first release, which go silent and greet | 6.0 | |

## Round trips of seconds

`worst-links` has round trips of 2-10 s, 6 on average, and loses a quarter of all exchanges. Settled gateways met the targets of 1.5 round trips at p50
and 10 at p99, but new ones did not: a handshake takes 15 s there, and a dial was given up after 10. On the fake clock
(`-run NewGatewaysOnAwfulLinks`), each row adding to the one above:

| change | p99, in round trips | dials a gateway |
|---|---|---|
| none | 12.5 | 5.1 |
| keep slow dials for 30 s, and replace only the newest | 12.2 | 3.7 |
| a datagram's margin is at most half the mean | 11.6 | 3.7 |
| a stream's margin is at most the mean, and probes do not back off at once | 10.0 | 3.7 |
| a late request moves to datagrams as soon as they are known to work | 9.5 | 3.7 |
| a stream's first two timeouts do not grow either | 8.9 | 3.7 |

We had expected the first change to be enough. But the abandoned dials had been covered by their hedges, and the time went in
timeouts of three round trips, drawn from a first guess at the deviation. The price is 1.37 requests a write, from 1.24.

## Slow uploads

A 250 kB write on a 3 kB/s link was cut for ever: the client allowed 30 s, and meanwhile queued copies of it behind the first. A timer
long enough for that link would leave a fast gateway at a dead edge for minutes. So the edge sends a pong each second while a frame
is arriving, and a large window is repeated only after a pong shows that the edge has read it all.

## When a stream is better

A datagram holds three writes of 256 bytes, and a TLS record a whole window. So 2,000 clients with 16 in flight (W2) cost the servers 26 µs a write
on datagrams, and 9 on streams. A client has to notice that it is such a one, and a handshake is wasted on one that is not.

| a client dials after | result |
|---|---|
| 256 writes in a second (`5758157`) | 965, 948, 885 thousand writes/s in seconds 1 to 4, against 1,250, 1,376, 1,345 at `0f406fd`. The move came late. |
| 64 writes in 250 ms (`8351da0`) | Quicker, but on a machine starved by other work: 186 thousand against 512. No client reached that rate, so all stayed on the dearer way. |
| **that, or 256 writes without a pause** | On a starved machine 394 against 786 over 8 s, of which the move takes about three. [Against peers](against-peers.md#datagrams-by-default) has a quiet one. |

The lesson of the second row: a rule by rate switches the cheap way off just when an overload needs it. The last rule counts only writes in windows of several
datagrams, so a gateway with bursts, or with one write in flight at any rate, never dials. The 250 ms [later became a second](slower-than-the-release.md#causes).

Keeping the connection that gave the ticket for some seconds would spare W2 the move, since its clients start at once. It was not built: an edge that takes 2,500
handshakes a second would hold 60 MB for each of those seconds, in the middle of a storm.

## Wrong guesses

- **An answer's time is the round trip.** With datagrams, answers that had been held for 3 s made the link look slow, a ping to another edge
  looked twenty times quicker, and every gateway moved. Answers that follow `Held` are now left out of the estimate.
- **A dial that fails is cheap.** An edge that is cut off finishes the handshake before it refuses, so the ordinary redial, at most 5 s apart,
  would be a standing storm. Refusals have their own back-off, and the silent connection is kept meanwhile: it hears of the recovery first.
- **Every edge failing its handshake means a wrong credential.** It also means a clock that is not yet set, or a portal.
  Only a Harrowgate node's refusal counts now, after 4 s, and the client goes on trying.

## The rules as built

### Without a primary

An edge keeps its gateways unless another edge could do better, so that an outage sets off no storm of handshakes.
After 1 s without a primary:

| the edge hears | gateways on TLS | gateways on datagrams |
|---|---|---|
| a majority, which has no primary either | stay: their pings are answered | stay: they are told `Held` |
| replicas that have heard their primary within 0.5 s | leave: it is silent, and greets nobody | leave: they are told `CutOff` |
| a minority, or none | It greets nobody, and cannot tell whether other edges do better. So it ignores the pings of eight gateways for 3 s, and up to 6.5 s more of one with over 8 KiB in flight. If most of them leave for an edge that greets them, or one has left and too few remain to fill a round, it ignores everyone's. After 30 s it ignores those of any client of 0.4.0 or earlier with over 8 KiB in flight. | try the other edges, which costs no handshake |

In the last two cases the edge also stops answering gateways' writes and registrations with its own `retry_later`, since a gateway takes any answer for progress, and would stay.
It answers a change of a position with `retry_later` at once, and [dismisses](../docs/internals/edges.md#dismissing-clients) clients that wait. HTTPS calls get their 503.

In the last case, and before it has heard any replica, an edge keeps a new gateway's connection waiting, and greets it when the cluster is back. So a fleet returns at once, however long it has backed off.

A client that offered no ALPN protocol is assumed to be unable to try another edge without hanging up. An edge that hears no replica lets it go after 5 s.

## The Go client's rules in full

[The protocol](../docs/reference/protocol.md#timers) has the rules that another client should follow. These are the Go client's, with all their tuning, as of 0.7.0.

### On a TLS connection

| timer | value |
|---|---|
| round trip | Mean and deviation as in RFC 6298, from requests sent only once, leaving out samples over 15 s. A sample counts for at most twice the wait before a first repeat. The first guess is a third of the time from dial to greeting, or four times the wait for the greeting alone if that is less. |
| repeat | After the mean plus the largest of 4 deviations (at most the mean, or 1 s), half the mean and 150 ms; plus up to an eighth as jitter. It grows by half with each timeout, to 3 s or twice its base, until the next sample. If the mean is over 1 s, the first two timeouts do not count. |
| after `gap` | At once, but a round trip after the last repeat at the earliest. An edge has already held the early write for 50 ms. |
| after `retry_later` | The hint, or 10 ms doubling to 1 s if that is longer; plus up to a half as jitter, but at most 500 ms while it waits for a slot. |
| dial | 30 s with the handshake while another edge is free to be dialled, and otherwise 10 s, since a stopped edge still accepts TCP. The 10 s double to 80 while dials time out. |
| greeting | After the handshake, as long again as the dial took, and at least 600 ms. After one, two and more lost greetings, add 0.6, 1.8 and 4.2 s. At most 15 s. If another edge is free, keep the connection, and dial that after half this time and at least 1.5 s. |
| idle connection | A ping after 30 s. |
| a link that only its handshake has shown to be slower than 1 s | While an answer is awaited, a ping at least every 3 s. Any quicker round trip replaces the estimate. |
| redial | After a random wait below 50 ms, doubling to 5 s. |

*Late* is the repeat timeout before it grows. Any frame ends a silence.

| when | a client should |
|---|---|
| An answer is late | Repeat, and ping. |
| The ping is late too | Dial another edge, and keep the connection. Move if the new edge greets while the old is still silent, or is under half as slow. |
| That dial was needless | Wait twice as long before the next, for five minutes. |
| A move has brought no answer | Wait 4 s before the next, doubling to 60 s. |
| An edge hangs up after the handshake, or says `Wait` | It may be cut off from the replicas. Keep the silent connection for five minutes, and wait about 0.05, 10, 30 and then 60 s after each such refusal. |
| It has said `Wait` | Keep that connection too, unless it is silent for 15 s, and at most two such. With no other connection, dial again after 50 ms, and four times as long each time, up to 60 s. |
| A dial is slow | Dial another edge beside it, up to three, and keep the first to greet. Wait a handshake's time after a silence, and otherwise twice that and at least 1.5 s. Double it for each. To try a fourth, give up the newest of the three. |
| No frame for 5 s, or 6 times late (60 s at most) | Hang up. This doubles with each silence since the last answer. |
| Pings are answered, and no request for 30 to 60 s | Move. This doubles each time. |
| Over 8 KiB is in flight | Repeat only once a pong shows that the edge has read it. Allow 6.5 s more of silence, and after one upload has been given up, 0.4 ms for each byte, doubling. |

An edge gets a strike for each failure, up to three, and loses them by answering. Try the edge with the fewest, and among
equals follow an order that differs between clients.

### When a Go consumer moves

A Go consumer allows an answer to be only 0.75 s late while records come quickly, or if it took under 100 ms to connect and waits at no second edge.

A Go consumer also leaves an edge whose answers trickle in, as on a link that loses packets. That is when they have spent 0.75 s arriving since it last caught up, and each megabyte earns a second back.
If it has to leave every edge, or three, in quick succession, it takes its own link for slow and stays for 30 s. That doubles up to 32 minutes while no move helps.
Each move discards the unfinished answer, so a gateway moves only if its records had been coming quickly.

### By datagram

A window goes to one edge. A **miss** is a timeout in which that edge said nothing.

| when | a client should |
|---|---|
| Nothing has come back for the mean round trip and a margin | Count a miss, and send the window to another edge. The margin is 4 deviations, but at most the mean, and at most half of it or 1 s; and at least a quarter of the mean and 80 ms. After a *long pause*, of over one to two minutes, it is at least 150 ms until the next answer. If the mean is under 40 ms and there is a third edge, the second timeout is no longer than the first, and later ones are as usual. A priority credential's first repeat then goes to the third edge as well. |
| `Held` has come | Stay, and repeat after 750 ms, or two timeouts if that is longer, growing to 5 s at most. If the window before was held too, first wait half as long again as that took, up to 5 s. Leave the answer's time out of the estimate. |
| `CutOff` has come | Move at the timeout, but do not count towards a dial. |
| A miss | Cut the window from 16 full datagrams to 2, and then to 1. Each answer without a miss widens it: 2, 3, 16. At one, new writes wait for an answer and then share a datagram. |
| A reply after two or more misses | The way is *lossy*, for five minutes. Keep up to three steps of the back-off, and drop one for each answer without a miss. |
| `retry_later`, unless it waits for a slot | Shrink the window to one datagram, and ask for no lease. Wait for the hint, or for 100 ms that grow by half with each step, to 5 s with their jitter. A refusal adds two steps. Any other answer drops one, and the window grows once none is left. |
| Four misses in a row, and 20 s of silence if the way is lossy or the request follows a long pause | Dial as well. If an edge greets first, use that connection, and ping by datagram at waits that double to 10 minutes. A pong ends the fallback. |
| That is the only reason to dial, no dial has failed since the last answer, and the way is not lossy | Offer [`harrowgate-fallback`](../docs/reference/protocol.md#labelling-a-hello), so that an edge that is dropping datagrams can turn the dial away. |
| Three dials in a row fail as well | The edges are down. Dial only every 15 to 75 s, one edge at a time, and leave it to datagrams to find them. |
| Meanwhile | Every 5 to 10 s, open a TCP connection and close it, with no handshake. Once that works, stop. If datagrams still fail about 5 s later they may be blocked: dial then, and offer `harrowgate-fallback`. |
| Twice in a row that happened with frames over 360 bytes | Send such frames by TLS for an hour. |
| More misses | Wait at least a quarter of the silence so far, up to 4 s. |
| Two misses in a row with pieces | Send such writes by TLS for five minutes. |
| A hint | Get a new ticket: at once if this one is over 10 s old or from before a reboot, and otherwise at the next miss. Forget any `Held`. |
| A write is too large for pieces, it has over 256 queued, or its windows have taken several datagrams without a pause for 256 writes, or for 64 in a second | Use TLS, and hang up 30 s after the need ends. If an edge holds the window, add nothing to it, and move once it is answered. |
| After every 256 answers and a minute, and a few times sooner if the round trip is over 700 ms | Ping a random edge, and move there if it is as quick. So a fleet spreads back over edges that return. |

# The edge's parts, and a budget for each party

## The split

The edge's core was one struct that batched, followed the primary and served clients, and it asked each connection which protocol it
spoke. A door without connections would have touched every stage. Now package `uplink` faces the replicas and package `edge` the clients.
A door hands over typed requests, names who takes the answers, and declares its limits as `Terms` (`ac6a3dc`). So rights, throttles,
revocation and fair queues are written once, for TLS, HTTPS and datagrams.

The edge's stream door, the client's UDP sockets and the drill each had an epoll loop. They differ only in when they look: the edge after
a short rest, the client when Go's poller says so, the drill each millisecond. `descriptor.Poller` is the set without that policy (`8d56605`).

## Memory

8,000 unfinished uploads of 256 KiB, or 2,000 consumers that stopped reading, took an edge to 3 GiB. Each connection had a limit, and
their sum had none.

| option for uploads | why not, or why |
|---|---|
| A deadline for each | It cuts an honest 250 kB write on a 3 kB/s link, for ever. |
| One room, and refuse when it is full | A crowd of slow uploads keeps out a quick one. |
| **A room that is kept while bytes come, and a smaller one on trial** | Slow ones finish, as many as fit. A quick one finishes before it is pushed out. |

Only the last was built (`3c7864d`). Readers have [their own room](read-side.md).

`go test ./test -run DoNotFillAnEdge -crowd 8000 -v` runs the edge under `ulimit -d` of 1 GiB. Peak resident MiB, on a shared machine:

| load | binary | HTTPS |
|---|---|---|
| 8,000 unfinished uploads | 468, 477, 442 | 792, 718, 720 |
| 2,000 consumers that stop reading | 315, 306, 309 | 647, 625, 647 |

The uploads hold at most 128 MiB of that. The rest is for each connection, and `net/http` spends the most. Beside the stalled consumers, one that
does read took 15-19 s for 32 MiB (4 s beside those on HTTPS), since it takes turns with them for the readers' room.

## Without a primary

An edge used to fall silent after 5 s without a primary, which sent the whole fleet to shake hands with edges that were no better.
Now it asks whether another could do better. That is easy when a majority tells it that there is no primary, or when replicas follow one
that it cannot hear. When it hears only a minority it cannot know, and so a few gateways go first.

`go test ./test -run 'NoReconnectStorm|CutOffAlone' -v`: real processes, two edges, 300 gateways on each transport, 15 s without a primary.

| | dials by TLS gateways | by datagram gateways |
|---|---|---|
| replicas cannot hear each other | 0 | 0 |
| a majority is dead, 32 scouts a round | 605 | 0 |
| the same, **8 scouts** | 155 | 0 |

The scouts' number does not grow with the fleet. We had expected one dial for each, and each makes two, since the first refusal is retried
at once. With one edge cut off alone, every gateway was served again after 1.5-1.9 s by datagram and 2.6-2.9 s by TLS.

## A certificate's end

Connections were closed by a timer, so a request that an edge read after a pause, before its next tick, ran on an expired certificate. And
the end was kept as time remaining, which started again whenever an HTTPS call timed out. It is now an instant, checked for each request.

## The rules as built

### Slow uploads

A large request takes room for its whole size when it begins to arrive, and keeps it while it averages 1 kB/s. One that falls 20 s
behind that gives way when the room is wanted. With no room left, a request goes on trial in a separate 32 MiB: it is served if it arrives whole before newer
ones push it out, oldest first, or before room comes free. So slow uploads finish, and many of them do not keep out a quick one.
Priority credentials have 16 MiB more.

A request that is pushed out has not run. Its client gets the error `busy`, or 503 `retry_later`, and the connection is closed.
So does an HTTPS body of which nothing comes for 2 min.

While a binary frame is arriving, the edge sends a pong each second, with the token 2^63-1. The client's own pings would queue behind the frame.

### Throttling

A credential pays for each request in time, and gets the price back when the request is useful. It is throttled
while it owes more than 20 s. So only waste is limited: a publisher whose writes apply has no speed limit.

| debt | what | price | steady rate if useless |
|---|---|---|---|
| requests | a submit, close, position or request about a fleet command | 20 ms | 50/s, after a burst of 1,000 |
| | a ping, read, dropped retry or refused HTTPS call, or a request that met a full edge, table or disk | 2 ms | 500/s |
| | a malformed or forbidden frame | 1 s | |
| | a write that applies, a new part of a fleet command, or a cancellation that ends one | **-80 ms** | |
| | a position or read that succeeds | refunded | |
| joins | a registration with a new nonce | 100 ms, refunded at its first write | 10/s |
| | a gateway's binary or MQTT connection | 200 ms, with MQTT refunded at its first write | 5/s |
| | a registration refused for the credential's own session | 500 ms | 2/s |

Over the first debt, requests get `retry_later` and the edge reads that connection slowly. Over the second,
only new registrations do, so a clone does not slow the session that is live. Each edge keeps its own accounts.

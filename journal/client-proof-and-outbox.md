# What the client may conclude, and what it saves

## The problem

The table never runs a request twice. A client can still double a write, by sending it under a new session
when the old one ran it, and it can report "unknown" far more often than it has to.

## Resending only on proof

The only proof is a receipt that agrees with the client's own record: its range, its digest, and every reply
already held. Anything else is unknown. The check is one function, `agrees`, and the cases are published as
test vectors.

Working through it showed three ways to turn a perfectly good new write into an unknown one. In each the
cluster has forgotten, and cannot say that nothing ran:

| the write is sent | instead |
|---|---|
| to a session saved before a reboot, or silent for a lease | settle or close that session first |
| on a registration whose `since` is old | pings keep `since` under a minute old; past that, register without writes |
| on a registration, when receipts are dropped as fast as they are made | after one such answer, make the next 64 registrations without writes |

Always registering without writes would avoid the last two, and doubles the wait of nearly every write. The
client cannot see the cluster's horizon, so with a receipt store that is far too small its first such write
is still unknown. `TestWritesStopRidingOnceTheClusterForgetsTooFast` shows it.

## A greeting is not recent knowledge

The promise check found writes that ended unknown and had never run. A gateway with no saved state took its
`since` from the greeting of an edge that had been paused or cut off. If its credential had ended three
sessions since that commit, the cluster held too few receipts to say that the nonce had never had one.
Our wrong guess was that a number just received is a recent number. Each run of `publish` is such a gateway.

| option | for | against |
|---|---|---|
| **a first registration without writes** | Exact: nothing is staked on the greeting, and the answer brings a number past the credential's sessions. | One more round trip and two more messages, once for each start without saved state and each change of cluster. |
| an edge that refuses to greet while it lags | No round trip. | Only a heuristic, since an edge that has just woken does not know that it lags. It would turn gateways away in an outage. |

Only the first was built, in both clients. If that bare registration is `stale` without *known*, the client
cannot tell lag from a small receipt store, and stays wary as above. A wary client saves no commit number,
or a reboot would turn the greeting's into a trusted one. `TestFirstWritesDoNotRideOnALaggingGreeting` covers
each way to start.

## An outbox belongs to a name

Writing the `publish` command exposed a double that the protocol cannot see. Open an outbox with another
credential, and the cluster truthfully says that this credential's session applied nothing. The receipt
check passes if no request had finished, and the writes run again. The saved state now holds the
credential's name, and another name is refused.

## The store

[The outbox file](outbox-file.md) has that choice. Everything since the last commit goes into the next, so a visit costs
two commits however many writes it carries.

An outcome is reported before the write is removed. A crash between the two reports it again; the other
order would lose it.

The test in `examples/` kills a real gateway process 30 times with SIGKILL, and ends its session after half
of them. In one run, 685 readings were stored once each and in order, 155 of them settled by receipt.

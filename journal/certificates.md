# Certificates for twenty years

## The problem

A model that tried the product as a new user could not put a corporate intermediate under the cluster, trust two authorities at once, or renew a device without a visit. A fleet that is issued on one day stops on one day.

## How nodes learn of a new authority

| option | why not |
|---|---|
| Copy `node.pem`, and restart each node | Four rounds of restarts for one rotation, and nothing checks that a round was finished before the next. |
| A fact in the directory, as first planned | A node needs the trust in order to reach the log. A restore would bring a retired authority back. Any admin or replica could add an authority, though neither may issue. Each of those needs its own mechanism. |
| **The node's own certificate names the authorities** | Chosen. A node takes a new certificate only from an authority that it trusts, for its own key, with a later date. So one rule covers adding, switching and dropping, and the messenger needs no trust. |

The cost is that a node which is down holds the rotation at its stage. That is wanted: an edge that lacked the new authority would refuse renewed gateways.

The same names in an edge's certificate tell a client that the new authority is real. That replaced the cross-signed certificates of RFC 7030, 4.1.3. Those would not work here anyway, since existing authorities have a path length of 0.
For the same reason an edge cannot show one chain that is valid under both authorities. A stock client's hello does not say which it trusts, so edges keep the old one until `retire`.

## How the signer knows that the device asked

| option | why not |
|---|---|
| Believe the edge, as an EST registration authority is believed | A stolen edge gets five-year certificates for every name, and keeps them after it is removed. |
| Pass TLS through to the signer | Sound, and any EST client could change its key. But it needs a second port at each edge and load balancer, and a listening port on the machine that holds the key. |
| **The request is signed by the present key** | Chosen. A stock client that keeps its key needs nothing more. A new key needs a second request as proof, which `openssl req` can make for any kind of key. |

An edge can replay a request, and gets only another certificate for the device's own key.

Python's standard library can neither sign nor make a key. The client runs `openssl` for that, and so still installs with no compiled package.

## When a credential has moved

Recording each renewal when it is signed would be wrong whenever the answer is lost: `retire` would then shut that device out. So the signer records certificates that edges have seen in handshakes, and signing needs no durable write.

## What failed

- In the first run of the rotation test, the consumer renewed and none of eight gateways did. Those on TLS had resumed their sessions, even across edges' restarts, and so never saw the new certificate. Each stage now changes the key for TLS sessions. The others had datagram tickets, and are meant to wait for their next handshake.
- An independent tester (a model) found three holes. A stale copy of the folder could replace the new authority by a third, so a node now never drops the newer one. A stopped node on loopback was taken to run from the operator's folder, so now the operator says `--offline`. A device could enrol under either its common name or its serial number, so now the list says which it has.
- A client first showed its new certificate in one handshake, and trusted that the signer would hear. When the edge died just then, the gateway held up the rotation until its next handshake, days off. It now repeats until the signer has answered.
- The Python consumer never renewed, since it reads its socket by another path than the one that looked at the date.

## Figures

One run each, on a busy shared machine.

| | |
|---|---|
| `go test ./internal/ops/signer -bench Renewals -cpu 1` | 1,425 renewals/s. Ten million in seven days are 17 a second. |
| `go test ./test -run ThroughARotation -v -lifetime 1m`: 8 gateways, 2 groups, 162 s, a whole rotation | Every write read once, in order. The longest wait through renewals and the rotation's steps was 71 ms, through killed edges and replicas 186 ms, and through a frozen edge and a dead replica 1.66 s. With five-year certificates that last step took 345 and 386 ms; the difference was not traced. |

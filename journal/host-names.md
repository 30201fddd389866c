# Dialling by name

Nodes looked a name up for every dial, within the dial's time limit, and kept no address. So a name server could stop a cluster whose machines were all sound:
[one dead server of two](bugs/dead-name-server-cut-edges-off.md) did, and so did [an outage](bugs/name-server-outage-prolonged-a-break.md).

## The choice

One package, `internal/base/dial`, makes every connection by name, and the linter forbids the others. The Python client's `names.py` has the same rules.

- A look-up has its own goroutine and 30 s, whatever becomes of the dial that began it.
- A name is looked up when a dial needs it, and at most once in 2 s. An idle process asks nothing.
- A dial waits 200 ms from the look-up's start, and then uses the last addresses. If new ones arrive while it is connecting, it tries those too.
- No failure erases an address. Every peer is checked by its certificate, so an old address costs a failed dial.
- Replicas, edges and the signer keep the addresses in their folder.

## Options that were not taken

None of these was built.

| option | why not |
|---|---|
| Longer limits for dials | It does nothing in an outage, and a dead peer's dial is what finds that it has returned. |
| Keep an answer for its lifetime | Go's resolver does not tell that. A lifetime of an hour would also hide a replacement machine for an hour. |
| Never wait, if an address is known | The first dial after a change would always go to the old address, which may be another customer's at an object store. |
| After a failed dial, wait for the look-up | While name servers are silent, each dial of a stopped replica would last its whole limit, and find its return late. |
| Forget a name that "does not exist" | A name server that has lost its zone says the same. |
| A file for operators' commands | A command ends before a slow look-up does, so it would never correct the file. Commands wait for their first look-ups instead, before their time limits begin. |

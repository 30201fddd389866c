# Certificates, operator commands and salvage

Figures are from a 32-core machine that other work shared, with a load average of 3 for the issuing run
and over 100 for the rolling restarts.

## Which name a client verifies

A gateway must resume its TLS session at any edge, or a storm costs 300,000 full handshakes. Go keys its
client's ticket cache by server name, and checks that name again on resumption.

| option | why not, or why |
|---|---|
| Verify the dialled host name | A ticket from one edge is never offered to another. |
| Skip verification, and check the chain in a callback | It works in Go, but every firmware vendor would have to copy the callback correctly. |
| **One name for each role, `edge.harrowgate`** | Any TLS library verifies it, and tickets cross edges. The real host is in the certificate too, for curl. |

The role is also checked in `VerifyConnection`, which runs on resumed connections where
`VerifyPeerCertificate` does not. Without that, an edge whose host was named `replica.harrowgate` would pass for a replica.

## Issuing 300,000 credentials

The target was two minutes. Plain `x509.CreateCertificate` and one file for each name took 49 s on two
cores (71 s user, 23 s system; one run), so nothing cleverer was built. The files are not synced one by one: they can be issued again.

The list reader was run on 116 re-savings of three samples. Two forms were misread without a word: a row
of totals became a credential named `Total`, and a Markdown fence became one too. The first is now
refused by line and the second skipped. An unknown heading cannot be told from a name in general, so a first
row that alone has no digit, or alone has a space, stops the command.

## Whom `status` believes

A deposed primary says that it is the primary until it hears otherwise. So the client asks every replica
at once and accepts a primary only when a majority is normal in its view. Commands stop waiting as soon
as that majority has answered; only `status` waits out a frozen replica, for 2 s.

## What following the manual found

The manual was followed on nine hosts made of network namespaces, with the release archive.

- After `replace --host`, the new replica cannot join until the others restart with its address, so
  `status --wait` between those restarts could only time out. Hence `--except`.
- The dashboard's lag panel showed 28,000 to 89,000 commits of lag on a healthy cluster. That was the time between
  scrapes of different replicas. It now shows each replica's rate.
- An alert on a "diverged" gauge could never have fired, because such a replica exits. It now exits with
  status 3, on which the systemd unit does not restart it.
- Restarting replicas in index order hands the primary's role to the next one to be restarted, so it costs
  up to five view changes. At 10,000 writes/s the longest gap in acknowledgements was 12, 19 and 21 ms in three runs, with
  nothing lost, so no order is prescribed.

## Salvage

Beyond two lost disks, one survivor may lack acknowledged writes, and nothing says how many.

| question | rejected | chosen |
|---|---|---|
| Credentials | A new authority: simplest, but 300,000 devices would need a visit on the worst day. | The same authority with a new cluster id. Nodes and operators of another id fail the handshake; gateways and consumers pass. |
| Records | Publishing them again into a fresh cluster changes commit numbers, sessions and named positions. | Entries and the checkpoint are copied as they are. |
| Numbers in the lost tail | Carrying on from the survivor's last would give an old session number or position a second meaning. | Empty entries skip 2^44 numbers, and a random number more, below 2^48. |
| Two successors of one cluster | A fixed gap, as first built: both used the same session numbers, and the second told a gateway that nothing had run in a session of the first. A count of salvages in the cluster's folder: lost when the folder comes from a backup. A gap from the clock: two salvages a minute apart soon overlap. | The random part of the gap. It takes up to 69,632 entries, 5.6 MB. A lower successor's numbers fall under the higher one's horizon, and a higher one's are not yet committed in the lower, so both say "unknown". |
| Receipts | Keeping them: the lack of one would "prove" that a lost session never ran. | All are dropped, and the horizon is set above the gap. |
| The other replicas' folders | Formatting all four: if the salvaged folder went astray, a blank cluster would start. | Just enough are formatted that the cluster starts only with it. |

A survivor with a hole in its retained log is refused. Merging several damaged survivors is not built.

## When `inspect` may say "did not run"

An operator who reads that sends the request again, so it needs proof. The first version took the latest session that
the best replica in reach knew of, and judged the number in it. That was wrong twice over: a stale replica's latest session is
not the latest, and the number may be a request of an earlier session, or a batch number.

Passing a no-op through the log would show that state is current, but it needs disk room and changes what is being inspected.
The search for a primary already shows it: a majority that follows one primary after the command began rules out a later
view, and the primary applies before it acknowledges. Without that, only an ended session named by `--session` gets a verdict,
since nothing can change it.

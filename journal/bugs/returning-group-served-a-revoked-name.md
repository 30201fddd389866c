# A group that had just come back served a revoked name

**How it showed.** A name was revoked while its group was down. When the group returned, edges admitted that gateway until another group had answered the new primary.
If the other groups were down by then, that never happened, although every edge had been told of the revocation.

**Cause.** An edge has a core for each group, and each core knew only its own group's revocations.

**Fix.** An edge refuses a client that any group has revoked, and keeps those revocations in its folder through restarts. One that has just started first asks every group: it waits for a majority of each,
or until the rest have failed to connect, or have sent no revocation for 2 s.

| rejected | why |
|---|---|
| A new primary waits for every other group's answer | One group's outage would stop all others at their next election. |
| It waits for a bounded time | Every failover would be longer, and the test below would still fail. |
| Cores share all revocations, also those of replicas | A group that was put back may run on certificates that it had replaced. The edge would cut its links. |

**What no program can do.** Take an edge that has never reached a replica with the revocation, and a group that has heard from none either. Both see exactly what they would see
if nothing had been revoked and the other groups were down. The group must serve in that run, so it serves in both. `credential revoke` fails in this case, and says which group lacks it.

**Tests.** `TestAGroupThatComesBackServesNoNameThatWasRevokedMeanwhile` and `TestAGroupThatComesBackAloneRefusesANameThatWasRevokedMeanwhile` in `test`, and `TestANewEdgeServesAGroupOnlyOnceItHasAskedTheOthers` in `internal/edge/links`.

**Cost.** An edge that starts while another group's machines are silent serves up to 2 s later.

**Checked independently, by a model:** The argument holds, given the promise that a group serves while the others are down. Any wait or lease that refused the name would also stop that group in the other run. The command has not reported success.

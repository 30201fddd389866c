# Opening format 7, and serving no older programs

**The problem.** Release 0.6.0 closed format 6. Sixteen known issues existed only while programs of 0.5.0 ran beside newer ones, and the edges had a second behaviour for format 5.

**The rule.** `wire.OldestFormat` is 6. An older log is still applied by its own rules, and then turns to the newest format before anybody is served.

| older program | how it is known | what happens |
|---|---|---|
| replica, edge | its TLS protocol | The link is refused, and both logs say why. |
| cluster, as an operator or a backup meets it | the primary's `latest_format` | `Client.Primary` fails, so every change does. A plain survey does not, or a salvage would take a running replica for a dead one. |
| signer | its reports have no number | The edge refuses them. |
| standby | it has no path for excerpts | `promote` refuses, and changes nothing. |
| `promote` | its order names no attempt | The node refuses. |
| any other operator's command | **not at all**: 0.5.0 and 0.6.0 send the same requests | It is served. Refusing both would break the upgrade from 0.6.0. |

A replica of 0.6.0 still serves a log of format 5, so today's edge treats such a replica as not serving.

**What went wrong.** A cluster of 0.5.0 now stops for its upgrade, which makes its clock jump. An outbox of 0.4.0 with a deadline ten days ahead was then refused, as the test of that outbox showed. The allowance for the upgrade's own jump now covers a log that goes from format 5 to 7.

An independent test, by a model, then left one replica of a standby on 0.6.0. `promote` asked only each group's furthest replica whether it could read the backup, so it started the old one on a log of format 7. That one exited, and the cold start waited for it. `promote` now asks all of them.

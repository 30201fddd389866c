# Opening format 6

**The problem.** Release 0.5.0 closed format 5. Work that was finished just afterwards had changed that format in place, and several fixes need new rules too.

| option | verdict |
|---|---|
| Drop that work, and redo its fixes | Rejected. It ends about a dozen bugs, and the published figures are of it. |
| Keep it, and put each change under format 6 | Chosen. There were twelve changes. |

| change | how format 5 stays as it was |
|---|---|
| A will says that its client has no identifier | It is bit 32 of the delay, which an edge sets only in format 6. |
| Retained messages have times and markers | The checkpoint goes by its format. A page has times only if its query asks. |
| Kafka doors say which groups they reach | The field is left out while it is 0, as it is before format 6. |
| A delivery's packet id names its filter | The list has a layout for each format. |
| Barred nonces; the pace of first releases; the pace of reviews; awaiting the register | Each goes by the entry's format. |
| Compressed tails; a probe's waiting time | They are sent only on a link, or in a cluster, of format 6. |
| Quiet registrations of listeners | The edge's wake-up says that it takes them. The first design had the edge mark repeats, which an older edge never does. |
| `forked.edges` in `node.toml` | It is read again. |

**How we know.** Reading the difference found these. To find any others, `TestAReleasesLogsGiveItsState` has the release's own simulator send every entry with its digest, and a checkpoint every 64 entries.
It failed while one layout was still wrong. With that put back, 1,200 simulated runs in ten themes gave the same digests and the same checkpoints, byte for byte. It does not cover frames on links, which the rolling upgrade does.

**Version 0.4.0** still upgrades without a stop, straight to format 6. Making it stop would end the bugs that exist only while format 4 is served, and delete that code. That has not been done.

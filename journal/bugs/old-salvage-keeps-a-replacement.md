# `status` warns of a replacement from before an older salvage

**Found by** an independent tester (a model).

**How it showed.** A replica was replaced with `--host`, and the previous release then salvaged the cluster. After the upgrade, while that replica was stopped, `status` said that it "was replaced onto" its host and that no replica had heard of that.

**Cause.** That release's `salvage` copies `moved_at` into the successor's `cluster.toml`, but the successor's replicas know of no move. `status` takes the difference for [a restore that undid the replacement](restore-after-replace-host.md).

**Fix.** `status` no longer infers a restore. It speaks of a replacement only when it can find no primary, and an old machine may be serving.

**Test.** `TestStatusOverlooksAReplacementFromBeforeAnOlderSalvage`. It builds such a folder's settings by hand.

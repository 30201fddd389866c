# A split that was called off returned with its child

- **Found by:** an independent test, by a model. It came with the [fix for blind salvages](salvage-in-the-dark-undid-a-split.md), and no release has it.
- **How it showed:** A parent was salvaged from before the plan, and the operator called the split off, by `--without-split` or by `split --call-off`. The parent took the moved gateways' writes. When the child ran again, the edge took it for a lost one, and a reader got those gateways' records out of order.
- **Cause:** An edge takes back a child whose number the parent has never given out. That number was lost in two places. A log from before the cluster's first plan has no map, and so sent edges nothing. And a second salvage from the same disk went back to before the calling off.
- **Fix:** A number that was called off stays given out. The folder records each in `authority/called-off.txt`, every later seam of that group calls it off again, and a salvaged log tells edges its last number whether or not it has a map.
- **Test:** `TestASplitThatWasCalledOffDoesNotReturnWithItsChild`, on real processes, in all four ways.
- **Cost:** One more file in the folder. No frame or command is new.

| option | outcome |
|---|---|
| Revoke the child's certificates. | Not built. An operator could no longer start the child and salvage again, as the salvage advises. |
| Give the salvaged parent a later lineup than the child's. | Not built. `split --call-off` cannot do that to a group that runs. |
| Take a child back only until `restore finish`. | Not built. A second blind salvage would still take it. |
| Undo the taking back. | Not chosen. A child that nobody has called off would stay out for good, with its acknowledged writes, beside a parent that serves its gateways. That needs only one old folder, and so is the worse bug. |

## An edge kept the split

- **How it showed:** An edge had the split in its `splits.json`, and the child was lost. After `--without-split` the moved gateways could not write, while `status` was clean. An independent test, by a model, found it in the code from before that fix too.
- **A first fix lost writes.** The edge dropped the split when it heard the parent. If it started before the parent while the child ran, it had the child acknowledge writes, and then dropped the child with them. An independent test, by a model, found that. No release has it, and that dropping is gone.
- **Fix:** The salvage writes the folder's callings off into each edge's `called-off.json`. The edge leaves such a split out as it starts, before it serves anything.
- **Tests:** `TestAnEdgeForgetsASplitThatASalvageHasCalledOff`, `TestAnEdgeThatStartsBeforeTheSalvagedParentDoesNotServeACalledOffChild`, and a planted bug.
- **Cost:** One more file to copy to each edge. A key in `node.toml` was tried first, but 0.7.0 refuses a key that it does not know. An edge without the file keeps the split.

## What stays open

- **The folder and the disk both lack the calling off**, as when another copy of the folder salvages the parent again. The command and every node then see the same as after a split that was lost, where the child must be taken back. `names.bin` could carry the number too, which would help only if that file were newer. That was not built. `TestASplitStaysCalledOffAfterASalvageFromAFolderAndADiskThatBothLackThat` is expected to fail.
- **Another group's log has the split**, and that group was down during a salvage with `--without-split`. Edges follow it when that group returns. No command takes a split out of a log's map, and no fix was tried. `TestASplitStaysCalledOffThoughAGroupThatWasDownKnowsOfIt` is expected to fail.
- **The salvage knows of no plan**, so `--without-split` has no number to call off. An edge that has kept the split then goes on waiting for the child, and `status` does not say so. This follows from the code. It has no test, and no fix was tried.
- **The split is called off after the salvage,** by `split --call-off`. No `called-off.json` then has that, and an edge that has kept the split goes on waiting for the child. The first fix covered this, at the price of the loss above. `TestAnEdgeForgetsASplitThatIsCalledOffAfterTheSalvage` is expected to fail.
- **The child returns together with an edge that has kept the split and still has its old `node.toml`.** That edge never hears the parent. It carries the child's message to another group, whose `Node.hearFromGroup` adopts any later map and passes it on, to the parent too. Readers then get the moved gateways' records out of order. An independent test, by a model, showed it in two runs of two. If no other group runs, the child can acknowledge writes through that edge, which are not served once the edge has its new files. That follows from the code. A fix needs every group's log to know of the calling off: if only the parent or the edges refused the map, the groups would disagree on it for good. None was tried. `TestASplitStaysCalledOffThoughItsChildReturnsWithAnEdgeThatKeptIt` is expected to fail.

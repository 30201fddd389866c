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
- **Fix:** The same rule. If a replica of the parent has given the number out, and has neither that split nor its plan, the edge drops the split from the file. It then begins anew within its process, since it cannot join two groups as it runs.
- **Test:** `TestAnEdgeForgetsASplitThatASalvageHasCalledOff`, and a planted bug.
- **Cost:** That edge closes its connections once, just after the restart that the salvage asks for.

## What stays open

- **The folder and the disk both lack the calling off**, as when another copy of the folder salvages the parent again. The command and every node then see the same as after a split that was lost, where the child must be taken back. `names.bin` could carry the number too, which would help only if that file were newer. That was not built. `TestASplitStaysCalledOffAfterASalvageFromAFolderAndADiskThatBothLackThat` is expected to fail.
- **Another group's log has the split**, and that group was down during a salvage with `--without-split`. Edges follow it when that group returns. No command takes a split out of a log's map, and no fix was tried. `TestASplitStaysCalledOffThoughAGroupThatWasDownKnowsOfIt` is expected to fail.
- **The salvage knows of no plan**, so `--without-split` has no number to call off. An edge that has kept the split then goes on waiting for the child, and `status` does not say so. This follows from the code. It has no test, and no fix was tried.

# A split moved writers of commands

**Found by** reading the code, by a model.

**How it showed.** A gateway's commands were refused after a split, if an earlier split had kept it by `--keep`, or if it was issued with wide rights during the copy.

**Cause.** Each split listed only the names that it would itself have moved, and did not read earlier lists. `credential issue` looked only for rights within the commands, where `split` also counts wider ones.

**Fix.** A split lists every name of `--keep`, and keeps all that its group's earlier splits listed. During a split, `credential issue` goes by the same rule as `split`.

**Test.** `TestARepeatedSplitSplitsOnceAndALaterOneKeepsWhomTheFirstKept`, `TestNoWriterOfCommandsIsIssuedIntoTheWayOfASplit`.

**Cost.** Those names count towards the limit of 8,192.

**Other folders.** That fix went by the folder's own plan. Another folder still issued such a gateway, and an independent test found that the first went on refusing names after another had called the split off.
The issuer now asks the primary of group 0, which costs one more round of status requests. `TestNoWriterOfCommandsIsIssuedIntoTheWayOfASplit` and `TestASplitThatAnotherOperatorHasCalledOffRefusesNoName` show both.

**What remains.** Issuing needs no cluster, so a folder that reaches no primary goes by its own file. `TestAFolderThatReachesNoPrimaryIssuesNoWriterIntoTheWayOfASplit` is expected to fail.

Such a folder sees the same whether or not a split is planned, and a gateway's group follows from its name alone. So it could only refuse every such name, or add `@group-0` to it. The first ends issuing on a machine without a network, and the second changes the name that the operator asked for. Neither was built.

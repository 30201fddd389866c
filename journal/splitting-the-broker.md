# Splitting the broker, and naming the formats' rules

## The problem

`broker.Broker` had 322 methods and 57 fields, in a package of 12,803 lines. Any file could change any table, and 28 touched the
positions. Logic compared the format with a number in 273 places, so a reader had to look up what each number stood for. Of 198 tests
that apply entries, 33 reached the format that new clusters run.

## Where to cut

| option | result |
|---|---|
| Separate packages for the ledger, the positions and the sweep | Not built. A count of the names that would cross gave 99 for the ledger alone, and 132 for the position store: the sweep reads positions and holds, and every change of a position is shown to the ledger. |
| Move the half that is about topics, and export what the rest uses | Tried in a design review. It took minutes, but 221 names crossed, and the tables' fields were public. |
| **Move that half, and move its callers' logic with it** | `topiclog.State` has no exported field. The 100 or so lines that reached into its tables became methods such as `Append`, `Follow` and `MayBeGone`. |
| **Five small tables beside it** | `limits`, `lineage`, `dates`, `revocations` and `tags`. |

Every table needs the running command, the format and the digest. Passing those to each call would have changed most signatures, so the
tables share one `apply.Entry`. What else `topiclog` needs is the eleven methods of `topiclog.Host`. The directory stayed in the broker,
since it was a type of its own already, and its commands reach both the limits and the revocations.

`broker/types.go` repeats the tables' public types as aliases. So the rest of the product still imports one package, and only
`AppendRemake` changed its form.

| | before | after |
|---|---|---|
| Methods of `Broker` | 322 | 144 |
| Lines of its package | 12,803 | about 4,700 |
| Methods of `topiclog.State` | | 145 |
| Lines of `topiclog` | | 7,290 |

`topiclog` is still one large type, and inside the package its parts see each other's fields. Some of the broker's tests check what no
answer shows, such as the indexes against a full search. They go through `topiclog.Probe`, which the product never makes. A second
harness inside `topiclog` would have needed its own checkpoints and commands.

## Rules

A rule is a constant whose value is the format that introduced it, so `format.Has(rule.X)` compiles to the old comparison. A set of
flags for each format would let a rule end, but only three ever did, and each was replaced by another: those ask for one rule and the
absence of the other. A package that converts old logs was rejected, since it would be a frozen copy of the state machine.

## Tests in the newest format

Giving each test a loop over formats would have touched all 198, and a new test could forget it. `TestMain` instead runs the package
twice, and the first run raises every entry to the newest format. 32 tests failed at first, and none showed a bug. About half are of
upgrades or of replaced rules. The others had old figures, or sent commands without `Heard`. Now 180 of the 198 reach the newest format.
The package's tests take twice as long. `BenchmarkApply` had been measuring format 1, and now measures the newest.

## The evidence that nothing changed

`harrowgate-sim -fingerprint -seeds 300` hashes each run's trace, every digest and every 64th checkpoint. Each step printed what its
parent did. Fingerprints cover only what the simulator does, so the tests that open each release's data matter too.

`BenchmarkApply/topics=100000/writes=1` in format 6, five runs of each on an idle machine of 32 cores: a median of 191 µs an entry before
(176 to 219), and 194 µs after (178 to 251). A change of a few percent would be lost in that spread.

The moves were made by a throwaway program that renames by type and moves declarations. 43 planted bugs had to follow their code.

## The commands

`cmd/harrowgate` went from 10,780 lines to 1,750 in the same way. Six packages under `internal/cli` each export `Commands()`, and `cli`
has what they share. A pass over the declarations moved each helper down to the lowest package that all its users import, which took
the warnings about moves, resizes and restores to `clusterstatus`. The help of every command is the same, byte for byte.

This is a division into packages, and no more. Moves and restores are still functions of a `cli.Operator`, whose fields are now
exported, and the simulator still does not run them.

## The operator's folder, and the replica

`config.Cluster` had 223 methods, and now has 79. About 60 needed only the folder's path, and became `registry.Folder`. The rules for hosts and sites went to `layout`.
The 60 or so that make and remake nodes' folders use most of the cluster's fields, so they became functions of package `folders`. That gives a package boundary, and no narrower type.
A first pass exported `load`, `save` and `rewrite` for them. Those gave way to `Read` and `Edit` on each node's file.

`replica.Node` went from 155 methods to 119. `FormatGate`, `RevocationFeed`, `History`, `stamper` and `sweeping` each own their fields, and read the applied state through one pointer.
The term, its proposals and the links stay together, since they are the write's path. The 300 fingerprints are unchanged.

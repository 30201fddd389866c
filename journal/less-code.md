# Less code

## The problem

At `8c068cd` the product still worked beside nodes and clients of 0.1.0, `vsr` knew of readers and of edges' queues, and kept records took 1,500 lines.
The aim was to remove at least 2,000 lines before the redesigns of 0.3.0.

**That aim was missed. The removals took away 337 lines, and the tidying that went with them added 424.**

## What each change did

These are lines of Go in the product, with comments and blank lines, from `git show --numstat`. Tests, examples and [tooling](layout.md#size) are left out.

| commit | change | added | deleted | net |
|---|---|---|---|---|
| `01c34a5` | Version 1 of the messages between nodes, the downgrades of requests and positions, and the barrier that posed as a close | 80 | 169 | -89 |
| `fac86e6` | The frames `Read`, `Follow` and `Records` | 57 | 256 | -199 |
| `9e5ee50` | The clients' handling of old edges | 21 | 54 | -33 |
| `5d3a332` | Code that nothing called | 0 | 16 | -16 |
| | **Removals** | 158 | 495 | **-337** |
| `7a722b1` | The read scheduler leaves `Node` | 736 | 630 | +106 |
| `ec61544` | Prefetching and the first rules leave the face of `session` | 84 | 41 | +43 |
| `9196d6a`, `cf481f7`, `3271b73`, `5b744a1` | Assignments leave the headers of `if` and `switch` | 501 | 249 | +252 |
| `7af55d6` | Three files with two jobs are split | 200 | 177 | +23 |
| | **Tidying** | 1,521 | 1,097 | **+424** |

So little could go because most code that names an older format opens stored data, or serves a client that `docs/reference/protocol.md` still describes.

## The whole

| | product | tooling | tests |
|---|---|---|---|
| `8c068cd` | 50,355 | 22,351 | 30,388 |
| `4db3119` | 67,817 | 30,391 | 40,313 |

The product grew by 35%. The largest commits were the MQTT door (+2,479), moving replicas (+1,315), cursors and shares (+1,276), and holds for gateways (+802).

`vsr` no longer knows of readers or of edges' queues, which went to package `health` (`0fef0e5`). It did not shrink, since it gained outlines and the start without some replicas.
It has 4,324 lines where it had 4,059, and `Replica` has 160 methods where it had 141.

## What was tried or left

| | why |
|---|---|
| One function for both the encoding and the decoding of each part of a checkpoint | It was written for the broker's sections and the session table, and saved 98 lines there. Its generic helpers took 91, and the parts whose loading builds an index still needed two functions. Seven lines were not worth touching every stored format, so it was dropped unmeasured. |
| A simpler rule for `truncated` | Five [failed on paper](held-for-gateways.md#a-simpler-rule-for-truncated). Kept records are no smaller. |
| `if x, err = f(); err != nil` | About 90 headers still assign an error, some with the value beside it. The next thing that each does is to test that error. |
| `session.Table.Upgrade` and `client.ErrOldCluster` | They are deprecated, and stay so that programs written for 0.2.0 compile. |
| One meaning for each word | `window` is also how `vsr` fetches a span, `turn` has several meanings, and `parcel` has two. |

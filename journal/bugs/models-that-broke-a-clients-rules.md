# Two test models broke rules that real clients keep

**Found by** CI and by the simulator. Neither was a fault of the product.

| test | how it showed | cause | fix |
|---|---|---|---|
| `TestVouchersKeepTheirPromises` | "holds a voucher, and its new registration is unknown", in about one run of 75 | The model's writer abandoned a registration that was told to retry, and went on relying on its voucher. A late copy then ran, after which "unknown" is the only safe answer. | The writer loses its voucher only when such a copy runs. That excuses less than the documented rule, by which abandoning ends it. |
| `TestSeeds` | seed 712: "lets the worker use a share that another has opened since" | The second simulated worker had the holder 2, which is `wire.Onlooker`. A real holder is odd, and has a time in its upper half. | Simulated holders begin above 2^32. The oracle is unchanged. |

# A simulator of speed

## The problem

On separate machines, with a whole fleet and default settings, `8c068cd` waited 14 to 55 s under a slow primary, and steady telemetry waited 3 to 44 s
behind other gateways' bursts. The figures that we had published said otherwise. Each rule for flow and health had been tuned on one scenario, a run on
separate machines takes minutes, and the simulator of promises has no notion of how fast a link or a disk is.

## Options

| option | outcome |
|---|---|
| Give the simulator of promises finite speeds | Not built. Its oracle, its tiny tables and its file system in memory would cost more than the cores do. |
| Gateways as a fluid, or as a light model | Not built. Repeats and edge-hopping come from the client's timers, and in some seconds of an overload they double the log. |
| Scale the product's settings with the run | Not built. The figures that misled us were taken with changed settings. |
| **The production cores with default settings, on machines that scale with the fleet** | Built. It reads scenario files, so that the drill can run the same case. |

The disk is a model that shares entries' bytes among the replicas. With the real store, a case at full size would have needed ten copies of its log in memory.
A stream has a window and queues at both machines' links, so a thin link delays heartbeats too. Applying costs 400 ns for each commit number and 3.2 ns for each byte,
which gives the 70% that the apply lane used at 480,000 writes/s on separate machines.

## It reproduces what the machines showed

These are the rules of `8c068cd`, as they stood until `39599ec`. Waits are the p99 of the worst 10 s. The cases are shorter than the real runs were, so backlogs grow less.

| case | separate machines | simulated, at scale 0.05 unless stated |
|---|---|---|
| the primary's link at 400 Mbit/s | it never gave way: 14 and 29 s after 30 s | at scale 1 it never gave way: 4.8 s after 14 s, at 113,000 writes/s |
| the same at 800 Mbit/s | | it never gave way: 0.5 s |
| the primary's processor at a quarter | it led on at a third of the rate: 55 s | it led on at 113,000 writes/s: 5.5 s after 14 s |
| two of three survivors have thin links | a thin one led for 63 s | a thin one led to the end in 5 of 9 runs at scale 0.03: 2.5-10 s |
| an overload | 310,000-420,000 writes/s | 353,000, which is 54% of what the machines allowed |
| the same with a slow, frozen or rebuilding backup | about half the peak | 318,000, 311,000 and 300,000, and priority commands at 0.7-1.4 s |
| steady telemetry beside a surge; beside a herd | 3-44 s | 23 s; 9.7 s |
| 25,000 priority commands a second in an overload | +25% to 5.7 s | +77% |
| two replicas return 45 s behind | neither was back after 17 s; live writes fell by a quarter | neither was back after 24 s; live writes were not slowed |
| new gateways beside devices that loop | up to 135 s | **not reproduced**: 0.5 s. The cause is the handshakes, which cost nothing here. |

Of seeds 1 to 100, 45 broke a property: work in 23, bystanders in 16 and recovery in 36. A seed took 4.5 s of one core, on a busy machine.

## Seeds that nobody had looked at

With the new health, controller and copies, seeds 70,001 to 70,240 ran once at `fbe9925`. **210 of 240 hold all three properties**, which is 88%, and the aim was 99%.

| kind | seeds | how far off |
|---|---|---|
| A replica that is behind takes too long to catch up | 11 | 2 to 5 s more than the model; one had not when its run ended |
| Priority commands wait over 25% longer than usual | 16 | 8 to 132 ms more, on links of 25 to 84 ms |
| Other steady groups wait over 100 ms longer | 7 | 106 to 274 ms more, for 3 to 7 s |
| Less than 80% of the possible work is done | 3 | 72% to 80%, for 4 or 5 s |

Some seeds are in two rows. In no violation did a p99 pass 310 ms, where under the old rules one reached 12 s. In an earlier set of 240, every slow return that we looked at came with a surge or after one.
A pipeline that is allowed 12 ms of queue probably explains most of the second row, since a quarter of a 40 ms link is less than that. We did not trace each seed.

## Why the drill's cap hid the capped primary

We expected to find a fault in the emulated cap, such as a fairer queue than a real link has. There is none that matters. The cause is the size of the run.
The primary gave way only if its log grew a quarter more slowly than before. We infer that with a whole fleet it had 1 MiB uncommitted within 20 ms, began to send one copy
of each entry, and so kept just over three quarters of its rate. In a smaller run that threshold took longer than the half second of evidence that it needed.

| scale, with the cap scaled too | the drill's `cap`, on one quiet machine | simulated |
|---|---|---|
| 0.05 to 0.1 | it gave way in 0.8 s: 0.67 and 0.71 s | it gave way: 0.85 s |
| 0.25 to 0.4 | it gave way in 0.8 s: 0.65 and 0.62 s | it gave way: 0.83 s |
| 1 | it stayed: 10.1 s. In the other run it gave way, having just drained a backlog at 244,000 writes/s, which raised its yardstick. | it stayed: 4.8 s |

The drill's runs had 100,000 gateways at 150,000 writes/s, at `8c068cd` and `d8eaf04`. A second trap is that `--scale` leaves a scenario's rates as they are, so a cap
that was written for a whole fleet holds nothing back at a tenth of it. The report now says so. Scaling the rates would have changed what existing files mean.

The lesson is that a rule which counts bytes cannot be tested at another scale. Where we could, we have replaced such rules by ones that follow delay.

## Wrong guesses

- A small cluster sends as many messages as a large one. At a fiftieth of the scale their heads alone filled a capped link, which failed 7 of 240 seeds for no fault of the product. Heads now shrink with the links.
- We hoped for 15 µs of simulation for each write, and it takes about 50. No one part stands out: a gateway's state, its ticket's ciphers and five tables all miss the cache.
- The first version judged a fleet's first 10 s, in which each gateway's first write costs two round trips. Gateways that start in the warm-up now have a ticket already.
- A small group's p99 is two or three writes, which its link may have lost. The checks count slow writes, and allow for chance.

## The rules as built

### The simulator of speed

`internal/lab/speedsim` runs a [scenario](../scenarios/FORMAT.md) on simulated machines whose links, disks and processors have finite speeds.
The replicas, edges and gateways are the production cores, with their default settings. It checks speed and no promises.

```sh
go run ./cmd/harrowgate-speedsim -cases             # every built-in case, in a few lines each
go run ./cmd/harrowgate-speedsim primary-slow       # one case, or a .toml file, second by second
go run ./cmd/harrowgate-speedsim -seeds 100         # scenarios drawn from seeds; -first moves the range
go run ./cmd/harrowgate-speedsim -replay 17 -show   # one of those; -show prints its file instead
```

Each run is compared with a plain model: what the best quorum of those machines could carry under its best primary,
if each received, stored and applied the log once, and the primary sent the answers.

| property | it is violated if, for three seconds in a row, |
|---|---|
| work | writes wait, and the cluster carries less than 80% of what the model could |
| bystanders | a group that has not grown, and is within an even share, has a p99 more than 100 ms above its usual one; for priority credentials, more than 25% |
| recovery | any group does so after the model's backlog has cleared; or if a replica takes over 1.3 times as long as the model's to catch up |

Nothing is required in the two seconds after a machine changes or a backlog ends.

`-scale` shrinks the fleet and the machines' speeds together, which keeps the pressure and shortens the run. It does not change the product's settings,
so a rule that counts bytes acts differently at a small scale. Cases run at 0.05 and seeds at 0.02, in a few seconds each. A case at scale 1 takes minutes and over 10 GB.

Machines are 2 ms apart, there and back, or 10 ms if the scenario puts them in different sites. The model leaves out the cost of handshakes, the edges' processors, packet loss between machines, and consumers' named positions.

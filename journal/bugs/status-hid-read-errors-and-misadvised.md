# `status` hid read errors, and gave wrong advice when a majority was lost

- **Found by:** an independent test, by a model, of `9cc0fc74`.

| how it showed | fix | test |
|---|---|---|
| With 0.2% of a disk's blocks unreadable for good, there was no warning. The replica mended each hole, and was whole again. | The store counts failed reads. `status` warns of them, and there is a metric and an alert. | `TestStatusWarnsOfReadErrorsThatHaveBeenMended` |
| With three of five machines lost, it said "start or replace" them. Three empty disks never start. | It says how many must come back with their disks, and that otherwise only a salvage helps. | `TestAStatusDoesNotAdviseReplacingAMajorityOfDisks` |

# The voucher test's model broke a rule that real clients keep

**Found by** CI. It was no fault of the product.

| test | how it showed | cause | fix |
|---|---|---|---|
| `TestVouchersKeepTheirPromises` | "holds a voucher, and its new registration is unknown", in about one run of 75 | The model's writer abandoned a registration that was told to retry, and went on relying on its voucher. A late copy then ran, after which "unknown" is the only safe answer. | The writer loses its voucher only when such a copy runs. An independent check, by a model, found that it still catches three planted bugs. It also excuses a late copy from a lost history that spoils a later voucher. |

# `publish --resume` could not tell what had run, once two later files had been published

**Found by** an independent test, by a model.

**How it showed.** The link failed during Monday's file. Tuesday's and Wednesday's went through, each with its own outbox, as the manual says. Resuming Monday's reported 16 lines as "may have run", and none of them was stored.

**Cause.** All writers of a credential shared its last two receipts.

**Fix.** From format 6 on, the receipt of a session that its writer has not finished with is copied aside when another writer's session follows it. So is the number of a session that ran nothing. Each credential has room for eight.
The first fix missed such a session if another gateway had taken its slot, which a further independent test found. Copying every session that ends so would let a busy fleet push out the ones that matter.
Keeping it in the writer's voucher was rejected. A credential has eight vouchers, and an outbox holds one for 35 days, so from the ninth day most files would have none.

**Tests.** `TestAWriterThatWasCutOffGetsItsReceiptAfterManyOthers`.

**Cost.** About 400 bytes for each credential that has such a session, for as many as there are slots, or a sixteenth of the receipts.

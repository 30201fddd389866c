# Whether a store has what a state needs

## The problem

With an archive, a store has the only copy of unread records. Six callers each decided for themselves whether it had them. `backup` and `standby status` did not look. A hold looked at the heads' names, `verify` at ranges of names under any tag, and `restore` at names or at a volume's end blocks. Only `archive switch` followed every table. A bad answer became a string, which was printed after the act.

Independent tests, by models, made each of them call a store good that was not. In each case a consumer then lost thousands of records.

## The decision

One survey lists the store, leaves out what any check has found damaged, follows the tables, and covers each of a state's volumes from its end back. It answers *whole*, a list of spans, or an error. [The page on backups](../docs/internals/backups.md#what-a-store-has) has its callers.

- **A lack is a span.** The cover goes on before each lack. The hash chain is broken there, so it trusts only the very volume, a volume of the same chain in the same store, or one of the group's present history whose commit numbers fit.
- **Mending is part of the answer.** A caller that may write first stores volumes of whatever entries the store has outside any sound one. The objects that are taken for lost are tried last, block by block. So a changed byte costs one block, and a wrong listing costs nothing.
- **Damage that only the survey meets** starts it again without that object. The first draft went on, and by reading would have walked back one entry at a time, calling each lost.

## Options that were not taken

| option | why not |
|---|---|
| The backup process keeps the verdict in its catalog, and all others read that | It lists daily, so a standby would be ready for up to a day after a loss. In an encrypted backup it has no key to its own older volumes. |
| `standby status` asks the store from the operator's machine | A folder's path may exist only on the replicas' hosts, and a large listing outlasts the command. |
| `verify` loads each base's state, and asks about that | A base serves many states. The catalog's claims cover them all, and the same followed listing answers for those. |
| A failure to write an index counts as a lack, so that a read-only store can be restored with the flag | A lack can lead to giving records up. The error says what is needed. |
| `restore finish` fails while a hold is owed | A promotion must work without the store, and gateways' commands wait for the finish. It warns, and so does `status`. |

## What remains

- The backup process judges an encrypted second backup's older volumes by their names. `verify`, a restore and a standby have the key, and follow them.
- A restore does not read the archived blocks, so it knows of a changed byte only from `verify`.
- The sweep over every object runs against the stores' model in `internal/backup`. With real processes only one object is taken away.

# Operators' commands with ten million credentials

## The problem

Every command that talks to the cluster read the whole register, `authority/issued.txt`, and `credential issue` parsed all of it to keep names' prefixes apart. With ten million gateways that file has 1.3 to 2.3 GB, and each rotation adds as much.
A list's files were synced one by one, and an interruption meant starting again.

## Choices

| question | options | chosen, and why |
|---|---|---|
| The register | A database in place of the text, which an operator could no longer mend or an older version read. A table of names' hashes, which cannot find the names that begin with another. An ordered index beside the text. | The index, in bbolt. It covers the start of the text and the rest is scanned, so a small folder has none and runs the same code. |
| Who writes the index? | Any command that finds it behind, or only `credential issue`. | Only that, so `status` still changes nothing. |
| Keeping prefixes apart | All claims, or those of related names. | Two claims clash only if one name begins with the other, so only those names are read. |
| Syncing a list | Each file, or the file system once for 16,384. | Once, unless there are at most 1,000. |

A test compares every answer with and without the index on random registers. It found that the first version forgot a hold's note if the name was next issued without `--follow`, and later with it.

## Figures

`bench/ways/operator.sh 1000000 200000`, alternated on a quiet 32-core AMD EPYC, in ms:

| | `3ad7ff50` | `e5b9a97b` |
|---|---|---|
| the first issue, which builds the index | 7,162; 6,869; 7,558 | 3,717; 3,637; 3,816 |
| 200,000 with `--follow` | 33,478; 48,745; 50,853 | 16,950; 17,010; 19,312 |
| one more | 10,228; 9,360; 8,787 | 144; 150; 169 |
| `status` | 1,075; 1,051; 1,130 | 28; 30; 35 |
| `credential inspect` | 1,244; 1,089; 1,153 | 28; 32; 32 |
| `credential revoke` | 1,157; 1,092; 1,020 | 57; 32; 27 |

A credential takes 0.3 ms to sign and 0.2 ms in the kernel, so a core makes about 1,900 a second. **Thirty-two cores make only 10,000 to 12,000**, which misses the aim of 1,000 for each.
Moving files into one folder is serial, and so is its sync. In memory (`tmpfs`) the same list took half the time.

With ten million in the register, one run on a shared machine took 48 s to build the index. Then one more credential took 395 ms, `status` 27, `inspect` 28 and `revoke` 40.

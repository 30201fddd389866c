# A move dropped `table_memory`

**Found by** reading the code, by a model.

**How it showed.** The new `node.toml` from `move`, `spread` or `replace --host` lacked the key.

**Cause.** It was not among the settings that are copied.

**Fix.** It is copied too.

**Tests.** `TestAReplacementKeepsTheFailureTimeout`.

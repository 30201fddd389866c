# `consume --exec` never moved its position while a slow reader kept its pipe from emptying

**Found by** an independent test, by a model. It was a regression of [an earlier fix](exec-passed-records-left-in-a-pipe.md), and was never released.

**How it showed.** Under `consume --name b --follow --exec cat | reader`, with a reader that took 4 KiB every 0.4 s, a kill repeated every record.

**Cause.** The position waited for an empty pipe. A first remedy paused the batches until then, which stopped a device whose log nobody read. A second paused only while the pipe was being read, and took 250 ms without a read for "nobody reads".

**Fix.** Nothing is inferred from time. A pipe is first in, first out, so a batch's output has been taken once the pipe has lost as many bytes as it held when the command ended.
Bytes that leave while the command writes are not seen, so the position can lag, but never lead.
Passing the output through `consume` would count exactly. That was rejected, since a kill of `consume` would then break the command halfway through its batch.

**Cost.** While the pipe holds anything, each batch waits up to 250 ms.

**Test.** `TestExecMovesItsPositionThoughItsPipeIsNeverEmpty`.

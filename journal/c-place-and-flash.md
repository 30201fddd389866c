# The C library's place, and cells that change their minds

## One way to move the place

The library moved its place in three ways: with the records that it read, to a refusal's floor, and to its position on new flash. The jump to the floor caused two wrong answers.
It could land before commands that an earlier life had confirmed, and past one that the device had never run.

Now the place moves only with records, or when the position is opened:

- A *foreign* place becomes no place at all, and the position is opened again. That state is saved as it is, so a power cut changes nothing.
- A device without a place takes the position, and counts all up to there as perhaps run. A later salvage from an older disk then makes those doubtful.
- A device that is ahead of its position names the whole stretch as withheld.

Keeping the jump, and naming the stretch from the position to the floor, was the alternative. It saves a few doubtful repeats, and still needs a second rule for a floor below the position.

## A weak cell

| option | verdict |
|---|---|
| Begin a new sector after a bad header | Built. Alone, it leaves flash that 0.7.0 has already written at risk. |
| Look for headers throughout a record that is not whole | Tried first, and passed the tests without any erase. But it would take a reading's payload for a record, if that looked like one. |
| Look only in such a record's first 64 bytes, and just after them | Built, for 0.7.0's flash. Those bytes are the library's own. |
| Save again in every boot | Would settle every case. A meter that boots for each reading would save three times in place of two. |
| Save again only if it matters | Built: after a torn save, or with a pending, withdrawn or unknown write. |

The first version saved again only for a pending write. The random stories then showed a write that was absent in one boot and pending in the next.
What remains is a stored or refused write that is pending again. It is asked about under its old nonce, so it runs at most once.

A cell that reads as erased though its program had begun cannot be told from an erased one. The library relies on reading back for that, as before.

## Size

These fixes, and those for cut-off edges, jumping timers and test clusters, took the core from 24,454 to 25,648 bytes on a Cortex-M4. That broke the promise of 24 KiB. The two later fixes to flash added 64 bytes. These steps brought it to 24,544, which leaves 31:

| step | bytes |
|---|---|
| Divide 64 bits in a short loop, not by the compiler's helper. That is slower, and saves nothing in firmware that needs the helper anyway. | -728 |
| Four small functions for repeated calls | -164 |
| Pass a number's size before the number, so that both fit in registers | -116 |
| Stop inlining three helpers | -108 |
| Put the client's flags first, and read a length in 32 bits | -56 |

Five other helpers, such as one for waking at once, saved under 16 bytes each or cost some, and were left out.

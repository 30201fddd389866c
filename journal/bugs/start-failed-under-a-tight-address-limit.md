# A start failed once under a tight limit on address space

- **Found by:** `TestAHostThatRefusesAGibibyteIsSurvived`, once, on a busy machine: "cannot allocate 272629760-byte block". A 25 s loop of it did not fail again. The code was that of 0.6.0.
- **Likely cause, not shown:** the trial had been granted 512 MiB a moment before, and Go needs up to 384 for that block. Threads that start in between take address space too, 72 MiB each with glibc.
- **Change:** the trial asks for 512 MiB more. The test is unchanged.

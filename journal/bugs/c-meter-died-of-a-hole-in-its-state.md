# The C meter died of SIGBUS when its state was on a full tmpfs

- **Found by:** an independent test, by a model.
- **How it showed:** `meter` ended without a word in `hg_open`, in every run until space was freed.
- **Cause:** The POSIX port read its sparse file through `mmap`. On tmpfs a read of a hole needs a page. A bad block would have done the same anywhere.
- **Fix:** It uses `pread`, a block at a time, and a failure is reported like any other of the flash.
- **Test:** `TestTheCMeterOutlivesBlocksOfItsStateThatCannotBeRead`.
- **Cost:** 4 KiB of memory in that port.

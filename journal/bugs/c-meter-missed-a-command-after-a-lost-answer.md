# A sleeping C meter missed its command when a write's first answer was lost

- **Found by:** an independent test, by a model.
- **How it showed:** With a full table, the command waited for a later write.
- **Cause:** A one-off write has no slot then, so its repeat is answered `stale` with a receipt. The library heeded `newest` only in `registered`.
- **Fix:** It heeds it in every answer that ends a registration.
- **Test:** `a_write_whose_first_answer_is_lost_still_brings_a_command`, in `clients/c/tests/cases.c`.

# A split that only group 0 had logged blocked all splits

**Found by** an independent test, by a model.

**How it showed.** `split 1` failed after group 0 gave it its turn. Another operator then resized group 1. The split could neither finish nor be called off.

**Cause.** The resize took the same lineup number. Calling off went by that number, so the parent answered "too late", or would have called the resize off.

**Fix.** If the parent's log has given the number out and does not plan the split, the split can never happen. `split` and `--call-off` then only end its turn in group 0.

**Tests.** `TestASplitThatOnlyGroup0HasLoggedGivesWayToAResize`.

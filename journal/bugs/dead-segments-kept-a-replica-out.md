# Damaged segments kept a replica from rejoining

**Found by** an independent test, by a model.

**How it showed.** The last sector of ten old segments was spoilt on a disk at 76% of its budget. The replica grew to 100% and never became whole.

**Cause.** A listed segment whose last entry is bad is a hole as a whole, but its file went on counting beside the fetched copy.

**Fix.** A segment that damage has left no entry is deleted once its entries are back, or as soon as room is short.
Keeping its earlier entries was rejected: only the last one proves that the file is of this history.

**Test.** `TestDeadSegmentsGoWhenTheirRoomIsWanted` in `internal/replica/store`.

**Left.** A segment that is only partly damaged counts in full until the floor passes it.

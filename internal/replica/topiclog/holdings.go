package topiclog

import (
	"cmp"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// maxHoldings bounds the holdings that are told apart. The records of further ones count only towards the total.
const maxHoldings = 1 << 19

// Holdings adds up spared records by the interests that have yet to read them. The zero Holdings is empty.
type Holdings struct {
	bySum map[InterestKey]*heldBytes // by the sum of the holders' keys
	total float64
}

// heldBytes is one holding: the records that are spared for just these interests. Giving up only some of them would free none.
type heldBytes struct {
	holders []InterestKey
	bytes   float64
}

// CountSpared adds those records through a commit number that are spared. They are as
// wire.Record.AppendStamped gives them, and each of their bytes stands for weight.
func (st *State) CountSpared(h *Holdings, records []byte, through wire.Commit, weight float64) {
	var holders []InterestKey
	for record := new(wire.Record); len(records) > 0; {
		rest, err := record.NextStamped(records)
		if err != nil || record.Commit > through {
			return
		}
		holders = holders[:0]
		for interest, read := range st.interestsIn(record.Topic, record.Commit) {
			if max(read, st.UnsparedFor(interest)) < record.Commit && !slices.Contains(holders, interest.Key()) {
				holders = append(holders, interest.Key())
			}
		}
		if len(holders) > 0 {
			h.add(holders, weight*float64(len(records)-len(rest)))
		}
		records = rest
	}
}

func (h *Holdings) add(holders []InterestKey, bytes float64) {
	var sum InterestKey
	for _, key := range holders {
		sum += key
	}
	h.total += bytes
	if known := h.bySum[sum]; known != nil {
		known.bytes += bytes
	} else if len(h.bySum) < maxHoldings {
		if h.bySum == nil {
			h.bySum = map[InterestKey]*heldBytes{}
		}
		h.bySum[sum] = &heldBytes{slices.Clone(holders), bytes}
	}
}

// Bytes returns the size of all the records.
func (h *Holdings) Bytes() int64 { return int64(h.total) }

// Largest returns the interests to give up, those of the largest holdings first, so that
// the other records fit in room. It stops at about so many, and then says that they are not enough.
func (h *Holdings) Largest(room int64, most int) (chosen []InterestKey, enough bool) {
	sums := slices.SortedFunc(maps.Keys(h.bySum), func(a, b InterestKey) int {
		return cmp.Or(cmp.Compare(h.bySum[b].bytes, h.bySum[a].bytes), cmp.Compare(a, b))
	})
	left, taken := h.total, map[InterestKey]bool{}
	for _, sum := range sums {
		if int64(left) <= room || len(chosen) >= most {
			break
		}
		for _, key := range h.bySum[sum].holders {
			if !taken[key] {
				chosen, taken[key] = append(chosen, key), true
			}
		}
		left -= h.bySum[sum].bytes
	}
	return chosen, int64(left) <= room
}

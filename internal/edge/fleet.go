package edge

import "time"

// Nobody tells an edge which gateways belong together, so it learns that from the words in their names
// and topics. A word that many requests share, such as "meters", names a fleet. A serial number or a
// street does not. A request's fleet is its common words, wherever they stand.
//
// A fleet that surges makes its own words common within a few requests. That sets it
// apart from all who lack one of those words, however seldom they write.
const (
	// A word is common for usualSpan after it has been in commonCount of a round of roundRequests.
	commonCount   = 64
	roundRequests = 2048
	// maxWords of a request count.
	maxWords = 10
)

// words are the hashes of a request's different words.
type words struct {
	hashes [maxWords]uint32
	count  int
}

func (w *words) add(hash uint32) {
	for _, known := range w.hashes[:w.count] {
		if known == hash {
			return
		}
	}
	if w.count < maxWords {
		w.hashes[w.count] = hash
		w.count++
	}
}

// addWords adds each run of letters and digits that begins with a letter, up to its first
// digit. If whole is set it adds the whole run too, so that "fleet1" and "fleet2" differ.
func addWords[T string | []byte](w *words, text T, whole bool) {
	const offset, prime = 2166136261, 16777619 // of FNV-1a
	for i := 0; i < len(text); i++ {
		hash, start := uint32(offset), i
		for ; i < len(text) && isLetter(text[i]); i++ {
			hash = (hash ^ uint32(text[i])) * prime
		}
		stemEnd := i
		if stemEnd > start {
			w.add(hash)
		}
		for ; i < len(text) && (isLetter(text[i]) || text[i]-'0' <= 9); i++ {
			hash = (hash ^ uint32(text[i])) * prime
		}
		if whole && start < stemEnd && stemEnd < i {
			w.add(hash)
		}
	}
}

// isLetter takes every character beyond ASCII for a letter.
func isLetter(c byte) bool { return (c|0x20)-'a' < 26 || c >= 0x80 }

// A vocabulary finds the common words, in fixed memory. A word has a pair of places. A stranger
// takes one from the lower count there, and gets that place once the count is gone.
type vocabulary struct {
	pairs    [512][2]tally
	requests int // in this round
}

type tally struct {
	hash        uint32
	count       int32 // in this round
	commonUntil time.Duration
}

// fleet counts a request's words, and returns a hash of those that are common.
func (v *vocabulary) fleet(now time.Duration, w *words) (fleet uint32) {
	if v.requests++; v.requests == roundRequests {
		v.requests = 0
		for i := range v.pairs {
			v.pairs[i][0].count, v.pairs[i][1].count = 0, 0
		}
	}
	for _, hash := range w.hashes[:w.count] {
		if v.count(now, hash) {
			fleet += uint32(mix(0, uint64(hash)))
		}
	}
	return fleet
}

func (v *vocabulary) count(now time.Duration, hash uint32) (common bool) {
	pair := &v.pairs[(hash^hash>>16)%uint32(len(v.pairs))]
	var weaker *tally
	for i := range pair {
		t := &pair[i]
		if t.hash == hash {
			if t.count++; t.count >= commonCount {
				t.commonUntil = now + usualSpan
			}
			return now < t.commonUntil
		}
		if now >= t.commonUntil && (weaker == nil || t.count < weaker.count) {
			weaker = t
		}
	}
	if weaker != nil {
		if weaker.count--; weaker.count <= 0 {
			*weaker = tally{hash: hash, count: 1}
		}
	}
	return false
}

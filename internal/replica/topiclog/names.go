package topiclog

import (
	"slices"
	"unsafe"

	"corvale.example/harrowgate/internal/base/flat"
)

// names holds many short texts, in chunks that never move or change. A copy of it can
// be read while the original changes.
type names struct {
	chunks [][]byte // nil once all its names have been removed
	live   []int32  // how many uses the names of each chunk have; only for the original
	end    int      // of the text in the last chunk
	size   int64    // of the chunks
}

// nameChunk is the size of a chunk, unless one text is longer.
const nameChunk = 16 << 10

// A nameRef is where a name lies: 1 + its chunk in 28 bits, its start in 16 and its length in 20. 0 is no name.
type nameRef uint64

func (ref nameRef) chunk() int { return int(ref>>36) - 1 }

func (n *names) of(ref nameRef) []byte {
	if ref == 0 {
		return nil
	}
	return n.chunks[ref.chunk()][uint16(ref>>20):][:ref&(1<<20-1)]
}

// asString spares the copy of a text that never changes, such as one of names.
func asString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// asBytes is the reverse, for a text that nobody will change.
func asBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func (n *names) add(name []byte) nameRef {
	if len(n.chunks) == 0 || n.end+len(name) >= nameChunk {
		size := max(nameChunk, len(name))
		n.chunks, n.live, n.end, n.size = append(n.chunks, flat.Make[byte](size)), append(n.live, 0), 0, n.size+int64(size)
	}
	last, start := len(n.chunks)-1, n.end
	n.end += copy(n.chunks[last][start:], name)
	return n.share(nameRef(last+1)<<36 | nameRef(start)<<20 | nameRef(len(name)))
}

// share counts one more use of a name. Each ends with a remove.
func (n *names) share(ref nameRef) nameRef {
	n.live[ref.chunk()]++
	return ref
}

func (n *names) remove(ref nameRef) {
	chunk := ref.chunk()
	n.live[chunk]--
	if n.live[chunk] == 0 && chunk < len(n.chunks)-1 {
		n.size -= int64(len(n.chunks[chunk]))
		n.chunks = slices.Clone(n.chunks)
		n.chunks[chunk] = nil
	}
}

func (n *names) bytes() int64 { return n.size }

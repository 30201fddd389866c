package broker

import "slices"

// names holds the text of topics' names, in chunks that never move. A copy of it can
// be read while the original changes.
type names struct {
	chunks []*[nameChunk]byte // nil once all its names have been removed
	live   []int32            // how many names each chunk holds; only for the original
	end    int                // of the text in the last chunk
}

const nameChunk = 16 << 10

// A nameRef is where a name lies: its start, shifted by 8, and its length. 0 is no name.
type nameRef uint64

func (n *names) of(ref nameRef) []byte {
	if ref == 0 {
		return nil
	}
	start := ref>>8 - 1
	return n.chunks[start/nameChunk][start%nameChunk:][:ref&0xff]
}

func (n *names) add(name []byte) nameRef {
	if len(n.chunks) == 0 || n.end+len(name) >= nameChunk {
		n.chunks, n.live, n.end = append(n.chunks, new([nameChunk]byte)), append(n.live, 0), 0
	}
	last := len(n.chunks) - 1
	start := last*nameChunk + n.end
	n.end += copy(n.chunks[last][n.end:], name)
	n.live[last]++
	return nameRef(start+1)<<8 | nameRef(len(name))
}

func (n *names) remove(ref nameRef) {
	chunk := int((ref>>8 - 1) / nameChunk)
	n.live[chunk]--
	if n.live[chunk] == 0 && chunk < len(n.chunks)-1 {
		n.chunks = slices.Clone(n.chunks)
		n.chunks[chunk] = nil
	}
}

func (n *names) bytes() (total int64) {
	for _, chunk := range n.chunks {
		if chunk != nil {
			total += nameChunk
		}
	}
	return total
}

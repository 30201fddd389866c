package vsr

import (
	"errors"
	"time"
)

// A replica that is short of room writes one checkpoint after another, and keeps only two. A peer whose
// transfer outlasts them would never finish it. So a checkpoint that is about to go is sent on from memory.

// maxLentCopy bounds the size of such a copy. There is at most one for each peer.
const maxLentCopy = 256 << 20

// A lentCopy is the checkpoint that one peer is fetching.
type lentCopy struct {
	op    Op
	until time.Duration // when it is dropped, unless the peer asks for more
	file  []byte        // nil until the disk is about to lose it
}

func (c *lentCopy) renew(op Op, until time.Duration) {
	if c.until = until; op != c.op {
		c.op, c.file = op, nil
	}
}

// chunk is Disk.CheckpointChunk.
func (c *lentCopy) chunk(op Op, offset int64, maxBytes int) (_ Chunk, found bool) {
	size := int64(len(c.file))
	if op != c.op || offset < 0 || offset >= size {
		return Chunk{}, false
	}
	return Chunk{Op: op, Offset: offset, Size: size, Data: c.file[offset:min(size, offset+int64(maxBytes))]}, true
}

// copyLent comes before the writing of a checkpoint, on the same lane.
func (r *Replica) copyLent() {
	for i := range r.cfg.Replicas {
		c := &r.retention.lentCopies[i]
		if c.op == 0 || c.op == r.saver.current || c.file != nil {
			continue
		}
		op := c.op
		var file []byte
		r.run(LaneBulk, "keep a checkpoint for a peer", func() (err error) {
			file, err = readCheckpointFile(r.disk, op, r.cfg.ChunkBytes)
			return err
		}, func() {
			if c.op == op {
				c.file = file
			}
		}, nil)
	}
}

// readCheckpointFile returns nil for one that is missing or too large.
func readCheckpointFile(disk Disk, op Op, piece int) (file []byte, _ error) {
	for {
		chunk, err := disk.CheckpointChunk(op, int64(len(file)), piece)
		switch {
		case errors.Is(err, ErrMissing) || chunk.Size > maxLentCopy:
			return nil, nil
		case err != nil:
			return nil, err
		case file == nil:
			file = make([]byte, 0, chunk.Size)
		}
		if file = append(file, chunk.Data...); len(file) == cap(file) {
			return file, nil
		}
	}
}

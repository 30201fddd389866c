package store

import (
	"bytes"
	"io"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// DecodeCheckpoint verifies a checkpoint's file, as CheckpointChunk gives it, and passes its state to load if that is not nil.
func DecodeCheckpoint(file []byte, cluster [16]byte, op vsr.Op, load func(io.Reader) error) (vsr.Header, error) {
	return decodeCheckpoint(nil, fileInMemory{contents: bytes.NewReader(file)}, make([]byte, checkpointPiece), cluster, op, load)
}

type fileInMemory struct {
	vfs.File
	contents *bytes.Reader
}

func (f fileInMemory) ReadAt(b []byte, off int64) (int, error) { return f.contents.ReadAt(b, off) }
func (f fileInMemory) Size() (int64, error)                    { return f.contents.Size(), nil }

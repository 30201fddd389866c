package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const incomingName = "checkpoint.incoming"

// CheckpointChunk implements vsr.Disk. It verifies what it returns, and gives
// vsr.ErrMissing for damage.
func (s *Store) CheckpointChunk(op vsr.Op, offset int64, maxBytes int) (vsr.Chunk, error) {
	c, err := s.findCheckpoint(op)
	if err != nil {
		return vsr.Chunk{}, err
	}
	if offset < 0 || offset > c.size {
		return vsr.Chunk{}, fmt.Errorf("offset %d of a checkpoint of %d bytes is %w", offset, c.size, vsr.ErrMissing)
	}
	end := min(offset+int64(min(max(maxBytes, 0), maxRead)), c.size)
	base, pagesEnd := roundDown(offset, pageSize), min(roundUp(end, pageSize), c.size)
	var data []byte
	err = withFile(s.fs, checkpointName(c.at.Op), func(f vfs.File) (err error) {
		data, err = readAt(s.fs, f, newBuffer(s.fs, pagesEnd-base), base, readPiece)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || err == nil && int64(len(data)) < pagesEnd-base {
		err = errBadCheckpoint // replaced meanwhile
	}
	for rest, off := data, base; err == nil && off < pagesEnd; off += pageSize {
		_, rest, err = checkPage(c.at.Op, off, rest)
	}
	if err != nil {
		return vsr.Chunk{}, err
	}
	return vsr.Chunk{Op: c.at.Op, Offset: offset, Size: c.size, Data: data[offset-base : end-base]}, nil
}

// incoming is a peer's checkpoint on its way to the disk.
type incoming struct {
	op    vsr.Op
	total int64
	appender
}

func (s *Store) dropIncoming() error {
	in := s.incoming
	s.incoming = nil
	if in == nil {
		return nil
	}
	return in.file.Close()
}

// ReceiveCheckpoint implements vsr.Disk. A chunk that does not continue the
// file gives vsr.ErrMissing and changes nothing.
func (s *Store) ReceiveCheckpoint(c vsr.Chunk) error {
	return s.change("receiving a checkpoint", func() error {
		if c.Offset == 0 {
			if err := s.startIncoming(c); err != nil {
				return err
			}
		}
		in := s.incoming
		if in == nil || c.Op != in.op || c.Size != in.total || c.Offset != in.end() || int64(len(c.Data)) > c.Size-c.Offset {
			return fmt.Errorf("the start of the checkpoint at op %d, up to offset %d, is %w", c.Op, c.Offset, vsr.ErrMissing)
		}
		return appendPaced(&in.appender, c.Data)
	})
}

func (s *Store) startIncoming(c vsr.Chunk) error {
	if err := s.dropIncoming(); err != nil {
		return err
	}
	if err := errors.Join(s.makeRoomForIncoming(), s.makeWay(c.Size)); err != nil {
		return err
	}
	s.publishing.Lock()
	defer s.publishing.Unlock()
	s.received, s.overflow = nil, nil
	if err := s.yieldSummary(c.Size); err != nil {
		return err
	}
	f, err := s.openIncoming(c.Size)
	if err != nil {
		return err
	}
	s.incoming = &incoming{c.Op, c.Size, s.checkpointAppender(f)}
	return nil
}

// ReadReceived implements vsr.Disk. It verifies the whole file before it calls load, which may be nil.
func (s *Store) ReadReceived(load func(io.Reader) error) (vsr.Header, error) {
	in := s.incoming
	if in == nil || in.end() != in.total {
		return vsr.Header{}, fmt.Errorf("the end of the received checkpoint is %w", vsr.ErrMissing)
	}
	err := s.change("receiving a checkpoint", func() error { return errors.Join(in.finish(), s.dropIncoming()) })
	if err != nil {
		return vsr.Header{}, err
	}
	overflow, _ := in.file.(*memoryFile)
	read := func(load func(io.Reader) error) (vsr.Header, error) {
		if overflow != nil {
			return decodeCheckpoint(s.fs, overflow, s.checkpointBuffer(), s.id.Cluster, in.op, load)
		}
		return s.loadCheckpoint(incomingName, in.op, load)
	}
	at, err := read(nil)
	if errors.As(err, new(*versionError)) || errors.As(err, new(*clusterError)) {
		err = fmt.Errorf("%w, so a usable one is %w", err, vsr.ErrMissing)
	}
	if err == nil && load != nil {
		_, err = read(load)
	}
	if err != nil {
		return vsr.Header{}, fmt.Errorf("the received checkpoint: %w", err)
	}
	s.publishing.Lock()
	defer s.publishing.Unlock()
	s.received, s.overflow = &checkpoint{at: at, size: in.total}, overflow
	return at, nil
}

// AdoptReceived makes the received file the checkpoint, for a log that has its entry.
func (s *Store) AdoptReceived() error {
	return s.change("adopting a checkpoint", func() error {
		s.publishing.Lock()
		defer s.publishing.Unlock()
		c := s.received
		s.received = nil
		if c == nil || c.at.Op > s.headOp() {
			return errors.New("none has been received whose entry is in the log")
		}
		if err := s.storeOverflow(); err != nil {
			return err
		}
		return s.publish(incomingName, *c)
	})
}

// InstallCheckpoint implements vsr.Disk.
func (s *Store) InstallCheckpoint() error {
	return s.changeLog("installing a checkpoint", func() error {
		s.publishing.Lock()
		defer s.publishing.Unlock()
		c := s.received
		s.received = nil
		if c == nil {
			return errors.New("none has been received and verified")
		}
		if head := s.headOp(); c.at.Op < head {
			return fmt.Errorf("it covers op %d, which is before the head, op %d", c.at.Op, head)
		}
		// Whatever lies before a checkpoint will be taken for committed. And
		// Open counts on the ops that Append puts in one segment being consecutive.
		if err := errors.Join(s.applyCuts(), s.closeSegment(&s.log), s.storeOverflow()); err != nil {
			return err
		}
		if err := s.publish(incomingName, *c); err != nil {
			return err
		}
		s.mu.Lock()
		s.head, s.cache = c.at, cache{}
		// No segment so far has an entry after the checkpoint. Without this note, Open would suspect one behind any unreadable end.
		s.meta.sealed, s.meta.left = c.at.Op, s.nextSeq-1
		s.mu.Unlock()
		return s.storeMeta(0)
	})
}

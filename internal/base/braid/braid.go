// Package braid carries several strands of bytes in one stream, so that each can be made and used on a goroutine of its own.
//
// The strands take turns, in order, to add one block. A strand that has ended takes no further turn:
//
//	block: | length, as a LEB128 varint | bytes |; a length of 0 ends the strand
//
// Every block but a strand's last has that strand's block size. So the stream depends on the strands' bytes alone, and not on timing.
package braid

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// MaxBlock is the largest block size.
const MaxBlock = 1 << 20

// waiting is how many blocks of each strand may be on their way between its goroutine and the stream's.
const waiting = 4

// writers is how many strands are written at a time. A stream is written beside other work, and read while that waits.
const writers = 2

// A Strand is one sequence of bytes to be written.
type Strand struct {
	// BlockSize is from 1 to MaxBlock. Strands overlap best if it is in proportion to their lengths.
	BlockSize int
	Write     func(io.Writer) error
}

// A pipe passes blocks between two goroutines, and their memory back.
type pipe struct {
	blocks, spare chan []byte
	turns         chan struct{} // has an element for each strand that is being written at the moment
	block         []byte        // being filled or emptied by the strand
	size, offset  int           // the block size when writing, and the place in block when reading
}

func newPipe(size int) *pipe {
	return &pipe{blocks: make(chan []byte, waiting), spare: make(chan []byte, waiting+2), size: size}
}

func (p *pipe) buffer() []byte {
	select {
	case b := <-p.spare:
		return b[:0]
	default:
		return nil
	}
}

func (p *pipe) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		n := min(len(rest), p.size-len(p.block))
		if p.block, rest = append(p.block, rest[:n]...), rest[n:]; len(p.block) == p.size {
			<-p.turns
			p.blocks <- p.block
			p.turns <- struct{}{}
			p.block = p.buffer()
		}
	}
	return len(b), nil
}

func (p *pipe) Read(b []byte) (int, error) {
	if p.offset == len(p.block) {
		if p.block != nil {
			p.spare <- p.block
		}
		if p.block, p.offset = <-p.blocks, 0; p.block == nil {
			return 0, io.EOF
		}
	}
	n := copy(b, p.block[p.offset:])
	p.offset += n
	return n, nil
}

// Write runs the strands together, and writes their stream to w. It returns once all have ended, even after an error.
func Write(w io.Writer, strands []Strand) (written int64, err error) {
	pipes, errs, turns := make([]*pipe, len(strands)), make([]error, len(strands)), make(chan struct{}, writers)
	for i, s := range strands {
		p := newPipe(s.BlockSize)
		pipes[i], p.turns = p, turns
		go func() {
			defer close(p.blocks)
			turns <- struct{}{}
			errs[i] = s.Write(p)
			if <-turns; len(p.block) > 0 {
				p.blocks <- p.block
			}
		}()
	}
	for queue := pipes; len(queue) > 0; {
		p := queue[0]
		block := <-p.blocks
		for _, b := range [][]byte{binary.AppendUvarint(nil, uint64(len(block))), block} {
			if err == nil {
				var n int
				n, err = w.Write(b)
				written += int64(n)
			}
		}
		if queue = queue[1:]; block != nil {
			p.spare <- block
			queue = append(queue, p)
		}
	}
	return written, errors.Join(err, errors.Join(errs...))
}

// Read gives each strand of a stream to its reader, all at once, and takes nothing more from r.
// A reader must use its whole strand. An error of the stream hides those of the readers.
func Read(r *bufio.Reader, readers []func(io.Reader) error) (err error) {
	pipes, errs := make([]*pipe, len(readers)), make([]error, len(readers))
	var running sync.WaitGroup
	for i, read := range readers {
		p := newPipe(0)
		pipes[i] = p
		running.Go(func() {
			errs[i] = read(p)
			if left, _ := io.Copy(io.Discard, p); left > 0 && errs[i] == nil {
				errs[i] = fmt.Errorf("part %d has %d bytes after its end", i+1, left)
			}
		})
	}
	for queue := pipes; len(queue) > 0; {
		p, block := queue[0], []byte(nil)
		if queue = queue[1:]; err == nil {
			block, err = readBlock(r, p.buffer())
		}
		if len(block) == 0 {
			close(p.blocks)
			continue
		}
		p.blocks <- block
		queue = append(queue, p)
	}
	if running.Wait(); err != nil {
		return err
	}
	return errors.Join(errs...)
}

func readBlock(r *bufio.Reader, buf []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if err == nil && length > MaxBlock {
		return nil, fmt.Errorf("a block claims %d bytes, and the most is %d", length, MaxBlock)
	}
	if err == nil {
		buf = slices.Grow(buf, int(length))[:length]
		_, err = io.ReadFull(r, buf)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, err
	}
	return buf, nil
}

// Command links measures what the network between machines carries with no broker on it: the roofline of a drill.
//
//	links serve HOST:PORT          echo datagrams, and take streams
//	links udp HOST:PORT RATE...    offer each rate of datagrams a second in turn, and count the echoes
//	links tcp HOST:PORT...         send one stream to each address at once
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const (
	// Steps begin at multiples of period on the clock, so that senders on several machines keep together.
	period, length = 3 * time.Second, 2 * time.Second
	sockets        = 8
	// The sizes are about those of a meter's request and its reply.
	requestBytes, replyBytes = 450, 100
)

func main() {
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == "serve":
		serve(args[1])
	case len(args) > 2 && args[0] == "udp":
		for _, rate := range args[2:] {
			offer(args[1], must(strconv.Atoi(rate)))
		}
	case len(args) > 1 && args[0] == "tcp":
		stream(args[1:])
	default:
		log.Fatal("usage: links serve HOST:PORT | udp HOST:PORT RATE... | tcp HOST:PORT...")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// batched prepares a socket for reading many datagrams in one call.
func batched(conn *net.UDPConn) (*ipv4.PacketConn, []ipv4.Message) {
	_ = conn.SetReadBuffer(4 << 20) // an edge asks for as much, and also takes what it gets
	messages := make([]ipv4.Message, 64)
	for i := range messages {
		messages[i].Buffers = [][]byte{make([]byte, replyBytes)}
	}
	return ipv4.NewPacketConn(conn), messages
}

func serve(address string) {
	shared := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return errors.Join(controlErr, err)
	}}
	for range sockets {
		conn, messages := batched(must(shared.ListenPacket(context.Background(), "udp4", address)).(*net.UDPConn))
		go func() {
			for {
				_, _ = conn.WriteBatch(messages[:must(conn.ReadBatch(messages, 0))], 0) // the sender counts what is lost
			}
		}()
	}
	listener := must(net.Listen("tcp", address))
	for {
		conn := must(listener.Accept())
		go func() {
			_, _ = io.Copy(io.Discard, conn) // the sender reports a failure
			_ = conn.Close()
		}()
	}
}

func nextStep() time.Time {
	time.Sleep(time.Until(time.Now().Truncate(period).Add(period)))
	return time.Now()
}

func offer(address string, rate int) {
	var work sync.WaitGroup
	var sent atomic.Int64
	trips := make([][]time.Duration, sockets)
	start := nextStep()
	for i := range sockets {
		conn, replies := batched(must(net.Dial("udp4", address)).(*net.UDPConn))
		time.AfterFunc(length+700*time.Millisecond, func() { _ = conn.Close() })
		work.Go(func() {
			request := make([]byte, requestBytes)
			requests := slices.Repeat([]ipv4.Message{{Buffers: [][]byte{request}}}, 64)
			for count := 0; time.Since(start) < length; {
				due := min(len(requests), int(time.Since(start).Seconds()*float64(rate)/sockets)-count)
				if due <= 0 {
					time.Sleep(time.Millisecond)
					continue
				}
				binary.LittleEndian.PutUint64(request, uint64(time.Since(start)))
				n := must(conn.WriteBatch(requests[:due], 0))
				count += n
				sent.Add(int64(n))
			}
		})
		work.Go(func() {
			for n, err := conn.ReadBatch(replies, 0); err == nil; n, err = conn.ReadBatch(replies, 0) {
				for _, reply := range replies[:n] {
					trips[i] = append(trips[i], time.Since(start)-time.Duration(binary.LittleEndian.Uint64(reply.Buffers[0])))
				}
			}
		})
	}
	work.Wait()
	all := slices.Concat(trips...)
	slices.Sort(all)
	fmt.Printf("offered %d/s, sent %.0f, echoed %.0f", rate, float64(sent.Load())/length.Seconds(), float64(len(all))/length.Seconds())
	if len(all) > 0 {
		fmt.Printf(", p50 %.1f ms, p99 %.1f", all[len(all)/2].Seconds()*1e3, all[len(all)*99/100].Seconds()*1e3)
	}
	fmt.Println()
}

func stream(addresses []string) {
	var work sync.WaitGroup
	var sent atomic.Int64
	start := nextStep()
	for _, address := range addresses {
		work.Go(func() {
			conn, chunk := must(net.Dial("tcp", address)).(*net.TCPConn), make([]byte, 1<<20)
			for time.Since(start) < length {
				sent.Add(int64(must(conn.Write(chunk))))
			}
			must(0, conn.CloseWrite())
			must(io.Copy(io.Discard, conn)) // the receiver closes once it has everything
		})
	}
	work.Wait()
	fmt.Printf("%d streams carried %.0f MB/s\n", len(addresses), float64(sent.Load())/1e6/time.Since(start).Seconds())
}

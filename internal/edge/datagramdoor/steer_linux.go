package datagramdoor

import (
	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/proto/seal"
)

// prioritySockets is how many more sockets the door opens, for priority credentials.
const prioritySockets = 1

// steer has the kernel spread gateways evenly over the port's first sockets, and give priority credentials the next.
// An edge that cannot read all datagrams then loses only ordinary ones.
func (s *socket) steer(ordinary int) error {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: seal.ClassAt},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: seal.PriorityClass, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: uint32(ordinary)},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: seal.SpreadAt},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(ordinary)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	return unix.SetsockoptSockFprog(s.FD(), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

package datagramdoor

import (
	"errors"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/proto/seal"
)

// prioritySockets is how many more sockets the door opens, for priority credentials. It opens outletsEach for each ordinary one.
const prioritySockets, outletsEach = 1, 1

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

// askForRefusals has a send fail if the interface's queue is full. The reports of ICMP's errors that come with this get no room.
func (s *socket) askForRefusals() error {
	family, err := unix.GetsockoptInt(s.FD(), unix.SOL_SOCKET, unix.SO_DOMAIN)
	if family == unix.AF_INET6 {
		err = unix.SetsockoptInt(s.FD(), unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1)
	}
	return errors.Join(err, unix.SetsockoptInt(s.FD(), unix.IPPROTO_IP, unix.IP_RECVERR, 1), unix.SetsockoptInt(s.FD(), unix.SOL_SOCKET, unix.SO_RCVBUF, 0))
}

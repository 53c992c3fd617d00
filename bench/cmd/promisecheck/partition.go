package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// clientAddress is the source address of the Go clients, by which the proxies recognize them.
const clientAddress = "127.0.0.2"

// partition separates some nodes from the other nodes, the agent and the operator, in both directions.
type partition struct {
	isolatedNodes                                  []*process
	canClientsReachIsolated, canClientsReachOthers bool
	healed                                         chan struct{}
}

// isBlocking reports whether p separates target from the process that dialed accepted.
func (p *partition) isBlocking(accepted net.Conn, target *process) bool {
	isTargetIsolated := slices.Contains(p.isolatedNodes, target)
	source := accepted.RemoteAddr().(*net.TCPAddr)
	if source.IP.String() == clientAddress {
		return isTargetIsolated && !p.canClientsReachIsolated || !isTargetIsolated && !p.canClientsReachOthers
	}
	inode := getSocketInode(source, accepted.LocalAddr().(*net.TCPAddr))
	// The side of a dialer that has closed its socket is unknown.
	return inode == 0 || isTargetIsolated != slices.ContainsFunc(p.isolatedNodes, func(node *process) bool { return node.hasSocket(inode) })
}

// getSocketInode looks up an IPv4 TCP socket with sock_diag(7). It returns 0 if no process holds it.
func getSocketInode(local, remote *net.TCPAddr) uint32 {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	requireNoError(err)
	defer unix.Close(socket)
	// The request is an nlmsghdr and an inet_diag_req_v2, with every state and no cookie.
	request := make([]byte, 72)
	binary.NativeEndian.PutUint32(request, uint32(len(request)))
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	request[16], request[17] = unix.AF_INET, unix.IPPROTO_TCP
	binary.NativeEndian.PutUint32(request[20:], ^uint32(0))
	binary.BigEndian.PutUint16(request[24:], uint16(local.Port))
	binary.BigEndian.PutUint16(request[26:], uint16(remote.Port))
	copy(request[28:], local.IP.To4())
	copy(request[44:], remote.IP.To4())
	binary.NativeEndian.PutUint64(request[64:], ^uint64(0))
	_, err = unix.Write(socket, request)
	requireNoError(err)
	reply := make([]byte, 1024)
	_, err = unix.Read(socket, reply)
	requireNoError(err)
	if binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	// The inode is the last field of inet_diag_msg.
	return binary.NativeEndian.Uint32(reply[84:])
}

func (p *process) hasSocket(inode uint32) bool {
	// Both calls fail only for a process that no longer exists.
	dialer, _ := procfs.NewProc(p.running.Load().GetID())
	targets, _ := dialer.FileDescriptorTargets()
	return slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode))
}

// injectPartition isolates up to half of the nodes, and then delivers the delayed data.
func (f *injector) injectPartition(ctx context.Context, random *rand.Rand) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	members := f.getMembers()
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	clientSide := random.IntN(3)
	p := &partition{members[:[]int{1, 1 + random.IntN(max(1, len(members)/2))}[random.IntN(2)]], clientSide != 0, clientSide != 1, make(chan struct{})}
	f.recordFault([]string{"partition-clients-outside", "partition-clients-inside", "partition-clients-both"}[clientSide], p.isolatedNodes...)
	f.partition.Store(p)
	start := f.history.getTime()
	sleepUntilDone(ctx, getRandomDuration(random, []time.Duration{300 * time.Millisecond, 2 * time.Second, 10 * time.Second}[random.IntN(3)]))
	if len(p.isolatedNodes) == 1 && !p.canClientsReachOthers {
		f.history.update(func() {
			f.history.clientOutages = append(f.history.clientOutages, interval{start, f.history.getTime()})
		})
	}
	f.history.addEvent("partition healed")
	f.partition.Store(nil)
	close(p.healed)
}

package server

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	delayDevice = "delay0"
	// The kernel hashes each connection to one queue, which keeps its packets in order.
	delayQueueCount = 8
	// delayQueueLength bounds the packets of one queue, in the device and in this process.
	delayQueueLength = 4096
	maxPacketBytes   = 65500

	allPacketsFilter = "egress protocol ip u32 match u32 0 0"
	slowLinkFilter   = "ingress protocol ip u32 match ip dsfield 4 0xfc"
)

var roundTripOnce sync.Once

// AddRoundTrip delays every loopback packet by half of roundTrip, until the process ends. Later
// calls do nothing. The packets pass through a TUN device, because many kernels lack netem.
func (f *Firewall) AddRoundTrip(roundTrip time.Duration) (err error) {
	roundTripOnce.Do(func() {
		f.SetLinkDelay(roundTrip / 2)
		err = f.redirectLoopback(allPacketsFilter)
	})
	return err
}

// PrepareLinkDelay passes the packets of SlowLinks through the TUN device, after their rate limit.
// It must precede the first connection, and excludes AddRoundTrip.
func (f *Firewall) PrepareLinkDelay() error {
	return f.redirectLoopback(slowLinkFilter)
}

// DelayConnections adds the link delay, in both directions, to the connections that meet all of conditions. It needs PrepareLinkDelay.
func (f *Firewall) DelayConnections(name string, conditions ...Condition) error {
	_, err := addRules(name, "postrouting", []string{formatRule("ip dscp set 1", conditions...)})
	return err
}

// SetLinkDelay sets the delay of each packet of SlowLinks and DelayConnections. It needs PrepareLinkDelay.
func (f *Firewall) SetLinkDelay(delay time.Duration) { f.delay.Store(int64(delay)) }

// redirectLoopback delays the packets that a tc filter selects.
func (f *Firewall) redirectLoopback(filter string) error {
	// Each queue's thread keeps a processor, which it would otherwise wait for after every system call.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + delayQueueCount)
	for range delayQueueCount {
		descriptor, err := openDelayQueue()
		if err != nil {
			return fmt.Errorf("create TUN device %s: %w", delayDevice, err)
		}
		go f.reflectPackets(descriptor)
	}
	for name, value := range map[string]string{"route_localnet": "1", "accept_local": "1", "rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/all/"+name, []byte(value), 0o600); err != nil {
			return err
		}
	}
	if err := runScript("ip", fmt.Sprintf("link set lo mtu %[2]d\nlink set %[1]s mtu %[2]d txqueuelen %[3]d up", delayDevice, maxPacketBytes, delayQueueLength)); err != nil {
		return err
	}
	return runScript("tc", "qdisc add dev lo clsact\nfilter add dev lo "+filter+" action mirred egress redirect dev "+delayDevice)
}

func openDelayQueue() (int, error) {
	request, err := unix.NewIfreq(delayDevice)
	if err != nil {
		return 0, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	return descriptor, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

// reflectPackets writes each packet back after the delay. A failed transfer is a lost packet, which TCP retransmits.
// One thread does both, so that no packet waits for Go's scheduler to pass it on.
func (f *Firewall) reflectPackets(descriptor int) {
	type packet struct {
		data  []byte
		dueAt time.Time
	}
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // without it, a packet is 50 µs late
	var packets []packet
	for buffer := make([]byte, maxPacketBytes); ; {
		for ; len(packets) > 0 && !time.Now().Before(packets[0].dueAt); packets = packets[1:] {
			_, _ = unix.Write(descriptor, packets[0].data)
		}
		if byteCount, err := unix.Read(descriptor, buffer); err == nil {
			if len(packets) < delayQueueLength {
				packets = append(packets, packet{bytes.Clone(buffer[:byteCount]), time.Now().Add(time.Duration(f.delay.Load()))})
			}
			continue
		}
		var timeout *unix.Timespec
		if len(packets) > 0 {
			timeout = new(unix.NsecToTimespec(max(0, int64(time.Until(packets[0].dueAt)))))
		}
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, timeout, nil)
	}
}

package server

import (
	"bytes"
	"fmt"
	"os"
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
)

var roundTripOnce sync.Once

// AddRoundTrip delays every loopback packet by half of roundTrip, until the process ends. Later
// calls do nothing. The packets pass through a TUN device, because many kernels lack netem.
func (f *Firewall) AddRoundTrip(roundTrip time.Duration) (err error) {
	roundTripOnce.Do(func() { err = redirectLoopback(roundTrip / 2) })
	return err
}

func redirectLoopback(delay time.Duration) error {
	for range delayQueueCount {
		descriptor, err := openDelayQueue()
		if err != nil {
			return fmt.Errorf("create TUN device %s: %w", delayDevice, err)
		}
		go reflectPackets(descriptor, delay)
	}
	for name, value := range map[string]string{"route_localnet": "1", "accept_local": "1", "rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/all/"+name, []byte(value), 0o600); err != nil {
			return err
		}
	}
	if err := runScript("ip", fmt.Sprintf("link set lo mtu %[2]d\nlink set %[1]s mtu %[2]d txqueuelen %[3]d up", delayDevice, maxPacketBytes, delayQueueLength)); err != nil {
		return err
	}
	return runScript("tc", "qdisc add dev lo clsact\nfilter add dev lo egress protocol ip u32 match u32 0 0 action mirred egress redirect dev "+delayDevice)
}

func openDelayQueue() (int, error) {
	request, err := unix.NewIfreq(delayDevice)
	if err != nil {
		return 0, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	return descriptor, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

// reflectPackets writes each packet back after delay. A failed transfer is a lost packet, which TCP retransmits.
func reflectPackets(descriptor int, delay time.Duration) {
	type packet struct {
		data  []byte
		dueAt time.Time
	}
	packets := make(chan packet, delayQueueLength)
	go func() {
		for delayed := range packets {
			sleepUntil(delayed.dueAt)
			_, _ = unix.Write(descriptor, delayed.data)
		}
	}()
	for buffer := make([]byte, maxPacketBytes); ; {
		if byteCount, err := unix.Read(descriptor, buffer); err == nil {
			packets <- packet{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}
		}
	}
}

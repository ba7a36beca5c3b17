//go:build linux

package main

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	delayDevice, delayTable = "delay", "77"
	// maxDelayed packets may be on their way, which is half a second of the full load. Beyond that the device drops them.
	maxDelayed = 32 << 10
)

// A delayLine holds packets for a time, in order. It is a TUN device, since many kernels are built without netem.
type delayLine struct {
	delay atomic.Int64 // a time.Duration
}

type packet struct {
	data []byte
	due  time.Time
}

func openDelayLine() (*delayLine, error) {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("delay needs /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(delayDevice)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		return nil, fmt.Errorf("making the device for delay: %w", err)
	}
	line, packets := &delayLine{}, make(chan packet, maxDelayed)
	buffers := sync.Pool{New: func() any { return new([1 << 16]byte) }}
	go func() {
		for {
			buffer := buffers.Get().(*[1 << 16]byte)
			if n, err := unix.Read(device, buffer[:]); err == nil {
				packets <- packet{buffer[:n], time.Now().Add(time.Duration(line.delay.Load()))}
			}
		}
	}()
	go func() {
		runtime.LockOSThread()
		for p := range packets {
			// Go's own timers are a millisecond late in an idle process.
			for time.Until(p.due) > 0 {
				pause := unix.NsecToTimespec(int64(time.Until(p.due)))
				_ = unix.Nanosleep(&pause, nil) // The loop sleeps again after a signal.
			}
			_, _ = unix.Write(device, p.data) // TCP makes up for a loss.
			buffers.Put((*[1 << 16]byte)(p.data[:1<<16]))
		}
	}()
	return line, batch(nil, "ip", "link set "+delayDevice+" mtu "+mtu+" txqueuelen 10000 up", "route add default dev "+delayDevice+" table "+delayTable)
}

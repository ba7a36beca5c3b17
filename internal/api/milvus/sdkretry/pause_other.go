//go:build !linux

package sdkretry

import (
	"net"
	"time"
)

// lastSent returns the zero time, since only Linux says when a connection last sent data.
func lastSent(net.Conn) time.Time { return time.Time{} }

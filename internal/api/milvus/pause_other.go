//go:build !linux

package milvus

import (
	"net"
	"time"
)

// lastSent returns the zero time, since only Linux says when a connection last sent data.
func lastSent(net.Conn) time.Time { return time.Time{} }

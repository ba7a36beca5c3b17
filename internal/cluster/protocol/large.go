package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// LargeMessage is the size from which encoding and copying a message takes long enough
	// to delay heartbeats, leases and deletes, if it is done by the goroutine that serves them.
	LargeMessage = 8 << 20
	// slowTransfer, in bytes a second, is several times slower than a busy link.
	slowTransfer = 20 << 20
)

// SendLarge sends a large message, and may lose it. It calls encode later, on another
// goroutine, and messages that are sent afterwards may arrive first.
type SendLarge func(to transport.Addr, kind transport.Kind, encode func() []byte)

// Inline returns a SendLarge that encodes at once, for an owner that has no goroutines.
func (send Send) Inline() SendLarge {
	return func(to transport.Addr, kind transport.Kind, encode func() []byte) {
		send(to, transport.Late, kind, encode())
	}
}

// MarshalLarge encodes a message whose writes have about the given size. It allocates once,
// whereas a buffer that grew as it filled would touch five times as much memory.
func MarshalLarge(m codec.Encoder, size int) []byte {
	w := codec.Writer{Buf: make([]byte, 0, size+size/8)}
	m.Encode(&w)
	return w.Buf
}

// TransferTime returns how much longer than usual a sender should wait before it takes a
// message for lost. Sending a large one again too soon would only delay the first copy.
func TransferTime(size int) time.Duration {
	if size < LargeMessage {
		return 0
	}
	return time.Duration(size) * time.Second / slowTransfer
}

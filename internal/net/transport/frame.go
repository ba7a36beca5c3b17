package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

type verb uint8

const (
	verbRequest verb = iota + 1 // a call, or a message if its number is 0
	verbReply
	verbFail // kind is the failure.Code, and the body is the failure.Reason and the text; a refused hello has only the text
	verbPing // a call if it is timed, and otherwise its number is 0
	verbPong
	verbHello
	verbLetter   // a steered message, whose number is call
	verbScout    // asks for a receipt by the path that it came by; call is when it left
	verbReceipt  // call is the scout's, or 0
	verbCancel   // the caller no longer wants the reply to call
	verbPressure // call is how scarce the sender's processor time is, up to fullPressure; kind is 0 or a batchAsk
)

// frame is what travels. On the wire, little-endian:
//
//	CRC-32C of the rest (4), body length (4), call (8), verb (1), kind (1), body
//
// TCP's own checksum is 16 bits, which a large cluster's traffic will defeat.
type frame struct {
	call uint64
	verb verb
	kind Kind
	body []byte
	tail []byte // sent as the end of the body
}

// isCall reports whether f begins, answers or cancels a call.
func (f frame) isCall() bool {
	return f.verb == verbRequest && f.call != 0 || f.verb == verbReply || f.verb == verbFail || f.verb == verbCancel
}

const headerSize = 18

var wire = binary.LittleEndian

// appendTo leaves the checksum to seal, which runs outside the queue's lock.
func (f frame) appendTo(b []byte) []byte {
	b = wire.AppendUint32(codec.Grow(b, headerSize+len(f.body)+len(f.tail)), 0)
	b = wire.AppendUint32(b, uint32(len(f.body)+len(f.tail)))
	b = wire.AppendUint64(b, f.call)
	return append(codec.Append(append(b, byte(f.verb), byte(f.kind)), f.body), f.tail...)
}

// seal fills in the checksums of a batch of frames, and counts them.
func seal(batch []byte) (frames int) {
	for ; len(batch) > 0; frames++ {
		end := headerSize + int(wire.Uint32(batch[4:]))
		wire.PutUint32(batch, codec.Checksum(batch[4:end]))
		batch = batch[end:]
	}
	return frames
}

// cutFrame returns the first frame of a batch that has not left this process, with a
// body of its own, and the rest of the batch.
func cutFrame(batch []byte) (frame, []byte) {
	f, end := parseHeader(batch), headerSize+int(wire.Uint32(batch[4:]))
	f.body = codec.Append([]byte{}, batch[headerSize:end])
	return f, batch[end:]
}

func parseHeader(header []byte) frame {
	return frame{call: wire.Uint64(header[8:]), verb: verb(header[16]), kind: Kind(header[17])}
}

// readFrame returns the next frame, with a body of its own.
func readFrame(r *bufio.Reader, limit uint32) (frame, error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	f := parseHeader(header)
	want, sum, size := wire.Uint32(header), codec.Checksum(header[4:]), wire.Uint32(header[4:])
	if size > limit {
		return frame{}, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, limit)
	}
	r.Discard(headerSize)
	f.body = make([]byte, size)
	if _, err := io.ReadFull(r, f.body); err != nil {
		return frame{}, err
	}
	if codec.ExtendChecksum(sum, f.body) != want {
		return frame{}, errors.New("a frame failed its checksum")
	}
	return f, nil
}

package ban

import (
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Description is a ban as the REST API and the command line show it.
type Description struct {
	Key    any    `json:"id,omitempty"` // an int64, a string, or nil if only the digest is known
	Digest string `json:"digest"`
	ID     string `json:"banId"`
	NoteDescription
	Lifted *NoteDescription `json:"lifted,omitempty"`
}

// NoteDescription is a Note in a Description.
type NoteDescription struct {
	Time   time.Time `json:"time"`
	Caller string    `json:"caller"`
	Reason string    `json:"reason"`
}

// Describe returns a ban's description. The key may be nil if it is not known.
func (b Ban) Describe(key *schema.Key) Description {
	d := Description{Digest: b.Key.String(), ID: b.ID.String(), NoteDescription: *b.Made.describe(), Lifted: b.Lift.describe()}
	if integer, ok := b.Key.IntKey(); ok {
		d.Key = integer.Int
	} else if key != nil {
		d.Key = key.Str
	}
	return d
}

func (n *Note) describe() *NoteDescription {
	if n == nil {
		return nil
	}
	return &NoteDescription{n.Time.Time().UTC(), n.Caller, n.Reason}
}

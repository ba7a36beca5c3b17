package ban

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

const (
	// minRecordBytes is the least that a record takes when encoded.
	minRecordBytes = 25
	// heldRecordBytes is about the memory that an unsealed record takes: a Record, and its place in a log entry.
	heldRecordBytes = 66
)

// Size returns roughly how much memory some records take while they are unsealed. Their encoding is smaller.
func Size(records []Record) int {
	size := heldRecordBytes * len(records)
	var last *Note
	for i := range records {
		if note := records[i].Note; note != last {
			size += len(note.Caller) + len(note.Reason) + len(note.Root) + len(note.Collection)
			last = note
		}
	}
	return size
}

// Encode writes a list of records. Each distinct note is written once, where it is first used.
// Log entries and the ledger's files hold this encoding, so it may never change.
func Encode(w *codec.Writer, records []Record) {
	w.Count(len(records))
	if len(records) == 0 {
		return
	}
	numbers := map[Note]uint64{}
	for _, r := range records {
		w.Uint64(r.Key.Hash)
		w.Uint64(r.Key.Check)
		w.Uint64(uint64(r.ID))
		number, written := numbers[*r.Note]
		if !written {
			number = uint64(len(numbers))
			numbers[*r.Note] = number
		}
		tag := number << 1
		if r.Lifted {
			tag |= 1
		}
		w.Uint(tag)
		if !written {
			w.Uint64(uint64(r.Note.Time))
			w.Text(r.Note.Caller)
			w.Text(r.Note.Reason)
			w.Text(r.Note.Root)
			w.Text(r.Note.Collection)
		}
	}
}

// Decode reads what Encode wrote. It returns nil for an empty list.
func Decode(r *codec.Reader) []Record { return decode(r, withNotes) }

// detail says whether decoded records have their notes. Making those is most of the cost of decoding.
type detail bool

const withNotes, withoutNotes detail = true, false

func decodeNote(r *codec.Reader, wanted detail) *Note {
	at, caller, reason := hlc.Timestamp(r.Uint64()), r.Take(r.Count(1)), r.Take(r.Count(1))
	root, collection := r.Take(r.Count(1)), r.Take(r.Count(1))
	if wanted == withoutNotes {
		return nil
	}
	return &Note{at, string(caller), string(reason), string(root), string(collection)}
}

func decode(r *codec.Reader, wanted detail) []Record {
	count := r.Count(minRecordBytes)
	if count == 0 {
		return nil
	}
	records := make([]Record, count)
	var notes []*Note
	for i := range records {
		key, id, tag := Digest{r.Uint64(), r.Uint64()}, ID(r.Uint64()), r.Uint()
		number := tag >> 1
		if number > uint64(len(notes)) {
			r.Fail("a ban refers to a note that does not precede it")
			return nil
		}
		if number == uint64(len(notes)) {
			notes = append(notes, decodeNote(r, wanted))
		}
		records[i] = Record{Key: key, ID: id, Lifted: tag&1 != 0, Note: notes[number]}
	}
	return records
}

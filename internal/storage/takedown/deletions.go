package takedown

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Deletion is one delete of one key, as backups and the lists of held rows store it.
type Deletion struct {
	Key   Digest
	Time  hlc.Timestamp
	In    Collection
	Flags Flags
}

// Collection says where a delete was made.
type Collection struct {
	Cluster  string
	ID       uint64
	Name     string
	Restored bool
}

// Flags are what a backup, a restore or a switch has found out about a delete. They are stored, so their values must not change.
type Flags uint8

const (
	// Known means that the backup was made with the delete in sight, and had the row all the same.
	Known Flags = 1 << iota
	// Applied means that the delete is in the backed-up collection's own history, so the row is a later one.
	Applied
	// Settled means that a restore has seen the delete, and Held that it left the row out for it.
	Settled
	Held
	// Released means that an operator has since had the row written to the restored collection.
	Released
	// Banned marks an entry that is no delete. It says that a restore left the row out because its key was banned.
	Banned
	// Withdrawn marks another such entry. It says that the row was held when a name passed to the restored collection.
	// The key's deletes up to the entry's time are the cause and the means of that, so they stop no release.
	Withdrawn
)

const (
	deletionsFormat = 1
	// deletionBytes is the least that a deletion takes in a file.
	deletionBytes = len(Digest{}) + 8 + 1 + 1
)

// MarshalDeletions returns a file, which has no checksum of its own.
func MarshalDeletions(deletions []Deletion) []byte {
	var collections []Collection
	numbers := map[Collection]int{}
	var body, file codec.Writer
	body.Count(len(deletions))
	for _, x := range deletions {
		number, known := numbers[x.In]
		if !known {
			number = len(collections)
			collections, numbers[x.In] = append(collections, x.In), number
		}
		body.Raw(x.Key[:])
		body.Uint64(uint64(x.Time))
		body.Uint(uint64(number))
		body.Byte(byte(x.Flags))
	}
	file.Byte(deletionsFormat)
	file.Count(len(collections))
	for _, c := range collections {
		file.Text(c.Cluster)
		file.Uint(c.ID)
		file.Text(c.Name)
		file.Bool(c.Restored)
	}
	file.Raw(body.Buf)
	file.EndExtensions()
	return file.Buf
}

// UnmarshalDeletions reads what MarshalDeletions wrote.
func UnmarshalDeletions(file []byte) ([]Deletion, error) {
	r := codec.NewReader(file)
	if format := r.Byte(); format != deletionsFormat {
		return nil, fmt.Errorf("a list of deletes has version %d, and this program reads only %d", format, deletionsFormat)
	}
	collections := make([]Collection, r.Count(4))
	for i := range collections {
		collections[i] = Collection{r.Text(), r.Uint(), r.Text(), r.Bool()}
	}
	deletions := make([]Deletion, r.Count(deletionBytes))
	for i := range deletions {
		x := &deletions[i]
		copy(x.Key[:], r.Take(len(x.Key)))
		x.Time = hlc.Timestamp(r.Uint64())
		if n := r.Uint(); n < uint64(len(collections)) {
			x.In = collections[n]
		} else {
			r.Fail("a delete names no collection")
		}
		x.Flags = Flags(r.Byte())
	}
	r.Extensions(nil)
	return deletions, r.Finish()
}

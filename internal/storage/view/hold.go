package view

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A hold is a file that stops a collection's files being deleted until it expires: see Holds.
// Whoever writes an empty one and then reads the newest view can read all of that view: a collector
// that missed the hold had chosen no later one to keep. A long reader then narrows it to a ListOfFiles.

const holdFormat = "hold-%d-%x"

// HoldFile returns the name of a hold. The holder is a random number.
func HoldFile(id catalog.ID, until time.Time, holder uint64) string {
	return FileFolder(id) + fmt.Sprintf(holdFormat, until.Unix(), holder)
}

// parseHold returns the arguments of HoldFile, if that named the file.
func parseHold(id catalog.ID, file string) (until time.Time, holder uint64, ok bool) {
	var seconds int64
	_, err := fmt.Sscanf(file, FileFolder(id)+holdFormat, &seconds, &holder)
	return time.Unix(seconds, 0), holder, err == nil
}

// HoldFileFrom returns the name of a hold that spares only the files of one view and of those after it.
func HoldFileFrom(id catalog.ID, from Number, until time.Time, holder uint64) string {
	return fmt.Sprintf("%s-%d", HoldFile(id, until, holder), from)
}

// HeldFrom returns the oldest view that a hold spares, or 0 if it spares every file.
func HeldFrom(id catalog.ID, file string) (from Number) {
	_, _ = fmt.Sscanf(file, FileFolder(id)+holdFormat+"-%d", new(int64), new(uint64), &from)
	return from
}

// WithTerm adds to a hold's name how long it is to last, so that nobody need compare two machines' clocks.
func WithTerm(hold string, term time.Duration) string {
	return fmt.Sprintf("%s.%ds", hold, int64(term.Seconds()))
}

// ListOfFiles returns the contents of a hold that spares only v's files. It also ends its holder's empty holds.
// A collector that knows no such lists takes it for an empty one.
func (v *View) ListOfFiles() []byte {
	list := []byte(strings.Join(slices.Sorted(maps.Keys(v.Files())), "\n"))
	return binary.LittleEndian.AppendUint32(list, codec.Checksum(list))
}

// parseList returns the files in a ListOfFiles, or nil if it is damaged.
func parseList(data []byte) map[string]bool {
	end := len(data) - crc32.Size
	if end < 0 || codec.Checksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil
	}
	files := map[string]bool{}
	for file := range strings.SplitSeq(string(data[:end]), "\n") {
		files[file] = true
	}
	return files
}

// Holds tells a collector what is held. A hold that states its term lasts that long from the end of the
// round that found it, since the listing may have taken any time. Any other, from an older
// program, lasts until the time in its name. The zero value is ready to use, and is safe for concurrent use.
type Holds struct {
	mu    sync.Mutex // guards known
	known map[string]*knownHold
}

type knownHold struct {
	holder uint64
	term   time.Duration
	end    time.Time       // or zero, if its term has not begun
	listed map[string]bool // or nil, if it is empty or damaged
}

// Held is what the holds in one listing ask of a collector.
type Held struct {
	// From has the HeldFrom of each hold that lists no files.
	From []Number
	// Ended are the holds that may be deleted.
	Ended []string
	lists map[uint64]map[string]bool // by holder
}

// Lists reports whether some hold lists a file.
func (h Held) Lists(file string) bool {
	for _, listed := range h.lists {
		if listed[file] {
			return true
		}
	}
	return false
}

// Read finds the holds in a listing of a collection's files, which began no earlier than now.
func (h *Holds) Read(ctx context.Context, store blob.Store, id catalog.ID, objects []blob.Object, now time.Time) (Held, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	known, held := map[string]*knownHold{}, Held{lists: map[uint64]map[string]bool{}}
	var unlisting []string
	for _, object := range objects {
		hold, err := h.learn(ctx, store, id, object)
		switch {
		case err != nil:
			return Held{}, err
		case hold == nil:
			continue
		case !hold.end.IsZero() && !now.Before(hold.end):
			held.Ended = append(held.Ended, object.Name)
		case hold.listed != nil:
			held.lists[hold.holder] = hold.listed
		default:
			unlisting = append(unlisting, object.Name)
		}
		known[object.Name] = hold
	}
	for _, name := range unlisting {
		if held.lists[known[name].holder] != nil {
			held.Ended = append(held.Ended, name)
		} else {
			held.From = append(held.From, HeldFrom(id, name))
		}
	}
	h.known = known
	return held, nil
}

// EndRound begins the terms of the holds that Read has newly found.
func (h *Holds) EndRound(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, hold := range h.known {
		if hold.end.IsZero() {
			hold.end = now.Add(hold.term)
		}
	}
}

// learn returns what is known of a hold, or nil if the object is not one.
func (h *Holds) learn(ctx context.Context, store blob.Store, id catalog.ID, object blob.Object) (*knownHold, error) {
	until, holder, isHold := parseHold(id, object.Name)
	if !isHold {
		return nil, nil
	}
	if hold := h.known[object.Name]; hold != nil {
		return hold, nil
	}
	hold := &knownHold{holder: holder, end: until}
	var seconds int64
	if _, err := fmt.Sscanf(path.Ext(object.Name), ".%ds", &seconds); err == nil {
		hold.term, hold.end = time.Duration(seconds)*time.Second, time.Time{}
	}
	if object.Size > 0 {
		// A list that has gone, or can never be read, spares every file until it ends.
		data, err := store.Get(ctx, object.Name)
		if err != nil && !errors.Is(err, blob.ErrNotFound) && !errors.Is(err, blob.ErrUnreadable) {
			return nil, err
		}
		hold.listed = parseList(data)
	}
	return hold, nil
}

package takedowns

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// file is an export, or a feed that the application wrote. It is imported any number of times, however old it is.
type file struct {
	name string
	from string // the name whose rows it has
	rows rows
	read moment
	// readAt is when a feed's data was read. An export knows that itself.
	readAt time.Time
}

func (h *history) export() {
	name, c := h.served()
	want := h.step("export %s", name)
	f := file{name: fmt.Sprintf("step%d.parquet", h.now), from: name, rows: c.rows.asOf(h.now), read: h.now}
	h.exportFrom(time.Now(), name, f.name, len(f.rows))
	h.files = append(h.files, f)
	h.succeeded["export"]++
	h.settle(want)
}

var exportTime = regexp.MustCompile(`Exported (\d+) rows?, .*\(timestamp (\d+)\)`)

// exportFrom exports until the snapshot is no older than a time. An export is as of its collection's last tick,
// which can precede the last steps in other collections, and the model orders it after them.
func (h *history) exportFrom(earliest time.Time, name, file string, rows int) {
	h.eventually(func() error {
		h.check(os.RemoveAll(filepath.Join(h.folder, file)))
		out, status := h.run("export", name, file)
		printed := exportTime.FindStringSubmatch(out)
		if status != 0 || printed == nil || printed[1] != strconv.Itoa(rows) {
			h.t.Fatalf("every export should have %d rows, and give its time", rows)
		}
		snapshot, err := strconv.ParseUint(printed[2], 10, 64)
		h.check(err)
		if at := hlc.Timestamp(snapshot).Time(); !at.After(earliest) {
			return fmt.Errorf("the export is as of %v, which is not after %v", at, earliest)
		}
		return nil
	})
}

// writeFeed saves some of a name's rows, and new listings.
func (h *history) writeFeed() {
	name, c := h.served()
	batch := h.newListings(name)
	for _, key := range some(h, c.rows, 15) {
		batch[key] = c.rows[key]
	}
	h.step("write a feed for %s: %v", name, batch)
	var text []byte
	for _, key := range slices.Sorted(maps.Keys(batch)) {
		text = fmt.Appendf(text, `{"id": %d, "vector": [%[1]d, 1], "version": %d, "seller": %d}`+"\n", key, batch[key].version, batch[key].seller)
	}
	const tick = 2 * time.Millisecond // A timestamp has only milliseconds, so no write may share the feed's.
	time.Sleep(tick)
	f := file{fmt.Sprintf("step%d.jsonl", h.now), name, batch.asOf(h.now), h.now, time.Now()}
	time.Sleep(tick)
	h.check(os.WriteFile(filepath.Join(h.folder, f.name), text, 0o600))
	h.files = append(h.files, f)
}

// importFile loads a file into the name that it is for, into the own name of that one's holder, or into a new collection.
func (h *history) importFile() {
	if len(h.files) == 0 {
		return
	}
	f := pickRecent(h, h.files)
	name, isFeed := f.from, !f.readAt.IsZero()
	if h.holders[name] == nil || h.oneIn(4) {
		name = h.nameForCopy()
	} else if h.oneIn(4) {
		name = h.holders[name].name
	}
	if h.holders[name] == nil && isFeed {
		h.create(name)
	}
	kind, asOf, command := "import of an export", f.read, []string{"import", name, f.name}
	if isFeed && h.oneIn(2) {
		kind, command = "import with --as-of", append(command, "--as-of", f.readAt.UTC().Format(time.RFC3339Nano))
	} else if isFeed {
		kind, asOf = "import with no time", 0
	}
	want := h.step("%s into %s", kind, name)
	out, status := h.run(command...)
	if status == refused {
		if h.holders[name] == nil {
			h.expectFree(name)
		}
		h.settle(want)
		return
	}
	if h.holders[name] == nil {
		h.add(name)
	}
	c := h.holders[name]
	c.served = c.served || name == plainName
	for _, key := range slices.Sorted(maps.Keys(f.rows)) {
		r := f.rows[key]
		overruled := slices.ContainsFunc(h.namesOf(c), func(name string) bool { return h.down[name][key] > asOf })
		named := regexp.MustCompile(fmt.Sprintf(`\bkey %d\b`, key)).MatchString(out)
		takenDown := h.removedAfter(key, asOf) || slices.Contains(h.repeated, key)
		switch {
		case overruled && !named && status == 0:
			h.t.Fatalf("key %d was taken down since the file was read, and the import does not say that it left it out", key)
		case overruled, named && c.rows[key] == row{} && (h.everBanned(key) || status == leftOut && takenDown):
			want.must(c, key, row{})
		default:
			want.must(c, key, r)
		}
	}
	h.succeeded[kind]++
	h.settle(want)
}

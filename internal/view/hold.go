package view

import (
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
)

// A hold is an empty file that stops a collection's files being deleted until the
// time in its name. Whoever writes one and then reads the newest view can read all
// of that view: a collector that missed the hold had chosen no later one to keep.

const holdFormat = "hold-%d-%x"

// HoldFile returns the name of a hold. The holder is a random number.
func HoldFile(id catalog.ID, until time.Time, holder uint64) string {
	return FileFolder(id) + fmt.Sprintf(holdFormat, until.Unix(), holder)
}

// HeldUntil returns when a file named by HoldFile expires.
func HeldUntil(id catalog.ID, file string) (until time.Time, ok bool) {
	var seconds int64
	_, err := fmt.Sscanf(file, FileFolder(id)+holdFormat, &seconds, new(uint64))
	return time.Unix(seconds, 0), err == nil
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

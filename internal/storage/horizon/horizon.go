// Package horizon decides which of a cluster's writes are old enough to forget.
//
// A timestamp cannot tell: a clock that jumps a year forward makes every write look a year old. So the coordinator
// counts running time on its monotonic clock, and every Step stores a Mark with that count and with how far each
// collection's logs have got. A write is older than the horizon once a mark that covers it is.
//
// Invariant: the Uptime of two marks differs by no more than the real time between them. Time that no
// coordinator saw pass is not counted, so records can only be kept too long. See journal/log/horizon.md.
package horizon

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	folder = "horizon/"
	// nameFormat gives a mark's number. Each is put if absent, so rival coordinators extend one chain.
	nameFormat = folder + "%020d"
)

// Step returns the time between marks. A week has about a thousand.
func Step(horizon time.Duration) time.Duration { return min(horizon/16, 10*time.Minute) }

// Clock adds marks to a store. It is not safe for concurrent use.
type Clock struct {
	Store blob.Store

	last   string    // the newest mark seen, or "" if there was none
	seenAt time.Time // when that was, or zero before the first call
}

// Advance stores a mark, whose Uptime it sets, and deletes those that a horizon has no more use for. If another
// process has added one since the last call, it stores nothing, and counts from that one instead.
func (c *Clock) Advance(ctx context.Context, mark Mark, horizon time.Duration) error {
	marks, err := c.Store.List(ctx, folder)
	if err != nil {
		return err
	}
	var number uint64
	if len(marks) > 0 {
		last := marks[len(marks)-1].Name
		if last != c.last {
			c.last, c.seenAt = last, time.Now()
			return nil
		}
		previous, err := readMark(ctx, c.Store, last)
		if err != nil {
			return err
		}
		if _, err := fmt.Sscanf(last, nameFormat, &number); err != nil {
			return fmt.Errorf("%s: %w", last, err)
		}
		mark.Uptime = previous.Uptime + time.Since(c.seenAt)
	}
	// Expiry is how a full store gets room, so a full store must not prevent it.
	name := fmt.Sprintf(nameFormat, number+1)
	err = c.Store.Put(blob.UsingReserve(ctx), name, mark.marshal())
	if err != nil && !errors.Is(err, blob.ErrExists) {
		return err
	}
	c.last, c.seenAt = name, time.Now()
	needed, _, err := search(ctx, c.Store, marks, horizon)
	if err != nil || needed < 0 {
		return err
	}
	return blob.DeleteAll(ctx, c.Store, marks[:needed])
}

// Expired is OlderThan for the cluster's horizon, of which current returns a copy that refresh brings up to date.
// A process that was paused may have missed a rise, so the copy is checked after the marks have been read.
func Expired(ctx context.Context, store blob.Store, current func() time.Duration, refresh func(context.Context) error) (Mark, error) {
	for {
		horizon := current()
		mark, err := OlderThan(ctx, store, horizon)
		if err != nil || mark.Catalog == 0 {
			return Mark{}, err
		}
		if err := refresh(ctx); err != nil {
			return Mark{}, err
		}
		if current() <= horizon {
			return mark, nil
		}
	}
}

// OlderThan returns the newest mark that is known to be older than age, or the zero Mark if there is none.
func OlderThan(ctx context.Context, store blob.Store, age time.Duration) (Mark, error) {
	for tries := 1; ; tries++ {
		marks, err := store.List(ctx, folder)
		if err != nil {
			return Mark{}, err
		}
		_, mark, err := search(ctx, store, marks, age)
		if !errors.Is(err, blob.ErrNotFound) || tries == 3 { // Advance may have deleted a mark since the listing.
			return mark, err
		}
	}
}

// search finds the last of some marks that is older than age, and its index, which is -1 if none is.
// It allows a Step more, since a write may be acknowledged a little after a mark has covered it.
func search(ctx context.Context, store blob.Store, marks []blob.Object, age time.Duration) (index int, found Mark, err error) {
	if len(marks) == 0 {
		return -1, Mark{}, nil
	}
	newest, err := readMark(ctx, store, marks[len(marks)-1].Name)
	index = sort.Search(len(marks), func(i int) (tooYoung bool) {
		var mark Mark
		if err == nil {
			mark, err = readMark(ctx, store, marks[i].Name)
		}
		if err != nil || newest.Uptime-mark.Uptime-Step(age) < age {
			return true
		}
		found = mark
		return false
	}) - 1
	return index, found, err
}

// EveryStep calls work once in each Step of the current horizon, until ctx ends. The first call follows a whole Step.
func EveryStep(ctx context.Context, current func() time.Duration, work func(horizon time.Duration)) {
	ticker := time.NewTicker(time.Second) // so that a shorter horizon soon takes effect
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if horizon := current(); time.Since(last) >= Step(horizon) {
			last = time.Now()
			work(horizon)
		}
	}
}

package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// racers contend for each name. An S3 store sends each to any of its endpoints.
	racers = 6
	// racesAtOnce is high because some servers make a loser wait a second or more.
	racesAtOnce = 50
)

// Verify fails unless a store does all that Tidewater relies on. It runs races for fresh names, each of which must have one winner,
// whose bytes every racer then reads. A store that fails that cannot fence a coordinator.
func Verify(ctx context.Context, store Store, races int) error {
	folder := "verify/" + rand.Text() + "/"
	if err := runRaces(ctx, store, store.Put, folder, races); err != nil {
		return err
	}
	if s3, ok := store.(*s3Store); ok {
		if err := s3.verify(ctx, folder, races); err != nil {
			return err
		}
	}
	if err := verifyLargeObject(ctx, store, folder+"large"); err != nil {
		return err
	}
	return verifyListing(ctx, store, folder+"listed/")
}

// verifyLargeObject writes an object that goes in parts, and reads it whole and by ranges.
func verifyLargeObject(ctx context.Context, store Store, name string) (err error) {
	data := make([]byte, 2*partBytes+1000)
	rand.Read(data)
	defer func() { err = errors.Join(err, store.Delete(ctx, name)) }()
	if err := putOnce(ctx, store, name, data); err != nil {
		return err
	}
	whole, err := store.Get(ctx, name)
	if err != nil || !bytes.Equal(whole, data) {
		return errors.Join(fmt.Errorf("%s, of %d bytes, was not read as it was written", name, len(data)), err)
	}
	part := make([]byte, 1000)
	for _, offset := range []int{0, partBytes - len(part)/2, len(data) - len(part)} {
		err := store.ReadAt(ctx, name, part, int64(offset))
		if err != nil || !bytes.HasPrefix(data[offset:], part) {
			return errors.Join(fmt.Errorf("a read of a range of %s did not return the bytes from %d", name, offset), err)
		}
	}
	return nil
}

// putOnce is Put for a name that nobody else writes, so an object that is there after a lost reply is its own.
func putOnce(ctx context.Context, store Store, name string, data []byte) error {
	if err := store.Put(ctx, name, data); !errors.Is(err, errOutcomeUnknown) {
		return err
	}
	return nil
}

// listedObjects is more than one page of an S3 listing.
const listedObjects = 1001

// verifyListing fails unless a listing has every object as soon as it is written, and neither it nor a read has one that is deleted.
func verifyListing(ctx context.Context, store Store, folder string) error {
	written := make([]Object, listedObjects)
	for i := range written {
		written[i] = Object{fmt.Sprintf("%s%04d", folder, i), 1}
	}
	err := atOnce(ctx, len(written), func(ctx context.Context, i int) error { return putOnce(ctx, store, written[i].Name, []byte{0}) })
	if err == nil {
		err = expectListing(ctx, store, folder, written)
	}
	err = errors.Join(err, atOnce(ctx, len(written), func(ctx context.Context, i int) error { return store.Delete(ctx, written[i].Name) }))
	if err != nil {
		return err
	}
	if _, err := store.Get(ctx, written[0].Name); !errors.Is(err, ErrNotFound) {
		return errors.Join(fmt.Errorf("%s was deleted, and a read did not say that it is missing", written[0].Name), err)
	}
	return expectListing(ctx, store, folder, nil)
}

func expectListing(ctx context.Context, store Store, folder string, want []Object) error {
	listed, err := store.List(ctx, folder)
	if err == nil && !slices.Equal(listed, want) {
		err = fmt.Errorf("%s has %d objects, and a listing gave %d, or other names or sizes", folder, len(want), len(listed))
	}
	return err
}

func atOnce(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(racesAtOnce)
	for i := range n {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

// putter is a way to put an object if it is absent.
type putter func(ctx context.Context, name string, data []byte) error

func runRaces(ctx context.Context, store Store, put putter, folder string, races int) error {
	return atOnce(ctx, races, func(ctx context.Context, i int) error { return race(ctx, store, put, fmt.Sprint(folder, i)) })
}

func race(ctx context.Context, store Store, put putter, name string) error {
	var (
		puts, gets [racers]error
		seen       [racers][]byte
		running    sync.WaitGroup
	)
	for i := range racers {
		running.Go(func() {
			_, _ = store.Get(ctx, name) // tempts the server to remember that it is missing
			puts[i] = put(ctx, name, []byte{byte(i)})
			seen[i], gets[i] = store.Get(ctx, name)
		})
	}
	running.Wait()
	var winners, unsure []byte
	for i, err := range puts {
		switch {
		case err == nil:
			winners = append(winners, byte(i))
		case errors.Is(err, errOutcomeUnknown):
			unsure = append(unsure, byte(i))
		case !errors.Is(err, ErrExists):
			return err
		}
	}
	// Each racer wrote different bytes, so one that lost a reply has won if it then read its own.
	for _, i := range unsure {
		if bytes.Equal(seen[i], []byte{i}) {
			winners = append(winners, i)
		}
	}
	if len(winners) != 1 {
		return fmt.Errorf("%d of %d racing puts of %s succeeded, and exactly one must", len(winners), racers, name)
	}
	for i := range racers {
		if !bytes.Equal(seen[i], winners) {
			return errors.Join(fmt.Errorf("%s was written as %v, and then read as %v", name, winners, seen[i]), gets[i])
		}
	}
	return store.Delete(ctx, name)
}

package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// racers contend for each name. An S3 store sends each to any of its endpoints.
	racers = 6
	// racesAtOnce is high because some servers make a loser wait a second or more.
	racesAtOnce = 50
)

// Verify runs races for fresh names, and fails unless each has one winner, whose
// bytes every racer then reads. A store that fails it cannot fence a coordinator.
func Verify(ctx context.Context, store Store, races int) error {
	folder := "verify/" + rand.Text()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(racesAtOnce)
	for i := range races {
		group.Go(func() error { return race(ctx, store, fmt.Sprintf("%s/%d", folder, i)) })
	}
	return group.Wait()
}

func race(ctx context.Context, store Store, name string) error {
	var (
		puts, gets [racers]error
		seen       [racers][]byte
		running    sync.WaitGroup
	)
	for i := range racers {
		running.Go(func() {
			_, _ = store.Get(ctx, name) // tempts the server to remember that it is missing
			puts[i] = store.Put(ctx, name, []byte{byte(i)})
			seen[i], gets[i] = store.Get(ctx, name)
		})
	}
	running.Wait()
	var winners []byte
	for i, err := range puts {
		if err == nil {
			winners = append(winners, byte(i))
		} else if !errors.Is(err, ErrExists) {
			return err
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

package model_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/client"
)

const keysPerSeller = 40

// listing is what the model knows of a row.
type listing struct {
	partition string
	fields    map[string]any
}

// endsBy reports whether a listing has expired at some time.
func (l listing) endsBy(t time.Time) bool {
	ends, set := l.fields["ends"].(time.Time)
	return set && ends.Before(t)
}

// seller is the only writer of some keys, and their model. It repeats each call until that is acknowledged.
type seller struct {
	*rand.Rand
	*market
	first, version int64
	listings       map[int64]listing
	bans           map[int64]bool
}

// step makes one random write.
func (s *seller) step(ctx context.Context) {
	key := s.first + s.Int64N(keysPerSeller)
	where := fmt.Sprintf("id == %d and version > 0", key)
	takedowns := []func() error{
		func() error { return failureOf(s.alias.Delete(ctx, key)) },
		func() error { return failureOf(s.alias.DeleteWhere(ctx, where)) },
		func() error {
			read, err := s.alias.Get(ctx, []int64{key}, client.Options{Level: client.Strong})
			if err != nil {
				return err
			}
			return failureOf(s.alias.DeleteIfUnchanged(ctx, read.Snapshot, key))
		},
		func() error { return failureOf(s.alias.Ban(ctx, "counterfeit", key)) },
		func() error { return failureOf(s.alias.BanWhere(ctx, "counterfeit", where)) },
	}
	old, listed := s.listings[key]
	switch choice := s.IntN(20); {
	case choice < len(takedowns):
		s.until(ctx, takedowns[choice])
		delete(s.listings, key)
		s.bans[key] = s.bans[key] || choice >= 3
	case choice < 10 && listed && !old.endsBy(time.Now().Add(10*time.Minute)):
		s.reprice(ctx, key, old)
	default:
		s.list(ctx, key)
	}
}

func failureOf[T any](_ T, err error) error { return err }

// list writes a whole row, which may have fewer fields than the last, or another partition.
func (s *seller) list(ctx context.Context, key int64) {
	if s.bans[key] {
		s.until(ctx, func() error { return s.liftBans(ctx, key) })
		delete(s.bans, key)
	}
	s.version++
	l := listing{marketPartitions[s.IntN(len(marketPartitions))], map[string]any{"version": s.version, "price": s.Int64N(100)}}
	if s.IntN(2) == 0 {
		l.fields["phone"] = fmt.Sprint("07700 ", s.IntN(1000))
	}
	if life := []time.Duration{0, 0, 300 * time.Millisecond, time.Hour}[s.IntN(4)]; life != 0 {
		l.fields["ends"] = time.Now().UTC().Add(life).Truncate(time.Millisecond)
	}
	s.listings[key] = l
	s.until(ctx, func() error { return failureOf(s.alias.Partition(l.partition).Insert(ctx, rowOf(key, l.fields))) })
	s.copy(ctx, l.partition, rowOf(key, l.fields))
}

func (s *seller) liftBans(ctx context.Context, key int64) error {
	bans, err := s.alias.Bans(ctx, key)
	for _, b := range bans {
		if err == nil {
			err = s.alias.Unban(ctx, "appeal", b.ID, key)
		}
	}
	return err
}

func (s *seller) reprice(ctx context.Context, key int64, l listing) {
	s.version++
	patch := map[string]any{"version": s.version, "price": s.Int64N(100)}
	maps.Copy(l.fields, patch)
	s.until(ctx, func() error {
		return failureOf(s.alias.Edit(ctx, client.EditOptions{}, client.Row[int64]{Key: key, Fields: patch}))
	})
	s.copy(ctx, l.partition, rowOf(key, l.fields))
}

func rowOf(key int64, fields map[string]any) client.Row[int64] {
	return client.Row[int64]{Key: key, Vector: []float32{1, float32(key)}, Fields: fields}
}

// String leaves out nulls, and shows a number alike whatever its type.
func (l listing) String() string {
	text := l.partition
	for _, name := range slices.Sorted(maps.Keys(l.fields)) {
		switch value := l.fields[name].(type) {
		case nil:
		case time.Time:
			text += fmt.Sprint(" ", name, "=", value.UnixMilli())
		default:
			text += fmt.Sprint(" ", name, "=", value)
		}
	}
	return text
}

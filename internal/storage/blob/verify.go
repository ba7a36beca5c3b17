package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"github.com/minio/minio-go/v7"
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
// Each endpoint of an S3 store must also refuse an upload whose digest is wrong.
func Verify(ctx context.Context, store Store, races int) error {
	folder := "verify/" + rand.Text()
	group, racing := errgroup.WithContext(ctx)
	group.SetLimit(racesAtOnce)
	for i := range races {
		group.Go(func() error { return race(racing, store, fmt.Sprintf("%s/%d", folder, i)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if s3, ok := store.(*s3Store); ok {
		for _, e := range s3.endpoints {
			single := *s3
			single.endpoints = []*endpoint{e}
			if err := single.verifyDigest(ctx, folder+"/digest"); err != nil {
				return fmt.Errorf("checking Content-MD5 at %s: %w", e.EndpointURL().Host, err)
			}
		}
	}
	return nil
}

var errDigestIgnored = errors.New("the store took an upload with a wrong digest, so it would keep data that is damaged on the way")

// verifyDigest fails unless an upload with the digest of other bytes is refused and leaves no object.
func (s *s3Store) verifyDigest(ctx context.Context, name string) error {
	data, digest := []byte("damaged"), contentMD5([]byte("correct"))
	err := s.do(ctx, name, s.withBucket(func(ctx context.Context, e *endpoint) error {
		options := minio.PutObjectOptions{DisableContentSha256: true}
		_, err := e.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)), digest, "", options)
		return err
	}))
	if reply, _ := errors.AsType[minio.ErrorResponse](err); reply.Code == badDigest {
		_, err = s.Get(ctx, name)
		if errors.Is(err, ErrNotFound) {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(errDigestIgnored, s.Delete(ctx, name))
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

package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const generationsFolder = "meta/generations/"

// tokenFormat is a generation's record in the ledger: its number, its founder and the time.
const tokenFormat = "generation %d, founded by %s at %s"

func newToken(generation uint64, founder string) string {
	return fmt.Sprintf(tokenFormat, generation, founder, time.Now().UTC().Format(time.RFC3339Nano))
}

// founderIn returns the founder that a generation's record names, or "".
func founderIn(record []byte) (founder string) {
	if _, err := fmt.Sscanf(string(record), tokenFormat, new(uint64), &founder, new(string)); err != nil {
		return ""
	}
	return founder
}

// newestOwn returns the ledger's last generation, and the newest that one of members founded, or 0.
// They differ after a node with other members has used the store, as one does that lacks --meta.
// Its generation is no reason to leave a working one.
func newestOwn(ctx context.Context, generations *blob.Ledger, members []string) (last, own uint64, err error) {
	last, record, err := generations.Latest(ctx)
	if err != nil {
		return 0, 0, err
	}
	for own = last; own > 0; own-- {
		if own < last {
			record, err = generations.Get(ctx, own)
		}
		if err != nil && !errors.Is(err, blob.ErrNotFound) && !errors.Is(err, blob.ErrDamaged) {
			return 0, 0, err
		}
		if founder := founderIn(record); founder == "" || slices.Contains(members, founder) {
			break // A record that does not name its founder may be ours.
		}
	}
	return last, own, nil
}

// HasFounded reports whether any of the embedded etcd members has ever founded a generation in store.
func HasFounded(ctx context.Context, store blob.Store, members []string) (bool, error) {
	_, own, err := newestOwn(ctx, blob.NewLedger(store, generationsFolder), members)
	return own > 0, err
}

// OtherFounder returns the founder of store's last generation, if none of members has ever founded one. Otherwise it returns "".
func OtherFounder(ctx context.Context, store blob.Store, members []string) (string, error) {
	generations := blob.NewLedger(store, generationsFolder)
	last, own, err := newestOwn(ctx, generations, members)
	if err != nil || last == 0 || own > 0 {
		return "", err
	}
	record, err := generations.Get(ctx, last)
	return founderIn(record), err
}

// minorityPermit names the object that lets any member found the generation after this one.
func minorityPermit(generation uint64) string { return fmt.Sprintf("meta/minority/%020d", generation) }

// LetMinorityFound lets the embedded etcd members that are left found one generation without a majority.
// It is for when the others are known to have stopped. They join that generation if they return.
func LetMinorityFound(ctx context.Context, store blob.Store, members []string) error {
	_, own, err := newestOwn(ctx, blob.NewLedger(store, generationsFolder), members)
	if err == nil {
		err = store.Put(ctx, minorityPermit(own), []byte(time.Now().UTC().Format(time.RFC3339)))
	}
	if errors.Is(err, blob.ErrExists) {
		return nil
	}
	return err
}

func (s *Server) minorityMayFound(ctx context.Context, after uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderlessLimit)
	defer cancel()
	_, err := s.Store.Get(ctx, minorityPermit(after))
	return err == nil
}

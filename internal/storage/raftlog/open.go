package raftlog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Open reads the replica's folder. After an error, try again later.
func Open(ctx context.Context, cfg Config) (*Replica, error) {
	if n := len(cfg.Founders); n == 0 || len(slices.Compact(slices.Sorted(slices.Values(cfg.Founders)))) < n {
		return nil, fmt.Errorf("shard %s needs distinct founders, not %q", cfg.Shard, cfg.Founders)
	}
	r := &Replica{
		cfg:    cfg,
		logger: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)).With("log", cfg.Shard),
		seen:   map[transport.Addr]uint64{},
		record: foundingRoster(cfg.Founders),
	}
	if cfg.Record.roster().supersedes(r.record) {
		r.record = cfg.Record.roster()
	}
	if err := r.open(ctx); err != nil {
		if r.disk.wal != nil {
			err = errors.Join(err, r.Close())
		}
		return nil, fmt.Errorf("opening the log of shard %s: %w", cfg.Shard, err)
	}
	r.obeyRecord()
	r.status = r.describe()
	return r, nil
}

// Close releases the files. No Write may be running.
func (r *Replica) Close() error { return r.disk.wal.close() }

// ShouldReopen reports that the log's files gave an error, and that no leader has taken the replica back to replace
// them. The shard may need them, and the error may have passed, so the owner should open the log again now and then.
func (r *Replica) ShouldReopen() bool {
	return r.unreadable != nil && r.disk.issued == 0 && r.leader == raft.None
}

// Unreadable returns that error for as long as ShouldReopen holds, and otherwise nil.
func (r *Replica) Unreadable() error {
	if !r.ShouldReopen() {
		return nil
	}
	return r.unreadable
}

func (r *Replica) open(ctx context.Context) error {
	w, s, err := openWAL(r.cfg.FS)
	r.disk.wal, r.spare = w, r.newID()
	founding := foundingRoster(r.cfg.Founders)
	founder, isFounder := founding.byAddr(r.cfg.Self)
	switch {
	case errors.Is(err, errDamaged):
		r.logger.Error("treating the disk as lost", "error", err)
		if errors.Is(err, errUnreadable) {
			r.unreadable = err
		}
		r.join(founding)
		return nil
	case err != nil:
		return err
	case s == nil && !isFounder:
		r.join(founding)
		return nil
	case s == nil:
		r.identity = identity{id: founder.ID, claim: r.newID(), known: founding}
		r.reset(snapshot{through: origin, roster: founding})
		if err := r.saveIdentity(); err != nil {
			return err
		}
	default:
		r.identity = s.identity
		r.adopt(s.log)
		r.disk.unwritten = math.MaxUint64
	}
	if r.claim != 0 {
		return r.found(ctx)
	}
	r.restart()
	return nil
}

// found settles whether this is the first time that a founder has started. The
// claim is on disk before it goes to the store, so a crash at any point here
// leaves a founder that can still recognise its own.
func (r *Replica) found(ctx context.Context) error {
	name := fmt.Sprintf("logs/%s/founder-%d", r.cfg.Shard, r.id)
	claim := fmt.Appendf(nil, "%016x\n", r.claim)
	recorded := claim
	err := r.cfg.Store.Put(ctx, name, claim)
	first := err == nil
	if errors.Is(err, blob.ErrExists) {
		recorded, err = r.cfg.Store.Get(ctx, name)
	}
	if err != nil {
		return err
	}
	if !bytes.Equal(recorded, claim) {
		r.logger.Warn("this founder has started before, so its disk was lost")
		r.join(r.known)
		return nil
	}
	r.claim = 0
	if err := r.saveIdentity(); err != nil {
		return err
	}
	if !first { // This may be an old copy of the disk, taken during that start.
		r.restart()
		return nil
	}
	r.startRaft()
	r.election.timeout = electionTimeout + r.stagger()
	if r.opensTheShard() {
		r.campaign()
	}
	return nil
}

// saveIdentity writes a checkpoint and waits for it.
func (r *Replica) saveIdentity() error {
	r.disk.replaced()
	r.disk.due = true
	w := r.disk.next(r.identity, r.log)
	if w.Do(); w.err == nil {
		r.Written(w)
	}
	return w.err
}

// newID returns a number that no founder has, that Raft does not reserve, and
// that will not be drawn twice.
func (r *Replica) newID() uint64 { return 1<<62 | r.cfg.Rand.Uint64()>>2 }

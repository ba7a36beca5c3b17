package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Provenance is what a stored log shows of whose it is.
type Provenance struct {
	// Owner is the address of the replica that wrote it, or empty if that had not yet become a member.
	Owner transport.Addr
	// Members are those of the last committed roster that it knows.
	Members []Member
}

// ReadProvenance reads a folder that no Replica has open. It returns nil if the log is empty or damaged.
func ReadProvenance(fs FS) (*Provenance, error) {
	w, s, err := openWAL(fs)
	if w != nil {
		defer w.close()
	}
	switch {
	case errors.Is(err, errDamaged), err == nil && s == nil:
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("reading a log: %w", err)
	}
	owner, _ := s.identity.known.byID(s.identity.id)
	return &Provenance{Owner: owner.Addr, Members: s.identity.known.members}, nil
}

// Contradicts reports whether the log cannot be that of a shard with these founders,
// because it has one of their identities at another address.
func (p *Provenance) Contradicts(founders []transport.Addr) bool {
	founding := foundingRoster(founders)
	return slices.ContainsFunc(p.Members, func(m Member) bool {
		founder, ok := founding.byID(m.ID)
		return ok && founder.Addr != m.Addr
	})
}

package admin

import (
	"context"
	"net/url"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// MaxAuditKeys is how many keys one call looks up. They share each read of the log.
const MaxAuditKeys = 1024

// KeyAudit is all that is on record of one key, in every collection that has had some name.
type KeyAudit struct {
	Collection string `json:"collection"`
	Key        string `json:"key"`
	// Since is when this cluster's records begin. Bans are kept for ever.
	Since time.Time `json:"since"`
	// RestoredLogs has, by cluster, the time of the backup with which that cluster's records end.
	RestoredLogs map[string]time.Time `json:"restoredLogs,omitempty"`
	Takedowns    []Takedown           `json:"takedowns"` // oldest first
	// Misses are the deletes in collections that are known never to have had the key.
	Misses []audit.Takedown  `json:"misses,omitempty"`
	Bans   []ban.Description `json:"bans"`
	// StillIn has the collections that have a row with the key, or may have. It is empty if the key has no record.
	StillIn []RowHolder `json:"stillIn,omitempty"`
	// Warnings says why some records may be missing.
	Warnings []string `json:"warnings,omitempty"`
}

// Takedown is a delete, and what became of its row.
type Takedown struct {
	audit.Takedown
	// In is the last name of its collection, if that is known.
	In string `json:"in,omitempty"`
	// RowUnknown says that the call may have found no row: it named the key, or dropped the whole collection.
	RowUnknown bool `json:"rowUnknown,omitempty"`
	// Cleared is when the row had left the files of that one collection.
	Cleared time.Time `json:"cleared,omitzero"`
	// Erased is Cleared, provided that StillIn is empty. It covers no backup, export or kept filter.
	Erased time.Time `json:"erased,omitzero"`
}

// AuditRequest asks about some keys, which are given as text even if they are integers.
type AuditRequest struct {
	// Collection may have been dropped.
	Collection string
	Keys       []string
	// Unrelated names collections whose rows are other things with the same keys. Any that is linked to Collection is read regardless.
	Unrelated []string
}

// AuditKeys looks up at most MaxAuditKeys keys, and answers in their order.
func (c Client) AuditKeys(ctx context.Context, r AuditRequest) (found []KeyAudit, err error) {
	err = c.call(ctx, "audit-keys", r, &found, nil)
	return found, err
}

func (s *Server) auditKeys(ctx context.Context, r AuditRequest, out reply) error {
	found, err := s.lookUpKeys(ctx, r)
	if err != nil {
		return err
	}
	return out.answer(found)
}

func (s *Server) auditKey(ctx context.Context, query url.Values) (KeyAudit, error) {
	if s.Gateway == nil {
		return KeyAudit{}, failure.NotServed.Errorf("%s is not a gateway", s.Name)
	}
	if len(query["key"]) != 1 {
		return KeyAudit{}, failure.Invalid.Errorf("name a collection and one key")
	}
	found, err := s.lookUpKeys(ctx, AuditRequest{query.Get("collection"), query["key"], query["unrelated"]})
	if err != nil {
		return KeyAudit{}, err
	}
	return found[0], nil
}

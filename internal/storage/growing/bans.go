package growing

import (
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// Size is schema.Write.Size, with the change's bans.
func (c *Change) Size() int { return c.Write.Size() + ban.Size(c.Bans) + len(c.Names) + len(c.Carried) }

// DeleteMemory is schema.Write.DeleteMemory, with the change's bans and what it holds for the audit log.
func (c *Change) DeleteMemory() int {
	audited := schema.Write{Deletes: c.AuditOnly}
	return c.Write.DeleteMemory() + audited.DeleteMemory() + ban.Size(c.Bans) + len(c.Audit) + len(c.Carried)
}

// Bans returns the bans and lifts among some changes, in a new slice.
func Bans(changes []*Change) (records []ban.Record) {
	for _, c := range changes {
		records = append(records, c.Bans...)
	}
	return records
}

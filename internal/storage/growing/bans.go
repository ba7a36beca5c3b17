package growing

import "github.com/parcelbright/tidewater/internal/storage/ban"

// Size is schema.Write.Size, with the change's bans.
func (c *Change) Size() int { return c.Write.Size() + ban.Size(c.Bans) }

// DeleteMemory is schema.Write.DeleteMemory, with the change's bans.
func (c *Change) DeleteMemory() int { return c.Write.DeleteMemory() + ban.Size(c.Bans) }

// Bans returns the bans and lifts among some changes, in a new slice.
func Bans(changes []*Change) (records []ban.Record) {
	for _, c := range changes {
		records = append(records, c.Bans...)
	}
	return records
}

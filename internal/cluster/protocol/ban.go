package protocol

// BanMode says what a shard does with the keys of a write, according to whether they are banned.
type BanMode uint8

// The modes.
const (
	// RefuseBanned refuses the write if any of its rows has a banned key.
	RefuseBanned BanMode = iota
	// SkipBanned applies the other rows, and lists the banned keys as skipped.
	SkipBanned
	// CheckBanned is for a dry run that asks only whether RefuseBanned would refuse. The leader says at once that it would not.
	CheckBanned
	// DeleteBanned deletes only the keys that are banned once the write's own records count, and lists the others as skipped.
	// A ban that is sent again after it has been lifted thus deletes nothing.
	DeleteBanned
)

// MaxNamedBans is the most keys that an Outcome with the verdict Banned lists.
const MaxNamedBans = 100

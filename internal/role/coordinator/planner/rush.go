package planner

// Nobody declares a bulk load. The planner infers one from intervals that queue, and until
// they stop it trades memory and the quality of cells for speed. See journal/handoff/bulk-load.md.
const (
	// maxRerouted bounds the bytes that regions gain while they are being compacted.
	// Seal jobs must hold them all, and route them a second time.
	maxRerouted = 320 << 20
	// maxOverfill bounds the bytes that a region gains while it waits to be compacted.
	maxOverfill = 256 << 20
	// floodIntervals that wait for one batch, and were made for their size, show a bulk load.
	// It is taken to go on for floodSeals times the age of a seal.
	floodIntervals, floodSeals = 4, 15
	// crowdPerIndexer compactions under way are a rush, as after a bulk load, in which
	// the object store is the limit. A trickle never gets there.
	crowdPerIndexer = 4
	// In a bulk load regions wait until they have gained this many times more, and split
	// three or four ways. That halves the rewriting, while nobody needs good cells.
	bulkLoadStretch = 2.5
)

// overfull reports whether some region is getting too large for a job to hold. A bulk
// load then gets only the usual intervals, which slows it until compaction has caught up.
func (c *compactor) overfull() bool {
	for i := range c.view.Regions { // by index, since copying each region would take most of the time
		if c.view.Regions[i].AddedBytes > maxOverfill {
			return true
		}
	}
	return false
}

// outrunsCompaction reports whether the next batch should wait until it can commit
// a compaction. The shards' backlogs then fill, and slow the writers down.
func (c *compactor) outrunsCompaction() bool {
	gained := 0
	for _, task := range c.all {
		if !task.ready {
			gained += c.gained(task)
		} else if task.interval == nil {
			return false
		}
	}
	return gained > maxRerouted
}

// threatensSeals reports whether the seals will soon have to wait for task, among others.
func (c *compactor) threatensSeals(task *compaction) bool {
	gained := 0
	for _, other := range c.all {
		if !other.ready {
			gained += c.gained(other)
		}
	}
	return gained > maxRerouted/2 && c.gained(task) > 0
}

// Package compat lists the cluster versions. A version stands for a set of formats: of the
// messages between nodes, and of everything that they store.
//
// A program supports a range of versions. The catalog holds the cluster's active version, which
// an operator raises once every node supports the next. Until then a node can go back to the
// release before.
//
// Invariant: a node sends and stores only what a program whose newest version is the active one can read.
package compat

import (
	"errors"
	"fmt"
)

// Version is a cluster version.
type Version uint8

// The versions, in order. Once a version is on main its formats never change. To change one, add a
// version here, say what it changes, and write the new format only if catalog.Catalog.Allows it.
const (
	// Unversioned stands for the releases up to ef1d3e8. They had no active version, and needed every
	// node to have the same protocol, of which 32 was the last. Their stored data is still read.
	Unversioned Version = 32 + iota

	// Extensible begins rolling upgrades. It becomes active by itself, when no Unversioned node is left.
	//   - The handshake carries a range of versions, and a failure carries a reason.
	//   - Messages, log entries (format 5), log snapshots (4), views (6) and the parts of
	//     segment files may have tagged extensions.
	//   - The catalog (format 2) holds the active version.
	Extensible

	// Fenced follows 9c5d3a5. An operator raises a cluster to it.
	//   - The catalog has Move.Unfenced, Move.Taken, Collection.EndingTTL, Origin.LapsedSuccessor, Origin.Beside, Origin.GivenTTL
	//     and the notes "redefined:FIELD".
	//   - A call's fingerprint does not depend on its collection's time zone or partitions.
	//   - Gateways ask stream nodes for the time, by protocol.ClockMethod.
	//   - Stream nodes pass gateways the takedowns of a replaced log, by protocol.SupersededMethod.
	//   - A definition says when each of its parts and aliases was last set, and when its first TTL was.
	Fenced

	// Attributed follows 0f898bb2. An operator raises a cluster to it.
	//   - Guards, log entries, replication streams and the record of takedowns (format 3) give a delete's cause.
	//   - Log entries and the record of last writes tell edits from other writes.
	//   - A write's guard has Lapsed, Returned and Seen.
	//   - The catalog has Origin.Nonce, Index.Nested, Drop.LapsedSuccessor and the dates of dropped partitions.
	//     A large record of it is compressed (format 3).
	//   - The store has the unfinished imports, the filters that must be erased, and a dropped copy's last writes.
	//   - A drop closes a log whose replicas keep panicking, by protocol.CloseLogMethod.
	//   - Gateways lodge filters with stream nodes, by protocol.LodgeFilterMethod, and ask nodes of any role for the time.
	Attributed

	// Stamped follows ca3a802a. An operator raises a cluster to it.
	//   - A filter marks its comparisons of JSON values as strict: see filter/strict.go.
	//   - The catalog has Naming.Takers, Move.Left and Drop.KeyType.
	//   - An upsert's rows may inherit their partitions, by protocol.Edit.Inherits.
	//   - A write's guard has AsOf.
	//   - A write's guard and its log entry have Sending, and a reply may have the verdict Copied.
	//   - A schema may have the hidden fields $stamp and $listed.
	//   - The catalog has Shard.Forces, and the order to force a log has an Epoch.
	Stamped

	// Audited follows Stamped. An operator raises a cluster to it, and a new cluster starts with it.
	//   - Writes and log entries say who deleted their keys, and why. A guard has AuditOnly. The store has the audit log,
	//     and backups have excerpts of it. A returning replica's writes have MirroredWrite.Audit.
	//   - A schema may have analyzers, BM25 functions, sparse vectors and further vector fields, or no dense one.
	//   - A schema may have the hidden field $successor_time, and the catalog has Naming.OriginalDropped. A guard has OfCopy.
	//   - Filters may match text, and a read may search a field or count its terms.
	//   - The catalog has Collection.Imports, Collection.DropCauses, AuditRetention and AuditFloor, and a guard has Imported.
	//   - Index nodes run the tasks of bulk imports, by protocol.ImportTaskMethod, and serve views and centroids to gateways.
	//   - Index and query nodes tell the coordinator when their processors are busy.
	//   - A link's report of pressure may ask its receiver to batch.
	//   - Seal files and deltas are offered from memory while they are uploaded: see protocol/offers.go.
	//   - A batch of an import may have protocol.Edit.Inherits. With auto IDs, its guard and its log entry have Names.
	//   - A schema may have the hidden field $listed_at. A guard and a staged write's entry give its position, and a Force has Timed.
	//   - A node may have the text role. Until then it holds nothing, since no collection has a field for it.
	//   - A view's regions have Lengths.
	//   - A busy leader promises its followers beats, and a new leader sends gateways protocol.Elected. Gateways give a protocol.Waiver.
	Audited

	// Retained follows Audited. An operator raises a cluster to it, and a new cluster starts with it.
	//   - The catalog has Properties.ChangeRetentionSeconds. A view then has an Archive, and a seal stores a log segment, by protocol.ArchivingSealMethod.
	//   - A guard has Version and Carried, and log entries, log snapshots and the record of last writes have deletes' versions.
	//     The catalog has Naming.VersionedDeletes, and a backup has DeleteVersions.
	//   - The catalog has Superseded, Failovers, Shard.Promotion and Naming.Settled, for a standby.
	//   - The catalog has Access: the users, roles and grants.
	//   - A query node's reply ends with protocol.Spent.
	//   - Gateways with their own read replicas call protocol.RecallSamplesMethod.
	//   - Users and collections may have a Quota, and gateways exchange a protocol.Demand.
	//   - A shard's backlog may name a follower as its Sealer, and the replicas of a busy shard tell each other Load.Stolen.
	//   - The coordinator calls protocol.ProgressMethod.
	//   - A seal job may have FanOut, and a Prepare is sent as a protocol.PrepareDiff. A loan's page may be Urgent.
	Retained

	// Add new versions above this line.

	afterNewest
)

// This program can be a node of a cluster whose active version is from Oldest to Newest.
const (
	Oldest = Extensible
	Newest = afterNewest - 1
)

// Range is the versions from Oldest to Newest.
type Range struct{ Oldest, Newest Version }

// Supported returns this program's range.
func Supported() Range { return Range{Oldest, Newest} }

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint(r.Oldest)
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Newest)
}

// Common returns the newest version in both ranges, if there is one.
func (r Range) Common(other Range) (Version, bool) {
	newest := min(r.Newest, other.Newest)
	return newest, newest >= max(r.Oldest, other.Oldest)
}

// ErrUnsupported means that this program cannot be a node of the cluster. Waiting will not cure it.
var ErrUnsupported = errors.New("this release cannot join the cluster")

// Check fails with ErrUnsupported unless the range includes a cluster's active version.
func (r Range) Check(active Version) error {
	switch {
	case active > r.Newest:
		return fmt.Errorf("%w: the cluster is at version %d, and this program supports only %v. Install the release that the other nodes run",
			ErrUnsupported, active, r)
	case active < r.Oldest:
		return fmt.Errorf("%w: the cluster is at version %d, and this program supports only %v. First upgrade to a release "+
			"that supports both, and run 'tidewater cluster-version --raise'", ErrUnsupported, active, r)
	}
	return nil
}

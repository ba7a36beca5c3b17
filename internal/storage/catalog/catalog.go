// Package catalog lists the collections: their schemas, and which stream nodes
// hold their shards.
//
// Invariant: a catalog is immutable, and version n+1 is published by
// put-if-absent in the object store by whoever has read version n.
package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// ID identifies a collection. It is the version of the catalog that created the
// collection, and so is never used again.
type ID uint64

// Epoch counts the changes to a collection that clients can observe. The shards' logs hold it
// too, which is how a gateway learns that its copy of the catalog is out of date.
type Epoch uint64

// DropEpoch is the last epoch. A collection has it from the start of its drop until every
// shard's log has committed it, and only then leaves the catalog.
const DropEpoch Epoch = math.MaxUint64

// Catalog is one version of the list. Version 0 is empty.
type Catalog struct {
	Version     uint64
	Collections []*Collection // by rising ID
	// Drained are the nodes that an operator wants to hold nothing.
	Drained []transport.Addr
	// FailedDisks are the stream nodes that last reported that they cannot write their logs.
	FailedDisks []transport.Addr
	// Drops are the latest calls to drop a collection, oldest first, whether or not there was one.
	Drops []Drop
	// ForgottenDrops is the low-water mark of Drops: it lists every drop after this version.
	ForgottenDrops uint64
	// Moves are the latest losses of a name by a collection, oldest first.
	Moves []Move
	// Databases is empty, or begins with the default database. See AllDatabases.
	Databases []Database
	// NextAutoID is the lowest auto ID that no gateway has reserved, or 0 before the first reservation.
	NextAutoID int64
	// HorizonSetting is the Horizon that an operator has set, or 0 for the default.
	HorizonSetting time.Duration
	// HorizonRaise is the last rise in the Horizon, or zero.
	HorizonRaise HorizonRaise
	// AuditRetentionSetting is the AuditRetention that an operator has set, or 0 for the default.
	AuditRetentionSetting time.Duration
	// AuditFloor is a time before which the audit log may lack records, whatever its retention. See AuditedSince.
	AuditFloor time.Time
	Access     Access
	// Superseded says that the cluster's standby has been promoted, so it must serve no client. It needs compat.Retained.
	Superseded bool
	// Failovers are the promotions that have led to this store, oldest first. They need compat.Retained.
	Failovers []Failover
	// ClusterVersion is the active version, which decides the formats that nodes write. It never falls.
	// In the empty catalog it is zero, and the first change sets it to the newest that its writer supports.
	ClusterVersion compat.Version

	nonce uint64 // see Ledger.Nonce
	// unread, if set, names a field of the stored record that this program does not know.
	unread error
}

// Allows reports whether nodes may write the formats that a version introduced.
func (c *Catalog) Allows(v compat.Version) bool { return v <= max(c.ClusterVersion, compat.Oldest) }

// Collection is one collection's definition.
type Collection struct {
	ID     ID            `json:"ID"`
	Name   string        `json:"Name"`
	Schema schema.Schema `json:"Schema"`
	Epoch  Epoch         `json:"Epoch,omitempty"`
	// ChangedIn is the version of the catalog that last raised Epoch, other than for a drop or a DatePartitionDrop, or else zero.
	ChangedIn uint64 `json:"ChangedIn,omitempty"`
	// FormerKeys has the other names that the key had in the collections of this name whose drops were listed when it was created.
	FormerKeys []string `json:"FormerKeys,omitempty"`
	Naming     Naming   `json:"Naming,omitzero"`
	// Metric is L2 until the first index on the vector field sets it.
	Metric vector.Metric `json:"Metric"`
	// Declared is the schema as the client gave it, which the public API repeats to clients. It is Milvus's CollectionSchema, in JSON.
	Declared string `json:"Declared,omitempty"`
	// Indexes has the indexes by their names.
	Indexes map[string]Index `json:"Indexes,omitempty"`
	// DroppedIndexes has digests of the indexes that were dropped, by which a retry that would bring one back is recognised.
	DroppedIndexes []uint64 `json:"DroppedIndexes,omitempty"`
	// Consistency is the name of the default consistency level.
	Consistency string `json:"Consistency,omitempty"`
	// Released is set from a release until the next load. Reads are refused meanwhile.
	Released   bool       `json:"Released,omitempty"`
	Properties Properties `json:"Properties,omitzero"`
	// Partitions is nil until one is created, and then begins with the default partition. See AllPartitions.
	Partitions   []Partition  `json:"Partitions,omitempty"`
	PartitionKey PartitionKey `json:"PartitionKey,omitzero"`
	// ClusteringKey names a field that the client expects to filter by. It is indexed, as a partition key is.
	ClusteringKey string `json:"ClusteringKey,omitempty"`
	// DroppedPartitions has the IDs of those whose rows may not all have been purged.
	DroppedPartitions []int64 `json:"DroppedPartitions,omitempty"`
	// DropCauses has the audit.Cause of each of those drops, for whichever gateway purges its rows. It needs compat.Audited.
	DropCauses map[int64]string `json:"DropCauses,omitempty"`
	// Expired has the cutoff that each earlier TTL had reached, by its field, until its rows have been purged.
	Expired map[string]int64 `json:"Expired,omitempty"`
	// EndingTTL is the last TTL, until Expired has its final cutoff. Reads wait meanwhile. It needs compat.Fenced.
	EndingTTL TTL `json:"EndingTTL,omitzero"`
	// TTLSince, in microseconds, is when the first TTL was set. Earlier rows count as written then. It is
	// negative from BeginStamping until then, and zero if that was never called. It needs compat.Fenced.
	TTLSince int64 `json:"TTLSince,omitempty"`
	// LastRemovals has the last call of each kind that took effect.
	LastRemovals map[Removal]Drop `json:"LastRemovals,omitempty"`
	Shards       []Shard          `json:"Shards"`
	// Notes says when the collection was created, imported and dropped, and how far its auto IDs
	// have got. An import compares them, as a whole, to recognise a collection's own export.
	Notes map[string]string `json:"Notes,omitempty"`
	// Origin is set if the collection was restored from a backup.
	Origin *Origin `json:"Origin,omitempty"`
	// Imports are the latest bulk imports, oldest first. A copy of the collection starts without them.
	Imports []Import `json:"Imports,omitempty"`
	// Copied is no longer used. Stored catalogs may have it.
	Copied bool `json:"Copied,omitempty"`

	unread error // as in Catalog
}

// Origin links a restored collection to the others that may hold the same rows.
type Origin struct {
	// Root is the collection that the rows were first written to, however many
	// backups and restores ago.
	Root GlobalID `json:"Root"`
	// Parent is the collection whose backup was restored, and BackupTime is that backup's. Older programs set neither.
	Parent     GlobalID      `json:"Parent,omitempty"`
	BackupTime hlc.Timestamp `json:"BackupTime,omitempty"`
	// Phase says how far the restore has got.
	Phase RestorePhase `json:"Phase,omitempty"`
	// Opened is the time in this collection's logs when the restore finished.
	// Earlier deletes were replayed by the restore, and not sent by a client.
	Opened hlc.Timestamp `json:"Opened,omitempty"`
	// Replayed says, for each related collection, up to when the restore read its deletes.
	Replayed map[GlobalID]hlc.Timestamp `json:"Replayed,omitempty"`
	// Drops has the DroppedAt of each collection for which Replayed has hlc.Max. That entry holds only while that drop does.
	Drops map[GlobalID]hlc.Timestamp `json:"Drops,omitempty"`
	// Follows is no longer used. Stored catalogs may have it.
	Follows map[ID]hlc.Timestamp `json:"Follows,omitempty"`
	// Clusters lists the clusters of the collections that the rows have passed through. Older programs set none.
	Clusters []string `json:"Clusters,omitempty"`
	// HeldRows is how many rows the restore had held when it began to load. The list of them is
	// in the collection's folder. It is nil if an older program made the restore, and left no list.
	HeldRows *int64 `json:"HeldRows,omitempty"`
	// Namesakes is what the restore found out about the earlier collections of this name.
	// It is nil if an older program made the restore.
	Namesakes *Namesakes `json:"Namesakes,omitempty"`
	// LapsedSuccessor and Beside are no longer read. Restores set the first until compat.Stamped, for the gateways of ca3a802a.
	LapsedSuccessor GlobalID `json:"LapsedSuccessor,omitempty"`
	Beside          ID       `json:"Beside,omitempty"`
	// GivenTTL is zero if the restore took a TTL that was set after the backup. It needs compat.Fenced.
	GivenTTL GivenTTL `json:"GivenTTL,omitzero"`
	// Nonce is random, and tells a restore that repeats its call to create the collection from another restore. It needs compat.Attributed.
	Nonce string `json:"Nonce,omitempty"`
	// CatchUp is set from the opening until the deletes that were made before it are known to have been applied.
	CatchUp *CatchUp `json:"CatchUp,omitempty"`
}

// GivenTTL is the TTL that a restore chose. It tells nothing of what operators have wanted since AsOf.
type GivenTTL struct {
	TTL  TTL           `json:"TTL"`
	AsOf hlc.Timestamp `json:"AsOf"`
}

// CatchUp is what any gateway needs in order to replay the deletes that a restored collection may lack as it opens.
// The write that opens it can take any length of time, so only a replay that begins afterwards is sure to have them all.
type CatchUp struct {
	// Cluster, ID and Name are those of the collection that was backed up.
	Cluster string `json:"Cluster"`
	ID      ID     `json:"ID"`
	Name    string `json:"Name"`
	// Positions says up to when each related collection's deletes had been applied before the opening.
	Positions map[GlobalID]hlc.Timestamp `json:"Positions"`
	// No delete later than Until is replayed.
	Until hlc.Timestamp `json:"Until"`
}

// Namesakes describes the collections that had a restored collection's name and root before it.
// It outlasts their records of deletes, which a name that is restored every night would otherwise need for ever.
type Namesakes struct {
	// WithDeletes lists those whose records a later restore needs. Each of the others has no delete on
	// record, and the operator has accepted any gap in that record.
	WithDeletes []ID `json:"WithDeletes,omitempty"`
}

// RestorePhase is a step in restoring a collection. The steps are loading, opening and done.
//
// A client that is told that a collection is still being restored may conclude that the deletes
// acknowledged until then, in the original, will hold in the copy. The restore's last replay of
// deletes therefore begins only when no client can be told so any more. If a call has waited too long
// for the opening, its gateway returns the restore to loading before it gives that refusal.
type RestorePhase string

const (
	// RestoreLoading means that gateways refuse every read and write but the restore's own.
	RestoreLoading RestorePhase = "loading"
	// RestoreOpening means that the last deletes are being replayed, and that clients' calls wait.
	RestoreOpening RestorePhase = "opening"
	// RestoreDone means that the collection is open. Reads still wait for its Origin.CatchUp, if it has one.
	RestoreDone RestorePhase = ""
)

// GlobalID identifies a collection among those of all clusters.
type GlobalID string

// In returns the global ID of the collection that has this ID in a cluster.
func (id ID) In(cluster string) GlobalID { return GlobalID(fmt.Sprintf("%s/%d", cluster, id)) }

// Root returns the collection that c's rows were first written to, given the cluster that c is in.
func (c *Collection) Root(cluster string) GlobalID {
	if c.Origin != nil {
		return c.Origin.Root
	}
	return c.ID.In(cluster)
}

// RestoredFromElsewhere reports whether c may have been restored from a backup of a cluster other than the one that it is in.
func (c *Collection) RestoredFromElsewhere(cluster string) bool {
	return c.Origin != nil && !strings.HasPrefix(string(c.Origin.Parent), cluster+"/")
}

// Restoring reports whether a restore into c is running, or was interrupted.
func (c *Collection) Restoring() bool { return c.Origin != nil && c.Origin.Phase != RestoreDone }

// CatchingUp reports whether c has been opened by a restore, and may still lack some deletes from before that.
// It takes writes, which those deletes spare, but no reads.
func (c *Collection) CatchingUp() bool { return c.Origin != nil && c.Origin.CatchUp != nil }

// Shard says where one log lives.
type Shard struct {
	// Founders are the replicas with which the log began. They never change.
	Founders []transport.Addr `json:"Founders"`
	// Members are the replicas that it should have now.
	Members []transport.Addr `json:"Members"`
	// Forces is in the order of both their fields.
	Forces []Force `json:"Forces,omitempty"`
	// Promotion is set if the log has begun again, with new founders, on a standby.
	Promotion Promotion `json:"Promotion,omitzero"`
}

// ShardID identifies one shard of one collection.
type ShardID struct {
	Collection ID
	Index      int
}

// LogName returns the name under which the shard's log keeps its records in the store.
func (id ShardID) LogName() string { return fmt.Sprintf("%d/%d", id.Collection, id.Index) }

// Folder returns where the collection's objects are kept in the store.
func (id ID) Folder() string { return fmt.Sprintf("collections/%d/", id) }

// ShardName returns the name by which operators know shard i.
func (c *Collection) ShardName(i int) string { return fmt.Sprintf("%s/%d", c.RecordName(), i) }

// Dropping reports whether the collection's drop has begun. It cannot be undone.
func (c *Collection) Dropping() bool { return c.Epoch == DropEpoch }

// Named returns the collection with that name, or nil.
func (c *Catalog) Named(name string) *Collection {
	for _, collection := range c.Collections {
		if collection.Name == name {
			return collection
		}
	}
	return nil
}

// Get returns the collection with that ID, or nil.
func (c *Catalog) Get(id ID) *Collection {
	at, found := slices.BinarySearchFunc(c.Collections, id, func(def *Collection, id ID) int { return cmp.Compare(def.ID, id) })
	if !found {
		return nil
	}
	return c.Collections[at]
}

// NameOf returns the name of the collection with that ID, or "" if there is none.
func (c *Catalog) NameOf(id ID) string {
	if def := c.Get(id); def != nil {
		return def.Name
	}
	return ""
}

// Drains reports whether a node is among the Drained.
func (c *Catalog) Drains(node transport.Addr) bool { return slices.Contains(c.Drained, node) }

// DiskFailed reports whether a node is among the FailedDisks.
func (c *Catalog) DiskFailed(node transport.Addr) bool { return slices.Contains(c.FailedDisks, node) }

// Dropped reports whether the collection once existed and is now gone for good.
// A collection that is merely newer than c has not been dropped.
func (c *Catalog) Dropped(id ID) bool { return uint64(id) <= c.Version && c.Get(id) == nil }

// Closed reports whether the collection has been dropped or is being dropped.
func (c *Catalog) Closed(id ID) bool {
	if def := c.Get(id); def != nil {
		return def.Dropping()
	}
	return uint64(id) <= c.Version
}

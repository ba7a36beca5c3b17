package ops

import (
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Privilege is a set of the rights that a role can be granted. An operation needs any one of those in its set.
// The values are not stored.
type Privilege uint64

// The privileges have Milvus's names, but for Unban and ListChanges.
const (
	Search Privilege = 1 << iota
	Query
	Insert
	Upsert
	Delete
	Unban
	ListChanges
	Load
	Release
	Flush
	Compaction
	Import
	GetStatistics
	CreateIndex
	DropIndex
	CreatePartition
	DropPartition
	ShowPartitions
	HasPartition
	AddCollectionField
	// DescribeCollection stands for all of Milvus's rights to see a definition or a state.
	DescribeCollection

	// Those from here hold only if they are granted on a whole database.
	CreateAlias
	DropAlias
	CreateCollection
	DropCollection
	ShowCollections
	DescribeDatabase
	AlterDatabase

	// Those from here hold only if they are granted on the whole cluster.
	RenameCollection
	CreateDatabase
	DropDatabase
	ListDatabases
	CreateOwnership
	DropOwnership
	ManageOwnership
	SelectOwnership
	SelectUser
	UpdateUser

	// AnyUser is what every user has, and NoUser is what none can have.
	AnyUser
	NoUser
)

const (
	ofCollection = CreateAlias - 1
	ofDatabase   = RenameCollection - 1
	ofCluster    = AnyUser - 1

	// Describe lets a user see that a collection exists, and how it is defined. SDKs ask for that before most calls,
	// so any right over the collection will do.
	Describe = ofCollection | CreateAlias | DropAlias | CreateCollection | DropCollection
)

// privilegeNames has the names in the order of the bits. They are stored in grants.
var privilegeNames = []string{
	"Search", "Query", "Insert", "Upsert", "Delete", "Unban", "ListChanges",
	"Load", "Release", "Flush", "Compaction", "Import", "GetStatistics",
	"CreateIndex", "DropIndex", "CreatePartition", "DropPartition", "ShowPartitions", "HasPartition", "AddCollectionField", "DescribeCollection",
	"CreateAlias", "DropAlias", "CreateCollection", "DropCollection", "ShowCollections", "DescribeDatabase", "AlterDatabase",
	"RenameCollection", "CreateDatabase", "DropDatabase", "ListDatabases",
	"CreateOwnership", "DropOwnership", "ManageOwnership", "SelectOwnership", "SelectUser", "UpdateUser",
}

// These are Milvus's built-in groups. None of them includes a group of another level.
const (
	collectionReadOnly  = Search | Query | GetStatistics | ShowPartitions | HasPartition | DescribeCollection
	collectionReadWrite = ofCollection &^ Unban
	collectionAdmin     = ofCollection | CreateAlias | DropAlias
	databaseReadOnly    = ShowCollections | DescribeDatabase
	databaseReadWrite   = databaseReadOnly | AlterDatabase
	databaseAdmin       = databaseReadWrite | CreateCollection | DropCollection
	clusterReadOnly     = ListDatabases | SelectOwnership | SelectUser
	clusterAdmin        = ofCluster &^ ofDatabase
)

// AllPrivileges is the group of every privilege that holds where it is granted.
const AllPrivileges = "All"

// otherNames has the groups, and Milvus's privileges that are not told apart here.
var otherNames = map[string]Privilege{
	"CollectionReadOnly": collectionReadOnly, "CollectionReadWrite": collectionReadWrite, "CollectionAdmin": collectionAdmin,
	"DatabaseReadOnly": databaseReadOnly, "DatabaseReadWrite": databaseReadWrite, "DatabaseAdmin": databaseAdmin,
	"ClusterReadOnly": clusterReadOnly, "ClusterReadWrite": clusterReadOnly, "ClusterAdmin": clusterAdmin,
	AllPrivileges: ofCluster,

	"IndexDetail": DescribeCollection, "GetLoadState": DescribeCollection, "GetLoadingProgress": DescribeCollection,
	"GetFlushState": DescribeCollection, "ListAliases": DescribeCollection, "DescribeAlias": DescribeCollection,
}

// privilegeNamed returns zero for a name that it does not know.
func privilegeNamed(name string) Privilege {
	if bit := slices.Index(privilegeNames, name); bit >= 0 {
		return 1 << bit
	}
	return otherNames[name]
}

// granted returns what a grant gives.
func granted(g catalog.Grant) Privilege {
	switch p := privilegeNamed(g.Privilege); {
	case g.Scope.Collection != 0:
		return p & ofCollection
	case g.Scope.Database != 0:
		return p & ofDatabase
	default:
		return p
	}
}

// CheckPrivilege refuses what is not the name of a privilege or a group.
func CheckPrivilege(name string) error {
	if privilegeNamed(name) == 0 {
		return failure.Invalid.Errorf("there is no privilege or built-in group %.80q; docs/operate/users.md lists them", name)
	}
	return nil
}

// NeedsCluster reports whether a privilege or a group holds only if it is granted on the whole cluster.
func NeedsCluster(name string) bool { return privilegeNamed(name)&ofDatabase == 0 }

// IsOfCollection reports whether a privilege or a group can be granted on one collection.
func IsOfCollection(name string) bool { return privilegeNamed(name)&ofCollection != 0 }

// CheckGrant refuses a grant that would give nothing.
func CheckGrant(g catalog.Grant) error {
	switch {
	case granted(g) != 0:
		return nil
	case NeedsCluster(g.Privilege):
		return failure.Invalid.Errorf("%s is for the whole cluster, so its database and its collection must be *", g.Privilege)
	}
	return failure.Invalid.Errorf("%s is for a whole database, so its collection must be *", g.Privilege)
}

// String describes what an operation needs.
func (p Privilege) String() string {
	if bit := bits.TrailingZeros64(uint64(p)); p == 1<<bit && bit < len(privilegeNames) {
		return "the privilege " + privilegeNames[bit]
	}
	return "a privilege"
}

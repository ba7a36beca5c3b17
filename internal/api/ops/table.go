package ops

import (
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// Op is the rule for one operation, by whichever protocol it arrives.
type Op struct {
	// Name is that of the RPC, or of the operators' route. Metrics and the audit log show it.
	Name string
	// Level is what a token needs, and Privilege is what a user needs.
	Level     auth.Level
	Privilege Privilege
	Cost
	// Changes says that a failure may leave the outcome unknown.
	Changes bool
	// Action says that the audit log records the call. Deletes, bans and lifts are not actions:
	// their shards record them, so that they need no object store.
	Action bool
	// Command says that it is an operator's command, which waits for a store that is briefly down.
	Command bool
	// OfUsers says that it is about users or roles. Any database or collection in its request is only the scope of a grant.
	OfUsers bool
}

// Cost says how a call is charged.
type Cost struct {
	budget func(*admission.Budgets) *admission.Budget // nil on the status port, which charges nothing
	// Kind says how the limiter treats the call.
	Kind admission.Kind
	// Bulky says that the request carries rows, vectors or filters.
	Bulky bool
}

func reads(b *admission.Budgets) *admission.Budget   { return &b.Reads }
func inserts(b *admission.Budgets) *admission.Budget { return &b.Inserts }
func deletes(b *admission.Budgets) *admission.Budget { return &b.Deletes }
func others(b *admission.Budgets) *admission.Budget  { return &b.Others }

var (
	costOfSearch = Cost{reads, admission.Read, true}
	costOfInsert = Cost{inserts, admission.Insert, true}
	costOfDelete = Cost{deletes, admission.Delete, true}
	costOfBan    = Cost{deletes, admission.Unlimited, true}
	costOfKeys   = Cost{reads, admission.Unlimited, true}
	costOfCount  = Cost{budget: reads}
	small        = Cost{budget: others}
)

func asks(level auth.Level, p Privilege, cost Cost) *Op {
	return &Op{Level: level, Privilege: p, Cost: cost}
}

func changes(level auth.Level, p Privilege, cost Cost) *Op {
	return &Op{Level: level, Privilege: p, Cost: cost, Changes: true}
}

func action(p Privilege) *Op {
	return &Op{Level: auth.Admin, Privilege: p, Cost: small, Changes: true, Action: true}
}

func ofUsers(op *Op) *Op {
	op.OfUsers = true
	return op
}

// clientOps has the operations of the public API.
var clientOps = named(map[string]*Op{
	"Search":       asks(auth.Read, Search, costOfSearch),
	"HybridSearch": asks(auth.Read, Search, costOfSearch),
	"Query":        asks(auth.Read, Query, costOfSearch),
	"RunAnalyzer":  asks(auth.Read, Describe, costOfSearch),
	"Insert":       changes(auth.Write, Insert, costOfInsert),
	"Upsert":       changes(auth.Write, Upsert, costOfInsert),
	"Delete":       changes(auth.Write, Delete, costOfDelete),

	"Ban":      changes(auth.Write, Delete, costOfBan),
	"Unban":    changes(auth.Admin, Unban, costOfKeys),
	"GetBans":  asks(auth.Write, Delete, costOfKeys),
	"ListBans": asks(auth.Write, Delete, costOfCount),

	"ListChanges": asks(auth.Write, ListChanges, costOfCount),

	"CreateCollection":        action(CreateCollection),
	"AlterCollection":         action(CreateCollection),
	"DropCollection":          action(DropCollection),
	"TruncateCollection":      action(DropCollection),
	"RenameCollection":        action(RenameCollection),
	"LoadCollection":          changes(auth.Write, Load, small),
	"ReleaseCollection":       action(Release),
	"DescribeCollection":      asks(auth.Read, Describe, small),
	"HasCollection":           asks(auth.Read, Describe, small),
	"ShowCollections":         asks(auth.Read, AnyUser, small),
	"GetLoadingProgress":      asks(auth.Read, Describe, small),
	"GetLoadState":            asks(auth.Read, Describe, small),
	"GetCollectionStatistics": asks(auth.Read, GetStatistics, costOfCount),

	"AddCollectionField":    action(AddCollectionField),
	"AlterCollectionSchema": action(AddCollectionField),
	"AlterCollectionField":  action(CreateCollection),

	"CreatePartition":        action(CreatePartition),
	"DropPartition":          action(DropPartition),
	"LoadPartitions":         changes(auth.Write, Load, small),
	"ReleasePartitions":      action(Release),
	"ShowPartitions":         asks(auth.Read, ShowPartitions, small),
	"HasPartition":           asks(auth.Read, HasPartition, small),
	"GetPartitionStatistics": asks(auth.Read, GetStatistics, costOfCount),

	"CreateAlias":   action(CreateAlias),
	"AlterAlias":    action(CreateAlias),
	"DropAlias":     action(DropAlias),
	"DescribeAlias": asks(auth.Read, Describe, small),
	"ListAliases":   asks(auth.Read, Describe, small),

	"CreateDatabase":   action(CreateDatabase),
	"AlterDatabase":    action(AlterDatabase),
	"DropDatabase":     action(DropDatabase),
	"DescribeDatabase": asks(auth.Read, DescribeDatabase, small),
	"ListDatabases":    asks(auth.Read, AnyUser, small),

	"CreateIndex":           action(CreateIndex),
	"AlterIndex":            action(CreateIndex),
	"DropIndex":             action(DropIndex),
	"DescribeIndex":         asks(auth.Read, Describe, costOfCount),
	"GetIndexState":         asks(auth.Read, Describe, costOfCount),
	"GetIndexBuildProgress": asks(auth.Read, Describe, costOfCount),

	// To ask for the state of a flush or a compaction is to ask for its work again, since no node remembers it.
	"Flush":                       asks(auth.Write, Flush, small),
	"GetFlushState":               asks(auth.Write, Flush, small),
	"ManualCompaction":            asks(auth.Admin, Compaction, small),
	"GetCompactionState":          asks(auth.Admin, Compaction, small),
	"GetCompactionStateWithPlans": asks(auth.Admin, Compaction, small),
	"GetPersistentSegmentInfo":    asks(auth.Read, GetStatistics, small),
	"GetQuerySegmentInfo":         asks(auth.Read, GetStatistics, small),

	"Import":          action(Import),
	"GetImportState":  asks(auth.Admin, Import, small),
	"ListImportTasks": asks(auth.Admin, Import, small),

	// A user may change its own password and list its own roles. The handlers ask for more if it names another.
	"CreateCredential":   ofUsers(action(CreateOwnership)),
	"UpdateCredential":   ofUsers(action(AnyUser)),
	"DeleteCredential":   ofUsers(action(DropOwnership)),
	"ListCredUsers":      ofUsers(asks(auth.Admin, SelectOwnership, small)),
	"SelectUser":         ofUsers(asks(auth.Admin, AnyUser, small)),
	"CreateRole":         ofUsers(action(CreateOwnership)),
	"DropRole":           ofUsers(action(DropOwnership)),
	"SelectRole":         ofUsers(asks(auth.Admin, SelectOwnership, small)),
	"OperateUserRole":    ofUsers(action(ManageOwnership)),
	"OperatePrivilege":   ofUsers(action(ManageOwnership)),
	"OperatePrivilegeV2": ofUsers(action(ManageOwnership)),
	"SetQuota":           ofUsers(action(ManageOwnership)),
	"GetQuota":           ofUsers(asks(auth.Admin, SelectOwnership, small)),
	"SelectGrant":        ofUsers(asks(auth.Admin, SelectOwnership, small)),

	"Connect":        asks(auth.Read, AnyUser, small),
	"GetVersion":     asks(auth.Read, AnyUser, small),
	"AllocTimestamp": asks(auth.Read, AnyUser, small),
	"CheckHealth":    asks(auth.Read, AnyUser, small),
})

// The status port serves every collection alike, so it takes tokens and no users.
var (
	// Observe covers a node's status, its metrics and the console.
	Observe = &Op{Name: "status port, at level read", Level: auth.Read, Privilege: NoUser}
	// Operate covers the rest of the port. The operators' routes have their own rules besides.
	Operate = &Op{Name: "status port, at level admin", Level: auth.Admin, Privilege: NoUser}
)

// commandOps has the routes of the operators' commands.
var commandOps = commands(map[bool][]string{
	isAction: {
		"cluster-version", "horizon", "audit-retention", "drain", "recover", "recover-etcd", "snapshot", "create", "release",
		"finish-restore", "resume-restore", "resume-forwarding", "import-bans", "delete-lost",
	},
	!isAction: {
		"holdings", "describe", "clock", "write", "insert", "insert-once", "insert-named", "new-rows", "unlisted",
		"begin-import", "import-start", "import-earlier", "import-deletes",
		"relatives", "name-takedowns", "forgotten", "takedowns", "store-settled", "settled", "filters", "writes", "changes", "change-feed",
		"audit", "audit-log", "audit-keys", "export-audit", "import-audit", "export-deletes", "carry-deletes", "promoted",
		"ban", "unban", "find-bans", "list-bans", "ban-names", "export-bans", "delete-banned", "check-bans",
	},
})

const isAction = true

func commands(names map[bool][]string) map[string]*Op {
	table := map[string]*Op{}
	for action, names := range names {
		for _, name := range names {
			table[name] = &Op{Name: name, Level: auth.Admin, Privilege: NoUser, Action: action, Command: true}
		}
	}
	return table
}

func named(table map[string]*Op) map[string]*Op {
	for name, op := range table {
		op.Name = name
	}
	return table
}

// ClientOp returns the rule for an RPC. It panics if there is none, so no route can be served without one.
func ClientOp(name string) *Op { return mustFind(clientOps, name) }

// CommandOp is ClientOp for a route of the operators' commands.
func CommandOp(name string) *Op { return mustFind(commandOps, name) }

func mustFind(table map[string]*Op, name string) *Op {
	op := table[name]
	if op == nil {
		panic("ops: the table has no rule for " + name)
	}
	return op
}

// ClientOps returns the names that ClientOp takes, in order.
func ClientOps() []string { return slices.Sorted(maps.Keys(clientOps)) }

// CommandOps returns the names that CommandOp takes, in order.
func CommandOps() []string { return slices.Sorted(maps.Keys(commandOps)) }

// Unsupported returns the rule for an RPC that is only ever refused. Any caller may learn that.
func Unsupported(name string) *Op {
	return &Op{Name: name, Level: auth.Read, Privilege: AnyUser, Cost: Cost{budget: others, Bulky: true}}
}

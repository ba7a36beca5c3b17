package milvus

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

func TestEveryRouteHasARuleAndEveryRuleAHandler(t *testing.T) {
	_, s := newStub(t)
	if handled := slices.Sorted(maps.Keys(s.handlers())); !slices.Equal(handled, ops.ClientOps()) {
		t.Errorf("the handlers are %v, and the rules %v", handled, ops.ClientOps())
	}
	for path, route := range s.routes() {
		if !slices.Contains(ops.ClientOps(), route.rpc) {
			t.Errorf("%s has no rule", path)
		}
	}
	for _, name := range ops.ClientOps() {
		op := ops.ClientOp(name)
		if op.Level == 0 || op.Privilege == 0 || op.Action != (op.Changes && op.Level == auth.Admin && !op.Bulky) {
			t.Errorf("the rule is %+v", op)
		}
	}
}

func TestEveryMethodHasItsLevel(t *testing.T) {
	_, s := newStub(t)
	got := map[auth.Level][]string{}
	for _, name := range slices.Sorted(maps.Keys(s.handlers())) {
		level := ops.ClientOp(name).Level
		got[level] = append(got[level], name)
	}
	for level, want := range map[auth.Level]string{
		auth.Read: "AllocTimestamp CheckHealth Connect DescribeAlias DescribeCollection DescribeDatabase DescribeIndex GetCollectionStatistics GetIndexBuildProgress " +
			"GetIndexState GetLoadState GetLoadingProgress GetPartitionStatistics GetPersistentSegmentInfo GetQuerySegmentInfo GetVersion HasCollection " +
			"HasPartition HybridSearch ListAliases ListDatabases Query RunAnalyzer Search ShowCollections ShowPartitions",
		auth.Write: "Ban Delete Flush GetBans GetFlushState Insert ListBans ListChanges LoadCollection LoadPartitions Upsert",
		auth.Admin: "AddCollectionField AlterAlias AlterCollection AlterCollectionField AlterCollectionSchema AlterDatabase AlterIndex CreateAlias " +
			"CreateCollection CreateCredential CreateDatabase CreateIndex CreatePartition CreateRole DeleteCredential DropAlias DropCollection " +
			"DropDatabase DropIndex DropPartition DropRole GetCompactionState GetCompactionStateWithPlans GetImportState GetQuota Import ListCredUsers " +
			"ListImportTasks ManualCompaction OperatePrivilege OperatePrivilegeV2 OperateUserRole ReleaseCollection ReleasePartitions " +
			"RenameCollection SelectGrant SelectRole SelectUser SetQuota TruncateCollection Unban UpdateCredential",
	} {
		if names := strings.Join(got[level], " "); names != want {
			t.Errorf("level %d is for %s", level, names)
		}
	}
}

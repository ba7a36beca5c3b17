package milvus

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/auth"
)

func TestEveryMethodHasItsLevel(t *testing.T) {
	_, s := newStub(t)
	handlers, got := s.handlers(), map[auth.Level][]string{}
	for _, name := range slices.Sorted(maps.Keys(handlers)) {
		level := need(name, handlers[name])
		got[level] = append(got[level], name)
		if !slices.Contains(levels[level], name) {
			t.Errorf("%s is not in the table of levels", name)
		}
	}
	for level, want := range map[auth.Level]string{
		auth.Read: "AllocTimestamp CheckHealth Connect DescribeAlias DescribeCollection DescribeDatabase DescribeIndex GetCollectionStatistics GetIndexBuildProgress " +
			"GetIndexState GetLoadState GetLoadingProgress GetPartitionStatistics GetPersistentSegmentInfo GetQuerySegmentInfo GetVersion HasCollection " +
			"HasPartition HybridSearch ListAliases ListDatabases Query RunAnalyzer Search ShowCollections ShowPartitions",
		auth.Write: "Ban Delete Flush GetBans GetFlushState Insert ListBans LoadCollection LoadPartitions Upsert",
		auth.Admin: "AddCollectionField AlterAlias AlterCollection AlterCollectionField AlterCollectionSchema AlterDatabase AlterIndex CreateAlias " +
			"CreateCollection CreateDatabase CreateIndex CreatePartition DropAlias DropCollection DropDatabase DropIndex DropPartition GetCompactionState GetCompactionStateWithPlans " +
			"GetImportState Import ListImportTasks ManualCompaction ReleaseCollection ReleasePartitions RenameCollection TruncateCollection Unban",
	} {
		if names := strings.Join(got[level], " "); names != want || len(got[level]) != len(levels[level]) {
			t.Errorf("level %d is for %s, and the table lists %v", level, names, levels[level])
		}
	}
}

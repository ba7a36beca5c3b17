package milvus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The narrowest grant on which a privilege holds.
const (
	onCollection = iota
	onDatabase
	onCluster
)

// allowedBy is written apart from the table of package ops. It has the RPCs that each privilege allows, beside forAnyUser and describing.
var allowedBy = map[int]map[string]string{
	onCollection: {
		"Search": "Search HybridSearch", "Query": "Query", "Insert": "Insert", "Upsert": "Upsert", "Delete": "Delete Ban GetBans ListBans", "Unban": "Unban",
		"ListChanges": "ListChanges", "Load": "LoadCollection LoadPartitions", "Release": "ReleaseCollection ReleasePartitions", "Flush": "Flush GetFlushState",
		"Compaction": "ManualCompaction GetCompactionState GetCompactionStateWithPlans", "Import": "Import GetImportState ListImportTasks",
		"GetStatistics": "GetCollectionStatistics GetPartitionStatistics GetPersistentSegmentInfo GetQuerySegmentInfo",
		"CreateIndex":   "CreateIndex AlterIndex", "DropIndex": "DropIndex", "CreatePartition": "CreatePartition", "DropPartition": "DropPartition",
		"ShowPartitions": "ShowPartitions", "HasPartition": "HasPartition", "AddCollectionField": "AddCollectionField AlterCollectionSchema",
		"DescribeCollection": "", "IndexDetail": "",
	},
	onDatabase: {
		"CreateAlias": "CreateAlias AlterAlias", "DropAlias": "DropAlias", "CreateCollection": "CreateCollection AlterCollection AlterCollectionField",
		"DropCollection": "DropCollection TruncateCollection", "ShowCollections": "", "DescribeDatabase": "DescribeDatabase", "AlterDatabase": "AlterDatabase",
	},
	onCluster: {
		"RenameCollection": "RenameCollection", "CreateDatabase": "CreateDatabase", "DropDatabase": "DropDatabase", "ListDatabases": "",
		"CreateOwnership": "CreateCredential CreateRole", "DropOwnership": "DeleteCredential DropRole", "SelectUser": "SelectUser", "UpdateUser": "",
		"ManageOwnership": "OperateUserRole OperatePrivilege OperatePrivilegeV2 UpdateCredential SetQuota", "SelectOwnership": "ListCredUsers SelectRole SelectGrant GetQuota",
	},
}

const (
	forAnyUser = "Connect GetVersion AllocTimestamp CheckHealth ShowCollections ListDatabases"
	describing = "DescribeCollection HasCollection GetLoadingProgress GetLoadState DescribeAlias ListAliases DescribeIndex GetIndexState GetIndexBuildProgress RunAnalyzer"
	// byNumber name no collection. TestAUserFindsNothingOfOtherCollections has them.
	byNumber = "GetCompactionState GetCompactionStateWithPlans GetImportState"
)

// userStub has the collections items and other, the database elsewhere, and the user ann, who has one grant.
type userStub struct {
	*stub
	cached atomic.Pointer[catalog.Catalog]
	base   catalog.Catalog
}

func (g *userStub) CachedCatalog() *catalog.Catalog { return g.cached.Load() }

// grant also undoes whatever the last call has done.
func (g *userStub) grant(privilege string, scope catalog.Scope) {
	c := g.base
	c.Access.Roles = []catalog.Role{{Name: "role", Grants: []catalog.Grant{{Privilege: privilege, Scope: scope}}}}
	g.cached.Store(&c)
	g.catalog = g.base
	g.catalog.Access, g.catalog.Collections, g.catalog.Databases = catalog.Access{}, slices.Clone(c.Collections), slices.Clone(c.Databases)
}

var onItems, onOther, inDefault, elsewhere = catalog.Scope{Collection: 1}, catalog.Scope{Collection: 2}, catalog.Scope{Database: 1}, catalog.Scope{Database: 8}

func newUserStub(t testing.TB) (*userStub, *server) {
	plain, s := newStub(t)
	g := &userStub{stub: plain}
	_, s.layer.Guard = secured(t)
	s.gateway, s.layer.Users = g, ops.NewUsers(g)
	_, errCreate := s.createCollection(t.Context(), validCreate("other", nil))
	hash, err := s.layer.Users.HashPassword(t.Context(), "password")
	if err := errors.Join(errCreate, err); err != nil {
		t.Fatal(err)
	}
	g.base = g.catalog
	g.base.Databases = append(g.base.AllDatabases(), catalog.Database{Name: "elsewhere", ID: 8})
	g.base.Access.Users = []catalog.User{{Name: "ann", ID: 9, PasswordHash: hash, Roles: []string{"role"}}}
	return g, s
}

// asAnn makes a call. The stub lacks some methods, so a call that gets that far may panic.
func asAnn(ctx context.Context, s *server, method string, request proto.Message) (reply proto.Message, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	c := newCall(ctx, s, method)
	defer c.release()
	if err := errors.Join(s.layer.Admit(&c.Call, "ann:password"), c.Open(0)); err != nil {
		return nil, err
	}
	return s.handlers()[method](c, marshal(request))
}

// requestNaming returns a request of an RPC that names a collection wherever it can, and has nothing else.
func requestNaming(t *testing.T, method, collection string) proto.Message {
	if slices.Contains(ownMethods, method) {
		return wrapperspb.Bytes([]byte(`{"collectionName":"` + collection + `"}`))
	}
	name := protoreflect.FullName("milvus.proto.milvus.AddCollectionFieldRequest") // It begins as AlterCollectionSchema's does.
	if rpc := milvuspb.File_milvus_proto.Services().ByName("MilvusService").Methods().ByName(protoreflect.Name(method)); rpc != nil {
		name = rpc.Input().FullName()
	}
	kind, err := protoregistry.GlobalTypes.FindMessageByName(name)
	if err != nil {
		t.Fatal(err)
	}
	request := kind.New()
	for _, name := range []protoreflect.Name{"collection_name", "collectionName", "oldName", "alias", "collection_names"} {
		if f := kind.Descriptor().Fields().ByName(name); f != nil && f.IsList() {
			request.Mutable(f).List().Append(protoreflect.ValueOfString(collection))
		} else if f != nil {
			request.Set(f, protoreflect.ValueOfString(collection))
		}
	}
	return request.Interface()
}

// eachGrant calls try with every privilege on every scope, and the RPCs that this allows on items.
func eachGrant(try func(privilege string, scope catalog.Scope, allowed []string)) {
	for level, privileges := range allowedBy {
		for privilege, methods := range privileges {
			if level == onCollection || strings.HasSuffix(privilege, "Alias") || privilege == "CreateCollection" || privilege == "DropCollection" {
				methods += " " + describing
			}
			for scope, width := range map[catalog.Scope]int{onItems: onCollection, inDefault: onDatabase, {}: onCluster, onOther: -1, elsewhere: -1} {
				allowed := strings.Fields(forAnyUser)
				if width >= level {
					allowed = append(allowed, strings.Fields(methods)...)
				} else if level == onCollection {
					allowed = append(allowed, slices.DeleteFunc(strings.Fields(methods), func(m string) bool { return !slices.Contains(strings.Fields(byNumber), m) })...)
				}
				try(privilege, scope, allowed)
			}
		}
	}
}

func TestEveryRPCWithEveryPrivilege(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newUserStub(t)
		unreached := s.handlers()
		eachGrant(func(privilege string, scope catalog.Scope, allowed []string) {
			for _, method := range ops.ClientOps() {
				g.grant(privilege, scope)
				_, err := asAnn(t.Context(), s, method, requestNaming(t, method, "items"))
				if errors.Is(err, failure.Denied) == slices.Contains(allowed, method) {
					t.Errorf("%s, with %s on %+v: %v", method, privilege, scope, err)
				}
				if !errors.Is(err, failure.Denied) {
					delete(unreached, method)
				}
			}
		})
		if len(unreached) > 0 {
			t.Errorf("no privilege allows %v", slices.Sorted(maps.Keys(unreached)))
		}
		time.Sleep(time.Minute) // for the last renewal
	})
}

func TestEveryRESTRouteWithEveryPrivilege(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newUserStub(t)
		handler, routes := s.restHandler(), s.routes()
		eachGrant(func(privilege string, scope catalog.Scope, allowed []string) {
			for path, route := range routes {
				body := `{"collectionName":"items"}`
				switch group, _, _ := strings.Cut(path, "/"); {
				case path == "users/describe":
					body = `{"userName":"bob"}`
				case group == "users" || group == "roles" || group == "databases" || path == "collections/list" || route.rpc == "GetImportState":
					body = ""
				}
				g.grant(privilege, scope)
				status, reply := postTo(t, handler, path, body, "Authorization", "Bearer ann:password")
				if status == http.StatusForbidden == slices.Contains(allowed, route.rpc) {
					t.Errorf("%s, with %s on %+v: %d %+v", path, privilege, scope, status, reply)
				}
			}
		})
		time.Sleep(time.Minute)
	})
}

func TestAUserFindsNothingOfOtherCollections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newUserStub(t)
		items := g.base.Collections[0]
		items.Naming.Aliases, items.Imports = []string{"shop"}, []catalog.Import{{ID: 77, State: catalog.ImportCompleted}}
		flushed := int64(newTicket(items.ID, hlc.At(time.Now())))
		for _, c := range []struct {
			method  string
			request proto.Message
		}{
			{"ShowCollections", &milvuspb.ShowCollectionsRequest{}},
			{"ListAliases", &milvuspb.ListAliasesRequest{}},
			{"ListImportTasks", &milvuspb.ListImportTasksRequest{}},
			{"GetImportState", &milvuspb.GetImportStateRequest{Task: 77}},
			{"DescribeCollection", &milvuspb.DescribeCollectionRequest{CollectionID: int64(items.ID)}},
			{"DescribeCollection", &milvuspb.DescribeCollectionRequest{CollectionName: "items"}},
			{"HasCollection", &milvuspb.HasCollectionRequest{CollectionName: "items"}},
			{"ManualCompaction", &milvuspb.ManualCompactionRequest{CollectionID: int64(items.ID)}},
			{"GetCompactionState", &milvuspb.GetCompactionStateRequest{CompactionID: flushed}},
			{"GetFlushState", &milvuspb.GetFlushStateRequest{SegmentIDs: []int64{flushed}}},
			{"Flush", &milvuspb.FlushRequest{CollectionNames: []string{"other", "items"}}},
		} {
			answer := func(scope catalog.Scope, exists bool) string {
				g.grant("CollectionAdmin", scope)
				if !exists {
					g.catalog.Collections = g.catalog.Collections[1:]
				}
				reply, err := asAnn(t.Context(), s, c.method, c.request)
				return fmt.Sprint(reply, err)
			}
			if hidden, absent := answer(onOther, true), answer(onOther, false); hidden != absent || hidden == answer(inDefault, true) {
				t.Errorf("%s gives %s; without the collection, %s; and with a grant, %s", c.method, hidden, absent, answer(inDefault, true))
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestABatchedSearchIsAuthorized(t *testing.T) {
	g, s := newUserStub(t)
	s.gateway = struct {
		*userStub
		batchingGateway
	}{g, &batchingStub{stub: g.stub}}
	for scope, want := range map[catalog.Scope]bool{onItems: true, onOther: false} {
		g.grant("Search", scope)
		c := &grpcCall{call: *newCall(t.Context(), s, "Search")}
		if err := errors.Join(s.layer.Admit(&c.Call, "ann:password"), c.Open(0)); err != nil {
			t.Fatal(err)
		}
		c.batched = true
		b := batchedSearch{endpoint: &endpoint{Op: c.Op, server: s}, call: c, body: marshal(validSearch(nil))}
		if b.preparePlain() != want {
			t.Errorf("with a grant on %+v, it is not %v that a search of items is batched", scope, want)
		}
	}
}

package milvus

import (
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/rpcserver"
)

const serviceName = "milvus.proto.milvus.MilvusService"

// handler is one RPC. It returns a reply, Status and all, or else an error.
type handler struct {
	budget  *admission.Budget
	kind    admission.Kind
	bulky   bool // its request carries rows, vectors or filters
	changes bool // a failure may leave its outcome unknown
	run     func(ctx context.Context, request []byte) (proto.Message, error)
}

// handlers lists every RPC that is supported.
func (s *server) handlers() map[string]handler {
	return map[string]handler{
		"Search":       asks(&s.budgets.Reads, s.search).bulk(admission.Read),
		"HybridSearch": asks(&s.budgets.Reads, s.hybridSearch).bulk(admission.Read),
		"RunAnalyzer":  asks(&s.budgets.Reads, s.runAnalyzer).bulk(admission.Read),
		"Query":        asks(&s.budgets.Reads, s.query).bulk(admission.Read),
		"Insert":       changes(&s.budgets.Inserts, s.insert).bulk(admission.Insert),
		"Upsert":       changes(&s.budgets.Inserts, s.upsert).bulk(admission.Insert),
		"Delete":       changes(&s.budgets.Deletes, s.delete).bulk(admission.Unlimited),

		"Ban":      changes(&s.budgets.Deletes, overGRPC(s.restBan)).bulk(admission.Unlimited),
		"Unban":    changes(&s.budgets.Reads, overGRPC(s.restUnban)).bulk(admission.Unlimited),
		"GetBans":  asks(&s.budgets.Reads, overGRPC(s.restGetBans)).bulk(admission.Unlimited),
		"ListBans": asks(&s.budgets.Reads, overGRPC(s.restListBans)),

		"AlterCollection":         changes(&s.budgets.Others, s.alterCollection),
		"CreateCollection":        changes(&s.budgets.Others, s.createCollection),
		"DropCollection":          changes(&s.budgets.Others, s.dropCollection),
		"LoadCollection":          changes(&s.budgets.Others, s.loadCollection),
		"ReleaseCollection":       changes(&s.budgets.Others, s.releaseCollection),
		"DescribeCollection":      asks(&s.budgets.Others, s.describeCollection),
		"HasCollection":           asks(&s.budgets.Others, s.hasCollection),
		"ShowCollections":         asks(&s.budgets.Others, s.showCollections),
		"GetLoadingProgress":      asks(&s.budgets.Others, s.loadingProgress),
		"GetLoadState":            asks(&s.budgets.Others, s.loadState),
		"GetCollectionStatistics": asks(&s.budgets.Reads, s.statistics),

		"AddCollectionField":    changes(&s.budgets.Others, s.addCollectionField),
		"AlterCollectionSchema": changes(&s.budgets.Others, s.alterCollectionSchema),
		"AlterCollectionField":  changes(&s.budgets.Others, s.alterCollectionField),

		"CreatePartition":        changes(&s.budgets.Others, s.createPartition),
		"DropPartition":          changes(&s.budgets.Others, s.dropPartition),
		"LoadPartitions":         changes(&s.budgets.Others, s.loadPartitions),
		"ReleasePartitions":      changes(&s.budgets.Others, s.releasePartitions),
		"ShowPartitions":         asks(&s.budgets.Others, s.showPartitions),
		"HasPartition":           asks(&s.budgets.Others, s.hasPartition),
		"GetPartitionStatistics": asks(&s.budgets.Reads, s.partitionStatistics),

		"AlterIndex":         changes(&s.budgets.Others, s.alterIndex),
		"CreateAlias":        changes(&s.budgets.Others, s.createAlias),
		"AlterAlias":         changes(&s.budgets.Others, s.alterAlias),
		"DropAlias":          changes(&s.budgets.Others, s.dropAlias),
		"DescribeAlias":      asks(&s.budgets.Others, s.describeAlias),
		"ListAliases":        asks(&s.budgets.Others, s.listAliases),
		"RenameCollection":   changes(&s.budgets.Others, s.renameCollection),
		"TruncateCollection": changes(&s.budgets.Others, s.truncateCollection),

		"CreateDatabase":   changes(&s.budgets.Others, s.createDatabase),
		"AlterDatabase":    changes(&s.budgets.Others, s.alterDatabase),
		"DropDatabase":     changes(&s.budgets.Others, s.dropDatabase),
		"DescribeDatabase": asks(&s.budgets.Others, s.describeDatabase),
		"ListDatabases":    asks(&s.budgets.Others, s.listDatabases),

		"CreateIndex":           changes(&s.budgets.Others, s.createIndex),
		"DropIndex":             changes(&s.budgets.Others, s.dropIndex),
		"DescribeIndex":         asks(&s.budgets.Reads, s.describeIndex),
		"GetIndexState":         asks(&s.budgets.Reads, s.indexState),
		"GetIndexBuildProgress": asks(&s.budgets.Reads, s.indexProgress),

		"Flush":                       asks(&s.budgets.Others, s.flush),
		"GetFlushState":               asks(&s.budgets.Others, s.flushState),
		"ManualCompaction":            asks(&s.budgets.Others, s.compact),
		"GetCompactionState":          asks(&s.budgets.Others, s.compactionState),
		"GetCompactionStateWithPlans": asks(&s.budgets.Others, s.compactionPlans),
		"GetPersistentSegmentInfo":    asks(&s.budgets.Others, s.persistentSegments),
		"GetQuerySegmentInfo":         asks(&s.budgets.Others, s.querySegments),

		"Import":          changes(&s.budgets.Others, s.startImport),
		"GetImportState":  asks(&s.budgets.Others, s.importState),
		"ListImportTasks": asks(&s.budgets.Others, s.listImports),

		"Connect":        asks(&s.budgets.Others, s.connect),
		"GetVersion":     asks(&s.budgets.Others, getVersion),
		"AllocTimestamp": asks(&s.budgets.Others, allocTimestamp),
		"CheckHealth":    asks(&s.budgets.Others, s.checkHealth),
	}
}

// levels lists the level of token that each supported RPC takes. Asking for the state of a flush or
// a compaction also asks for its work again, since no node remembers it, so it takes the same level.
var levels = map[auth.Level][]string{
	auth.Read: {
		"Search", "Query", "DescribeCollection", "HasCollection", "ShowCollections", "GetLoadingProgress", "GetLoadState",
		"GetCollectionStatistics", "DescribeIndex", "GetIndexState", "GetIndexBuildProgress", "GetPersistentSegmentInfo",
		"GetQuerySegmentInfo", "Connect", "GetVersion", "AllocTimestamp", "ListDatabases", "CheckHealth", "ListAliases",
		"DescribeAlias", "DescribeDatabase", "HybridSearch", "RunAnalyzer",
		"ShowPartitions", "HasPartition", "GetPartitionStatistics",
	},
	auth.Write: {"Insert", "Upsert", "Delete", "LoadCollection", "LoadPartitions", "Flush", "GetFlushState", "Ban", "GetBans", "ListBans"},
	auth.Admin: {
		"CreateCollection", "DropCollection", "ReleaseCollection", "CreateIndex", "DropIndex",
		"ManualCompaction", "GetCompactionState", "GetCompactionStateWithPlans", "AlterCollection", "Unban",
		"AddCollectionField", "AlterCollectionSchema", "AlterCollectionField", "AlterIndex", "CreatePartition", "DropPartition", "ReleasePartitions",
		"CreateAlias", "AlterAlias", "DropAlias", "RenameCollection", "TruncateCollection", "CreateDatabase", "AlterDatabase", "DropDatabase",
		"Import", "GetImportState", "ListImportTasks",
	},
}

// need returns the level of token that an RPC takes. Any token may learn that one is not supported.
func need(name string, h handler) auth.Level {
	for level, names := range levels {
		if slices.Contains(names, name) {
			return level
		}
	}
	if h.run == nil {
		return auth.Read
	}
	return auth.Admin
}

type message[T any] interface {
	*T
	proto.Message
}

func asks[T any, Request message[T], Reply proto.Message](budget *admission.Budget, f func(context.Context, Request) (Reply, error)) handler {
	return handler{budget: budget, run: func(ctx context.Context, body []byte) (proto.Message, error) {
		request := Request(new(T))
		if err := decode(ctx, body, request); err != nil {
			return nil, err
		}
		ctx, err := withDatabase(ctx, request)
		if err != nil {
			return nil, err
		}
		return f(ctx, request)
	}}
}

func changes[T any, Request message[T], Reply proto.Message](budget *admission.Budget, f func(context.Context, Request) (Reply, error)) handler {
	h := asks(budget, recorded(f))
	h.changes = true
	return h
}

// bulk marks a handler whose requests may be large, and says how the limiter treats it.
func (h handler) bulk(kind admission.Kind) handler {
	h.kind, h.bulky = kind, true
	return h
}

// maxBody returns the size of the longest request.
func (h handler) maxBody() int {
	if h.bulky {
		return maxRequest
	}
	return 4 * maxDefinition
}

// service returns the handler of gRPC calls. Every RPC whose reply can carry a Status gets one, supported or not,
// because the Node SDK takes gRPC's UNIMPLEMENTED for an empty success.
func (s *server) service() (handle func(*rpcserver.Stream), search *endpoint) {
	endpoints := map[string]*endpoint{}
	handlers := s.handlers()
	add := func(name string, reply protoreflect.MessageType) {
		e := &endpoint{server: s, name: name, reply: reply, handler: handlers[name], need: need(name, handlers[name])}
		e.saturated = encoded(e.replyOf(admission.ErrSaturated))
		e.run = attributed(s, name, e.handler, e.run)
		if e.run == nil {
			e.handler = handler{budget: &s.budgets.Others, bulky: true, run: func(context.Context, []byte) (proto.Message, error) {
				return nil, unsupported("%s", name)
			}}
		}
		endpoints["/"+serviceName+"/"+name] = e
	}
	for _, name := range ownMethods {
		add(name, new(milvuspb.StringResponse).ProtoReflect().Type())
	}
	add("AlterCollectionSchema", new(milvuspb.StringResponse).ProtoReflect().Type()) // Its reply too has the Status first.
	methods := milvuspb.File_milvus_proto.Services().ByName("MilvusService").Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		reply, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
		if err == nil && !method.IsStreamingServer() && carriesStatus(reply) {
			add(string(method.Name()), reply)
		}
	}
	return func(stream *rpcserver.Stream) {
		if e := endpoints[stream.Method()]; e != nil {
			e.serve(stream)
		} else {
			stream.Refuse(unknownMethod(stream.Method()))
		}
	}, endpoints[searchMethod]
}

func carriesStatus(reply protoreflect.MessageType) bool {
	return reply.Descriptor().Name() == "Status" || reply.Descriptor().Fields().ByName("status") != nil
}

// unknownMethod refuses a call for which no Status can be built, such as one
// from a newer Milvus, with a code that every SDK raises and none retries.
func unknownMethod(name string) error {
	code := codes.Unimplemented // on which clients give up their telemetry
	if strings.Contains(name, serviceName) {
		code = codes.InvalidArgument
	}
	return status.Error(code, "refused: "+unsupported("%.200s", name).Error())
}

func unsupported(format string, args ...any) error {
	return failure.Unsupported.Errorf(format+" is not supported by Tidewater", args...)
}

// inPart says which part of a request was refused. The words that give the error's kind stay first.
func inPart(err error, format string, args ...any) error {
	code := failure.CodeOf(err)
	if code != failure.Invalid && code != failure.Unsupported {
		return err
	}
	return code.Errorf(format+": %s", append(args, strings.TrimPrefix(err.Error(), code.Error()+": "))...)
}

func invalid(format string, args ...any) error { return failure.Invalid.Errorf(format, args...) }

package milvus

import (
	"context"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/rpcserver"
)

const serviceName = "milvus.proto.milvus.MilvusService"

// handler is one RPC. It returns a reply, Status and all, or else an error.
type handler func(ctx context.Context, request []byte) (proto.Message, error)

// handlers lists every RPC that is supported. Package ops has the rule for each.
func (s *server) handlers() map[string]handler {
	return map[string]handler{
		"Search":       rpc(s.search),
		"HybridSearch": rpc(s.hybridSearch),
		"RunAnalyzer":  rpc(s.runAnalyzer),
		"Query":        rpc(s.query),
		"Insert":       rpc(s.insert),
		"Upsert":       rpc(s.upsert),
		"Delete":       rpc(s.delete),

		"Ban":      overGRPC(s.restBan),
		"Unban":    overGRPC(s.restUnban),
		"GetBans":  overGRPC(s.restGetBans),
		"ListBans": overGRPC(s.restListBans),

		"ListChanges": overGRPC(s.restChanges),

		"AlterCollection":         rpc(s.alterCollection),
		"CreateCollection":        rpc(s.createCollection),
		"DropCollection":          rpc(s.dropCollection),
		"LoadCollection":          rpc(s.loadCollection),
		"ReleaseCollection":       rpc(s.releaseCollection),
		"DescribeCollection":      rpc(s.describeCollection),
		"HasCollection":           rpc(s.hasCollection),
		"ShowCollections":         rpc(s.showCollections),
		"GetLoadingProgress":      rpc(s.loadingProgress),
		"GetLoadState":            rpc(s.loadState),
		"GetCollectionStatistics": rpc(s.statistics),

		"AddCollectionField":    rpc(s.addCollectionField),
		"AlterCollectionSchema": rpc(s.alterCollectionSchema),
		"AlterCollectionField":  rpc(s.alterCollectionField),

		"CreatePartition":        rpc(s.createPartition),
		"DropPartition":          rpc(s.dropPartition),
		"LoadPartitions":         rpc(s.loadPartitions),
		"ReleasePartitions":      rpc(s.releasePartitions),
		"ShowPartitions":         rpc(s.showPartitions),
		"HasPartition":           rpc(s.hasPartition),
		"GetPartitionStatistics": rpc(s.partitionStatistics),

		"AlterIndex":         rpc(s.alterIndex),
		"CreateAlias":        rpc(s.createAlias),
		"AlterAlias":         rpc(s.alterAlias),
		"DropAlias":          rpc(s.dropAlias),
		"DescribeAlias":      rpc(s.describeAlias),
		"ListAliases":        rpc(s.listAliases),
		"RenameCollection":   rpc(s.renameCollection),
		"TruncateCollection": rpc(s.truncateCollection),

		"CreateDatabase":   rpc(s.createDatabase),
		"AlterDatabase":    rpc(s.alterDatabase),
		"DropDatabase":     rpc(s.dropDatabase),
		"DescribeDatabase": rpc(s.describeDatabase),
		"ListDatabases":    rpc(s.listDatabases),

		"CreateIndex":           rpc(s.createIndex),
		"DropIndex":             rpc(s.dropIndex),
		"DescribeIndex":         rpc(s.describeIndex),
		"GetIndexState":         rpc(s.indexState),
		"GetIndexBuildProgress": rpc(s.indexProgress),

		"Flush":                       rpc(s.flush),
		"GetFlushState":               rpc(s.flushState),
		"ManualCompaction":            rpc(s.compact),
		"GetCompactionState":          rpc(s.compactionState),
		"GetCompactionStateWithPlans": rpc(s.compactionPlans),
		"GetPersistentSegmentInfo":    rpc(s.persistentSegments),
		"GetQuerySegmentInfo":         rpc(s.querySegments),

		"Import":          rpc(s.startImport),
		"GetImportState":  rpc(s.importState),
		"ListImportTasks": rpc(s.listImports),

		"CreateCredential":   rpc(s.createCredential),
		"UpdateCredential":   rpc(s.updateCredential),
		"DeleteCredential":   rpc(s.dropUser),
		"ListCredUsers":      rpc(s.listUsers),
		"SelectUser":         rpc(s.selectUser),
		"CreateRole":         rpc(s.createRole),
		"DropRole":           rpc(s.dropRole),
		"SelectRole":         rpc(s.selectRole),
		"OperateUserRole":    rpc(s.operateUserRole),
		"OperatePrivilege":   rpc(s.operatePrivilege),
		"OperatePrivilegeV2": rpc(s.operatePrivilegeV2),
		"SelectGrant":        rpc(s.selectGrant),
		"SetQuota":           overGRPC(s.restSetQuota),
		"GetQuota":           overGRPC(s.restGetQuota),

		"Connect":        rpc(s.connect),
		"GetVersion":     rpc(getVersion),
		"AllocTimestamp": rpc(allocTimestamp),
		"CheckHealth":    rpc(s.checkHealth),
	}
}

type message[T any] interface {
	*T
	proto.Message
}

func rpc[T any, Request message[T], Reply proto.Message](f func(context.Context, Request) (Reply, error)) handler {
	return func(ctx context.Context, body []byte) (proto.Message, error) {
		request := Request(new(T))
		if err := decode(ctx, body, request); err != nil {
			return nil, err
		}
		return perform(ctx, request, f)
	}
}

// maxBody returns the size of an operation's longest request.
func maxBody(op *ops.Op) int {
	if op.Bulky {
		return maxRequest
	}
	return 4 * maxDefinition
}

// service returns the handlers of gRPC calls, for an rpcserver.Config. Every RPC whose reply can carry a Status gets one, supported or not,
// because the Node SDK takes gRPC's UNIMPLEMENTED for an empty success.
func (s *server) service() (handle func(*rpcserver.Stream), start func(*rpcserver.Stream, []byte) bool) {
	endpoints := map[string]*endpoint{}
	handlers := s.handlers()
	add := func(name string, reply protoreflect.MessageType) {
		e := &endpoint{server: s, reply: reply, run: handlers[name]}
		if e.run != nil {
			e.Op = ops.ClientOp(name)
		} else {
			e.Op = ops.Unsupported(name)
			e.run = func(context.Context, []byte) (proto.Message, error) { return nil, unsupported("%s", name) }
		}
		for i, refusal := range overloads {
			e.refusals[i] = encoded(e.replyOf(refusal))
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
	start = func(stream *rpcserver.Stream, request []byte) bool {
		e := endpoints[stream.Method()]
		return e != nil && (e.startSearch(stream, request) || e.refuseAtOnce(stream, request))
	}
	return func(stream *rpcserver.Stream) {
		if e := endpoints[stream.Method()]; e != nil {
			e.serve(stream)
		} else {
			stream.Refuse(unknownMethod(stream.Method()))
		}
	}, start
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
